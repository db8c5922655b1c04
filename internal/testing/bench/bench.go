// Package bench runs a workload from start to end: a network, the load and its faults, the checks and the figures.
// It reaches the nodes only as a client or an operator could.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/bench/check"
	"harborline.example/harborline/internal/testing/bench/load"
	"harborline.example/harborline/internal/testing/bench/record"
	"harborline.example/harborline/internal/testing/bench/result"
	"harborline.example/harborline/internal/testing/bench/traffic"
	"harborline.example/harborline/internal/testing/bench/workload"
)

const (
	// headStart is the time for the client to connect, and for the first submissions to be signed.
	headStart = 200 * time.Millisecond
	// drainPatience is how long answers are waited for once the load and the faults are over.
	drainPatience = 30 * time.Second
	// inspectPatience is how long the network then gets for each question. Once it has left one unanswered, the run
	// has failed, and the others get only failedPatience.
	inspectPatience  = time.Minute
	failedPatience   = 3 * time.Second
	progressInterval = 2 * time.Second
	// rootsAtEnd is the longest run whose roots are all read after it has ended.
	rootsAtEnd = 5 * time.Minute
)

// Options are a run's settings.
type Options struct {
	Progress io.Writer // or nil
	// ReadBack bounds the time spent on reading saved data back. Zero reads all of it.
	ReadBack time.Duration
	Sheets   load.Sheets // if zero, the default
	// MaxLate lets the generator fall further behind than usual before it leaves rows out. It is for tests that count rows.
	MaxLate time.Duration

	// Genesis is the genesis file of a running network. If it is empty, the run starts its own.
	Genesis string
	Part    load.Part // if zero, the whole workload
	StartAt time.Time // if zero, at once
	// Meet is the address at which the first part listens for the others. They share the checks, and it reports for all.
	Meet string

	// These are for a network that the run starts.
	Dir      string   // in which to make its folder; if empty, the system's temporary one
	Out      string   // takes the logs and profiles
	KeepLogs bool     // also of a run that passes
	Profiles []string // nodes or groups, "generator" or "machine", whose CPU is profiled during the load
	// SlotMicros, if set, goes into its topology.
	SlotMicros uint32
	// SharedGroups is as in a Fleet.
	SharedGroups uint8
	// NewEVM is needed if the workload has EVM chains.
	NewEVM NewEVM
}

// run is one run's state.
type run struct {
	Options
	workload *workload.Workload
	source   *traffic.Generator
	network  *wire.Network
	local    *localRun // nil if the network is not the run's own
	evm      EVM       // nil without EVM chains
	began    time.Time
	logging  sync.Mutex

	failures []error
	notes    []string
}

// Run runs a workload. An error means that there is no result; a result may still be of a run that failed. A part
// that has met the first one returns neither.
func Run(ctx context.Context, w *workload.Workload, options Options) (r *result.Result, err error) {
	b := &run{Options: options, workload: w, began: time.Now()}
	b.Part.Of = max(b.Part.Of, 1)
	if b.source, err = newSource(w); err != nil {
		return nil, err
	}
	if b.Genesis != "" {
		err = b.join()
	} else {
		b.local = &localRun{run: b}
		defer func() { err = errors.Join(err, b.local.close(ctx, r)) }()
		err = b.local.open(ctx)
	}
	if err != nil {
		return nil, err
	}
	return b.measure(ctx)
}

func (b *run) log(format string, args ...any) {
	if b.Progress != nil {
		b.logging.Lock()
		defer b.logging.Unlock()
		fmt.Fprintf(b.Progress, "%6.1fs  %s\n", time.Since(b.began).Seconds(), fmt.Sprintf(format, args...))
	}
}

// fail notes a reason for the run to fail, and lets it go on.
func (b *run) fail(err error) {
	if err != nil {
		b.failures = append(b.failures, err)
	}
}

func (b *run) measure(ctx context.Context) (*result.Result, error) {
	c, err := client.New(b.network, client.Options{})
	if err != nil {
		return nil, err
	}
	defer c.Close()
	inspector := load.Inspector{Client: c, Source: b.source, Patience: inspectPatience}
	if err := inspector.Reach(ctx); err != nil {
		return nil, fmt.Errorf("reaching the network: %w", err)
	}
	fresh, err := b.fresh(ctx, inspector)
	if err != nil {
		return nil, err
	}
	if b.evm != nil {
		b.log("deploying contracts, and signing transactions")
		if err := b.evm.Prepare(ctx, c, b.local.servers); err != nil {
			return nil, fmt.Errorf("preparing the EVM chains: %w", err)
		}
	}
	ofGo, _ := b.workload.Split()
	l, err := load.New(ofGo, b.source, b.network, b.Part, cmp.Or(b.Sheets, load.DefaultSheets))
	if err != nil {
		return nil, err
	}
	l.Record.Partial, l.MaxLate = !fresh, max(l.MaxLate, b.MaxLate)
	others := &meeting{parts: 1}
	if b.Meet != "" {
		ctx, leave := context.WithCancel(ctx)
		defer leave()
		if others, err = b.meet(ctx); err != nil {
			return nil, fmt.Errorf("meeting the other parts: %w", err)
		}
	}
	clients, err := b.gatherCrowd(ctx, c)
	if err != nil {
		return nil, fmt.Errorf("connecting the clients: %w", err)
	}
	defer clients.Close()
	l.Presign(ctx, b.StartAt)

	healthy := func(wire.NodeID) bool { return true }
	start := time.Now().Add(max(headStart, time.Until(b.StartAt)))
	if b.local != nil {
		healthy = b.local.faults.Healthy
		b.local.beginLoad(ctx, start)
	}
	roots := inspector.WatchRoots(start, healthy)
	if !b.guest() && (b.local == nil || len(b.workload.Faults) > 0 || b.workload.Duration() > rootsAtEnd) {
		roots.Follow(ctx) // Otherwise it can wait until after the load, and stay out of the nodes' cost.
	}
	defer roots.Stop()
	j := b.newJudge(l, inspector, others, start)
	defer j.replaying.Wait()
	var judging errgroup.Group
	judging.Go(func() error { return j.takeSheets(ctx) })
	ofEVM := b.load(ctx, l, start)
	b.log("looking up unknown outcomes, reading saved data back, and checking")
	if err := judging.Wait(); err != nil {
		return nil, err
	}
	if err := j.gather(); err != nil {
		return nil, err
	}
	if !b.guest() && ctx.Err() == nil {
		j.inspect(ctx, roots)
		b.fail(b.disperseCrowd(ctx, c, clients, l.Record, start))
	}
	evmReport := b.checkEVM(ctx)
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	if b.local != nil {
		l.Record.Outages = b.local.finish()
	}
	report, err := j.finish()
	if err != nil || b.guest() {
		return nil, errors.Join(append(b.failures, err)...)
	}
	report.Merge(evmReport)
	j.tally.Add(ofEVM, l.Record.Outages)
	return b.conclude(j.tally.Summarize(l.Record, b.source.Plan), report), nil
}

// guest reports whether another part has the result.
func (b *run) guest() bool { return b.Meet != "" && b.Part.Index > 0 }

// load returns the sheet of the EVM chains, which has checks of its own.
func (b *run) load(ctx context.Context, l *load.Load, start time.Time) *record.Record {
	ofEVM := &record.Record{Network: b.network}
	if b.evm != nil {
		ofEVM.Submissions, ofEVM.Reads = b.evm.Rows()
	}
	b.log("sending %d submissions and %d reads in %v", l.Submissions+len(ofEVM.Submissions), l.Reads+len(ofEVM.Reads), b.workload.Duration())
	reporting, stop := context.WithCancel(ctx)
	var reporter sync.WaitGroup
	reporter.Go(func() { b.report(reporting, l) })
	drainEVM := b.runEVM(ctx, ofEVM, start)
	l.Run(ctx, start)
	if b.local != nil {
		b.local.endLoad()
		b.local.measureBytes(ctx)
	}
	b.fail(l.Drain(ctx, drainPatience))
	drainEVM()
	stop()
	reporter.Wait()
	return ofEVM
}

func (b *run) report(ctx context.Context, l *load.Load) {
	var last load.Progress
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(progressInterval):
		}
		now := l.Progress()
		if b.evm != nil {
			now = now.Plus(b.evm.Progress())
		}
		rate := func(now, last int64) float64 { return float64(now-last) / progressInterval.Seconds() }
		b.log("sent %6.0f/s  final %6.0f/s  unserved %6.0f/s  waiting %d",
			rate(now.Sent, last.Sent), rate(now.Final, last.Final), rate(now.Unserved, last.Unserved), now.Waiting)
		last = now
	}
}

func (b *run) conclude(r *result.Result, report *check.Report) *result.Result {
	r.AddChecks(report)
	if b.local != nil {
		b.local.addCost(r)
	}
	if r.FinalTPS == 0 && r.OfferedTPS > 0 && r.Checked[check.ExpectedOutcome.String()] == 0 {
		b.fail(errors.New("no submission got an outcome, so nothing was tested"))
	}
	if read := r.Checked[check.SavedData.String()]; read < r.SavedCount && len(b.failures) == 0 && b.evm == nil {
		b.notes = append(b.notes, fmt.Sprintf(
			"a random %d of %d saved submissions were read back in %v; --read-back 0 reads all",
			read, r.SavedCount, b.ReadBack))
	}
	if unsent := r.Outcomes["unsent"] + r.Outcomes["exposed:unsent"]; unsent > 0 {
		b.notes = append(b.notes, fmt.Sprintf("the generator was short of CPU, and left %d submissions unsent", unsent))
	}
	r.Notes = append(r.Notes, b.notes...)
	for _, err := range b.failures {
		r.Failures = append(r.Failures, err.Error())
	}
	b.log("done")
	return r
}
