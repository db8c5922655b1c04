// Package pooltest builds a log from a pool, for the tests of the pool and of the ledger's rules.
package pooltest

import (
	"slices"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer/pool"
	"harborline.example/harborline/internal/testing/sim"
)

// Log builds blocks from a pool, and holds each to what a voter would check.
type Log struct {
	t       require.TestingT
	Network *wire.Network
	Pool    *pool.Pool
	State   *ledger.State
}

// New returns an empty log of a small network with short deadlines, unless an edit changes them.
func New(t require.TestingT, edits ...func(*wire.Genesis)) *Log {
	edits = slices.Insert(edits, 0, func(g *wire.Genesis) {
		g.Params.ReportAge, g.Params.Heartbeat, g.Params.Deadline, g.Params.BatchLife = 4, 2, 10, 6
	})
	n := sim.NewNetwork(sim.Shape{Sequencers: 4, Storage: 1, Gateways: 2, Chains: 3, Executors: 3}, edits...)
	state := ledger.Genesis(n)
	state.Time = wire.TimeOf(sim.Epoch)
	return &Log{t: t, Network: n, Pool: PoolOf(n, state, 0), State: state}
}

// PoolOf returns an empty pool of a sequencer.
func PoolOf(n *wire.Network, final *ledger.State, sequencer uint8) *pool.Pool {
	return pool.New(n, final, sequencer, sig.NewPairs(sim.Key(n.Sequencers().Nodes[sequencer])))
}

// Check verifies what is pending, and returns the number of signatures.
func (l *Log) Check() (count int) {
	for c := l.Pool.NextCheck(); c != nil; c = l.Pool.NextCheck() {
		c.Run()
		c.Settle()
		count += c.Len()
	}
	return count
}

// NextTime is that of the next block under full load.
func (l *Log) NextTime() wire.Time { return l.State.Time.Add(l.Network.Params.SlotInterval()) }

// Next builds a block and makes it final.
func (l *Log) Next() *ledger.Entry {
	l.Check()
	proposal, entry, state := l.Pool.Build(l.State, l.State.View+1, l.NextTime(), nil, wire.InTurn)
	checkpoint := new(ledger.State)
	require.NoError(l.t, codec.Decode(codec.Encode(l.State), checkpoint))
	_, applied, err := ledger.Apply(l.Network, checkpoint, &proposal.Block)
	require.NoError(l.t, err)
	require.Equal(l.t, codec.Encode(state), codec.Encode(applied))

	again, err := l.Pool.Unchecked(proposal, state)
	require.NoError(l.t, err)
	require.Zero(l.t, again.Len())
	all, err := PoolOf(l.Network, l.State, 1).Unchecked(proposal, state)
	require.NoError(l.t, err)
	require.True(l.t, all.AllValid())

	l.State = state
	l.Pool.Advance(state)
	return entry
}

// Certificate certifies a batch with a section of one length for each chain.
func (l *Log) Certificate(lane wire.Lane, sequence uint64, length uint32, chains ...wire.ChainID) *wire.Certificate {
	h := wire.BatchHeader{
		Lane: lane, Sequence: sequence, LastSlot: l.State.Slot + l.Network.Params.BatchLife, Coding: l.Network.CodingFor(0),
	}
	for _, chain := range chains {
		h.Sections = append(h.Sections, wire.SectionRef{Chain: chain, Length: length})
	}
	signature := sim.Key(l.Network.Storage().Nodes[0]).Sign(wire.ReceiptDigest(l.Network, h.Root()))
	return &wire.Certificate{Header: h, Receipts: []wire.Endorsement{{Signature: signature}}}
}

// Submit gives the pool a certificate from its gateway.
func (l *Log) Submit(cert *wire.Certificate) {
	require.NoError(l.t, l.Pool.AddCertificate(l.Network.Gateways().Nodes[cert.Header.Lane.Gateway], cert))
}

// Share returns an executor and its share of a report.
func (l *Log) Share(r wire.Report, index uint8) (wire.NodeID, *wire.ReportShare) {
	executor := l.Network.Executors(r.Chain).Nodes[index]
	signature := sim.Key(executor).Sign(r.Digest(l.Network))
	return executor, &wire.ReportShare{Report: r, Endorsement: wire.Endorsement{Index: index, Signature: signature}}
}

// Report gives the pool all shares of a report.
func (l *Log) Report(r wire.Report) {
	for index := range uint8(3) {
		require.NoError(l.t, l.Pool.AddShare(l.Share(r, index)))
	}
}
