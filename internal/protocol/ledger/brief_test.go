package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer/pool/pooltest"
)

// briefed returns a block with two batches and a report, and its brief as it arrives with the first batch's sections.
func briefed(t *testing.T) (*ledger.Entry, func() *wire.ProvenSlice) {
	t.Helper()
	l := pooltest.New(t)
	l.Submit(l.Certificate(wire.Lane{}, 0, 100, 1))
	l.Next()
	l.Report(wire.Report{Chain: 1, Slot: 1})
	l.Submit(l.Certificate(wire.Lane{}, 1, 100, 1, 3))
	l.Submit(l.Certificate(wire.Lane{Gateway: 1}, 0, 7, 3))
	entry := l.Next()
	brief, proof := entry.Brief()
	return entry, func() *wire.ProvenSlice {
		m, err := wire.DecodeMessage(wire.AppendMessage(nil, &wire.PreparedBrief{
			Proven: wire.ProvenSlice{Header: entry.Block.Header, Proof: proof}, Brief: brief,
			Sections: [][]wire.SectionRef{entry.Block.Body.Batches[0].Header.Sections, nil},
		}))
		require.NoError(t, err)
		return m.(*wire.ProvenSlice)
	}
}

func TestABriefSaysWhatItsOverviewDoes(t *testing.T) {
	entry, arrive := briefed(t)
	p, whole := arrive(), entry.Prove(wire.Overview)
	require.True(t, p.InHeader())
	require.Equal(t, []wire.ChainBytes{{Chain: 1, Bytes: 100}, {Chain: 3, Bytes: 107}}, wire.TotalsOf(p).Chains)
	require.ElementsMatch(t, []uint64{200, 7}, wire.TotalsOf(p).Batches)
	require.Equal(t, wire.TotalsOf(whole), wire.TotalsOf(p))
	require.True(t, wire.HasSectionsOf(whole, 0))
	require.False(t, wire.HasSectionsOf(p, 0))
	whole.Slice.Batches[1].Header.Sections = nil
	require.Equal(t, whole.Slice, p.Slice)

	again, err := wire.DecodeMessage(wire.AppendMessage(nil, p))
	require.NoError(t, err)
	require.Equal(t, p, again)
}

func TestNoPartOfABriefCanBeChanged(t *testing.T) {
	_, arrive := briefed(t)
	for name, spoil := range map[string]func(*wire.ProvenSlice){
		"prev":    func(p *wire.ProvenSlice) { p.Slice.Prev++ },
		"topic":   func(p *wire.ProvenSlice) { p.Topic = wire.ChainID(p.Header.Topics - 1) },
		"batches": func(p *wire.ProvenSlice) { p.Slice.Batches = p.Slice.Batches[:1] },
		"index":   func(p *wire.ProvenSlice) { p.Slice.Batches[1].Index++ },
		"root":    func(p *wire.ProvenSlice) { p.Slice.Batches[1].Root[0]++ },
		"group":   func(p *wire.ProvenSlice) { p.Slice.Batches[1].Header.Coding.Group++ },
		"signers": func(p *wire.ProvenSlice) { p.Slice.Batches[1].Signers = nil },
		"section": func(p *wire.ProvenSlice) { p.Slice.Batches[0].Header.Sections[0].Root[0]++ },
		"report":  func(p *wire.ProvenSlice) { p.Slice.Reports[0].Slot++ },
		"totals":  func(p *wire.ProvenSlice) { wire.TotalsOf(p).Chains[0].Bytes++ },
	} {
		p := arrive()
		spoil(p)
		require.False(t, p.InHeader(), name)
	}
}

// A lying gateway could otherwise hide a batch's sections from an audit.
func TestABriefDoesNotPassForAnOverviewWithClients(t *testing.T) {
	_, arrive := briefed(t)
	for _, topic := range []wire.ChainID{wire.Overview, wire.ChainID(arrive().Header.Topics - 1)} {
		var p wire.ProvenSlice
		require.NoError(t, codec.Decode(codec.Encode(arrive()), &p))
		p.Topic = topic
		require.False(t, p.InHeader())
	}
}

func TestABriefFromTheNextReleaseArrivesAsAnOverview(t *testing.T) {
	_, arrive := briefed(t)
	got, _, err := wire.DecodeNewer(append(wire.AppendMessage(nil, arrive()), "a new field"...))
	require.NoError(t, err)
	require.Equal(t, arrive(), got)
}
