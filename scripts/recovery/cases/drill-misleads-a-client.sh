# The admins rehearse a recovery on a copy, and its file "registry" ends up beside the real genesis. Right: the drill works, and clients go on with
# the real network. The drill's nodes also refuse a recovery that is signed with the real genesis. CONTROL=1 leaves that file out.
LIFETIME=60
make_net 4 4; boot; pay 50 1 record
back_up; "$H" restore --drill backup net > said 2>&1 && wrong "the real folders were made a drill's"
"$H" restore --drill backup drill > /dev/null || die "the restore"
set_apart
apart="nsenter -n -t ${PID[apart]} $H"
for n in $NODES; do $apart node "drill/nodes/$n" >> "drill-$n.log" 2>&1 & PID[drill-$n]=$!; done
rehearse() { $apart recover --genesis "$1" > plan 2>&1; $apart recover --genesis "$1" $(tail -1 plan | grep -o -- '--lose-after [0-9]*') --key ana > said 2>&1; }
mkdir mixed; cp net/genesis.json mixed
rehearse mixed/genesis.json && wrong "the drill's nodes took a real recovery"
grep -q "do not mix" said || wrong "the command does not say why it fails: $(brief 600 < said)"
rehearse drill/genesis.json && [ -f drill/registry ] || wrong "the drill fails: $(brief 600 < said)"
pays_there() { $apart call payments transfer to=ana amount=1 --from ana --genesis drill/genesis.json --timeout 5s > said 2>&1; }
within 100 pays_there && $apart audit --genesis drill/genesis.json > said 2>&1 || wrong "the drill does not work: $(brief 600 < said)"
stop KILL $(printf 'drill-%s ' $NODES)
[ -n "$CONTROL" ] || cp drill/registry net/registry
within 20 pays || wrong "nothing commits: $(status)"
[ $FAILS != 0 ] || { payer check record && "$H" audit; } || wrong "the record does not hold"
verdict "clients stayed with the real network" "a drill has misled a client"
