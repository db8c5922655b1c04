package sim

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/base/spans"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
)

// Node is one machine. Its exported fields may be changed at any time.
type Node struct {
	ID   wire.NodeID
	Core node.Core // nil while the node is down
	Disk *Disk
	// Err is why the node last failed to start, or stopped itself.
	Err error
	// Metrics are those of the latest start.
	Metrics *prometheus.Registry

	// Key is the seat's in the genesis, unless it is replaced before a start.
	Key *sig.Key
	// Network is what the node knows of the registry when it starts: the world's genesis, unless it is replaced.
	Network *wire.Network
	// Knows are the newest rules of the program that it starts, unless they are zero. A made-up version runs as the real newest.
	Knows wire.Rules
	// UpgradePatience is as in node.Config.
	UpgradePatience time.Duration

	Skew     time.Duration // added to its clock
	Jump     time.Duration // added to its wall clock alone, as when that is set
	Detour   time.Duration // added to the round trips that it measures; its messages are no slower for it
	WorkTime time.Duration // if set, takes the place of the world's
	Busy     bool          // it has no processor time to spare, as its core is told
	Occupied bool          // it has only a little
	Crowded  bool          // as its core is told; it is no slower for it
	Isolated bool          // no message leaves or reaches it
	// Bandwidth limits the bytes a second that reach it, unless it is zero. Received counts them.
	Bandwidth, Received int
	// Congested, if set, answers for node.Env. The simulated links lose no more for it.
	Congested func(peer wire.NodeID) bool
	// Archiving, Zone and LostSlots are given to the core when it starts.
	Archiving node.Archiving
	Zone      string
	LostSlots spans.Set[wire.Slot]
	// Tight has each start find less than a fifth of the disk free.
	Tight bool
	// DiskFault can fail any file operation.
	DiskFault func(errorfs.Op) error
	// Removing, if set, is told of each file that the core is about to remove.
	Removing func(path string)
	// Ended and Paused, if set, are told when a running node has ended, and when it is paused or resumed.
	Ended  func(crashed bool)
	Paused func(is bool)

	world    *World
	start    node.Start
	life     *life
	boots    int
	downlink downlink
}

// Add puts a node with a new disk on a seat, and does not start it. Several on one seat are twins: they share a
// key, and each gets what is sent to the seat.
func (w *World) Add(id wire.NodeID, start node.Start) *Node {
	n := &Node{ID: id, Disk: NewDisk(), Key: Key(id), Network: w.Network, world: w, start: start}
	w.nodes, w.seats[id] = append(w.nodes, n), append(w.seats[id], n)
	return n
}

// Learnt is what a running node now knows of the registry.
func (n *Node) Learnt() *wire.Network { return n.life.network }

func (n *Node) String() string { return n.world.Network.Name(n.ID) }

// Up reports whether the node is running, if perhaps paused.
func (n *Node) Up() bool { return n.life != nil }

// Start starts the node from its disk, unless it is up. A failure is also kept in Err.
func (n *Node) Start() error {
	if n.Up() {
		return nil
	}
	l := &life{node: n, network: n.Network.RunBy(wire.Program{Knows: n.Knows, Follows: n.ID.Role == wire.RoleExecutor}), rand: rand.New(rand.NewPCG(n.world.Rand.Uint64(), 0))}
	n.life, n.Err, n.Metrics = l, nil, prometheus.NewRegistry()
	if n.Tight {
		n.Disk.FS.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 15 << 30, TotalBytes: 100 << 30})
	}
	core, err := n.start(node.Config{
		Env: l, Self: n.ID, Key: n.Key, Network: l.network,
		FS: errorfs.Wrap(n.Disk.FS, errorfs.InjectorFunc(l.beforeDiskOp)), Dir: Dir, OpenStore: n.Disk.openStore,
		Archiving: n.Archiving, LostSlots: n.LostSlots, Zone: n.Zone, Log: n.logger(), Metrics: n.Metrics,
		UpgradePatience: n.UpgradePatience,
		Crowded:         func() bool { return n.Crowded }, Spare: func() bool { return !n.Crowded && !n.Busy && !n.Occupied },
		Slack: func() bool { return !n.Crowded && !n.Busy },
	})
	if l.over() {
		return n.Err
	}
	if n.Core = core; err != nil {
		l.Stop(err)
	}
	l.endTurn()
	return err
}

// Stopped is for a command that works on the data of a node that is down.
func (n *Node) Stopped() node.Config {
	return node.Config{
		Self: n.ID, Network: n.Network, FS: n.Disk.FS, Dir: Dir, OpenStore: n.Disk.openStore, Archiving: n.Archiving, LostSlots: n.LostSlots,
	}
}

// Kill ends the process. What it wrote to files stays, synced or not, and a later Crash can still drop it.
func (n *Node) Kill() { n.end(n.Disk.afterKill(n.world.Rand), false) }

// Crash cuts the power: unsynced writes are dropped or torn.
func (n *Node) Crash() {
	n.boots++
	n.end(n.Disk.afterCrash(n.world.Rand, &n.world.Harm), true)
}

func (n *Node) end(survivor *Disk, crashed bool) {
	wasUp := n.Up()
	if n.life, n.Core, n.Disk = nil, nil, survivor; wasUp && n.Ended != nil {
		n.Ended(crashed)
	}
}

// CrashAtSync cuts the power when the node next syncs a file, just before the sync takes effect.
func (n *Node) CrashAtSync() { n.CrashAtLaterSync(0) }

// CrashAtLaterSync is CrashAtSync once so many more syncs have passed.
func (n *Node) CrashAtLaterSync(passing int) {
	if n.Up() {
		n.life.crashAtSync = passing + 1
	}
}

// Wipe ends the node and empties its disk.
func (n *Node) Wipe() { n.end(emptyDisk(), false) }

// Backup copies the disk as a crash at this moment could leave it.
func (n *Node) Backup() *Disk { return n.Disk.afterCrash(n.world.Rand, new(Harm)) }

// Rewind ends the node and gives it a copy of an earlier Backup.
func (n *Node) Rewind(backup *Disk) { n.end(backup.afterCrash(n.world.Rand, new(Harm)), false) }

// Pause freezes the node. Its events wait.
func (n *Node) Pause() {
	if n.Up() {
		if n.life.paused = true; n.Paused != nil {
			n.Paused(true)
		}
	}
}

// Resume runs the events that waited.
func (n *Node) Resume() {
	if l := n.life; l != nil {
		waiting := l.waiting
		if l.paused, l.waiting = false, nil; n.Paused != nil {
			n.Paused(false)
		}
		for _, event := range waiting {
			l.run(event)
		}
		l.endTurn()
	}
}

// Do runs an event on the node and ends the turn, unless the node is down.
func (n *Node) Do(event func()) {
	if l := n.life; l != nil {
		l.run(event)
		l.endTurn()
	}
}

// Wake has an event run soon, as a timer's does, unless the node is down.
func (n *Node) Wake(event func()) {
	if l := n.life; l != nil {
		l.After(0, event)
	}
}

// Runs reports whether an Env is that of the node's present run.
func (n *Node) Runs(env node.Env) bool { return n.Up() && env == node.Env(n.life) }

// Deliver hands the node a message, unless it is down. Like a transport, it never names a seat that the node's registry
// has not reached, as after a restart. A removed gateway's message may have been queued before the removal, so it
// arrives.
func (n *Node) Deliver(from wire.NodeID, m wire.Message) { n.Do(n.receipt(from, m)) }

func (n *Node) receipt(from wire.NodeID, m wire.Message) (event func()) {
	return func() {
		known := n.life.network
		everSeated := from.Role == wire.RoleGateway && int(from.Index) < known.Gateways().Size()
		if everSeated || known.HasChain(from.Chain) || (from.Chain == 0 && !known.Member(from).Vacant()) {
			n.Core.Receive(from, m)
		}
	}
}

// Send sends a message in the node's name, whether or not it is up.
func (n *Node) Send(m wire.Message, to ...wire.NodeID) { n.world.send(n, m, to, false) }

func (n *Node) logger() *slog.Logger {
	if n.world.Log == nil {
		return slog.New(slog.DiscardHandler)
	}
	worldTime := func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey {
			a.Value = slog.DurationValue(n.world.elapsed)
		}
		return a
	}
	options := &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: worldTime}
	return slog.New(slog.NewTextHandler(n.world.Log, options)).With("node", n.String())
}

// life is one run of a node, from a start to its end. It is the core's Env.
type life struct {
	node        *Node
	network     *wire.Network // as it has learnt it
	rand        *rand.Rand
	paused      bool
	waiting     []func()
	crashAtSync int // counts the syncs down to that one, unless it is zero
	turn
}

// knows reports whether the node would keep a link with another, as a transport does by its registry.
func (n *Node) knows(peer *Node) bool {
	if n.life == nil {
		return true
	}
	return slices.Contains(n.life.network.Seats(peer.Key.Public()), peer.ID)
}

func (l *life) over() bool { return l.node.life != l }

func (l *life) run(event func()) {
	switch {
	case l.over():
	case l.paused:
		l.waiting = append(l.waiting, event)
	default:
		event()
	}
}

func (l *life) beforeDiskOp(op errorfs.Op) error {
	if l.over() {
		return nil
	}
	if l.crashAtSync > 0 && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
		if l.crashAtSync--; l.crashAtSync == 0 {
			l.node.Crash()
			return nil
		}
	}
	if l.node.DiskFault != nil {
		if err := l.node.DiskFault(op); err != nil {
			return err
		}
	}
	if op.Kind == errorfs.OpRemove && l.node.Removing != nil {
		l.node.Removing(op.Path)
	}
	return nil
}

func (l *life) Now() time.Time   { return l.node.world.Now().Add(l.node.Skew) }
func (l *life) Rand() *rand.Rand { return l.rand }

func (l *life) Clocks() node.Clocks {
	return node.Clocks{Wall: l.Now().Add(l.node.Jump), Uptime: l.Now().Sub(Epoch), Boot: strconv.Itoa(l.node.boots)}
}

func (l *life) RoundTrip(peer wire.NodeID) time.Duration {
	w := l.node.world
	if !slices.ContainsFunc(w.seats[peer], (*Node).Up) {
		return 0
	}
	return 2*w.delay(l.node.ID, peer) + l.node.Detour
}

func (l *life) Congested(peer wire.NodeID) bool {
	return l.node.Congested != nil && l.node.Congested(peer)
}

func (l *life) ZoneOf(peer wire.NodeID) string {
	if holders := l.node.world.seats[peer]; len(holders) > 0 {
		return holders[len(holders)-1].Zone
	}
	return ""
}

func (l *life) Send(m wire.Message, to ...wire.NodeID) {
	if !l.over() {
		l.node.Send(m, to...)
	}
}

func (l *life) SendLazy(m wire.Message, to ...wire.NodeID) {
	if !l.over() {
		l.node.world.send(l.node, m, to, true)
	}
}

type timer struct{ event func() }

func (t *timer) Cancel() { t.event = nil }

func (l *life) After(d time.Duration, event func()) node.Timer {
	t := &timer{event}
	l.node.world.After(d, func() {
		if t.event == nil {
			return
		}
		l.wake(func() {
			if t.event != nil { // an earlier event of the turn may have cancelled it
				t.event()
			}
		})
	})
	return t
}

func (l *life) Work(work, done func()) {
	w := l.node.world
	half := cmp.Or(l.node.WorkTime, w.WorkTime) / 2
	l.After(w.Upto(half), func() {
		work()
		l.After(w.Upto(half), done)
	})
}

func (l *life) LongWork(work, done func()) { l.Work(work, done) }

// Compute is as quick as inline work half of the time, and otherwise as slow as any Work.
func (l *life) Compute(_ time.Duration, work, done func()) {
	if l.node.WorkTime != 0 || l.node.world.Chance(0.5) {
		l.Work(work, done)
		return
	}
	l.After(0, func() {
		work()
		done()
	})
}

// WriteDirect is sometimes refused, and always if the disk refuses the write: a real one has its blocks already.
func (l *life) WriteDirect(file vfs.File, data []byte, offset int64, done func(error)) {
	const refusalChance = 0.1
	err := node.ErrWouldBlock
	if l.node.world.Chance(refusalChance) {
		l.After(0, func() { done(err) })
		return
	}
	l.Work(func() {
		if _, refused := file.WriteAt(slices.Clone(data), offset); refused == nil {
			err = file.SyncData()
		}
	}, func() { done(err) })
}

func (l *life) Stop(err error) {
	if l.over() {
		return
	}
	l.node.Kill()
	if era, ok := errors.AsType[*wire.NewEraError](err); ok {
		l.node.enter(era.Network)
	} else if redo, ok := errors.AsType[*wire.RedoError](err); ok {
		l.node.enter(redo.Network)
	} else if errors.Is(err, node.ErrStartAgain) {
		l.node.enter(l.network.Clone())
	} else {
		l.node.Err = fmt.Errorf("%s stopped: %w", l.node, err)
	}
}
