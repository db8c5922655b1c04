# What the cases share. The script "run" loads this and then one case, in an empty folder and a network namespace of its
# own. BIN has the programs, and CONTROL is 1 if the case is to leave out its trigger.
set -u
T=$PWD H=$BIN/harborline FAILS=0 SHELL_ID=$BASHPID PATH=$BIN:$PATH
die() { echo "could not be set up: $*"; exit 2; }
declare -A PID
# The id of a process that has ended may by now be another's, so only this shell's children get signals.
alive() { local stat; read -r stat < "/proc/${PID[$1]}/stat" && [[ $stat == *") "?" $SHELL_ID "* ]]; } 2> /dev/null
signal() { local s=$1 n; shift; for n in "$@"; do alive "$n" && kill "-$s" "${PID[$n]}"; done; }
trap '{ signal KILL "${!PID[@]}"; wait; } 2> /dev/null' EXIT
trap 'exit 2' INT TERM
ip link set lo up || die "ip"
export HARBORLINE_KEYS=$T/keys HARBORLINE_PASSPHRASE=test HARBORLINE_GENESIS=$T/net/genesis.json TMPDIR=$T XDG_RUNTIME_DIR=$T GOMAXPROCS=2
unset HARBORLINE_DIR HARBORLINE_API_KEY HARBORLINE_CA HARBORLINE_FROM http_proxy https_proxy HTTP_PROXY HTTPS_PROXY
read -r ACCOUNT SEED < <(payer key)
echo "$SEED" | "$H" keys import ana > /dev/null 2>&1 || die "importing a key"

say() { printf '[%3ds] %s\n' "$SECONDS" "$*"; }
wrong() { say "WRONG: $*"; FAILS=$((FAILS + 1)); }
verdict() { [ $FAILS = 0 ] && { echo "PASS: $1"; exit 0; }; echo "FAIL: $2"; exit 1; }
hosts() { local i; for i in $(seq "$1"); do printf '"127.0.0.1", '; done; }
brief() { tr '\n' ' ' | cut -c1-"${1:-240}"; }

# make_net SEQUENCERS STORAGE_NODES [MORE OF THE TOPOLOGY]: with 2 gateways, and the chain payments with 3 executors.
# After a recovery that loses slots, nothing is ordered for a lifetime. So a case with one sets LIFETIME=60.
make_net() {
	cat > topology.toml <<TOML
name = "test"
first_port = 12000
lifetime_seconds = ${LIFETIME:-600}
objection_seconds = 5
${SETTINGS:-}
admins = ["$ACCOUNT"]
gateways = [$(hosts 2)]
sequencers = [$(hosts "$1")]
storage = [$(hosts "$2")]
[[chain]]
name = "payments"
app = "payments"
accounts = ["$ACCOUNT"]
balance = 1_000_000_000
executors = [$(hosts 3)]
${3:-}
TOML
	echo '{}' > empty.json
	"$H" init topology.toml net > /dev/null || die "init"
	NODES=$(ls net/nodes) GATEWAYS=$(of gateway) SEQUENCERS=$(of sequencer) STORAGE=$(of storage) EXECUTORS=$(of executor)
}
# The chain of shop.go, for make_net.
SHOP="[[chain]]
name = \"shop\"
app = \"shop\"
app_version = 1
genesis = \"empty.json\"
executors = [$(hosts 3)]"
# Three chains of shop.go, shop-1 to shop-3, on the shared executors shared-shops-0 to 2.
SHOPS="[[shared]]
name = \"shops\"
executors = [$(hosts 3)]
$(for i in 1 2 3; do printf '[[chain]]\nname = "shop-%d"\napp = "shop"\napp_version = 1\ngenesis = "empty.json"\nshared = "shops"\n' $i; done)"
calls() { "$H" call "$1" "${2:-count}" --from ana --timeout 4s > /dev/null 2>&1; }
of() { ls net/nodes | grep "^$1"; }
but() { grep -vxF "$(printf '%s\n' "$@")" <<< "$NODES"; }
data() { echo "net/nodes/$1/data"; }
empty() { local n; for n in "$@"; do rm -rf "$(data "$n")"; done; }
# put_back FOLDER NODE...: each node's whole folder from a plain copy, as when a machine boots from an old snapshot.
put_back() { local n; for n in "${@:2}"; do rm -r "net/nodes/$n"; cp -a "$1/$n" net/nodes/; done; }
# back_up: of the whole network, to the folder "backup". Its nodes may be running.
back_up() { "$H" backup net backup > /dev/null || die "the backup"; }
# restore NODE...: their folders are lost, and come back from the backup and their archives. NO_ARCHIVE=1 leaves those out.
restore() {
	local n
	for n in "$@"; do
		rm -r "net/nodes/$n"
		"$H" restore --real ${NO_ARCHIVE:+--no-archive} "backup/nodes/$n" "net/nodes/$n" >> restored || die "restoring $n"
	done
}
# recover [FLAG...]: reads the plan into the file "plan", and signs it, with any loss that it names.
recover() {
	"$H" recover "$@" > plan 2>&1 && "$H" recover "$@" $(tail -1 plan | grep -o -- '--lose-after [0-9]*') --key ana > recovered 2>&1 ||
		{ wrong "the recovery was refused:"; cat plan recovered 2> /dev/null; false; }
}
# give_archive FOLDER NODE...: with PRODUCTION=1 the table names only the place, as in the manual. Otherwise data leaves the disks at once,
# as it does there after 16 GiB.
give_archive() {
	local n sizes='keep = "0"\nsegment = "64KiB"\n'; mkdir -p "$1"; [ -z "${PRODUCTION:-}" ] || sizes=
	for n in "${@:2}"; do printf '\n[archive]\nfolder = "%s"\n%b' "$T/$1" "$sizes" >> "net/nodes/$n/node.toml"; done
}
setting() { sed -n "s/^$2 = ['\"]\(.*\)['\"]/\1/p" "net/nodes/$1/node.toml"; }
start() {
	local n p
	for n in "$@"; do
		p=$H; [ -z "${SHIFT:-}" ] || p=$BIN/shifted; [[ $n != *shop* ]] || p=shop; [[ $n != *evm* ]] || p=harborline-evm
		"$p" node "net/nodes/$n" >> "$n.log" 2>&1 & PID[$n]=$!
	done
}
stop() { local n; signal "$@"; shift; for n in "$@"; do wait "${PID[$n]}"; unset "PID[$n]"; done; } 2> /dev/null
ended() { local n; for n in "$@"; do alive "$n" || echo -n "$n "; done; }
# revive NODE...: starts those that have ended, as a supervisor does.
revive() { start $(ended "$@"); }
metric() { curl -sm 2 "http://$(setting "$1" admin)/metrics" | awk -v m="harborline_$2" '$1 == m { v = $2 } END { printf "%.0f", v }'; }
slot() { metric "${1:-sequencer-0}" sequencer_slot; }
past() { [ "$(slot)" -gt "$1" ]; }
is_ready() { curl -sfm 2 -o /dev/null "http://$(setting "$1" admin)/readyz"; }
# within SECONDS COMMAND...
within() { local end=$((SECONDS + $1)); shift; until "$@"; do [ $SECONDS -lt $end ] || return 1; sleep 0.3; done; }
# set_apart: makes a second network namespace, which is that of the process ${PID[apart]}.
set_apart() {
	unshare -n sh -c 'ip link set lo up && touch apart && exec sleep 600' & PID[apart]=$!
	within 60 test -e apart || die "a second namespace"
}
all_ready() { local n; for n in "$@"; do is_ready "$n" || return 1; done; }
unready() { local n; for n in "$@"; do is_ready "$n" || echo -n "$n "; done; }
ready() { local s=$1; shift; within "$s" all_ready "$@"; }
boot() { start $NODES; ready 90 $NODES || die "the network did not come up: $(unready $NODES)"; }
pays() { WAIT=3s payer send 1 1 2> /dev/null | tee -a record | grep -q committed; }
# pay RATE SECONDS FILE: all must commit.
pay() { payer send "$1" "$2" > "$3" 2> /dev/null; [ "$(grep -c committed "$3")" = $(($1 * $2)) ] || die "payments did not commit"; }
status() { "$H" status --nodes --timeout 5s 2>&1 | sed -n '/^The network/,$p' | brief "${1:-400}"; }
# successor NAME PORT [FLAG...]: makes a node's folder, and prints KEY@HOST:PORT.
successor() { "$H" keygen "net/nodes/$1" --address "127.0.0.1:$2" --genesis net/genesis.json "${@:3}" 2> /dev/null; }
# audit_shows TEXT: the audit passes, and lists an act.
audit_shows() { "$H" audit > said 2>&1 && grep -q "$1" said || wrong "the audit fails, or lacks \"$1\": $(brief 600 < said)"; }
# packed SLOT: the log has ordered a pack of it.
packed() { [ "$(metric storage-0 packs_slot)" -ge "$1" ]; }
# pack_all: goes on paying until the log has ordered a pack of all that it has now.
pack_all() { within 240 pays_until_packed "$(slot)" || die "the slots were not packed"; }
pays_until_packed() { packed "$1" || { pay 100 2 filler; false; }; }
# archive_all SEQUENCER...: goes on paying until their archives have all that is ordered now: with PRODUCTION=1 in pieces, and otherwise in closed
# segments. expire_pieces then deletes the pieces, so that a restore needs those segments.
archive_all() {
	[ -z "${PRODUCTION:-}" ] || { pack_all; return; }
	local n open=() later=$(($(slot) + 256)) # a slot goes to a segment only once its page is full
	for n in "$@"; do within 240 pays_past "$n" $later || die "$n does not go on"; open+=("$(data "$n")"/slots/*.log); done
	within 240 all_gone "${open[@]}" || die "the slots were not archived"
}
pays_past() { [ "$(slot "$1")" -gt "$2" ] || { pay 100 1 filler; false; }; }
expire_pieces() { [ -n "${PRODUCTION:-}" ] || find archive* -name slots-pieces -prune -exec rm -r {} +; }
# release_shards: goes on paying until storage has deleted every segment of shards that it has now.
release_shards() { within 240 all_gone net/nodes/storage-*/data/shards/*.log || die "the shards were not released"; }
all_gone() { local file; pay 100 2 filler; for file in "$@"; do [ ! -e "$file" ] || return 1; done; }
# start_s3: runs SeaweedFS, whose program is $WEED, in this case's namespace.
start_s3() {
	local i=0 part ports=()
	S3_PORT=$((20000 + SHELL_ID % 1000 * 8)) # it names sockets outside the namespace by its ports
	for part in s3 master volume filer; do ports+=("-$part.port=$((S3_PORT + i++))" "-$part.port.grpc=$((S3_PORT + i++))"); done
	mkdir s3; (umask 077; echo test-id:test-secret > s3.key)
	echo '{"identities": [{"name": "test", "credentials": [{"accessKey": "test-id", "secretKey": "test-secret"}], "actions": ["Admin"]}]}' > s3/s3.json
	(cd s3 && HOME=$PWD exec "$WEED" server -dir=. -ip=127.0.0.1 -master.telemetry=false -master.peers=none -volume.minFreeSpace=0 -volume.max=400 \
		-master.volumeSizeLimitMB=64 -s3 -s3.config=s3.json "${ports[@]}" -s3.port.iceberg=0 -s3.localSocket=s3.sock -filer.localSocket=filer.sock) > s3.log 2>&1 &
	PID[s3]=$!
}
s3_put() { curl -sfm 20 -o /dev/null -X PUT --aws-sigv4 aws:amz:us-east-1:s3 --user test-id:test-secret -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "${@:2}" "http://127.0.0.1:$S3_PORT/$1"; }
# new_archive NODE...: each gets an empty one of its own in place of any that it has. After start_s3 that is a bucket, and else a folder.
new_archive() {
	local n name
	for n in "$@"; do
		name=$n-$((++ARCHIVES)); sed -i '/^\[archive\]/,$d' "net/nodes/$n/node.toml"; give_archive "archives/$name" "$n"
		[ -n "${S3_PORT:-}" ] || continue
		{ within 90 s3_put "$name" && within 90 s3_put "$name/first" -d x; } || die "making a bucket"
		sed -i "s|^folder = .*|endpoint = \"http://127.0.0.1:$S3_PORT\"\nbucket = \"$name\"\ncredentials = \"$T/s3.key\"|" "net/nodes/$n/node.toml"
	done
}
ARCHIVES=0
