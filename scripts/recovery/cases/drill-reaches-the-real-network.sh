# The admins try their backup: they restore and recover it in a place apart, while the real network runs on. Later one of them looks at the real
# network with "recover", without a key, from the folder that has the drill's registry. Right: the real network loses nothing, and the command
# says what it has met. CONTROL=1 leaves that registry out.
LIFETIME=60
make_net 4 4; boot; pay 50 1 record
back_up; "$H" restore --real backup drill > said 2>&1 && wrong "a real copy was made within reach of the running nodes"
set_apart
apart="nsenter -n -t ${PID[apart]} $H"
$apart restore backup drill > said 2>&1 && wrong "a copy is real, though nobody has said so"
$apart restore --real backup drill > /dev/null || die "the restore"
for n in $NODES; do $apart node "drill/nodes/$n" >> "drill-$n.log" 2>&1 & PID[drill-$n]=$!; done
$apart recover --genesis drill/genesis.json > plan 2>&1
$apart recover --genesis drill/genesis.json $(tail -1 plan | grep -o -- '--lose-after [0-9]*') --key ana > said 2>&1 || die "the drill: $(cat said)"
stop KILL $(printf 'drill-%s ' $NODES)
pay 50 2 later; cat later >> record
[ -z "$CONTROL" ] || rm drill/registry
"$H" recover --genesis drill/genesis.json > said 2>&1
[ -n "$CONTROL" ] || grep -q "has gone on" said || wrong "the command does not tell of the two logs: $(brief 600 < said)"
within 20 pays || wrong "nothing commits: $(status)"
[ $FAILS != 0 ] || { payer check record && "$H" audit; } || wrong "the record does not hold"
verdict "the real network went on" "a drill has taken the real network back to its backup"
