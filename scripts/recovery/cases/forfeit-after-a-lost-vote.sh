# A bundle commits on two chains. Storage then loses its batch, and one of the chains loses all its state. Right: a forfeit brings that chain
# back without the lost leg and without what needed it, but with all else, while the other chain keeps every leg. That holds on emptied executors too.
# CONTROL=1 keeps the batch, so that the same forfeit loses nothing.
LIFETIME=60 make_net 4 4 "$(printf '[[chain]]\nname = "points"\napp = "payments"\naccounts = ["%s"]\nbalance = 1000\nexecutors = [%s]' "$ACCOUNT" "$(hosts 3)")"
boot; own=$(of executor-payments) whole=$([ -n "$CONTROL" ] && echo 1 || echo 0)
for name in ben cy dan; do "$H" keys new $name > /dev/null 2>&1 || die "a key"; done
# both FROM TO [SECONDS]: pays 5 on each chain.
both() {
	printf '[[legs]]\nchain = "%s"\ncall = "transfer"\nargs = { to = "%s", amount = 5 }\n' payments "$2" points "$2" |
		"$H" bundle - --from "$1" --timeout "${3:-5}s" > said 2>&1
}
# once SECONDS FROM TO: a try that times out has used up all the time, so no further one can pay twice.
once() { local by=$((SECONDS + $1)); until both "$2" "$3" $((by - SECONDS)); do sleep 0.3; [ $((SECONDS + 1)) -lt $by ] || return 1; done; }
stop KILL $STORAGE; cp -a net/nodes before; start $STORAGE; ready 30 $STORAGE || die "storage"
once 15 ana ben || die "the first bundle: $(brief < said)"
stop KILL $STORAGE; [ -n "$CONTROL" ] || put_back before $STORAGE; start $STORAGE
once 35 ben cy && both ana dan || die "the later bundles: $(brief < said)"
stop KILL $own; empty $own; rm -rf net/nodes/executor-payments-*/checkpoints; start $own
forfeits() { "$H" chain checkpoint net/nodes/executor-payments-0 --from-genesis --forfeit --key ana > said 2>&1; }
shows_loss() { "$H" loss show 2>&1 | grep -q '^Lost batches'; }
if [ -z "$CONTROL" ]; then
	within 60 shows_loss || die "no loss is found"
	"$H" loss show 2>&1 | grep -q '^payments .*keeps their effects' && wrong "emptied executors are said to keep the effects"
	! forfeits && grep -q 'loss give-up' said || wrong "a forfeit before the give-up is not refused: $(brief < said)"
	! "$H" chain checkpoint net/nodes/executor-payments-0 --from-genesis --new-results --key ana > said 2>&1 && grep -q 'loss give-up' said ||
		wrong "new results before the give-up are not refused: $(brief < said)"
	stop KILL storage-0
	! forfeits && grep -q 'start storage:0' said || wrong "it is not refused while a storage node is down: $(brief < said)"
	start storage-0
fi
gives_up() { "$H" loss give-up --key ana > said 2>&1; }
[ -n "$CONTROL" ] || { within 120 gives_up; say "$(brief 900 < said)"; }
stop KILL $own
within 120 forfeits || wrong "the forfeit is refused"
say "$(brief 600 < said)"

has() { "$H" read "$1" balance account="$2" --json 2>&1 | grep -q "\"balance\":$3\\b" || wrong "$2 lacks $3 on $1"; }
holds() {
	start "${@:2}"
	ready 60 $own && within 20 both ana ana || wrong "$1: not ready: $(unready $own): $(tail -qn1 executor-payments-*.log | brief 900)"
	has payments ben 0; has payments cy $((5 * whole)); has payments dan 5; has points ben 0; has points cy 5; has points dan 5
}
holds "after the forfeit" $own
[ -n "$CONTROL" ] || "$H" history payments | grep -q forfeited || wrong "the history shows no forfeited leg"
if [ -z "$CONTROL" ]; then
	id=$("$H" history payments --json | sed 's/"id":/\n/g' | grep -m1 forfeited | grep -oE '[0-9a-f]{64}' | head -1)
	"$H" lookup "$id" > said 2>&1 && wrong "a forfeited bundle is shown as committed"
	grep -q 'forfeited (payments)' said || wrong "the lookup of a forfeited bundle: $(brief < said)"
fi
stop KILL $own; empty $own; holds "with emptied executors" $own
audit_shows "forfeit"
verdict "the chain came back" "a vote on a lost batch has ended its chain"
