# Under load, three storage machines of four are gone for good, without a backup. The last can rebuild the batches that had reached it.
# Right: once the admins have recovered the network and given any others up, payments commit and storage is ready. CONTROL=1 loses two machines.
make_net 4 4; boot; pay 50 2 record
WAIT=3s payer send 200 3 > /dev/null 2>&1 & PID[load]=$!
gone="0 1 $([ -n "$CONTROL" ] || echo 2)"
sleep 2; stop KILL $(printf 'storage-%s ' $gone); wait "${PID[load]}"
seats=(); for i in $gone; do seats+=(--replace "storage:$i=$(successor new-$i $((12500 + 2 * i)))"); done
recover "${seats[@]}"; start $(of new)
mended() { "$H" loss give-up --key ana >> said 2>&1; ready 10 $(of new) storage-3; }
within 90 mended || wrong "not ready: $(unready $(of new) storage-3): $(tail -5 said | brief 600)"
within 30 pays || wrong "nothing commits: $(status)"
read -r _ payee _ < record
"$H" read payments balance account="$payee" --json | grep -q '"balance":1\b' || wrong "a confirmed payment is undone"
verdict "the network went on without the batches" "the network cannot go on"
