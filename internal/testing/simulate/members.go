package simulate

import (
	"fmt"
	"slices"
	"time"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// This file changes the sequencers, storage nodes and gateways in the midst of the storm.

func (r *run) changeMembers(time.Duration) func() { return r.keepChanging(r.changeSeat) }

// keepChanging tries one change after another, until it is ended.
func (r *run) keepChanging(change func()) (end func()) {
	over := false
	var again func()
	again = func() {
		if !over {
			change()
			r.After(20*ms+r.Upto(pick(r, 100*ms, time.Second)), again)
		}
	}
	again()
	return func() { over = true }
}

func (r *run) changeSeat() {
	role := pick(r, wire.RoleSequencer, wire.RoleSequencer, wire.RoleSequencer, wire.RoleStorage, wire.RoleStorage,
		wire.RoleGateway)
	seat, revision := r.registry.Entry(pick(r, r.honest(role)...).ID), r.registry.LineupRevision()+1
	key := r.newKey()
	if seat.Address = fmt.Sprintf("host:%d", revision); role == wire.RoleGateway {
		seat.URL = "http://" + seat.Address
	}
	switch what := pick(r, "replace", "replace", "replace", "add", "remove", "move"); {
	case what == "move":
	case what == "add" && role == wire.RoleStorage && r.storageMayGrow():
		seat.Index, seat.Key = uint8(r.registry.Storage().Size()), key.Public()
	case what == "add" && role == wire.RoleGateway:
		seat.Index, seat.Key = uint8(r.registry.Gateways().Size()), key.Public()
	case what == "remove" && role == wire.RoleGateway && len(r.gateways) > 1:
		seat.Gateway = wire.Gateway{}
	default:
		seat.Key = key.Public()
	}
	r.note("  %+v", seat)
	r.changeLineup(wire.Change{Seat: &seat})
}

// changeLineup sends the next change of members. Half of them pass by the gateways' check of who is fit, as with a
// gateway that lies: that may cost time, and nothing else.
func (r *run) changeLineup(c wire.Change) {
	c.Revision, c.Expiry = r.registry.LineupRevision()+1, r.stormEnds()
	change := &wire.SignedChange{Change: c}
	change.Approve(r.Network, operator)
	r.onGateway(func(m *machine, g *gateway.Gateway) {
		if r.Chance(0.5) {
			m.Send(change, r.registry.Sequencers().Nodes...)
		} else {
			g.Change("", change, func(wire.Slot, *refusal.Error) {})
		}
	})
}

// storageMayGrow keeps the faults within what the next coding bears, which can be fewer.
func (r *run) storageMayGrow() bool {
	next := wire.NodeID{Role: wire.RoleStorage, Index: uint8(r.registry.Storage().Size())}
	faulty := r.where(func(m *machine) bool { return r.fellows(m.ID, next) && r.faulty(m) })
	return len(faulty) <= r.registry.FirstThresholds(r.groupOf(next)).Liars
}

func (r *run) groupOf(id wire.NodeID) (group uint8) {
	if id.Role == wire.RoleStorage {
		group, _ = r.registry.Position(id.Index)
	}
	return group
}

// fellows reports whether two nodes' faults count against one committee.
func (r *run) fellows(a, b wire.NodeID) bool {
	return a.Role == b.Role && a.Chain == b.Chain && r.groupOf(a) == r.groupOf(b)
}

// bearableStorageLosses is the least that any coding so far bears.
func (r *run) bearableStorageLosses(group uint8) int {
	bearable := wire.MaxMembers
	for size := r.registry.FirstSize(group); size <= r.registry.Group(group).Size(); size++ {
		t := r.registry.GroupThresholds(size)
		bearable = min(bearable, t.Quorum-t.Liars-1) // a certificate's signers, less those that rebuild its batch
	}
	return bearable
}

// followSeats gives each seat that the registry has changed its machine. A removed gateway goes on running.
func (r *run) followSeats() {
	for _, id := range slices.Concat(r.registry.Storage().Nodes, r.registry.Gateways().Nodes) {
		at := slices.IndexFunc(r.machines, func(m *machine) bool { return m.ID == id })
		switch member := r.registry.Member(id); {
		case at >= 0 && member.Vacant():
			r.saw("fault/gateway removed")
			r.machines = slices.Delete(slices.Clone(r.machines), at, at+1)
		case at < 0 && !member.Vacant():
			r.saw(fmt.Sprintf("fault/%s added", id.Role))
			m := r.add(id, nil)
			m.Key, m.Network = r.successors[member.Key], r.registry.Clone()
			r.After(r.Upto(200*ms), func() { r.start(m) })
		}
	}
	r.gateways = r.honest(wire.RoleGateway)
}

// takeOver gives a machine its seat's new key, and an empty disk if the committee can bear that. Until then it runs on
// with the retired key.
func (r *run) takeOver(m *machine) {
	key := r.successors[r.registry.Member(m.ID).Key]
	if key == nil || key == m.Key {
		return
	}
	// As in a real process, a retired sequencer stays until the news of its hand-over has spread. Its successor learns
	// no more than that news, since a later hand-over may be known to liars alone, and need its vote.
	known := r.registry
	if m.ID.Role == wire.RoleSequencer {
		informed := slices.DeleteFunc(r.honest(wire.RoleSequencer), func(other *machine) bool {
			return other == m || !other.Up() || other.learnt.Member(m.ID).Key != key.Public()
		})
		if len(informed) == 0 {
			r.After(50*ms, func() { r.takeOver(m) })
			return
		}
		known = informed[0].learnt
	}
	m.Kill()
	if r.Chance(0.3) || !r.loseDisk(m, func() { m.Disk = sim.NewDisk() }) {
		r.saw(fmt.Sprintf("fault/%s has a new key", m.ID.Role))
	} else {
		r.saw(fmt.Sprintf("fault/%s replaced", m.ID.Role))
	}
	m.Key, m.Network, m.Err = key, known.Clone(), nil
	r.start(m)
}

// keepRegistry does for a node what its process does beside the core. It saves the registry, asks a gateway for it now
// and then, and if it is a sequencer introduces itself to the nodes that do not know it.
func (r *run) keepRegistry(m *machine) {
	r.After(time.Second+r.Upto(2*time.Second), func() { r.keepRegistry(m) })
	source := pick(r, r.gateways...)
	m.Do(func() {
		if source.Up() {
			r.teach(m, source, "path/registry from a gateway")
		}
		if m.learnt.LineupRevision() > m.Network.LineupRevision() {
			m.Network = m.learnt.Clone()
		}
		for _, other := range r.machines {
			if m.ID.Role == wire.RoleSequencer && other.Up() && m.knows(other) && !other.knows(m) {
				other.Do(func() { r.teach(other, m, "path/introduction") })
			}
		}
	})
}

func (m *machine) knows(other *machine) bool {
	_, seated := m.learnt.Seat(other.Key.Public())
	return seated
}

func (r *run) teach(m, teacher *machine, path string) {
	if teacher.learnt.Era() == m.learnt.Era() && teacher.learnt.LineupRevision() > m.learnt.LineupRevision() {
		r.saw(path)
		known := m.learnt.Clone()
		err := known.Learn(teacher.learnt.Prove(known.Registry().Changes))
		if err == nil {
			err = node.Teach(m.Core, m.learnt, known)
		}
		r.holds(trueAnswers, err == nil || r.tooOld(m.ID, err), "%s cannot learn the registry of %s: %v", m, teacher, err)
	}
}
