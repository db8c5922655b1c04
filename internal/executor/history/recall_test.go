package history

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// archived is a node whose history has moved to its archive, but for the newest segment.
type archived struct {
	*Store
	*sim.World
	t        *testing.T
	archive  *sim.Archive
	recaller Recaller
}

func (*archived) Receive(wire.NodeID, wire.Message) {}
func (*archived) EndTurn() time.Time                { return time.Time{} }
func (*archived) Ready() bool                       { return true }
func (*archived) Suspect([]disklog.Stretch)         {}

func startArchived(t *testing.T) *archived {
	a := &archived{World: sim.NewWorld(1, sim.NewNetwork(sim.SmallShape)), t: t, archive: sim.NewArchive()}
	n := a.World.Add(wire.NodeID{Role: wire.RoleStorage}, func(cfg node.Config) (node.Core, error) {
		log, err := disklog.OpenArchived(cfg, "log", disklog.Options{})
		require.NoError(t, err)
		a.Store, err = Open(cfg.FS, cfg.FS.PathJoin(cfg.Dir, "index"), log, sig.Hash{1})
		require.NoError(t, err)
		disklog.NewArchiver(cfg, log, disklog.WatchRoom(cfg, 0), a)
		a.recaller = a.NewRecaller(cfg)
		return a, nil
	})
	n.Archiving = node.Archiving{Archive: a.archive, SegmentBytes: 400_000}
	require.NoError(t, n.Start())
	return a
}

func newArchived(t *testing.T, c *chain, recordsPerRun int) *archived {
	a := startArchived(t)
	for i := 0; i < len(c.records); i += recordsPerRun {
		require.NoError(t, add(a.Store, c.run(i, min(i+recordsPerRun, len(c.records)))))
	}
	a.Run(2 * time.Second)
	require.Greater(t, len(a.archive.Files), 2)
	return a
}

// read goes on until a question needs nothing more. It returns how often that had to wait for the archive.
func (a *archived) read(use func(*View) error) (waits int, err error) {
	var recalled Recalled
	for ; ; waits++ {
		v, gets := a.View(Run{}, recalled.Source()), a.archive.Gets
		err = use(v)
		v.Close()
		require.Equal(a.t, gets, a.archive.Gets, "the view itself never waits")
		if require.Equal(a.t, errors.Is(err, disklog.ErrArchived), recalled.Wants()); !recalled.Wants() {
			return waits, err
		}
		ended := false
		a.recaller.Recall(&recalled, func(failure error) { ended, err = true, failure })
		for !ended {
			a.Run(time.Millisecond)
		}
		if err != nil {
			return waits, err
		}
	}
}

func TestRecalledBlocksGiveTheSameAnswers(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	c := newChain(random, 600)
	require.Greater(t, newArchived(t, c, 3).requireSameAnswers(c, random, 4), 200)
}

// requireSameAnswers compares with a store that has no archive. It returns how often the questions waited in all.
func (a *archived) requireSameAnswers(c *chain, random *rand.Rand, mostWaits int) int {
	t := a.t
	plain := mustOpen(t, vfs.NewMem())
	require.NoError(t, add(plain, c.run(0, len(c.records))))
	last, waited := c.marks[len(c.records)].Slot, 0
	for i := range 120 {
		slot, ids := wire.Slot(random.IntN(int(last))), append(c.ids[random.IntN(len(c.ids))], idOf(-7))
		ask := wire.AskListing{Newest: last, Selection: wire.Selection{
			Cursor: wire.Position{Slot: slot}, OldestFirst: i%2 == 0, Limit: uint32(1 + random.IntN(wire.MaxListed)),
		}}
		if i%3 > 0 {
			ask.Account = someAccount(random)
		}
		for _, question := range []func(*View) ([]any, error){
			func(v *View) ([]any, error) {
				listing, data, err := v.Listing(ask)
				return []any{listing, data}, err
			},
			func(v *View) ([]any, error) {
				span, data, err := v.Span(wire.AskSpan{From: slot + 1, Until: min(last, slot+1+wire.Slot(i))})
				return []any{span, data}, err
			},
			func(v *View) ([]any, error) {
				found, missing, err := v.Find(ids)
				return []any{len(found), missing}, err
			},
		} {
			want, err := question(plain.View(Run{}, Disk))
			require.NoError(t, err)
			var got []any
			waits, err := a.read(func(v *View) (err error) {
				got, err = question(v)
				return err
			})
			require.NoError(t, err)
			require.Equal(t, want, got)
			require.LessOrEqual(t, waits, mostWaits)
			waited += waits
		}
	}
	return waited
}

func TestAPageOfAnAccountWaitsOnceForTheArchive(t *testing.T) {
	c := &chain{marks: []Mark{{}}}
	for range 150 {
		paying(c, account(5), 1)
		paying(c, account(0), 120)
	}
	a := newArchived(t, c, 121)
	page := func(v *View) error {
		listing, _, err := v.Listing(wire.AskListing{Selection: wire.Selection{Account: account(5), Limit: 100}, Newest: 20_000})
		require.True(t, err != nil || listing.More)
		return err
	}
	read := func() (gets int, _ error) {
		before := a.archive.Gets
		waits, err := a.read(page)
		require.LessOrEqual(t, waits, 1)
		return a.archive.Gets - before, err
	}
	gets, err := read()
	require.NoError(t, err)
	require.Positive(t, gets)
	require.LessOrEqual(t, gets, len(a.archive.Files), "neighbours share a request")
	gets, err = read()
	require.NoError(t, err)
	require.Zero(t, gets, "they are still kept")

	a.archive.Down = true
	a.Run(3 * time.Second)
	_, err = read()
	require.ErrorIs(t, err, disklog.ErrUnreachable)
	require.Empty(t, a.Coverage().Gaps)

	a.archive.Down, a.archive.Lying = false, true
	_, err = read()
	require.ErrorIs(t, err, ErrDamaged)
	require.NotEmpty(t, a.Coverage().Gaps)
}
