// Package fault does a workload's faults to a network of local processes, from outside: the nodes have no hook
// for it. Each fault is confirmed to have taken hold, and one that did not fails the run.
//
// Faults may overlap on a node. Each node counts those that are on it, and is let go when the last one ends.
package fault

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/bench/proc"
	"harborline.example/harborline/internal/testing/bench/record"
	"harborline.example/harborline/internal/testing/bench/workload"
	"harborline.example/harborline/internal/tools/localnet"
)

const (
	rewindBy     = 3 * time.Second // the age of the disk that a rewound node returns with
	slowBaseline = 2 * time.Second // over which a node's use of CPU is measured before it is slowed
	leaderSearch = 5 * time.Second
	leaderMetric = "harborline_sequencer_leader"
)

// Injector performs the faults of one run.
type Injector struct {
	workload *workload.Workload
	net      *localnet.Net
	scratch  string
	log      func(format string, args ...any)
	victims  map[string]*victim
	firewall *firewall

	start     time.Time
	stop      context.CancelFunc
	faults    sync.WaitGroup
	sweeper   sync.WaitGroup
	scheduled sync.WaitGroup // the faults that have yet to begin, or to be undone as the workload says
	lift      chan struct{}  // closed to undo the others

	mu      sync.Mutex
	outages []*record.Outage
	errs    []error
}

// New prepares faults, and fails if this system cannot do one of them. scratch is a folder on the nodes' file system.
func New(w *workload.Workload, net *localnet.Net, scratch string, log func(string, ...any)) (*Injector, error) {
	in := &Injector{
		workload: w, net: net, scratch: scratch, log: log, stop: func() {},
		victims: map[string]*victim{}, firewall: newFirewall(net.Nodes), lift: make(chan struct{}),
	}
	for _, node := range net.Nodes {
		in.victims[node.Name] = &victim{Node: node, restarted: in.firewall.disturb}
		for _, seat := range node.Seats { // a fault on one seat of a shared executor hits them all
			in.victims[net.Network.Name(seat)] = in.victims[node.Name]
		}
	}
	if w.Does(workload.Isolate) {
		if err := CanIsolate(); err != nil {
			return nil, err
		}
	}
	return in, nil
}

// Start schedules the faults from the start of the load.
func (in *Injector) Start(ctx context.Context, start time.Time) {
	ctx, in.stop = context.WithCancel(ctx)
	in.start = start
	in.sweeper.Go(func() { in.firewall.maintain(ctx) })
	for i, f := range in.workload.Faults {
		in.scheduled.Add(1)
		in.faults.Go(func() {
			done := sync.OnceFunc(in.scheduled.Done)
			defer done()
			if err := in.perform(ctx, f, done); err != nil {
				in.mu.Lock()
				defer in.mu.Unlock()
				in.errs = append(in.errs, fmt.Errorf("fault %d (%s) did not take hold: %w", i+1, f.Do, err))
			}
		})
	}
}

// Settle waits until every fault that has an end is over. Those without one stay, unless they leave a layer or
// a chain unable to answer: then nothing could be checked, so they are undone.
func (in *Injector) Settle() {
	in.scheduled.Wait()
	outages := in.Outages()
	gateways := map[wire.NodeID]bool{}
	for _, o := range outages {
		if o.Until == record.Never && o.Node.Role == wire.RoleGateway {
			gateways[o.Node] = true
		}
	}
	endless := func(b record.Blackout) bool { return b.Until == record.Never }
	if len(gateways) == in.net.Network.Gateways().Size() ||
		slices.ContainsFunc(record.Blackouts(in.net.Network, outages), endless) {
		close(in.lift)
		in.faults.Wait()
	}
}

// Stop ends the faults that remain, but starts no node again. It returns the faults that did not take hold.
func (in *Injector) Stop() error {
	in.stop()
	in.faults.Wait()
	in.sweeper.Wait()
	return errors.Join(in.errs...)
}

// Outages lists what has been done so far.
func (in *Injector) Outages() (list []record.Outage) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, o := range in.outages {
		list = append(list, *o)
	}
	return list
}

// Healthy reports whether no fault is on a node.
func (in *Injector) Healthy(id wire.NodeID) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return !slices.ContainsFunc(in.outages, func(o *record.Outage) bool {
		return o.Node == id && o.Until == record.Never
	})
}

func (in *Injector) sleepUntil(ctx context.Context, at time.Duration) bool {
	select {
	case <-time.After(time.Until(in.start.Add(at))):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// perform takes one fault from its preparation to its end. It calls lasting if the fault has no end of its own.
func (in *Injector) perform(ctx context.Context, f workload.Fault, lasting func()) error {
	action := in.action(f)
	if !in.sleepUntil(ctx, max(f.At.Duration()-action.lead, 0)) {
		return nil
	}
	if action.prepare != nil {
		candidates := f.Nodes
		if slices.Contains(f.Nodes, workload.Leader) { // which any sequencer may turn out to be
			candidates = append([]string{"sequencer"}, f.Nodes...)
		}
		for _, v := range in.named(candidates) {
			if err := action.prepare(v); err != nil {
				return fmt.Errorf("%s: %w", v.Name, err)
			}
		}
	}
	if !in.sleepUntil(ctx, f.At.Duration()) {
		return nil
	}
	victims, err := in.choose(ctx, f.Nodes)
	if err != nil {
		return err
	}
	over := in.noteOutage(f.Do, victims)
	undo, err := action.begin(ctx, victims)
	if f.Lasts != nil {
		in.sleepUntil(ctx, (f.At + *f.Lasts).Duration())
	} else {
		lasting()
		select {
		case <-in.lift:
		case <-ctx.Done():
		}
	}
	if ctx.Err() == nil {
		defer over()
	}
	return errors.Join(err, undo())
}

// noteOutage records that a fault begins, and returns what records its end.
func (in *Injector) noteOutage(do workload.Action, victims []*victim) (over func()) {
	in.mu.Lock()
	defer in.mu.Unlock()
	var names []string
	first := len(in.outages)
	for _, v := range victims {
		names = append(names, v.Name)
		seats := v.Seats
		if len(seats) == 0 { // a server
			seats = []wire.NodeID{v.ID}
		}
		for _, seat := range seats {
			in.outages = append(in.outages, &record.Outage{Node: seat, Action: string(do), From: time.Since(in.start), Until: record.Never})
		}
	}
	end := len(in.outages)
	in.log("%s %s", do, strings.Join(names, " "))
	return func() {
		in.mu.Lock()
		defer in.mu.Unlock()
		for _, o := range in.outages[first:end] {
			o.Until = time.Since(in.start)
		}
		in.log("end of %s %s", do, strings.Join(names, " "))
	}
}

func (in *Injector) named(names []string) (victims []*victim) {
	for _, name := range names {
		for _, node := range in.workload.Select(name) {
			if v := in.victims[node]; !slices.Contains(victims, v) {
				victims = append(victims, v)
			}
		}
	}
	return victims
}

func (in *Injector) choose(ctx context.Context, names []string) ([]*victim, error) {
	if slices.Contains(names, workload.Leader) {
		leader, err := in.leader(ctx)
		if err != nil {
			return nil, err
		}
		names = append([]string{leader}, names...)
	}
	return in.named(names), nil
}

// leader asks the live sequencers in turn, until one names a live leader.
func (in *Injector) leader(ctx context.Context) (string, error) {
	sequencers := in.named([]string{"sequencer"})
	err := errors.New("none is live")
	for i, began := 0, time.Now(); time.Since(began) < leaderSearch && ctx.Err() == nil; i++ {
		if asked := sequencers[i%len(sequencers)]; in.Healthy(asked.ID) {
			ask, cancel := context.WithTimeout(ctx, time.Second)
			var index float64
			index, err = proc.Gauge(ask, asked.AdminURL(), leaderMetric)
			cancel()
			leader := in.victims[fmt.Sprintf("sequencer:%.0f", index)]
			if err == nil && leader != nil && in.Healthy(leader.ID) {
				return leader.Name, nil
			}
		}
		time.Sleep(time.Millisecond)
	}
	return "", errors.Join(fmt.Errorf("no live sequencer led within %v", leaderSearch), err)
}
