package audit

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// log is a source whose slots each have one batch.
type log struct {
	slots  []client.Overview
	errors map[wire.Slot]error
	lists  map[wire.Slot][]wire.SignerList // by the slot whose block has them
	read   int                             // blocks
}

func newLog(slots int) *log {
	l := &log{slots: make([]client.Overview, slots+1), errors: map[wire.Slot]error{}}
	header := wire.BatchHeader{Coding: wire.Coding{Needed: 2, Shards: 4}, Sections: []wire.SectionRef{{Length: 10}}}
	for i := 1; i <= slots; i++ {
		l.slots[i].Header = wire.BlockHeader{Slot: wire.Slot(i), Parent: l.slots[i-1].Header.Hash()}
		l.slots[i].Slice.Batches = []wire.OrderedBatch{{Root: header.Root(), Header: header, Signers: []uint8{0, 1, 3}}}
	}
	return l
}

var network = sim.NewNetwork(sim.Shape{Sequencers: 4, Storage: 4, Gateways: 1, Chains: 2, Executors: 3})

func (*log) Network() *wire.Network { return network }

func (l *log) Overview(_ context.Context, slot wire.Slot) (*client.Overview, error) {
	return &l.slots[slot], nil
}

func (l *log) ProveBatch(_ context.Context, o *client.Overview, _ int) (int, error) {
	return 0, l.errors[o.Header.Slot]
}

func (l *log) SignerLists(_ context.Context, from wire.Slot) ([]wire.SignerList, wire.Slot, error) {
	if int(from) >= len(l.slots) {
		return nil, 0, nil
	}
	l.read++
	return l.lists[from], from, nil
}

func (l *log) audit(ctx context.Context) Report {
	a := New(l, 1, wire.Slot(len(l.slots)-1))
	a.Run(ctx, 4)
	return a.Report()
}

func TestEachKindOfDamageIsNamed(t *testing.T) {
	const last = windowSlots + 1
	l := newLog(last)
	require.Equal(t, Report{
		From: 1, To: last, Sound: true, Through: last, Slots: last, Batches: last, Bytes: 10 * last,
		Problems: []Problem{},
	}, l.audit(t.Context()))

	l.errors[2], l.errors[3] = &client.Error{Code: client.CodeUnavailable}, &client.Error{Code: client.CodeUnverified}
	l.slots[4].Slice.Batches[0].Signers = []uint8{0, 1, 1}
	l.slots[5].Slice.Batches[0].Root[0] ^= 1
	l.slots[last].Header.Parent[0] ^= 1
	report, kinds := l.audit(t.Context()), map[wire.Slot]Kind{}
	for _, p := range report.Problems {
		kinds[p.Slot] = p.Kind
	}
	require.Equal(t, map[wire.Slot]Kind{2: Unreadable, 3: Unproven, 4: Unproven, 5: Unproven, last: Unproven}, kinds)
	require.False(t, report.Sound)
}

func TestAnAuditThatEndsEarlyIsNotSound(t *testing.T) {
	l := newLog(100)
	ended, end := context.WithCancel(t.Context())
	end()
	require.False(t, l.audit(ended).Sound)
	for slot := range wire.Slot(100) {
		l.errors[slot] = &client.Error{Code: client.CodeUnavailable}
	}
	require.Len(t, l.audit(t.Context()).Problems, MaxProblems)
}

func TestACertificateNeedsTheNetworksOwnQuorum(t *testing.T) {
	header := wire.BatchHeader{Coding: wire.Coding{Needed: 4, Shards: 12}}
	b := &wire.OrderedBatch{Root: header.Root(), Header: header, Signers: []uint8{0, 1, 2, 3, 4, 5, 6, 7}}
	require.NoError(t, checkCertificate(sim.InThreeZones(), 1, b))
	require.ErrorContains(t, checkCertificate(sim.NewNetwork(sim.FullShape), 1, b), "needs 9")
}

// newest is a log under the newest rules.
type newest struct{ *log }

func (newest) Network() *wire.Network {
	return network.Amended(wire.Amendment{Slot: 1, Change: wire.SwitchTo(wire.NewestRules)})
}

// auditOfAHintedBatch has one in slot 2, and ends there. Slot 5 lists its signers, unless there are none.
func auditOfAHintedBatch(t *testing.T, signers ...uint8) (Report, *log) {
	l := newLog(3 * int(network.Params.BatchLife))
	b := &l.slots[2].Slice.Batches[0]
	if b.Signers = nil; signers != nil {
		l.lists = map[wire.Slot][]wire.SignerList{5: {{Slot: 2, Root: b.Root, Signers: signers}}}
	}
	a := New(newest{l}, 1, 2)
	a.Run(t.Context(), 1)
	require.EqualValues(t, 2, a.Report().Batches)
	return a.Report(), l
}

func TestAnAuditCountsTheBatchesWhoseSignersItHasNotSeen(t *testing.T) {
	r, l := auditOfAHintedBatch(t)
	require.EqualValues(t, 1, r.Unlisted)
	require.EqualValues(t, network.Params.BatchLife, l.read)
}

func TestAnAuditChecksTheSignersOfEveryBatch(t *testing.T) {
	r, l := auditOfAHintedBatch(t, 0, 1, 3)
	require.True(t, r.Sound)
	require.Zero(t, r.Unlisted)
	require.Equal(t, 3, l.read)
	for _, tooFew := range [][]uint8{{0, 1}, {0, 1, 1}, {0, 1, 4}} {
		r, _ = auditOfAHintedBatch(t, tooFew...)
		require.False(t, r.Sound)
		require.Equal(t, []Problem{{Unproven, 2, new(0), "its certificate has 2 storage nodes, and needs 3"}}, r.Problems)
	}
}
