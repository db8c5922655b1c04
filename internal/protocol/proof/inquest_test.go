package proof

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

const (
	testExpiry   wire.Time = 1000
	testDeadline wire.Slot = 20
)

var testPlace = wire.Place{Slot: 5}

// concludeExpired judges a proof without a copy, from one page that ends at a slot. Its reports come in slots 6, 7 and
// so on.
func concludeExpired(t *testing.T, until, pageEnd wire.Slot, reports ...wire.Report) error {
	n := sim.NewNetwork(sim.SmallShape)
	n.Params.Deadline = testDeadline
	q, err := NewInquest(n, Subject{Chains: []wire.ChainID{1, 2}, Expiry: testExpiry}, wire.LogProof{Chain: 1, Until: until})
	require.NoError(t, err)
	page := &Page{Found: new(wire.FoundSlices), votes: map[wire.ID][]vote{}, n: n}
	add := func(slot wire.Slot, at wire.Time, slice wire.Slice) {
		p := wire.ProvenSlice{Header: wire.BlockHeader{Slot: slot, Time: at}, Topic: 1, Slice: slice}
		page.Found.Slices = append(page.Found.Slices, p)
		page.index(&p)
	}
	add(pageEnd, testExpiry+1, wire.Slice{})
	for i := len(reports); i > 0; i-- {
		add(testPlace.Slot+wire.Slot(i), testExpiry+1, wire.Slice{Reports: reports[i-1 : i]})
	}
	add(testPlace.Slot, testExpiry, wire.Slice{Batches: make([]wire.OrderedBatch, 1)})
	q.Read(page)
	_, err = q.Conclude(nil)
	return err
}

func TestOnlyAChainsFirstVerdictForAPlaceCounts(t *testing.T) {
	says := func(chain wire.ChainID, cause wire.Cause) wire.Report {
		verdict := wire.Verdict{Place: testPlace, Chains: []wire.ChainID{1, 2}, Reason: wire.Reason{Cause: cause}}
		return wire.Report{Chain: chain, Verdicts: []wire.Verdict{verdict}}
	}
	end := testPlace.Slot + testDeadline
	require.NoError(t, concludeExpired(t, end, end, says(1, wire.Committed), says(2, wire.Failed), says(2, wire.Committed)))
	require.ErrorIs(t, concludeExpired(t, end, end, says(2, wire.Committed), says(2, wire.Failed), says(1, wire.Committed)),
		ErrAllYes)
}

// Otherwise a gateway with a longer page would give a proof that its client refuses.
func TestAProofHoldsOrFailsHoweverFarItsPageReaches(t *testing.T) {
	end := testPlace.Slot + testDeadline
	require.ErrorIs(t, concludeExpired(t, end-1, end-1), ErrEarly)
	require.ErrorIs(t, concludeExpired(t, end-1, end+10), ErrEarly)
	require.NoError(t, concludeExpired(t, end, end))
}

// The bundle can still commit at a later place, so a copy that turns up must prove no abort.
func TestABatchThatIsTakenAsEmptyHasNoCopy(t *testing.T) {
	loss := &wire.Loss{Spans: []wire.LostSpan{{First: 5, Last: 5}}, Unrun: []wire.Unrun{{Chain: 1, From: 5}}}
	n := sim.NewNetwork(sim.SmallShape).Amended(wire.Amendment{Slot: 9, Change: wire.Change{Revision: 1, Loss: loss}})
	for chain, want := range map[wire.ChainID]int{1: 0, 2: 1} {
		page := &Page{n: n, Found: &wire.FoundSlices{Slices: []wire.ProvenSlice{{
			Header: wire.BlockHeader{Slot: 5}, Topic: chain, Slice: wire.Slice{Batches: make([]wire.OrderedBatch, 1)},
		}}}}
		require.Len(t, slices.Collect(page.Batches(Subject{Expiry: testExpiry})), want)
	}
}
