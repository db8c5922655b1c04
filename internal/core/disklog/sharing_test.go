package disklog_test

import (
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// commons is one archive that any of seven storage nodes may use. Two of them may fail together.
type commons struct {
	*sim.World
	t       *testing.T
	parts   map[wire.NodeID]*sim.Archive
	keepers []*keeper
}

func newCommons(t *testing.T, seed uint64) *commons {
	n := sim.NewNetwork(sim.Shape{Sequencers: 4, Storage: 7, Gateways: 1, Chains: 1, Executors: 1})
	c := &commons{World: sim.NewWorld(seed, n), t: t, parts: map[wire.NodeID]*sim.Archive{}}
	for _, id := range n.Storage().Nodes {
		k := addKeeper(t, c.World, id)
		k.node.Archiving.PartOf = c.partOf
		c.parts[id], c.keepers = k.archive, append(c.keepers, k)
	}
	return c
}

func (c *commons) partOf(seat wire.NodeID) node.Archive { return c.parts[seat] }

// run starts nodes at once, and has each seal a segment.
func (c *commons) run(seats ...int) {
	for _, seat := range seats {
		c.keepers[seat].start()
		put(c.t, c.keepers[seat].owner.Log, blockRecords("abcd")...)
	}
	c.Run(3 * time.Second)
}

// movers lists the running nodes that keep no sealed segment on their disks.
func (c *commons) movers() (seats []int) {
	for seat, k := range c.keepers {
		if k.node.Up() && len(k.Segments()) == 1 {
			seats = append(seats, seat)
		}
	}
	return seats
}

func TestNoMoreNodesDependOnAnArchiveThanMayFail(t *testing.T) {
	for seed := range uint64(20) {
		c, random := newCommons(t, seed), rand.New(rand.NewPCG(seed, 0))
		order := random.Perm(7)
		for together := range slices.Chunk(order, 1+random.IntN(7)) {
			c.run(together...)
		}
		require.Len(t, c.movers(), 2, "seed %d", seed)
		for seat, k := range c.keepers {
			if !slices.Contains(c.movers(), seat) {
				require.True(t, k.archiver.Crowded())
				clear(k.archive.Files)
				require.Equal(t, "abcd", k.all())
			}
		}
	}
}

// interrupted runs an event just before a node's mark as a dependant takes effect.
type interrupted struct {
	node.Archive
	event func()
}

func (i interrupted) Put(name string, data *io.SectionReader) error {
	if strings.HasPrefix(name, "depends") {
		i.event()
	}
	return i.Archive.Put(name, data)
}

func TestANodeThatIsOvertakenWhileItClaimsTheArchiveKeepsItsSegments(t *testing.T) {
	c := newCommons(t, 1)
	c.run(0, 1)
	hidden := maps.Clone(c.keepers[0].archive.Files)
	clear(c.keepers[0].archive.Files)
	c.keepers[2].node.Archiving.PartOf = func(seat wire.NodeID) node.Archive {
		return interrupted{c.parts[seat], func() { maps.Copy(c.keepers[0].archive.Files, hidden) }}
	}
	c.run(2)
	require.Equal(t, []int{0, 1}, c.movers())
}

func TestSegmentsThatAnOlderReleaseArchivedCount(t *testing.T) {
	c := newCommons(t, 1)
	for _, k := range c.keepers[5:] {
		k.node.Archiving.PartOf = nil
		k.start()
		k.write("abcd")
		k.node.Kill()
		k.node.Archiving.PartOf, k.pinned = c.partOf, true
		k.start()
	}
	c.run(0, 1)
	require.NotContains(t, c.movers(), 0)
	require.NotContains(t, c.movers(), 1)
}

func TestANodeMovesItsSegmentsOnceOthersHaveLeftTheArchive(t *testing.T) {
	c := newCommons(t, 1)
	c.run(0, 1, 2)
	c.keepers[0].node.Kill()
	clear(c.keepers[0].archive.Files)
	c.Run(time.Minute)
	require.Equal(t, []int{1, 2}, c.movers())
	require.False(t, c.keepers[1].archiver.Crowded() || c.keepers[2].archiver.Crowded())
}

func TestNodesThatAcceptASharedLossStillCountForTheOthers(t *testing.T) {
	c := newCommons(t, 1)
	for _, k := range c.keepers[4:] {
		k.node.Archiving.AcceptSharedLoss = true
	}
	c.run(4, 5, 6)
	c.run(0)
	require.Equal(t, []int{4, 5, 6}, c.movers())
	require.False(t, c.keepers[6].archiver.Crowded())
}

type forbidden struct{ node.Archive }

func (forbidden) Get(string, int64, int) ([]byte, error) { return nil, fs.ErrPermission }

// confine lets a node read no part of the archive but its own.
func (c *commons) confine(own uint8) {
	c.keepers[own].node.Archiving.PartOf = func(seat wire.NodeID) node.Archive {
		if seat.Index != own {
			return forbidden{}
		}
		return c.parts[seat]
	}
}

func TestANodeThatCannotSeeWhoSharesItsArchiveKeepsItsSegments(t *testing.T) {
	c := newCommons(t, 1)
	c.confine(0)
	c.run(0)
	require.Empty(t, c.movers())
}

func TestANodeThatAcceptsASharedLossNeedsToReadOnlyItsOwnSeat(t *testing.T) {
	c := newCommons(t, 1)
	c.keepers[0].node.Archiving.AcceptSharedLoss = true
	c.confine(0)
	c.run(0)
	require.Equal(t, []int{0}, c.movers())
}

func TestANodeThatCannotSeeWhoSharesItsArchiveSaysSoUntilItCan(t *testing.T) {
	c := newCommons(t, 1)
	hidden := c.keepers[1].archive
	hidden.Down = true
	c.run(0, 1)
	require.True(t, c.keepers[0].archiver.Crowded())
	require.False(t, c.keepers[1].archiver.Crowded(), "its archive only fails")
	hidden.Down = false
	c.Run(10 * time.Second)
	require.False(t, c.keepers[0].archiver.Crowded())
	require.Equal(t, []int{0, 1}, c.movers())
}
