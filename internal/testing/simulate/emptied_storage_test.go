package simulate

import (
	"flag"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

var emptyingSeeds = flag.Uint64("emptying-seeds", 6, "how many runs empty their storage nodes in turn")

// custody asks storage nodes for all that the log has ordered.
type custody struct {
	*run
	ordered map[wire.SectionName]wire.Coding
	names   []wire.SectionName
	answer  *wire.Shards
}

const custodyRequest = 1 << 62

func watchCustody(r *run) *custody {
	c, watch := &custody{run: r, ordered: map[wire.SectionName]wire.Coding{}}, r.Watch
	r.Watch = func(from *sim.Node, m wire.Message) {
		switch watch(from, m); m := m.(type) {
		case *wire.ProvenSlice:
			for _, b := range m.Slice.Batches {
				if len(b.Header.Sections) == 0 || m.Topic != wire.Overview {
					continue
				}
				name := wire.SectionName{Slot: m.Header.Slot, Batch: b.Root, Chain: b.Header.Sections[0].Chain}
				if _, known := c.ordered[name]; !known {
					c.ordered[name], c.names = b.Header.Coding, append(c.names, name)
				}
			}
		case *wire.Shards:
			if m.Request == custodyRequest {
				c.answer = copyOf(m)
			}
		}
	}
	return c
}

// requireHolds requires that a node serves each of its batches up to a slot.
func (c *custody) requireHolds(t *testing.T, m *machine, until wire.Slot) {
	group, _ := c.Network.Position(m.ID.Index)
	own := slices.DeleteFunc(slices.Clone(c.names), func(name wire.SectionName) bool {
		return name.Slot > until || c.ordered[name].Group != group
	})
	for names := range slices.Chunk(own, wire.MaxAskedSections) {
		c.answer = nil
		m.Deliver(c.gateways[0].ID, &wire.AskShards{Request: custodyRequest, Sections: names})
		require.True(t, c.RunUntil(time.Second, func() bool { return c.answer != nil }))
		for i, answer := range c.answer.Answers {
			require.NotEmpty(t, answer.Shards, "%s is ready, and says %q of slot %d", m, answer.Cause, names[i].Slot)
		}
	}
}

func (r *run) liarsBeside(m *machine) int {
	return len(r.where(func(other *machine) bool { return other.liar != nil && r.fellows(other.ID, m.ID) }))
}

// emptiable returns the storage nodes whose groups could bear a lost disk with one shard at each node.
func (r *run) emptiable() []*machine {
	return slices.DeleteFunc(r.honest(wire.RoleStorage), func(m *machine) bool {
		return r.liarsBeside(m) >= r.bearableStorageLosses(r.groupOf(m.ID))
	})
}

// atTheBound returns the other honest storage nodes. Their groups bear a lost disk only by their second shards.
func (r *run) atTheBound() []*machine {
	return slices.DeleteFunc(r.honest(wire.RoleStorage), func(m *machine) bool {
		return r.liarsBeside(m) == 0 || slices.Contains(r.emptiable(), m)
	})
}

// Every other run has a liar among its storage nodes. Further runs have groups at their bound.
// The operator empties the next node as soon as all are ready, and every third time its archive too. Half of the nodes crash on
// their way back.
func TestStorageNodesThatAreEmptiedInTurnLoseNothing(t *testing.T) { eachArchiving(t, emptyInTurn) }

func emptyInTurn(t *testing.T, a archiving) {
	seeds := *emptyingSeeds
	if testing.Short() {
		seeds = 1
	}
	var adopted atomic.Int64
	metric := map[archiving]string{shards: "harborline_storage_adopted_pages_total", stripes: "harborline_packs_checked_chunks_total"}[a]
	t.Cleanup(func() { require.Positive(t, adopted.Load(), "no emptied node has adopted anything from its archive") })
	for seed, chosen := uint64(1), uint64(0); chosen < seeds+seeds/3; seed++ {
		r, _ := newArchivingRun(a, seed, nil)
		victims := (*run).emptiable
		if chosen >= seeds {
			victims = (*run).atTheBound
		}
		if r.drops.alone || !slices.ContainsFunc(victims(r), func(m *machine) bool { return chosen%2 == 1 || r.liarsBeside(m) > 0 }) {
			continue
		}
		chosen++
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var log io.Writer
			if *diskLog {
				log = t.Output()
			}
			r, _ := newArchivingRun(a, seed, log)
			c, nodes := watchCustody(r), victims(r)
			for _, m := range nodes {
				m.Archiving.SegmentBytes = 1 << 10
			}
			r.supervise()
			r.Run(r.calmAt / 2)
			for i, m := range nodes[:min(len(nodes), 5)] {
				head := r.witness.head
				if m.Wipe(); i%3 == 2 {
					clear(m.Archiving.Archive.(*sim.Archive).Files)
				}
				if r.start(m); r.Chance(0.5) {
					m.CrashAtLaterSync(r.Rand.IntN(40))
					r.Run(r.Upto(time.Second))
					r.reboot(m)
				}
				require.True(t, r.RunUntil(time.Minute, m.ready), "%s is not ready: %s", m, r.result.Setup)
				c.requireHolds(t, m, head)
				adopted.Add(int64(counted(m.lives[1:])[metric]))
			}
			if r.RunUntil(max(r.calmAt-r.Elapsed(), 0), r.broken); r.recovers() {
				r.inspect()
			}
			require.Empty(t, r.result.Violations, r.result.Setup)
		})
	}
}
