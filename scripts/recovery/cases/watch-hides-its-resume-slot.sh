# The output of "watch" fails, as on a full disk. Right: it prints the slot to go on from, as docs/reference/cli.md promises for an error.
# CONTROL=1 interrupts it instead.
make_net 4 4; boot; pay 50 1 record
out=/dev/full; [ -z "$CONTROL" ] || out=/dev/null
timeout --preserve-status -s INT 4 "$H" watch payments --from-slot 1 > $out 2> said; say "exit code $?: $(brief < said)"
grep -q -- --from-slot said || wrong "it names no slot"
verdict "it says where to go on" "it does not say where to go on"
