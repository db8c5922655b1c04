package history

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// account 0 is busy, and 1 and 2 have the same key in the index.
func account(n int) sig.PublicKey {
	a := sig.PublicKey(idOf(-1000 - n))
	if n == 1 || n == 2 {
		copy(a[:], "same key")
	}
	return a
}

func someAccount(random *rand.Rand) sig.PublicKey {
	if random.IntN(50) == 0 {
		return account(0)
	}
	return account(random.IntN(400))
}

// concerning searches the whole chain, oldest first.
func (c *chain) concerning(who sig.PublicKey) (all []wire.Listed) {
	text := []byte(who.String())
	for _, s := range c.slots {
		for i, o := range s.Outcomes {
			call := s.Calls.At(i)
			if who == (sig.PublicKey{}) || call.Signer == who || (o.Events != nil && bytes.Contains(o.Events[0].Data, text)) {
				all = append(all, wire.Listed{Position: wire.Position{Slot: s.Slot, Index: uint32(i)}, Time: s.Time, Call: call, Outcome: o})
			}
		}
	}
	return all
}

// listAll follows the listings to the end of history, or to the first error.
func listAll(t *testing.T, v *View, ask wire.AskListing) (all []wire.Listed, listings []wire.Listing, _ error) {
	for more := true; more; {
		listing, data, err := v.Listing(ask)
		if err != nil {
			return all, listings, err
		}
		page, err := wire.SplitListing(data)
		require.NoError(t, err)
		require.LessOrEqual(t, len(page), int(ask.Limit))
		require.False(t, listing.More && listing.Next == ask.Cursor, "it advances")
		all, listings = append(all, page...), append(listings, listing)
		ask.Cursor, more = listing.Next, listing.More
	}
	return all, listings, nil
}

// checkListings returns the first error of a read. Listings must be whole, up to a gap.
func (c *chain) checkListings(t *testing.T, v *View) error {
	want := slices.DeleteFunc(c.concerning(account(1)), func(l wire.Listed) bool { return l.Slot > v.End.Slot })
	for _, oldestFirst := range []bool{true, false} {
		selection := wire.Selection{Account: account(1), OldestFirst: oldestFirst, Limit: 7}
		got, _, err := listAll(t, v, wire.AskListing{Selection: selection, Newest: v.End.Slot})
		if err != nil && !errors.Is(err, ErrIncomplete) {
			return err
		}
		require.Equal(t, len(v.Gaps) > 0, err != nil)
		require.True(t, err != nil || len(got) == len(want))
		require.Equal(t, want[:len(got)], append(want[:0:0], got...))
		slices.Reverse(want)
	}
	return nil
}

// Executors must sign the same listing, wherever each has its records.
func TestListingsAreWholeAndDoNotDependOnWhatIsSaved(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes minutes under the race detector")
	}
	random := rand.New(rand.NewPCG(1, 2))
	c := newChain(random, 120)
	var views []*View
	for _, saved := range []int{0, 51, 80, 120} {
		s := mustOpen(t, vfs.NewMem())
		for _, i := range random.Perm(saved) {
			require.NoError(t, add(s, c.run(i, i+1)))
		}
		views = append(views, s.View(c.run(saved/2, 120), Disk))
	}
	cursors := []wire.Position{{}, {Slot: c.records[50].Slot, Index: pageOutcomes + 5}, {Slot: c.records[70].Slot}, {Slot: 9999}}
	for _, who := range []sig.PublicKey{{}, account(0), account(2), account(9), account(999)} {
		for i := range 2 * len(cursors) {
			ask := wire.AskListing{
				Selection: wire.Selection{Account: who, OldestFirst: i%2 == 0, Cursor: cursors[i/2], Limit: wire.MaxListed},
				Newest:    c.records[110].Slot,
			}
			if who != (sig.PublicKey{}) {
				ask.Limit = 9
			}
			want := slices.DeleteFunc(c.concerning(who), func(l wire.Listed) bool {
				return l.Slot > ask.Newest || (ask.Cursor.Slot != 0 && (l.Compare(ask.Cursor) < 0) == ask.OldestFirst)
			})
			if !ask.OldestFirst {
				slices.Reverse(want)
			}
			var first []wire.Listing
			for _, v := range views {
				got, listings, err := listAll(t, v, ask)
				require.NoError(t, err)
				if first == nil {
					first = listings
					require.Equal(t, want, append(want[:0:0], got...))
				}
				require.Equal(t, first, listings)
			}
		}
	}
}

// paying adds slots in each of which one account pays.
func paying(c *chain, who sig.PublicKey, slots int) {
	for range slots {
		before := c.marks[len(c.marks)-1]
		slot := wire.SlotOutcomes{
			Slot: before.Slot + 1, Time: before.Time + 1, Outcomes: wire.Outcomes{{ID: idOf(len(c.marks))}},
			Calls: wire.Calls{{Signer: who}},
		}
		r := NewRecord(before, sig.Hash{}, slot)
		c.records, c.marks = append(c.records, r), append(c.marks, Mark{r.SlotRoot, slot.Time})
	}
}

func TestAListingCostsWhatItHolds(t *testing.T) {
	reads := 0
	s := mustOpen(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt {
			reads++
		}
		return nil
	})))
	c := &chain{marks: []Mark{{}}}
	paying(c, account(5), 3)
	paying(c, account(0), 100_000)
	for i := 0; i < len(c.records); i += 500 {
		require.NoError(t, add(s, c.run(i, min(i+500, len(c.records)))))
	}
	for _, ask := range []wire.Selection{
		{Account: account(5)}, {Account: account(0), Cursor: wire.Position{Slot: 50_000}}, {Cursor: wire.Position{Slot: 9}},
	} {
		reads, ask.Limit = 0, 3
		_, data, err := s.View(Run{}, Disk).Listing(wire.AskListing{Selection: ask, Newest: 100_003})
		require.NoError(t, err)
		page, _ := wire.SplitListing(data)
		require.Len(t, page, 3)
		require.Positive(t, reads)
		require.Less(t, reads, 80, "of over 200 blocks and 780 sectors")
	}
}

// Anyone can name an account that has another's key in the index.
func TestPagesThatOnlySeemToNameAnAccountEndAListing(t *testing.T) {
	c := &chain{marks: []Mark{{}}}
	paying(c, account(1), 1)
	paying(c, account(2), 600)
	v := mustOpen(t, vfs.NewMem()).View(c.run(0, 601), Disk)
	got, listings, err := listAll(t, v, wire.AskListing{Selection: wire.Selection{Account: account(1), Limit: 5}, Newest: 601})
	require.NoError(t, err)
	require.Len(t, got, 1)
	require.Len(t, listings, 3)
}

// A lying gateway may ask anything, also of a chain that has done nothing.
func TestAnyQuestionGetsAListingWithinItsLimits(t *testing.T) {
	c, saved := newChain(rand.New(rand.NewPCG(1, 2)), 30), mustOpen(t, vfs.NewMem())
	require.NoError(t, add(saved, c.run(0, 20)))
	slots := []wire.Slot{0, 1, 9, 1 << 42, 1<<64 - 1}
	for _, v := range []*View{mustOpen(t, vfs.NewMem()).View(Run{}, Disk), saved.View(c.run(20, 30), Disk)} {
		for i := range 8 * len(slots) * len(slots) {
			ask := wire.AskListing{Newest: slots[i/8%len(slots)]}
			ask.Cursor = wire.Position{Slot: slots[i/8/len(slots)], Index: uint32(-(i & 1))}
			if ask.OldestFirst, ask.Limit = i&2 != 0, uint32(-(i & 1)); i&4 != 0 {
				ask.Account = account(0)
			}
			_, data, err := v.Listing(ask)
			require.NoError(t, err)
			page, err := wire.SplitListing(data)
			require.NoError(t, err)
			require.LessOrEqual(t, len(page), wire.MaxListed)
			require.False(t, slices.ContainsFunc(page, func(l wire.Listed) bool { return l.Slot > ask.Newest }), "%+v", ask)
		}
	}
}
