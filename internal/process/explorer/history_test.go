package explorer

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/errand"
	"harborline.example/harborline/internal/protocol/wire"
)

// pasts has each chain's outcomes of one account, newest first. Chain 2 cuts its pages short.
type pasts struct {
	Source
	of map[wire.ChainID][]wire.Position
}

func (p pasts) Listing(_ context.Context, chain wire.ChainID, wanted wire.Selection) (*gateway.ListingReply, error) {
	if p.of[chain] == nil {
		return nil, errors.New("down")
	}
	reply, room := new(gateway.ListingReply), wanted.Limit/uint32(chain*chain)
	listing := &reply.Listing.Statement
	listing.AskListing = wire.AskListing{Selection: wanted, Newest: 60}
	for _, at := range p.of[chain] {
		if wanted.Cursor.Slot != 0 && at.Compare(wanted.Cursor) >= 0 {
			continue
		}
		if listing.More = room == 0; listing.More {
			break
		}
		reply.Data, listing.Next, room = codec.Append(reply.Data, &wire.Listed{Position: at}), at, room-1
	}
	return reply, nil
}

func TestPagesOfHistoryHaveEachChainsOutcomesOnce(t *testing.T) {
	source, chains := pasts{of: map[wire.ChainID][]wire.Position{}}, []chainVersion{{name: "chain-1"}, {name: "chain-2"}}
	var want, got []mark
	for slot := wire.Slot(60); slot > 0; slot-- {
		for _, chain := range []wire.ChainID{2, 1} {
			for index := uint32(slot) % (2 + uint32(chain)) * uint32(slot/20); index > 0; index-- {
				at := wire.Position{Slot: slot, Index: index - 1}
				source.of[chain], want = append(source.of[chain], at), append(want, mark{at, chain})
			}
		}
	}
	e := &explorer{network: network, source: source}
	for before, more := (bookmark{}), true; more; more = before.Slot != 0 {
		page := e.history(t.Context(), sig.PublicKey{1}, chains, before)
		require.LessOrEqual(t, len(page.Rows), accountRows)
		for _, row := range page.Rows {
			got = append(got, row.mark)
		}
		var err error
		before, err = e.parseBookmark(page.Older)
		require.NoError(t, err)
	}
	require.Equal(t, want, got)

	delete(source.of, 2)
	page := e.history(t.Context(), sig.PublicKey{1}, chains, bookmark{})
	require.Equal(t, []string{"chain-2"}, page.Silent)
	require.False(t, slices.ContainsFunc(page.Rows, func(r historyRow) bool { return r.Chain != "chain-1" }))
	require.Len(t, page.Rows, accountRows)
}

func TestNoBundleIsOnTwoPages(t *testing.T) {
	source := pasts{of: map[wire.ChainID][]wire.Position{}}
	for slot := wire.Slot(60); slot > 0; slot-- {
		source.of[1], source.of[2] = append(source.of[1], wire.Position{Slot: slot}), append(source.of[2], wire.Position{Slot: slot})
	}
	e, rows := &explorer{network: network, source: source}, 0
	for before, more := (bookmark{}), true; more; more = before.Slot != 0 {
		page := e.history(t.Context(), sig.PublicKey{1}, []chainVersion{{name: "chain-1"}, {name: "chain-2"}}, before)
		require.Zero(t, len(page.Rows)%2)
		rows += len(page.Rows)
		var err error
		before, err = e.parseBookmark(page.Older)
		require.NoError(t, err)
	}
	require.Equal(t, 120, rows)
}

// Whatever pages a chain misses, those after its return have what it owes.
func TestPagesMakeUpForAChainThatWasSilent(t *testing.T) {
	var all []wire.Position
	for slot := wire.Slot(60); slot > 0; slot-- {
		all = append(all, wire.Position{Slot: slot, Index: 1}, wire.Position{Slot: slot})
	}
	for silences := range 1 << 8 { // two bits for each of the first pages
		source := pasts{of: map[wire.ChainID][]wire.Position{}}
		e, got := &explorer{network: network, source: source}, map[mark]int{}
		for before, left := (bookmark{}), silences; ; left >>= 2 {
			source.of[1], source.of[2] = all, all
			chains, skipped := []chainVersion{{name: "chain-1"}, {name: "chain-2"}}, []string(nil)
			if left&3 == 3 {
				chains, skipped = chains[:1], []string{"chain-2"}
			} else {
				delete(source.of, wire.ChainID(left&3))
			}
			page := e.history(t.Context(), sig.PublicKey{1}, chains, before, skipped...)
			for _, row := range page.Rows {
				got[row.mark]++
				require.Equal(t, 1, got[row.mark])
			}
			if page.Older == "" {
				break
			}
			var err error
			before, err = e.parseBookmark(page.Older)
			require.NoError(t, err)
		}
		require.Equal(t, 2*len(all), len(got), "with the silences %b", silences)
	}
}

func FuzzBookmark(f *testing.F) {
	f.Add("7.1-2~1_9.0-1~2_")
	e := &explorer{network: network}
	f.Fuzz(func(t *testing.T, text string) {
		if b, err := e.parseBookmark(text); err == nil {
			again, err := e.parseBookmark(b.String())
			require.NoError(t, err)
			require.Equal(t, b.String(), again.String())
		}
	})
}

// refusedTwice has a bundle in its history that chain 2 refused in slot 6.
type refusedTwice struct{ logUpTo }

func (refusedTwice) Listing(_ context.Context, _ wire.ChainID, wanted wire.Selection) (*gateway.ListingReply, error) {
	reply := &gateway.ListingReply{Data: codec.Encode(&wire.Listed{Position: wire.Position{Slot: 6}, Outcome: wire.Outcome{
		ID: wire.ID{1}, Place: wire.Place{Slot: 5}, Culprit: 2, Reason: wire.Reason{Cause: wire.Failed, Name: "message_mismatch"},
	}})}
	reply.Listing.Statement.AskListing = wire.AskListing{Selection: wanted, Newest: 9}
	return reply, nil
}

func TestARowHasEachLegsRefusal(t *testing.T) {
	no := func(chain wire.ChainID, code string, chains ...wire.ChainID) wire.Report {
		return wire.Report{Chain: chain, Verdicts: []wire.Verdict{
			{ID: wire.ID{1}, Place: wire.Place{Slot: 5}, Chains: chains, Reason: wire.Reason{Cause: wire.Failed, Name: code}},
		}}
	}
	for slot := wire.Slot(6); slot <= 6+lateSlots; slot++ {
		source := &refusedTwice{logUpTo{newBesideALiar(), 6}}
		source.reports = map[wire.Slot][]wire.Report{6: {no(3, "a_strangers", 1, 2, 3), no(2, "message_mismatch", 1, 2)}}
		source.reports[slot] = append([]wire.Report{no(1, "insufficient", 1, 2)}, source.reports[slot]...)
		e := &explorer{network: network, source: source}
		refusalsOn := func(chain string) []refusal {
			return e.history(t.Context(), sig.PublicKey{1}, []chainVersion{{name: chain}}, bookmark{}).Rows[0].Refusals
		}
		refusalsOn("chain-1") // before the log has the second
		source.newest = 20
		for _, chain := range []string{"chain-1", "chain-2"} {
			require.Equal(t, []refusal{{"chain-2", "message_mismatch"}, {"chain-1", "insufficient"}}, refusalsOn(chain))
		}
		asked := source.questions.Load()
		refusalsOn("chain-1")
		require.Equal(t, asked, source.questions.Load())
	}
}

// lapses has an errand's lapse, the call at the end of one that has committed, and a user's call of that name.
type lapses struct{ Source }

func (lapses) Listing(_ context.Context, _ wire.ChainID, wanted wire.Selection) (*gateway.ListingReply, error) {
	reply, scheduled := new(gateway.ListingReply), wire.Place{Slot: 1, Batch: wire.ScheduledBatch}
	reply.Listing.Statement.AskListing = wire.AskListing{Selection: wanted, Newest: 9}
	for i, o := range []wire.Outcome{{Place: scheduled, Events: []wire.Event{{Name: errand.EventLapsed}}}, {Place: scheduled}, {}} {
		listed := wire.Listed{Position: wire.Position{Slot: wire.Slot(9 - i)}, Outcome: o}
		listed.Method = errand.Lapse
		reply.Data = codec.Append(reply.Data, &listed)
	}
	return reply, nil
}

func TestAnErrandsPaymentIsItsPartysAndNotItsCouriers(t *testing.T) {
	e, courier, party := &explorer{network: network}, sig.PublicKey{1}, sig.PublicKey{2}
	done := wire.Event{Name: errand.EventDone, Data: []byte(`{"party":"` + party.String() + `"}`)}
	listed := wire.Listed{Call: wire.Call{Signer: courier, Method: errand.Call}, Outcome: wire.Outcome{Events: []wire.Event{done, {Name: "transfer"}}}}
	row := e.historyRow(party, 1, &listed)
	require.Equal(t, party, row.Signer)
	require.Len(t, row.Events, 2)
	require.Empty(t, e.historyRow(courier, 1, &listed).Events)
}

func TestALapseThatDidNothingIsHidden(t *testing.T) {
	e := &explorer{network: network, source: lapses{}}
	rows := e.outcomes(t.Context(), sig.PublicKey{}, []chainVersion{{name: "chain-1"}}, bookmark{}).Rows
	require.Len(t, rows, 2)
	require.Equal(t, []wire.Slot{9, 7}, []wire.Slot{rows[0].Slot, rows[1].Slot})
}

func TestACrowdedSlotIsOnOnePageOrSaysThatItIsNot(t *testing.T) {
	for _, bundles := range []int{45, 200, 3000} {
		source := pasts{of: map[wire.ChainID][]wire.Position{}}
		for index := range bundles {
			source.of[1] = append(source.of[1], wire.Position{Slot: 9, Index: uint32(bundles - index - 1)})
		}
		source.of[1] = append(source.of[1], wire.Position{Slot: 8})
		source.of[2] = source.of[1]
		e, got := &explorer{network: network, source: source}, map[mark]int{}
		for before, first := (bookmark{}), true; first || before.Slot != 0; first = false {
			page := e.history(t.Context(), sig.PublicKey{1}, []chainVersion{{name: "chain-1"}, {name: "chain-2"}}, before)
			if first {
				require.Equal(t, bundles == 3000, page.Parted)
				require.Equal(t, !page.Parted, len(page.Rows) == 2*bundles)
			}
			require.LessOrEqual(t, len(page.Rows), 2*(accountRows+slotListings*wire.MaxListed))
			for _, row := range page.Rows {
				got[row.mark]++
				require.Equal(t, 1, got[row.mark])
			}
			var err error
			before, err = e.parseBookmark(page.Older)
			require.NoError(t, err)
		}
		require.Len(t, got, 2*bundles+2)
	}
}

func TestOnlyItsHomeSaysHowAnErrandEnded(t *testing.T) {
	placed := errand.News{Event: errand.EventPlaced, Placed: &errand.Placed{Terms: errand.Terms{Home: 1, Party: "shop"}}}
	rows := []historyRow{
		{Chain: "chain-2", news: []errand.News{{Event: errand.EventDone}}},
		{Chain: "chain-1", news: []errand.News{{Event: errand.EventLapsed}}},
		{Chain: "chain-1", news: []errand.News{placed}},
	}
	require.Equal(t, &errandState{Home: "chain-1", Party: errand.PartyAccount(1, "shop"), Event: errand.EventLapsed}, errandIn(rows))
	require.Nil(t, errandIn(rows[:2]))
}
