# The steps of .ci/run and .ci/quick.
set -euo pipefail
cd "$(dirname "$0")/.."
rm -rf bin/logs && mkdir -p bin/logs
export PATH=$PATH:$PWD/bin
as_root=
[ "$(id -u)" = 0 ] || as_root=sudo

# side_by_side runs steps at once. It shows each one's output when that ends, and fails if any did.
side_by_side() {
	local step pid pids=() failed=0
	for step in "$@"; do
		(
			began=$SECONDS
			trap 'report "$step" $? $((SECONDS - began))' EXIT
			("$step") >"bin/logs/$step" 2>&1
		) &
		pids+=($!)
	done
	for pid in "${pids[@]}"; do wait "$pid" || failed=1; done
	return $failed
}

# in_turn runs steps one after the other, also after one has failed, so that a run shows all that is wrong.
in_turn() {
	local step failed=0
	for step in "$@"; do
		side_by_side "$step" & # as a job, since bash ignores "set -e" inside a command whose status is tested
		wait $! || failed=1
	done
	return $failed
}

# report STEP STATUS SECONDS. A step that failed, and not through one of its own steps, is noted for the summary.
report() {
	cat "bin/logs/$1"
	echo "== $1: exit $2 after $3 s" | tee -a bin/logs/times
	[ "$2" = 0 ] || grep -q '^== [a-z0-9_]*: exit [1-9]' "bin/logs/$1" || echo "$1" >>bin/logs/failed
}

# The output is long, and a reader may be shown only its end. So that has each step's time, and then what failed.
summary() {
	local step
	echo "== Summary" && sed 's/^== //' bin/logs/times | paste -sd ';'
	[ -e bin/logs/failed ] || return 0
	while read -r step; do
		echo "== $step failed:"
		{
			grep -E -m 3 -A 25 -e '^ *--- FAIL|^(WRONG|NOT RUN|panic:|WARNING: DATA RACE)|^ *not ok' "bin/logs/$step" | head -n 50 || true
			tail -n 8 "bin/logs/$step"
		} | cut -c 1-300
	done <bin/logs/failed
}
trap summary EXIT

# download runs a command that needs a registry, which may be out of reach for a moment.
download() { "$@" || { sleep 10 && "$@"; } || { sleep 60 && "$@"; }; }

# Tests skip without the programs that these steps install, which must not happen here.

install_go_tools() {
	GOBIN=$PWD/bin download go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0
	GOBIN=$PWD/bin download go install github.com/fullstorydev/grpcurl/cmd/grpcurl@v1.9.3
}

install_debian_packages() {
	local tool missing=()
	for tool in chromium curl git openssl; do command -v $tool || missing+=("$tool"); done
	PATH=$PATH:/usr/sbin command -v ip || missing+=(iproute2)
	if [ ${#missing[@]} != 0 ] || ! command -v promtool; then download $as_root apt-get update -qq; fi
	if [ ${#missing[@]} != 0 ]; then
		download $as_root apt-get install -qq -y --no-install-recommends "${missing[@]}" fonts-dejavu-core >/dev/null
	fi
	# The indexer's test starts a PostgreSQL of its own, so the package is to make none.
	if ! compgen -G '/usr/lib/postgresql/*/bin/initdb'; then
		download $as_root apt-get update -qq
		download $as_root apt-get install -qq -y --no-install-recommends postgresql-common >/dev/null
		echo 'create_main_cluster = false' | $as_root tee -a /etc/postgresql-common/createcluster.conf
		download $as_root apt-get install -qq -y --no-install-recommends postgresql >/dev/null
	fi
	# These packages are only unpacked, since installing them starts servers.
	if ! command -v pgbouncer; then
		download $as_root apt-get update -qq
		download $as_root apt-get install -qq -y --no-install-recommends libc-ares2 libevent-2.1-7 >/dev/null
		(cd bin && download apt-get download -qq pgbouncer && dpkg -x pgbouncer_*.deb pooler && cp pooler/usr/sbin/pgbouncer .)
	fi
	if ! command -v promtool; then
		cd bin
		download apt-get download -qq prometheus
		dpkg -x prometheus_*.deb prometheus
		cp prometheus/usr/bin/promtool .
	fi
}

WEED=$(command -v weed || echo "$PWD/bin/seaweedfs/bin/weed")
install_s3_server() {
	[ -x "$WEED" ] || download micromamba create -q -y -p "$PWD/bin/seaweedfs" -c conda-forge seaweedfs=4.18
}

install_kubernetes() {
	[ -x bin/kubernetes/bin/etcd ] || download micromamba create -q -y -r "$PWD/bin/mamba-kubernetes" -p "$PWD/bin/kubernetes" -c conda-forge \
		kubernetes-server=1.34.3 kubernetes-client=1.34.3 etcd=3.4.16
}

install_npm_packages() {
	download npm --prefix clients/typescript ci --no-audit --no-fund
	download npm --prefix checker ci --no-audit --no-fund
	download npm --prefix evm/contracts ci --no-audit --no-fund
	download npm --prefix evm/viem ci --no-audit --no-fund
}

# The tutorials install packages within their tests' time limits, and so must find them in npm's cache.
fetch_for_tutorials() {
	local folder=$PWD/bin/tutorials named
	mapfile -t named < <(sed -n '/^npm install/,/[^\\]$/p' docs/start/tutorial.md docs/build/evm-tutorial.md | grep -oE '[^ ]+@[0-9][^ ]*')
	rm -rf "$folder" && mkdir "$folder" && cp clients/typescript/package.json "$folder"
	download npm --prefix "$folder" install --ignore-scripts --no-audit --no-fund "${named[@]}"
	rm -r "$folder"
}

# Hardhat and Ponder need a later Node than the rest, which is tested on the oldest that it supports.
install_evm_tools() {
	[ -x bin/node/bin/node ] || download micromamba create -q -y -r "$PWD/bin/mamba" -p "$PWD/bin/node" -c conda-forge nodejs=22
	PATH=$PWD/bin/node/bin:$PATH download npm --prefix evm/tools ci --no-audit --no-fund
}

# A package is live if its tests start processes or open sockets, and so run in real time. The others only compute.
live_imports=' (net|net/http/httptest|os/exec|[^ ]*/localnet[^ ]*) '
packages() { go list -f '{{.ImportPath}} {{join .TestImports " "}} {{join .XTestImports " "}} ' ./... | grep -E "$@" | cut -d' ' -f1; }
live_packages() { packages "$live_imports"; }
computing_packages() { packages -v "$live_imports"; }

# This compiles what the live checks need, so that compilers do not crowd them later.
build() {
	download go mod download
	download go -C evm mod download
	download go mod tidy -diff # which fetches what the tutorial's "go mod tidy" needs
	side_by_side build_plain build_race build_other_json build_static
}

build_plain() {
	go build ./...
	go build -o bin/ ./cmd/harborline-bench
	go build -C evm ./...
}

build_race() { go build -race ./cmd/...; }

# As scripts/release and scripts/kubernetes do.
build_static() {
	CGO_ENABLED=0 go build -trimpath ./cmd/harborline ./cmd/harborline-index
	CGO_ENABLED=0 go build ./cmd/harborline ./scripts/kubernetes/kubelet
}

build_other_json() { GOEXPERIMENT=jsonv2 go build ./internal/tools/cli ./internal/process/roles; }

lint() { side_by_side lint_go lint_node; }

lint_go() {
	go mod tidy -diff
	bin/golangci-lint run --timeout $starved ./...
	GOOS=darwin GOARCH=arm64 go build ./...
	GOOS=windows go build ./...
	GOOS=windows go build -C evm ./...
	GOOS=windows go vet ./client/... ./cmd/... ./internal/process/api/... ./internal/base/system # the tests of nodes need Unix
	go -C evm mod tidy -diff
	(cd evm && ../bin/golangci-lint run --timeout $starved ./...)
}

lint_node() {
	npm --prefix clients/typescript run lint
	npm --prefix clients/typescript run build # the checker's linter needs its types
	npm --prefix checker run lint
	npm --prefix evm/viem run lint
	npm --prefix evm/contracts run build
	git diff --exit-code evm/contracts/compiled evm/port/ethereum
}

short_tests() {
	go test -short ./...
	go test -C evm -short ./...
}

# These get only the processor time that the live checks leave, so only the limit of the whole run says that one hangs.
starved=75m
computing_checks() {
	chrt --idle --pid 0 $BASHPID || renice -n 19 -p $BASHPID
	side_by_side lint_go computing_tests computing_race other_libraries
}

computing_tests() { computing_packages | xargs go test -timeout $starved; }

# Roots must depend neither on which encoding/json a program is built with, nor on the library that checks signatures.
other_libraries() {
	GOEXPERIMENT=jsonv2 go test ./app/... ./apps/...
	GOEXPERIMENT=jsonv2 go test ./internal/executor/resolve -run Toolchain
	CGO_ENABLED=0 go test -C evm ./machine
}

# The tests of these packages run their code on one goroutine, so they can show no race. race_workloads runs the same code on threads.
unthreaded='/(apps|examples|internal/(core/follower|executor/(checkpoint|history)|gateway|protocol/wire|sequencer|storage|testing/simulate))(/|$)'

# Short mode leaves out the longest runs, which the race detector would slow tenfold.
race() { grep -Ev "$unthreaded" | xargs go test -race -short -timeout "$1"; }

computing_race() { computing_packages | race $starved; }

# The linter, the TypeScript tests and the checker each compile the client, so no two of them run together.
first_live_checks() { side_by_side load_tests live_tests other_json lint_node; }

later_live_checks() { side_by_side live_race evm_tests typescript_then_evm_tools; }

# These offer load at a fixed rate, which a network that is short of cores has to refuse. So the others give way to them.
load_tests() { live_packages | grep /internal/testing/bench | xargs go test -timeout 30m; }

live_tests() { live_packages | grep -v /internal/testing/bench | xargs nice -n 5 go test -timeout 30m; }

evm_tests() {
	go test -C evm ./...
	go test -C evm -race -short ./...
}

other_json() { GOEXPERIMENT=jsonv2 go test ./internal/testing/fixture; }

live_race() {
	live_packages | race 30m
	go test -race -tags portable ./internal/process/transport # the poller of systems other than Linux
}

# The client and the explorer against a running network, in Node and in the browser.
typescript() {
	npm --prefix clients/typescript test
	npm --prefix evm/viem test
	go run ./scripts/later-rules 8200 # it needs the client that those tests have built
}

evm_tools() {
	export PATH=$PWD/bin/node/bin:$PATH
	npm --prefix evm/tools run lint
	evm/tools/run
}

# These have rates that a small machine can carry. The two that are left out are named for their submissions, and need a large one.
small_workloads() { find workloads -name '*-small.toml' ! -name full-small.toml ! -name bytes-of-small.toml | sort; }

# Each fault workload on real processes.
workloads() {
	for workload in $(small_workloads); do
		bin/harborline-bench run "$workload" --read-back 0 --json | tee "bin/$(basename "$workload" .toml).json"
	done
	bin/harborline-bench run workloads/evm-faults.toml --json
	# Restarting every node in turn must fail no submission.
	node -e 'assert.deepEqual(Object.keys(require("./bin/rolling-restart-small.json").outcomes).sort(),
		["aborted:failed_as_planned", "committed"])'
}

# The same workloads, with the race detector in every node. It writes a file only if it finds a race.
race_workloads() {
	local workload
	rm -rf bin/races && mkdir bin/races
	go build -race -o bin/race/ ./cmd/harborline-bench
	for workload in $(small_workloads); do
		GORACE="log_path=$PWD/bin/races/race" bin/race/harborline-bench run "$workload" --read-back 0 --json || touch bin/races/failed
	done
	find bin/races -type f -exec cat {} +
	[ -z "$(ls bin/races)" ]
}

# The independent checker's own checks, and one round of every kind of fault from a fresh seed.
checker() {
	npm --prefix checker test
	checker/check --rounds 1
}

# A loaded network of each release goes on with this code, node by node. These need the git history.
upgrade_from_0_1_0() { scripts/upgrade b0f7072 rolling 7600; }
upgrade_from_450da15() { scripts/upgrade 450da15 rolling 7800; }
upgrade_from_da203992() {
	scripts/upgrade da203992 rolling 8000
	scripts/upgrade da203992 at-once 8000
}
upgrade_from_c054976b() {
	scripts/upgrade c054976b rolling 8400
	scripts/upgrade c054976b at-once 8400
}

upgrade_from_9e40df52() {
	scripts/upgrade 9e40df52 rolling 8600
	scripts/upgrade 9e40df52 at-once 8600
	scripts/upgrade 9e40df52 steps 8600
}

upgrade_from_b351aa6b() {
	scripts/upgrade b351aa6b rolling 8800
	scripts/upgrade b351aa6b at-once 8800
	scripts/upgrade b351aa6b steps 8800
}

# From the last release, with no outage. Nothing may be refused or aborted.
upgrade_from_last() { scripts/upgrade last --rate 100; }

# To a made-up release, which changes a message, a stored format and a rule. Nothing may be refused or aborted.
upgrade_to_next() { scripts/upgrade next --rate 100; }

early_upgrades() { side_by_side upgrade_from_0_1_0 upgrade_from_450da15 upgrade_from_da203992; }

late_upgrades() { side_by_side upgrade_from_c054976b upgrade_from_9e40df52 upgrade_from_b351aa6b; }

upgrades_without_an_outage() { side_by_side upgrade_from_last upgrade_to_next; }

# The manual's page for Kubernetes, against a real control plane. Its pods run as another user, so it needs root.
kubernetes() { $as_root env PATH="$PWD/bin/kubernetes/bin:$PATH" scripts/kubernetes/run; }

# Each disaster on real processes, and the way back that the manual gives.
recovery() {
	JOBS=$((($(nproc) + 3) / 4)) scripts/recovery/run # the workloads beside it need most of the cores
}

all_workloads() { in_turn workloads race_workloads; }

checker_then_early_upgrades() { in_turn checker early_upgrades; }

late_upgrades_then_the_next() { in_turn late_upgrades upgrades_without_an_outage; }

recovery_then_kubernetes() { in_turn recovery kubernetes; }

faults() { side_by_side all_workloads checker_then_early_upgrades late_upgrades_then_the_next recovery_then_kubernetes; }

# Both of these compile the package for viem.
typescript_then_evm_tools() {
	typescript
	evm_tools
}
