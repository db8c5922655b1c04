# Under load, Dana retires her first key, and her session uses up its cap and its pass. Three sequencers of seven are then lost, the executors are
# emptied, and the admins recover the network after two mistakes. Right: before and after, no key gets more than it was given.
# CONTROL=1 loses nothing.
make_net 7 4 "[[chain]]
name = \"points\"
app = \"points\"
accounts = [\"$ACCOUNT\"]
balance = 1000
sponsors = [\"$ACCOUNT\"]
executors = [$(hosts 3)]"
boot; pay 50 1 record
does() { "$H" "$@" > said 2>&1 || wrong "$* fails: $(brief < said)"; }
refuses() { ! "$H" "${@:2}" > said 2>&1 && grep -q "$1" said || wrong "${*:2} does not say $1: $(brief 900 < said)"; }
for name in dana dana2 paper game stranger; do does keys new $name; done
WAIT=5s payer send 200 12 >> record 2> /dev/null & PID[load]=$!
does call payments transfer to=dana amount=1000 --from ana
does call payments asset_create symbol=usd --from ana
does call payments asset_mint asset=usd@1 to=dana amount=1000 reference=wire --from ana
does account add paper --role recovery --chains payments --from dana
does account replace dana2 --account dana --chains payments --from paper
does account session game --chains payments --methods transfer,asset_transfer --spend 100 --account dana --from dana2
spent=$(for _ in {1..8}; do "$H" call payments transfer to=stranger amount=30 --account dana --from game > /dev/null 2>&1 && echo & done | wc -l)
[ "$spent" = 3 ] || wrong "$spent payments of 30 at once fit a cap of 100"
"$H" pass issue points game --from ana --calls 3 --bytes 200KiB --per 1h --for 2h > game.pass 2> /dev/null
passed=$(for _ in {1..10}; do "$H" call points transfer to=ana amount=0 --from game --pass @game.pass --timeout 5s > /dev/null 2>&1 && echo & done | wc -l)
[ "$passed" -ge 3 ] && [ "$passed" -le 6 ] || wrong "$passed calls fit a pass for 3 at each of two gateways"

guards_hold() {
	local pay="call payments transfer to=stranger amount=11" key
	refuses not_authorized $pay --from dana
	for key in stranger paper; do refuses not_authorized $pay --account dana --from $key; done
	refuses over_cap $pay --account dana --from game
	refuses over_cap call payments asset_transfer asset=usd@1 to=stranger amount=1 --account dana --from game
	refuses not_authorized account add stranger --role owner --chains payments --account dana --from game
	refuses not_issuer call payments asset_mint asset=usd@1 to=stranger amount=1 --from stranger
	refuses not_creator call payments asset_create symbol=junk --from stranger
	refuses reference_used call payments asset_mint asset=usd@1 to=dana amount=1000 reference=wire --from ana
	refuses pass call points transfer to=ana amount=0 --from stranger --pass @game.pass
	refuses pass call points transfer to=ana amount=0 --account ana --from stranger
	"$H" read payments balance account=dana | grep -qw 910 || wrong "Dana does not have 910"
}
guards_hold
if [ -z "$CONTROL" ]; then
	WAIT=5s payer send 200 3 >> record 2> /dev/null & PID[more]=$!
	sleep 1; stop KILL sequencer-{0,3,6} $EXECUTORS; empty $EXECUTORS; start $EXECUTORS; wait "${PID[load]}" "${PID[more]}"
	seats=(); for i in 0 3 6; do seats+=(--replace "sequencer:$i=$(successor new-$i $((12500 + 2 * i)))"); done
	refuses admin recover "${seats[@]}" --key stranger
	refuses "too few nodes" recover --key ana
	recover "${seats[@]}"; start $(of new)
	within 57 pays || wrong "no payment commits: $(status)"
fi
wait "${PID[load]}"
guards_hold
does call payments transfer to=ana amount=910 --account dana --from dana2
does supply; does supply usd@1; does audit
payer check record || wrong "the record does not hold"
verdict "every guard held" "a key got more than it was given"
