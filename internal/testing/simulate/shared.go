package simulate

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/process/cohost"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// In one run of sharedEvery the chains have shared executors, unless that is a run of dropped blocks or absences. None of those
// runs starts under the legacy rules.
const sharedEvery, sharedAt = 6, 4

// In a range of seeds, all runs that can have shared executors do, and one of those lies on every chain.
const firstSharedLiar, lastSharedLiar = 300_000_000, 399_999_999

func hasSharedLiar(seed uint64) bool { return seed >= firstSharedLiar && seed <= lastSharedLiar }

// castSharedLiar reports whether it has taken a seat of each chain.
func (r *run) castSharedLiar() bool {
	if !hasSharedLiar(r.result.Seed) || len(r.shared) == 0 || r.Network.Executors(1).Liars == 0 {
		return false
	}
	r.saw("lie/a shared executor")
	for _, seat := range r.Network.Seats(pick(r, r.shared...).Key) {
		r.cast(pick(r, executorLiars...), seat)
	}
	return true
}

// firstKey is that of an executor's seat in the genesis.
func (r *run) firstKey(seat wire.NodeID) *sig.Key {
	if key := r.Network.Member(seat).Key; r.isShared(key) {
		return r.successors[key]
	}
	return sim.Key(seat)
}

// process is a shared executor. Each of its seats stays a machine, with that chain's part of the disk and its messages, so that
// faults and checks meet it as any other. But their cores run on this node, and they crash and pause together.
type process struct {
	*sim.Node
	run     *run
	core    *cohost.Core
	network *wire.Network // as it has learnt it
	seats   []*lodger
}

// drawShared has all seats shared, or all but one of each chain. A process has another seat in each chain.
func (r *run) drawShared(g *wire.Genesis) {
	seed, seats := r.result.Seed, len(g.Chains[0].Executors)
	if shares := seed%sharedEvery == sharedAt || (hasSharedLiar(seed) && seed%legacyEvery != 0); !shares || seed%absencesAt == 0 || hasUpgrade(seed) {
		return
	}
	for i := range max(seats-r.Rand.IntN(2), 1) {
		key := sim.Key(wire.NodeID{Role: wire.RoleExecutor, Index: uint8(i)})
		r.successors[key.Public()] = key
		r.shared = append(r.shared, wire.Member{Key: key.Public(), Address: fmt.Sprintf("shared-%d:1", i)})
		for c := range g.Chains {
			g.Chains[c].Executors[(i+c)%seats] = r.shared[i]
		}
	}
}

func (r *run) isShared(key sig.PublicKey) bool {
	return slices.ContainsFunc(r.shared, func(m wire.Member) bool { return m.Key == key })
}

// sharedFor may return a shared executor that a chain could move to.
func (r *run) sharedFor(id wire.ChainID, next *wire.Chain) (_ wire.Member, found bool) {
	for _, member := range r.shared {
		_, present := r.registry.SeatIn(id, member.Key)
		if !present && !slices.Contains(next.Executors, member) && len(r.registry.Seats(member.Key)) > 0 && r.Chance(0.8) {
			return member, true
		}
	}
	return wire.Member{}, false
}

func (r *run) processOf(key *sig.Key) *process {
	if p := r.processes[key.Public()]; p != nil {
		return p
	}
	p := &process{run: r}
	p.Node = r.Add(node.SharedSelf, func(cfg node.Config) (_ node.Core, err error) {
		cfg.Env, p.network = sharedEnv{cfg.Env, p}, cfg.Network
		p.core, err = cohost.New(cfg)
		return p.core, err
	})
	p.Key, p.Ended, p.DiskFault = key, p.ended, p.harmNotes
	r.processes[key.Public()] = p
	return p
}

// harmNotes fails some writes of the shared notes, and cuts the power during others.
func (p *process) harmNotes(op errorfs.Op) error {
	switch r := p.run; {
	case r.calm():
	case op.Kind == errorfs.OpFileWriteAt && r.Chance(0.05):
		r.saw("fault/failed shared note")
		return pick[error](r, syscall.EIO, syscall.ENOSPC)
	case op.Kind == errorfs.OpFileSyncData && len(p.seats) > 0 && r.Chance(0.005):
		r.saw("fault/power cut in a shared note")
		p.Crash()
	}
	return nil
}

// ended takes the seats with it, and starts them again unless something else befalls them.
func (p *process) ended(crashed bool) {
	seats := p.seats
	p.seats, p.Network = nil, p.network.Clone() // a real one saves that before it starts a seat
	for _, l := range seats {
		if l.detach(); !l.Up() {
			continue
		} else if crashed {
			l.Crash()
		} else {
			l.Kill()
		}
		l.startSoon()
	}
}

// lodger is the core of a seat's machine. It passes all on to the process.
type lodger struct {
	*machine
	of  *process
	env node.Env
}

// lodge starts a machine's seat in the process that has its key.
func (r *run) lodge(m *machine, own node.Config) (node.Core, error) {
	p := r.processOf(own.Key)
	if p.Up() && own.Network.Era() != p.network.Era() && own.Network.Newer(p.network) {
		p.Kill()
	}
	if !p.Up() {
		if p.Skew = m.Skew; own.Network.Newer(p.Network) {
			p.Network = own.Network
		}
		if err := p.Start(); err != nil {
			return nil, err
		}
	}
	if own.Network.Era() != p.network.Era() {
		return nil, &wire.NewEraError{Network: p.network.Clone()}
	}
	l := &lodger{m, p, own.Env}
	p.seats = append(p.seats, l)
	m.Ended, m.Paused = l.ended, l.paused
	l.pass(func() {
		if !p.core.Add(cohost.Guest{Chain: m.ID.Chain, Ended: l.left, Start: func(cfg node.Config) (node.Core, error) {
			cfg.FS, cfg.Archiving, cfg.Log, cfg.Metrics = own.FS, own.Archiving, own.Log, own.Metrics
			return r.startExecutor(cfg)
		}}) {
			r.After(0, func() { l.left(wire.ErrRetired) })
		}
	})
	return l, nil
}

// pass runs an event on the process. The two learn the registry together.
func (l *lodger) pass(event func()) {
	if slices.Contains(l.of.seats, l) {
		l.of.network.Adopt(l.learnt)
		l.learnt.Adopt(l.of.network)
		l.of.Wake(event)
	}
}

func (l *lodger) detach() { l.Ended, l.Paused = nil, nil }

func (l *lodger) ended(crashed bool) {
	if crashed {
		l.of.Crash()
	} else {
		l.of.Kill()
	}
}

func (l *lodger) paused(is bool) {
	if is {
		l.of.Pause()
	} else {
		l.of.Resume()
	}
}

// left ends the machine of a seat that has stopped by itself. The process goes on.
func (l *lodger) left(reason error) {
	at := slices.Index(l.of.seats, l)
	if at < 0 {
		return
	}
	l.of.seats = slices.Delete(l.of.seats, at, at+1)
	l.of.run.saw("path/a shared seat stops alone")
	if l.detach(); errors.Is(reason, wire.ErrRetired) { // the chain may return
		l.Kill()
		l.startSoon()
	} else {
		l.env.Stop(reason)
	}
}

func (l *lodger) startSoon() {
	r, disk := l.of.run, l.Disk
	r.After(ms+r.Upto(50*ms), func() {
		if l.Disk == disk && r.replaced(l.machine) {
			l.startSoon()
		} else if l.Disk == disk {
			r.start(l.machine)
		}
	})
}

func (l *lodger) Receive(from wire.NodeID, m wire.Message) {
	l.pass(func() { l.of.core.ReceiveFor(l.ID.Chain, from, m, 0, false) })
}

func (*lodger) EndTurn() (deadline time.Time) { return deadline }
func (l *lodger) Ready() bool                 { return l.of.core.SeatReady(l.ID.Chain) }
func (*lodger) Close() error                  { return nil }
func (l *lodger) NoteRegistry()               { l.pass(func() {}) }

func (l *lodger) Respond(question wire.Message, answer func(wire.Message)) {
	l.of.core.Respond(question, answer)
}

// sharedEnv sends each seat's messages from its machine.
type sharedEnv struct {
	node.Env
	of *process
}

func (e sharedEnv) SendParcel(parcel node.Parcel, to ...wire.NodeID) {
	p := e.of
	at := slices.IndexFunc(p.seats, func(l *lodger) bool { return l.ID.Chain == parcel.Chain })
	if at < 0 || !p.Runs(e.Env) {
		return
	}
	m, err := wire.DecodeMessage(slices.Clone(parcel.Message))
	if err != nil {
		panic(err)
	}
	if shares, ok := m.(*wire.ReportShares); ok && len(shares.Reports) > 1 {
		p.run.saw("path/reports under one signature")
	}
	l := p.seats[at]
	if l.learnt.Adopt(p.network); parcel.Lazy {
		l.env.SendLazy(m, to...)
	} else {
		l.env.Send(m, to...)
	}
}
