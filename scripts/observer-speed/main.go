// Command observer-speed measures observers of one exchange chain, beside a run of harborline-bench:
//
//	go build -o bin/ ./cmd/... ./scripts/observer-speed && bin/observer-speed
//
// A slot's age is counted from its proposal, so it includes consensus, and bounds how far the observer is behind the executors.
package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/system"
	"harborline.example/harborline/internal/tools/localnet"
)

const workload = `name = "observed"
[chains]
exchange = 1
cards = 0
payments = 0
points = 0
[traffic]
bundle_share = 0.0
size_median = 280
size_p99 = 700
[[phase]]
seconds = %d
rate = %d
`

// An observer has caught up once its newest slot is less than caughtUp old. The pause is too short for a snapshot.
const caughtUp, pause = 100 * time.Millisecond, 4 * time.Second

var (
	rate    = flag.Int("rate", 25_000, "calls a second")
	seconds = flag.Int("seconds", 45, "of load")
	bin     = flag.String("bin", "bin", "the folder of the programs")
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

type observer struct {
	*client.Observer
	process *os.Process
	admin   string
}

func observe(ctx context.Context, genesis, chain, folder string) *observer {
	port := must(localnet.FreePorts("127.0.0.1", 2))
	listen, admin := fmt.Sprint("127.0.0.1:", port), fmt.Sprint("127.0.0.1:", port+1)
	cmd := exec.CommandContext(ctx, filepath.Join(*bin, "harborline"), "observe", chain, "--genesis", genesis, "--folder", folder,
		"--listen", listen, "--admin", admin, "--supervised")
	cmd.Stderr = must(os.Create(folder + ".log"))
	must(cmd.StdinPipe())
	must(cmd, cmd.Start())
	go func() { _ = cmd.Wait() }()
	return &observer{must(client.NewObserver("http://"+listen, client.Options{RetryFor: time.Minute})), cmd.Process, "http://" + admin}
}

func (o *observer) metric(ctx context.Context, name string) float64 {
	reply := must(http.DefaultClient.Do(must(http.NewRequestWithContext(ctx, http.MethodGet, o.admin+"/metrics", nil)))) //nolint:bodyclose // next line
	defer reply.Body.Close()
	found := regexp.MustCompile(`(?m)^` + name + ` (\S+)`).FindSubmatch(must(io.ReadAll(reply.Body)))
	if found == nil {
		return 0
	}
	return must(strconv.ParseFloat(string(found[1]), 64))
}

func (o *observer) calls(ctx context.Context) float64 {
	return o.metric(ctx, "harborline_executor_outcomes_total")
}

func (o *observer) awaitPresent(ctx context.Context) {
	for time.Since(must(o.Position(ctx)).Time) > caughtUp {
		time.Sleep(2 * time.Millisecond)
	}
}

// keepUp prints how old slots are when the observer can first answer for them.
func (o *observer) keepUp(ctx context.Context, what string, length time.Duration) {
	var ages []time.Duration
	calls, cpu := o.calls(ctx), o.metric(ctx, "process_cpu_seconds_total")
	for began, last := time.Now(), must(o.Position(ctx)); time.Since(began) < length; time.Sleep(time.Millisecond) {
		at := must(o.Position(ctx))
		for slot := last.Slot + 1; slot <= at.Slot; slot++ { // those that were not seen are taken to be evenly spaced
			ages = append(ages, time.Since(last.Time)-at.Time.Sub(last.Time)*time.Duration(slot-last.Slot)/time.Duration(at.Slot-last.Slot))
		}
		last = at
	}
	slices.Sort(ages)
	fmt.Printf("%s: %.0f calls/s on %.1f cores, slots' age p50 %d p99 %d max %d ms\n", what, (o.calls(ctx)-calls)/length.Seconds(),
		(o.metric(ctx, "process_cpu_seconds_total")-cpu)/length.Seconds(),
		ages[len(ages)/2].Milliseconds(), ages[len(ages)*99/100].Milliseconds(), ages[len(ages)-1].Milliseconds())
}

func (o *observer) catchUp(ctx context.Context) {
	calls := o.calls(ctx)
	must(o, o.process.Signal(system.Pause))
	time.Sleep(pause)
	began := time.Now()
	must(o, o.process.Signal(system.Continue)).awaitPresent(ctx)
	took := time.Since(began)
	fmt.Printf("after a pause of %v: caught up in %.2f s, at %.0f calls/s\n", pause, took.Seconds(), (o.calls(ctx)-calls)/took.Seconds())
}

func (o *observer) serveReads(ctx context.Context, chain string) {
	const readers, length = 32, 3 * time.Second
	var reads atomic.Int64
	var reading sync.WaitGroup
	for range readers {
		reading.Go(func() {
			query := client.Query{Chain: chain, Name: "balance", Args: map[string]any{"account": client.GenerateKey().Public()}}
			for began := time.Now(); time.Since(began) < length; reads.Add(1) {
				must(o.Read(ctx, client.ReadOptions{}, query))
			}
		})
	}
	o.keepUp(ctx, "beside reads", length)
	reading.Wait()
	fmt.Printf("%d readers got %.0f reads/s\n", readers, float64(reads.Load())/length.Seconds())
}

func main() {
	flag.Parse()
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(2**seconds)*time.Second)
	dir := must(os.MkdirTemp("", "observer-speed-"))
	defer os.RemoveAll(dir)
	defer cancel()
	path := filepath.Join(dir, "observed.toml")
	must(path, os.WriteFile(path, fmt.Appendf(nil, workload, *seconds, *rate), 0o600))
	bench := exec.CommandContext(ctx, "scripts/figures", "--bench", filepath.Join(*bin, "harborline-bench"), path, "--dir="+dir)
	bench.Stdout, bench.Stderr = os.Stdout, os.Stderr
	must(bench, bench.Start())
	var found []string
	for ; len(found) == 0; time.Sleep(100 * time.Millisecond) {
		found = slices.Concat(must(filepath.Glob(dir+"/*/genesis.json")), must(filepath.Glob(dir+"/*/*/genesis.json")))
	}
	chain := must(client.LoadNetwork(found[0])).Chain(1).Name
	began := time.Now()
	o := observe(ctx, found[0], chain, filepath.Join(dir, "first"))
	for o.awaitPresent(ctx); o.calls(ctx) < float64(*rate); {
		time.Sleep(100 * time.Millisecond)
	}
	fmt.Printf("measuring from %.1f s on\n", time.Since(began).Seconds())
	o.keepUp(ctx, "keeping up", 7*time.Second)
	o.catchUp(ctx)
	o.serveReads(ctx, chain)
	began = time.Now()
	observe(ctx, found[0], chain, filepath.Join(dir, "second")).awaitPresent(ctx)
	fmt.Printf("a new observer: caught up in %.2f s\n", time.Since(began).Seconds())
	fmt.Printf("%.300s", must(os.ReadFile(filepath.Join(dir, "second.log"))))
	must(bench, bench.Wait())
}
