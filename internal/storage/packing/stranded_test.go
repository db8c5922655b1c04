package packing_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"harborline.example/harborline/internal/base/spans"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/knownbug"
	"harborline.example/harborline/internal/testing/sim"
)

// newStrandedRig has lost every slot that has ordered a pack, and the last of those is in no pack. Its nodes get the setting at their next start.
func newStrandedRig(t *testing.T) *rig {
	r := newRig(t, 4)
	r.release(1, 1000)
	r.Filter = dropping[*wire.PackOffers]
	r.Run(2 * patience)
	r.save(3, 100_000)
	r.Run(5 * time.Second)
	lost := spans.Of(r.packs[0].Pack.Last, r.batches[len(r.batches)-3].slot-1)
	r.Filter = func(_, to *sim.Node, m wire.Message) wire.Message {
		if history, is := m.(*wire.History); is && to.ID.Role == wire.RoleStorage &&
			slices.ContainsFunc(history.Slots, func(b wire.FinalBlock) bool { return lost.Has(b.Block.Header.Slot) }) {
			return nil
		}
		return m
	}
	for _, n := range r.nodes {
		n.LostSlots = spans.Set[wire.Slot]{lost}
	}
	return r
}

func (r *rig) dropIndexes() {
	for _, n := range r.nodes {
		dropIndex(n)
	}
	r.restart(r.nodes...)
}

func TestNewIndexesFindThePacksThatLostSlotsHaveOrdered(t *testing.T) {
	r := newStrandedRig(t)
	r.restart(r.nodes...)
	r.awaitCalm()
	r.dropIndexes()
	r.awaitCalm()
	r.save(1, 1000)
	r.awaitPacked()

	r.nodes[0].Wipe() // which has only its peers' word
	r.dropIndexes()
	r.awaitCalm()
	r.readBack()
}

func TestIndexesThatAreLostTogetherWithSlotsAreMadeAgain(t *testing.T) {
	r := newStrandedRig(t)
	r.dropIndexes()
	var broken error
	if !r.RunUntil(20*time.Second, r.nodes[0].Core.Ready) {
		broken = errors.New("no node is ready after 20 s")
	}
	knownbug.Shows(t, broken)
}
