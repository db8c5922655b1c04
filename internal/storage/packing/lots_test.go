package packing_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

const packBytes = 300_000

// short has three batches of 100,000 bytes fill a pack, in a range that outlasts the test.
func short(n *sim.Node) {
	n.Archiving.Packing = node.Packing{RangeSlots: 1 << 14, PackBytes: packBytes, Patience: 2 * time.Minute}
}

func inZones(n *sim.Node) { n.Zone = fmt.Sprint(n.ID.Index % 3) }

// requireCuts requires that every third batch has ended a pack.
func (r *rig) requireCuts() {
	r.t.Helper()
	require.Len(r.t, r.packs, len(r.batches)/3)
	for i, o := range r.packs {
		require.Equal(r.t, r.batches[3*i+2].slot, o.Pack.Last)
	}
}

// requirePasses requires that each pack was worked on no more often than it must be.
func (r *rig) requirePasses(copies int) {
	r.t.Helper()
	require.EqualValues(r.t, len(r.packs), sum("packs_built_total", r.nodes...))
	require.EqualValues(r.t, copies*len(r.packs), sum("packs_copied_total", r.nodes...))
	require.EqualValues(r.t, 4*len(r.packs), sum("packs_vouched_total", r.nodes...))
	require.Zero(r.t, sum("packs_failures_total", r.nodes...))
}

// countReaders counts, for each pack, the members that have asked for a data stripe of its first row other than their own.
func (r *rig) countReaders() map[wire.Pack]*wire.MemberSet {
	readers := map[wire.Pack]*wire.MemberSet{}
	r.Filter = func(from, _ *sim.Node, m wire.Message) wire.Message {
		if ask, is := m.(*wire.AskChunk); is && ask.Row == 0 && ask.Stripe < 2 && ask.Stripe != from.ID.Index {
			if readers[ask.Pack] == nil {
				readers[ask.Pack] = new(wire.MemberSet)
			}
			readers[ask.Pack].Add(from.ID.Index)
		}
		return m
	}
	return readers
}

func TestAPackEndsWithTheSlotThatFillsItAndItsDraftTakesNoDisk(t *testing.T) {
	r := newRig(t, 12, short)
	readers := r.countReaders()
	r.save(12, 100_000)
	r.awaitPacked()
	r.requireCuts()
	r.requirePasses(0)
	for _, o := range r.packs {
		require.Equal(t, 3, readers[o.Pack].Count())
	}
	for _, n := range r.nodes {
		require.False(t, slices.ContainsFunc(n.Disk.Files(), func(name string) bool { return strings.Contains(name, node.DraftsDir) }))
	}
	r.readBack()
}

func TestZonesThatBuildTheSameRootVouchForItAndOneMemberReadsIt(t *testing.T) {
	r := newRig(t, 12, short, inZones, func(n *sim.Node) { n.Archiving.Packing.PackBytes *= 3 })
	readers := r.countReaders()
	r.save(12, 300_000)
	r.awaitPacked()
	r.requireCuts()
	r.requirePasses(2)
	for _, o := range r.packs {
		require.Equal(t, 1, readers[o.Pack].Count())
	}
}

func TestUnderVersion6APackHasItsWholeRange(t *testing.T) {
	r := newRigUnder(t, wire.RollingRules, 4, short, func(n *sim.Node) { n.Archiving.Packing.RangeSlots = 128 })
	r.release(9, 100_000)
	for _, o := range r.packs {
		require.EqualValues(t, 128, o.Pack.Last-o.Pack.First+1, "release 0.6.0 signs for no other")
	}
	r.readBack()
}

func TestMembersThatHaveStartedSinceFindTheSameLots(t *testing.T) {
	r := newRig(t, 12, short)
	r.Filter = dropping[*wire.PackOffers]
	r.Run(4 * time.Second)
	r.save(10, 100_000)
	r.Run(10 * time.Second)
	r.restart(r.nodes[:7]...)
	r.Filter = nil
	r.awaitReady()
	r.Run(5 * time.Second) // for the quick slots that follow a start, which no batch of the rig would outlive
	r.save(5, 100_000)
	r.awaitPacked()
	r.requireCuts()
}

func TestABacklogMakesNoPackDearerAndShowsAsLag(t *testing.T) {
	r := newRig(t, 12, short, inZones)
	r.Filter = dropping[*wire.PackOffers]
	r.Run(4 * time.Second)
	r.save(3*36, 100_000)
	r.Run(time.Minute)
	require.Greater(t, sum("packs_lag_seconds", r.nodes[0]), 60.0)
	r.limitUplinks(packBytes / 2)
	r.await("some are packed", func() bool { return len(r.packs) > 0 })
	require.Greater(t, sum("packs_lag_seconds", r.nodes[0]), 60.0, "though packs go on")
	require.NoError(t, r.packedWithin(5*time.Minute))
	r.Run(time.Second)
	r.requireCuts()
	r.requirePasses(2)
	require.Zero(t, sum("packs_lag_seconds", r.nodes...))
}

func TestLaterPacksShowThatABuilderIsIdle(t *testing.T) {
	r := newRig(t, 12, short)
	r.Filter = func(_, to *sim.Node, m wire.Message) wire.Message {
		if _, is := m.(*wire.Shards); is && to == r.nodes[0] { // which is to build the first pack
			return nil
		}
		return m
	}
	r.save(3*18, 100_000)
	require.Empty(t, r.packs)
	require.True(t, r.RunUntil(20*time.Second, func() bool { return len(r.packs) > 0 }), "a turn would take two minutes")
}

func TestAMissingReceiptCostsTheWaitOnceForAllOpenLots(t *testing.T) {
	r := newRig(t, 12, short, func(n *sim.Node) { archiveOf(n).Down = n.ID.Index == 5 })
	for range 8 {
		r.save(3, 100_000)
		r.Run(3 * time.Second)
	}
	require.NoError(t, r.packedWithin(2*time.Minute))
}

func TestPacksDoWithoutAMemberThatIsSlowerThanTheLog(t *testing.T) {
	const long = 24 * time.Second
	r := newRig(t, 12, short, inZones, func(n *sim.Node) { n.Archiving.Packing.PackBytes, n.Archiving.Packing.Patience = 1000, long })
	slow := r.nodes[5]
	r.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		if chunk, is := m.(*wire.FoundChunk); is && to == slow {
			late := *chunk
			late.Data = bytes.Clone(chunk.Data)
			r.After(8*time.Second, func() { to.Deliver(from.ID, &late) })
			return nil
		}
		return m
	}
	for r.Elapsed() < 3*long {
		r.save(1, 1000)
		r.Run(time.Second)
	}
	require.Less(t, sum("packs_lag_seconds", r.nodes[0]), 2.0)
	require.EqualValues(t, 6, r.packs[len(r.packs)-1].Pack.Coding.Needed)
}

func TestPacksDoWithoutAMemberWhoseReceiptsHaveExpired(t *testing.T) {
	r := newRig(t, 12)
	liar := r.nodes[5]
	r.Filter = func(from, _ *sim.Node, m wire.Message) wire.Message {
		if offers, is := m.(*wire.PackOffers); is && from == liar {
			for i := range offers.Offers {
				o := &offers.Offers[i]
				o.Receipt = &wire.PackReceipt{Until: 1}
				o.Receipt.Index, o.Receipt.Signature = 5, liar.Key.Sign(o.Pack.ReceiptDigest(r.Network, 1))
			}
		} else if _, is := m.(*wire.PackCertificate); is && from == liar {
			return nil
		}
		return m
	}
	r.save(1, 1000)
	r.Run(5 * time.Second)
	r.save(1, 1000)
	r.awaitPacked()
}

func TestAStartWaitsOutItsReceiptsOnlyIfALotHasEnded(t *testing.T) {
	for batches, waits := range map[int]bool{2: false, 3: true} {
		t.Run(fmt.Sprint(batches), func(t *testing.T) {
			r := newRig(t, 4, short)
			r.Filter = dropping[*wire.PackCertificate]
			r.save(batches, 100_000)
			r.Run(10 * time.Second)
			n, answers, newest := r.nodes[0], 0, wire.Slot(0)
			r.Filter = func(_, to *sim.Node, m wire.Message) wire.Message {
				switch m := m.(type) {
				case *wire.PackCertificate:
					return nil
				case *wire.FoundSlice:
					if to == n && answers < 4 {
						answers, newest = answers+1, max(newest, m.Header.Slot)
					}
				case *wire.Packed:
					if to == n { // so it cannot tell whether a slot after its start has ordered a pack
						m.Slot = min(m.Slot, newest)
					}
				}
				return m
			}
			r.restart(n)
			require.Equal(t, !waits, r.RunUntil(20*time.Second, n.Core.Ready))
		})
	}
}

// lateArchive gives up its first upload, and keeps the content.
type lateArchive struct {
	node.Archive
	content **io.SectionReader
}

func (a lateArchive) Put(name string, content *io.SectionReader) error {
	if *a.content == nil && strings.HasSuffix(name, ".stripe") {
		*a.content = content
		return errors.New("it has made no progress")
	}
	return a.Archive.Put(name, content)
}

func TestAnUploadThatWasGivenUpReadsNoFurther(t *testing.T) {
	r := newRig(t, 4, short)
	var content *io.SectionReader
	r.wrap = func(cfg *node.Config) { cfg.Archiving.Archive = lateArchive{cfg.Archiving.Archive, &content} }
	r.restart(r.nodes[0])
	r.awaitReady()
	r.Run(5 * time.Second)
	r.save(6, 100_000)
	r.awaitPacked()
	_, err := io.ReadAll(content)
	require.ErrorIs(t, err, fs.ErrClosed)
}

func TestALotThatIsFullAtTheSwitchToVersion7EndsWithABatch(t *testing.T) {
	r := newRigUnder(t, wire.RollingRules, 4, short)
	r.save(4, 100_000)
	for _, n := range r.Nodes() {
		if n.Knows = wire.NewestRules; n.ID.Role == wire.RoleStorage || n.ID.Role == wire.RoleSequencer {
			r.restart(n)
			r.Run(2 * time.Second)
		}
	}
	switched := false
	r.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		switch m := m.(type) {
		case *wire.ProvenSlice:
			switched = switched || len(m.Amendments) > 0
		case *wire.AskFitness:
			if role, request := to.ID.Role, m.Request; role != wire.RoleStorage && role != wire.RoleSequencer {
				r.After(0, func() { to.Send(&wire.Fitness{Request: request, Fit: true, Knows: wire.NewestRules}, from.ID) })
			}
		}
		return m
	}
	r.await("the log has switched", func() bool { return switched })
	r.Run(10 * time.Second)
	require.Empty(t, r.packs, "only some members are shown each empty slot")
	r.save(1, 1000)
	r.awaitPacked()
	require.Equal(t, r.batches[4].slot, r.packs[0].Pack.Last)
}
