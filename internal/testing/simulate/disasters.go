package simulate

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// A disaster takes a run past the fault model, and the admins then recover the network. This file has what happens to the
// machines, recover.go what the admins do, and eras.go what the checks make of it.

// FirstDisaster is the seed from which on runs have disasters, unless they have a theme of their own.
const FirstDisaster = 1_000_000_000

// disasterLifetime is short, since a recovery that loses slots orders nothing for so long.
const disasterLifetime = 70

// disasterFaults are the storm's faults beside a disaster. They lose no disk and change no key, since the disaster has used up the bound.
var disasterFaults = []string{
	"bad links", "partition", "delay", "dropped kind", "echo", "pause", "slow", "crash", "crash in a sync", "power cut", "ambush",
	"limit on state", "lost blocks", "registry change in lost blocks",
}

// disaster is one, from its beginning until all nodes are back.
type disaster struct {
	*run
	struck bool
	lost   []wire.NodeID // seats that need new machines
	// away are the machines that run on where no other reaches them, until some time after the recovery.
	away []*machine
	// vouched says that more honest sequencers have their own disks than may be absent, so that nothing may be lost.
	vouched bool
	// harmsStorage says that batches may be lost.
	harmsStorage   bool
	ranLostBatches []wire.ChainID
	// restarted are the machines that crashed shortly before batches were lost, and so may have forgotten slots that they had run.
	restarted []*machine
}

type disasterKind struct {
	name  string
	stage func(*disaster)
}

var disasters = []disasterKind{
	{"lost sequencers", (*disaster).loseSequencers}, {"lost sequencers", (*disaster).loseSequencers},
	{"lost storage nodes", (*disaster).loseStorage}, {"old disks by mistake", (*disaster).bootOldDisks},
	{"restore from backups", (*disaster).restoreBackups}, {"restore from backups", (*disaster).restoreBackups},
}

func hasDisasters(seed uint64) bool {
	return seed >= FirstDisaster && seed%dropsEvery != 0 && seed%dropsEvery != absencesAt
}

// sufferDisasters has one or two of them, each in a storm of its own. It ends as a last storm begins.
func (r *run) sufferDisasters() {
	kinds, count := disasters, pick(r, 1, 1, 2)
	if hasLostBatches(r.result.Seed) {
		kinds, count = []disasterKind{{"lost batches", (*disaster).loseBatches}}, 1
	} else if hasThreeZones(r.result.Seed) { // five lost disks can lose a batch there, which only the seeds with lost batches allow
		kinds = slices.DeleteFunc(slices.Clone(kinds), func(kind disasterKind) bool { return kind.name == "lost storage nodes" })
	}
	for range count {
		kind, d := pick(r, kinds...), &disaster{run: r}
		r.note("disaster: %s", kind.name)
		reconnect := r.weather.add(&link{name: "cut off by a disaster", drops: true, hits: func(from, to *sim.Node, _ wire.Message) bool {
			return among(d.away, from) != among(d.away, to)
		}})
		r.disaster = d
		kind.stage(d)
		if r.runTo(r.calmAt + ms); d.struck && !r.broken() {
			r.saw("disaster/" + kind.name)
			d.recover()
		}
		r.RunUntil(r.Upto(pick(r, 0, time.Second, max(r.registry.OrdersFrom().Std().Sub(r.Now()), 0))), r.broken)
		d.away = nil
		reconnect()
		r.RunUntil(max(r.registry.OrdersFrom().Std().Sub(r.Now()), 0), r.broken)
		if !d.ends() {
			return
		}
		r.disaster = nil
		r.calmAt = time.Second + r.Upto(2*time.Second) // the two schedules count from now
		r.scheduleTraffic()
		r.scheduleFaults()
		r.calmAt += r.Elapsed()
	}
}

// ends waits until all nodes are ready. Only a loss that the admins find and give up earns them more time.
func (d *disaster) ends() bool {
	unready := d.lacksInTheEnd(new(d.Elapsed()), d.unreadyNode)
	if unready != "" && hasLostBatches(d.result.Seed) && d.giveUpLostBatches() {
		return d.await(d.unreadyNode) && d.await(d.unsavedState) && !d.strands()
	}
	return d.lacksNothing(unready)
}

func (r *run) runTo(moment time.Duration) { r.RunUntil(max(moment-r.Elapsed(), 0), r.broken) }

// awaitMoment runs on to some moment of the storm. It goes further if the log has hardly begun by then.
func (d *disaster) awaitMoment() bool {
	const leastSlots = 12
	d.runTo(d.Elapsed() + d.Upto(max(d.calmAt-d.Elapsed(), 0)))
	d.RunUntil(max(d.calmAt-d.Elapsed(), 0)+patience, func() bool { return d.witness.head >= leastSlots || d.broken() })
	return d.witness.head >= leastSlots && !d.broken()
}

// lose takes the machines of some seats away. They are destroyed, or else only cut off, which nobody can tell.
func (d *disaster) lose(seats []wire.NodeID) {
	gone, destroyed := d.where(func(m *machine) bool { return slices.Contains(seats, m.ID) }), d.Chance(0.5)
	d.note("  %v are lost; destroyed: %t", gone, destroyed)
	for _, m := range gone {
		if m.Isolated = destroyed; destroyed {
			m.Wipe()
		}
	}
	d.struck, d.lost, d.away = true, seats, gone
}

// loseSequencers leaves either enough honest ones to vouch for the log, or too few of any kind. Between the two, liars could
// vouch for less than was final.
func (d *disaster) loseSequencers() {
	for c := d.registry.Sequencers(); d.awaitMoment(); {
		seats := shuffled(d.run, c.Nodes)
		left := 1 + d.Rand.IntN(c.Quorum-1)
		honest := len(slices.DeleteFunc(d.honest(wire.RoleSequencer), func(m *machine) bool { return !slices.Contains(seats[:left], m.ID) }))
		if d.vouched = honest > c.Absent; d.vouched || (honest > 0 && left <= c.Absent) {
			d.hideFinalizations(seats[:left])
			d.lose(seats[left:])
			return
		}
	}
}

// hideFinalizations may have the last slots become final without the knowledge of some sequencers.
func (d *disaster) hideFinalizations(from []wire.NodeID) {
	if d.Chance(0.3) {
		return
	}
	head := d.witness.head
	defer d.weather.add(&link{name: "hidden finalization", drops: true, hits: func(_, to *sim.Node, m wire.Message) bool {
		vote, isVote := m.(*wire.Vote)
		return isVote && vote.Ballot.Kind == wire.Finalize && slices.Contains(from, to.ID)
	}})()
	d.RunUntil(time.Second, func() bool { return d.witness.head > head+1 })
}

// loseStorage takes the quorum, and leaves enough to rebuild every batch. With a blackout, the sequencers cannot pass their fence.
func (d *disaster) loseStorage() {
	if !d.awaitMoment() {
		return
	}
	d.lose(d.storageSeats()[:d.registry.Group(0).Absent+1])
	if d.vouched = true; d.Chance(0.5) {
		d.strike("power cut", d.machines, (*machine).Crash, d.start)()
	}
}

// storageSeats are in a random order, but with the liars' first.
func (d *disaster) storageSeats() []wire.NodeID {
	seats := shuffled(d.run, d.registry.Group(0).Nodes)
	for _, m := range d.where(func(m *machine) bool { return m.ID.Role == wire.RoleStorage && m.liar != nil }) {
		seats = slices.Insert(slices.DeleteFunc(seats, func(id wire.NodeID) bool { return id == m.ID }), 0, m.ID)
	}
	return seats
}

// backup is a machine's folder at one moment.
type backup struct {
	disk     *sim.Disk
	registry *wire.Network
	rotStops int // so far, since the copy may have a rotten page that stops its node again
}

func (d *disaster) backUp() map[*machine]backup {
	d.note("  a backup is taken")
	all := map[*machine]backup{}
	for _, m := range d.machines {
		b := backup{m.Backup(), m.Network, m.rotStops}
		if files := b.disk.FS; files.Remove(files.PathJoin(sim.Dir, node.NewDiskMark)) == nil { // no backup has that mark
			_ = durable.SyncDir(files, sim.Dir) // which cannot fail in memory
		}
		all[m] = b
	}
	return all
}

func (d *disaster) putBack(m *machine, b backup) {
	m.Rewind(b.disk)
	m.Network, m.Err, m.rotStops = b.registry, nil, b.rotStops
	d.start(m)
}

// restoreBackups puts the sequencers back, and perhaps the other roles. One sequencer may be left out, and a gateway may run on
// with the executors.
func (d *disaster) restoreBackups() {
	if !d.awaitMoment() {
		return
	}
	backups := d.backUp()
	d.awaitMoment()
	roles := append(some(d.run, []wire.Role{0, wire.RoleStorage, wire.RoleGateway, wire.RoleExecutor}), wire.RoleSequencer)
	if honest := d.honest(wire.RoleSequencer); len(honest) > d.registry.Sequencers().Quorum && d.Chance(0.5) {
		d.saw("disaster/a sequencer is left out")
		d.away = append(d.away, pick(d.run, honest...))
	}
	if len(d.gateways) > 1 && d.Chance(0.5) {
		d.saw("disaster/a gateway and executors are cut off")
		d.away = append(append(d.away, pick(d.run, d.gateways...)), d.honest(wire.RoleExecutor)...)
	}
	d.note("  %v are restored, but for %v", roles, d.away)
	restored := d.where(func(m *machine) bool { return slices.Contains(roles, m.ID.Role) && !among(d.away, m.Node) })
	if d.harmsStorage = slices.Contains(roles, wire.RoleStorage); d.harmsStorage { // or the storm's late messages would bring back slots whose batches are gone
		for _, m := range restored {
			m.Isolated = true
		}
		d.runTo(max(d.calmAt, d.Elapsed()) + time.Second)
	}
	for _, m := range restored {
		backups[m].disk.WriteFile(sim.Dir+"/"+node.BackupMark, nil)
		m.Isolated = false
		d.putBack(m, backups[m])
	}
	d.struck = true
}

// bootOldDisks starts all sequencers on old disks that they take for their own. Storage has read further, so they must sign nothing
// until they get their own disks back, or the admins recover the network.
func (d *disaster) bootOldDisks() {
	const margin = 24 // slots: more than can be notarized and not final
	if !d.awaitMoment() {
		return
	}
	old, oldHead := d.backUp(), d.witness.head
	d.runTo(d.calmAt + ms)
	if !d.recovers() || !d.RunUntil(patience, func() bool { return d.witness.head > oldHead+margin }) {
		return
	}
	sequencers := d.where(func(m *machine) bool { return m.ID.Role == wire.RoleSequencer })
	d.strike("", sequencers, (*machine).Crash, nil)
	own := d.backUp()
	for _, m := range sequencers {
		d.putBack(m, old[m])
	}
	d.RunUntil(d.Upto(10*time.Second), d.broken)
	if d.struck = d.Chance(0.5); !d.struck {
		d.saw("disaster/the own disks come back")
		for _, m := range shuffled(d.run, sequencers) {
			m.Kill()
			d.After(d.Upto(time.Second), func() { d.putBack(m, own[m]) })
		}
	}
}
