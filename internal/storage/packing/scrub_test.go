package packing_test

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/retrieval"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// audit fetches a batch's small section as a gateway does for an audit.
func (r *rig) audit(b *batch) {
	r.t.Helper()
	done := false
	r.gateway.Do(func() {
		r.fetcher.Fetch(retrieval.Batch{Slot: b.slot, Root: b.root, Coding: b.Header.Coding}, b.Header.Sections[1], func([]byte) { done = true }).AskAll()
	})
	r.await("the audit has its section", func() bool { return done })
}

// rot changes a byte of an archived file, and returns a test of whether that is mended.
func rot(n *sim.Node, name string, at int) (mended func() bool) {
	files := archiveOf(n).Files
	sound := bytes.Clone(files[name])
	files[name][at]++
	return func() bool { return bytes.Equal(files[name], sound) }
}

func TestAnAuditReadsEveryStripeThoughTheShardsAreKept(t *testing.T) {
	r := keepAll(t)
	for round, b := range []*batch{r.batches[0], r.batches[0], r.batches[5]} {
		data, parity := r.nodes[round], r.nodes[4]
		name := r.stripeOf(data, b)
		first, second := rot(data, name, 130), rot(parity, name, len(archiveOf(parity).Files[name])/2)
		r.Run(5 * time.Second)
		r.audit(b)
		require.True(t, r.RunUntil(3*time.Second, func() bool { return first() && second() }))
	}
}

func TestANodeFindsALoneRottenByteWithinNinetyDays(t *testing.T) {
	const day = 24 * time.Hour
	r := newRig(t, 4, func(n *sim.Node) { n.Archiving.Packing.RangeSlots = 2 })
	r.await("there are many packs", func() bool { return len(r.packs) > 100 })
	r.Filter = dropping[*wire.PackOffers]
	r.Run(5 * time.Second)
	n := r.nodes[0]
	names := stripesOf(n)[:100]
	var mended []func() bool
	for _, i := range []int{0, 37, 99} {
		mended = append(mended, rot(n, names[i], 100)) // in the header, which no sample reads
	}
	for days := range int(disklog.ReadAllWithin / day) {
		if n.Skew += day; days%30 == 15 {
			n.Kill()
			require.NoError(t, n.Start())
		}
		r.Run(time.Second)
		require.Less(t, sum("packs_oldest_read_age_seconds", n), disklog.ReadAllWithin.Seconds())
	}
	for _, is := range mended {
		require.True(t, is())
	}
	require.Positive(t, sum("packs_scrubbed_total", n))
	require.Less(t, sum("packs_scrubbed_total", n), 50.0, "the last 15 days read about a sixth")

	archiveOf(n).Down = true
	n.Skew += 100 * day
	r.Run(time.Second)
	var fitness *wire.Fitness
	r.hear = func(_ wire.NodeID, m wire.Message) { fitness, _ = m.(*wire.Fitness) }
	r.gateway.Send(new(wire.AskFitness), n.ID)
	require.True(t, r.RunUntil(time.Second, func() bool { return fitness != nil }))
	require.Greater(t, fitness.ArchiveUnreadDays, uint32(wire.MaxUnreadDays), "which status reports")
}

// locked keeps no versions, and so refuses to replace a file.
type locked struct{ *sim.Archive }

func (a locked) Put(name string, data *io.SectionReader) error {
	if _, has := a.Files[name]; has {
		return errors.New("the object is locked")
	}
	return a.Archive.Put(name, data)
}

func TestAStripeThatALockedArchiveCannotReplaceIsMendedOnTheDisk(t *testing.T) {
	r := newRig(t, 4)
	r.release(2, 100_000)
	n, a := r.nodes[0], archiveOf(r.nodes[0])
	mended := rot(n, r.stripeOf(n, r.batches[0]), 130)
	n.Archiving.Archive = locked{a}
	r.restart(n)
	r.awaitReady()
	r.audit(r.batches[0])
	r.await("the stripe is rebuilt", func() bool { return sum("packs_repaired_total", n) > 0 })
	r.awaitReady()
	require.False(t, mended())

	n.Archiving.Archive = a // as when the lock has ended
	r.restart(n)
	r.await("the archive has it again", mended)
}
