package simulate

import (
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"harborline.example/harborline/internal/protocol/wire"
)

// This file has the faults of machines and their disks.

// strike does something to each of some machines, and returns what undoes it.
func (r *run) strike(name string, victims []*machine, do, undo func(*machine)) func() {
	for _, m := range victims {
		if m.Up() && name != "" {
			r.saw("fault/" + name)
		}
		do(m)
	}
	return func() {
		for _, m := range victims {
			undo(m)
		}
	}
}

func (r *run) pause(time.Duration) func() {
	return r.strike("pause", r.victims(), (*machine).Pause, (*machine).Resume)
}

func (r *run) slow(time.Duration) func() {
	return r.strike("slow", r.victims(), func(m *machine) {
		m.WorkTime = r.Upto(200 * ms)
	}, func(m *machine) { m.WorkTime = 0 })
}

// wrongClock changes a clock only across a restart, since a process measures intervals on one that never jumps.
func (r *run) wrongClock(time.Duration) func() {
	shift := r.Upto(4*time.Second) - 2*time.Second
	move := func(by time.Duration) func(*machine) {
		return func(m *machine) {
			m.Kill()
			r.setClock(m, m.Skew+by)
			r.start(m)
		}
	}
	return r.strike("clock", r.victims(), move(shift), move(-shift))
}

func (r *run) crash(time.Duration) func() {
	return r.strike("crash", r.victims(), pick(r, (*machine).Crash, (*machine).Kill), r.start)
}

func (r *run) crashInSync(time.Duration) func() {
	return r.strike("", r.victims(wire.RoleSequencer, wire.RoleStorage), (*machine).CrashAtSync, r.reboot)
}

// powerCut takes every machine down at once, some in the middle of a sync. They come back one by one.
func (r *run) powerCut(lasts time.Duration) func() {
	for _, m := range r.machines {
		m.CrashAtSync()
	}
	r.After(r.Upto(min(lasts, 5*ms)), func() { r.strike("power cut", r.machines, (*machine).Crash, nil) })
	return func() {
		for _, m := range r.machines {
			r.After(r.Upto(min(200*ms, r.calmAt-r.Elapsed())), func() { r.start(m) })
		}
	}
}

func (r *run) reboot(m *machine) {
	m.Crash()
	r.start(m)
}

func (r *run) failSync(time.Duration) func() {
	return r.failDisk("failed sync", syscall.EIO, errorfs.OpFileSync, errorfs.OpFileSyncData)
}

func (r *run) fillDisk(time.Duration) func() {
	return r.failDisk("full disk", syscall.ENOSPC, errorfs.OpFileWrite, errorfs.OpFileWriteAt, errorfs.OpCreate)
}

func (r *run) failDisk(name string, err error, kinds ...errorfs.OpKind) func() {
	return r.strike("", r.victims(wire.RoleSequencer, wire.RoleStorage), func(m *machine) {
		m.DiskFault = func(op errorfs.Op) error {
			if !slices.Contains(kinds, op.Kind) {
				return nil
			}
			r.saw("fault/" + name)
			m.diskFailed = true
			return err
		}
	}, func(m *machine) { m.DiskFault = nil })
}

// loss is what a node's disk may have lost.
type loss struct {
	rot  bool      // which may lie unnoticed for ever
	old  bool      // likewise
	view wire.View // the highest in which a sequencer had voted
	slot wire.Slot // the last that can order a batch which a storage node had signed for
	life int       // the first after the node's first loss
}

// mayHaveForgotten reports whether a sequencer may contradict itself in a view: its disk was old or rotten, and it could not
// wait for a block with its nonce, since too few were signing. It then counts among the liars.
func (m *machine) mayHaveForgotten(view wire.View) bool {
	return m.loss != nil && (m.loss.rot || (m.loss.old && view <= m.loss.view)) &&
		counted(m.lives[m.loss.life:])["harborline_sequencer_fallback_joins_total"] > 0
}

// faulty reports whether a node lies, or has not yet made up for a loss.
func (r *run) faulty(m *machine) bool {
	switch w := r.witness; {
	case m.liar != nil || m.loss == nil:
		return m.liar != nil
	case m.loss.rot || !m.ready():
		return true
	case m.ID.Role == wire.RoleSequencer:
		return w.headers[w.head].View <= m.loss.view
	default:
		return w.complete[m.ID] < m.loss.slot
	}
}

// loseDisk does harm to a disk, unless its committee could not bear that.
func (r *run) loseDisk(m *machine, harm func()) bool {
	if m.ID.Role == wire.RoleSequencer || m.ID.Role == wire.RoleStorage {
		bearable, others := r.Network.Sequencers().Liars, map[wire.NodeID]bool{}
		if m.ID.Role == wire.RoleStorage {
			bearable = r.bearableStorageLosses(r.groupOf(m.ID))
		}
		for _, other := range r.machines {
			if r.fellows(other.ID, m.ID) && other.ID != m.ID && r.faulty(other) {
				others[other.ID] = true
			}
		}
		if len(others) >= bearable {
			return false
		}
	}
	if m.loss == nil {
		m.loss = &loss{life: len(m.lives)}
	}
	m.loss.view, m.loss.slot = r.witness.voted[m.ID], r.witness.head+2*r.Network.Params.BatchLife
	delete(r.witness.complete, m.ID)
	r.note("  %s loses data", m)
	harm()
	return true
}

func (r *run) diskOwners() []*machine {
	return r.victims(wire.RoleSequencer, wire.RoleStorage, wire.RoleExecutor)
}

func (r *run) wipe(time.Duration) func() {
	return r.strike("", r.diskOwners(), func(m *machine) {
		if r.loseDisk(m, m.Wipe) {
			r.saw("fault/wipe")
		}
	}, r.start)
}

// rewind copies disks as it begins, and puts the copies back as it ends.
func (r *run) rewind(time.Duration) func() {
	restore := map[*machine]func(){}
	return r.strike("", r.diskOwners(), func(m *machine) {
		// A node that is down may still have the mark of a new disk, and no copy of that may ever come back.
		if backup := m.Backup(); m.Up() {
			restore[m] = func() { m.Rewind(backup) }
		}
	}, func(m *machine) {
		if restore[m] != nil && r.loseDisk(m, restore[m]) {
			r.saw("fault/rewind")
			m.loss.old = true
			r.start(m)
		}
	})
}

func (r *run) rot(time.Duration) func() {
	return r.strike("", r.victims(wire.RoleSequencer, wire.RoleStorage), func(m *machine) {
		r.loseDisk(m, func() {
			m.loss.rot = true
			for range 1 + r.Rand.IntN(4) {
				if m.Disk.Rot(r.Rand) != "" {
					r.saw("fault/rot")
				}
			}
		})
	}, pick(r, r.reboot, func(*machine) {}))
}
