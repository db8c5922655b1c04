package ledger

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/merkle"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/sim"
	"harborline.example/harborline/internal/wire"
)

// log builds blocks from a pool, and holds each to what a voter would check.
type log struct {
	t     require.TestingT
	n     *wire.Network
	pool  *Pool
	state *State
}

func newLog(t require.TestingT, edits ...func(*wire.Genesis)) *log {
	edits = append(edits, func(g *wire.Genesis) {
		g.Params.ReportAge, g.Params.Heartbeat, g.Params.Deadline, g.Params.BatchLife = 4, 2, 10, 6
	})
	n := sim.NewNetwork(sim.Shape{Sequencers: 4, Storage: 1, Gateways: 2, Chains: 3, Executors: 3}, edits...)
	state := Genesis(n)
	state.Time = wire.TimeOf(sim.Epoch)
	return &log{t: t, n: n, pool: poolOf(n, state, 0), state: state}
}

func poolOf(n *wire.Network, final *State, sequencer uint8) *Pool {
	return NewPool(n, final, sequencer, sig.NewPairs(sim.Key(n.Sequencers().Nodes[sequencer])))
}

// check verifies what is pending, and returns the number of signatures.
func (l *log) check() (count int) {
	for c := l.pool.NextCheck(); c != nil; c = l.pool.NextCheck() {
		c.Run()
		c.Settle()
		count += c.batch.Len()
	}
	return count
}

func (l *log) nextTime() wire.Time { return l.state.Time.Add(l.n.Params.SlotInterval()) }

func (l *log) next() *Entry {
	l.check()
	proposal, entry, state := l.pool.Build(l.state, l.state.View+1, l.nextTime(), nil, wire.InTurn)
	checkpoint := new(State)
	require.NoError(l.t, codec.Decode(codec.Encode(l.state), checkpoint))
	_, applied, err := Apply(l.n, checkpoint, &proposal.Block)
	require.NoError(l.t, err)
	require.Equal(l.t, codec.Encode(state), codec.Encode(applied))

	again, err := l.pool.Unchecked(proposal, state)
	require.NoError(l.t, err)
	require.Zero(l.t, again.Len())
	all, err := poolOf(l.n, l.state, 1).Unchecked(proposal, state)
	require.NoError(l.t, err)
	require.True(l.t, all.AllValid())

	l.state = state
	l.pool.Advance(state)
	return entry
}

func (l *log) certificate(lane wire.Lane, sequence uint64, length uint32, chains ...wire.ChainID) *wire.Certificate {
	h := wire.BatchHeader{
		Lane: lane, Sequence: sequence, LastSlot: l.state.Slot + l.n.Params.BatchLife, Coding: l.n.CodingFor(0),
	}
	for _, chain := range chains {
		h.Sections = append(h.Sections, wire.SectionRef{Chain: chain, Length: length})
	}
	signature := sim.Key(l.n.Storage().Nodes[0]).Sign(wire.ReceiptDigest(l.n, h.Root()))
	return &wire.Certificate{Header: h, Receipts: []wire.Endorsement{{Signature: signature}}}
}

func (l *log) submit(cert *wire.Certificate) {
	require.NoError(l.t, l.pool.AddCertificate(l.pool.gatewayOf(&cert.Header), cert))
}

func (l *log) share(r wire.Report, index uint8) (wire.NodeID, *wire.ReportShare) {
	executor := l.n.Executors(r.Chain).Nodes[index]
	signature := sim.Key(executor).Sign(r.Digest(l.n))
	return executor, &wire.ReportShare{Report: r, Endorsement: wire.Endorsement{Index: index, Signature: signature}}
}

func (l *log) report(r wire.Report) {
	for index := range uint8(3) {
		require.NoError(l.t, l.pool.AddShare(l.share(r, index)))
	}
}

func TestLaneIsOrderedOnceAndInTurn(t *testing.T) {
	l := newLog(t)
	first, second := l.certificate(wire.Lane{}, 0, 10, 1), l.certificate(wire.Lane{}, 1, 10, 1)
	l.submit(second)
	require.Empty(t, l.next().Block.Body.Batches)
	l.submit(first)
	l.submit(first)
	require.Len(t, l.next().Block.Body.Batches, 2)
	for range l.n.Params.BatchLife {
		l.submit(first)
		require.Empty(t, l.next().Block.Body.Batches)
	}
	require.Empty(t, l.state.lanes)
	require.Zero(t, l.pool.Bytes())
	require.Empty(t, l.pool.used)
}

func TestApplyRefusesEachBrokenRule(t *testing.T) {
	for name, c := range map[string]struct {
		want  error
		spoil func(*wire.Block)
	}{
		"early":        {ErrOrder, func(b *wire.Block) { b.Header.Time-- }},
		"old view":     {ErrOrder, func(b *wire.Block) { b.Header.View-- }},
		"skipped slot": {ErrHeader, func(b *wire.Block) { b.Header.Slot++ }},
		"false flag":   {ErrHeader, func(b *wire.Block) { b.Header.Lagging = []wire.ChainID{1} }},
		"gap in lane":  {ErrSequence, func(b *wire.Block) { b.Body.Batches[0].Header.Sequence++ }},
		"batch twice":  {ErrSequence, func(b *wire.Block) { b.Body.Batches = slices.Repeat(b.Body.Batches, 2) }},
		"expired":      {ErrLastSlot, func(b *wire.Block) { b.Body.Batches[0].Header.LastSlot = b.Header.Slot - 1 }},
		"long-lived":   {ErrLastSlot, func(b *wire.Block) { b.Body.Batches[0].Header.LastSlot += 2 }},
		"old report":   {ErrReport, func(b *wire.Block) { b.Body.Reports[0].Slot-- }},
		"early report": {ErrReport, func(b *wire.Block) { b.Body.Reports[0].Slot = b.Header.Slot }},
		"unchained":    {ErrReport, func(b *wire.Block) { b.Body.Reports[0].Prev = 1 }},
		"no chain":     {ErrReport, func(b *wire.Block) { b.Body.Reports[0].Chain = 9 }},
		"no sequencer": {ErrNonces, func(b *wire.Block) { b.Body.Nonces = []wire.Nonce{{Sequencer: 4}} }},
	} {
		l := newLog(t)
		for range 5 {
			l.next()
		}
		l.submit(l.certificate(wire.Lane{}, 0, 10, 1))
		l.report(wire.Report{Chain: 1, Slot: 2})
		parent := l.state
		block := l.next().Block
		c.spoil(&block)
		_, _, err := Apply(l.n, parent, &block)
		require.ErrorIs(t, err, c.want, name)
	}
}

func TestSlicesShowEachChainItsOwnPart(t *testing.T) {
	l := newLog(t)
	l.submit(l.certificate(wire.Lane{}, 0, 2*leastLegBytes, 1, 2))
	l.next()
	l.next()
	both, garbled := wire.Verdict{Chains: []wire.ChainID{1, 2}}, wire.Verdict{Chains: []wire.ChainID{3, 3, 0, 77}}
	l.report(wire.Report{Chain: 1, Slot: 2, Prev: 1})
	l.report(wire.Report{Chain: 1, Slot: 1, Verdicts: []wire.Verdict{both, garbled}})
	entry := l.next()

	cut := func(verdicts ...wire.Verdict) wire.Report { return wire.Report{Chain: 1, Slot: 1, Verdicts: verdicts} }
	second := wire.Report{Chain: 1, Slot: 2, Prev: 1}
	for topic, want := range []wire.Slice{
		{Prev: 1, Reports: []wire.Report{cut(), second}},
		{Prev: 1, Reports: []wire.Report{cut(both), second}},
		{Prev: 1, Reports: []wire.Report{cut(both)}},
		{Reports: []wire.Report{cut(garbled)}},
	} {
		p := entry.Prove(wire.ChainID(topic))
		require.Equal(t, want, p.Slice)
		require.True(t, merkle.Verify(p.Header.Slices, want.Digest(), topic, int(p.Header.Topics), p.Proof))
	}
}

// The naive twin remembers every slot with work, and every report offered.
func TestReportsAndLagAgreeWithNaiveRules(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l := newLog(t)
		age := l.n.Params.ReportAge
		var work []wire.Slot
		var offered []wire.Report
		var last wire.Slot
		for slot := wire.Slot(1); slot <= 24; slot++ {
			if rapid.Bool().Draw(t, "work") {
				l.submit(l.certificate(wire.Lane{Nonce: uint64(slot)}, 0, 10, 1))
				work = append(work, slot)
			}
			if rapid.IntRange(0, 2).Draw(t, "reports") == 0 && slot > last+1 {
				r := wire.Report{Chain: 1, Slot: rapid.Custom(func(t *rapid.T) wire.Slot {
					return wire.Slot(rapid.Uint64Range(uint64(last+1), uint64(slot-1)).Draw(t, "slot"))
				}).Draw(t, "report")}
				r.Prev = min(last+wire.Slot(rapid.IntRange(0, 1).Draw(t, "skip")), r.Slot-1)
				if !slices.ContainsFunc(offered, func(o wire.Report) bool { return o.Slot == r.Slot }) {
					l.report(r)
					offered = append(offered, r)
				}
			}
			slices.SortFunc(offered, func(a, b wire.Report) int { return int(a.Slot) - int(b.Slot) })
			var admitted []wire.Report
			for _, r := range offered {
				if r.Prev == last && slot-r.Slot <= age {
					admitted, last = append(admitted, r), r.Slot
				}
			}
			block := l.next().Block
			require.Equal(t, admitted, block.Body.Reports)
			lags := slices.ContainsFunc(work, func(s wire.Slot) bool { return s > last && slot-s > age })
			require.Equal(t, lags, len(block.Header.Lagging) == 1)
			require.LessOrEqual(t, len(l.state.topics[1].unreported), int(age)+2)
		}
	})
}

func TestQuotaIsSharedAndSparesOtherChainsAndReports(t *testing.T) {
	const quota = 2 * wire.MaxSubmissionBytes
	l := newLog(t, func(g *wire.Genesis) { g.Chains[0].Quota = quota })
	l.next()
	for i := range uint64(50) {
		l.submit(l.certificate(wire.Lane{Nonce: i}, 0, quota/4, 1))
		l.submit(l.certificate(wire.Lane{Gateway: 1}, i, quota/4, 1))
	}
	l.submit(l.certificate(wire.Lane{Nonce: 99}, 0, 100, 2))
	l.report(wire.Report{Chain: 1, Slot: 1})
	entry := l.next()
	var byGateway [2]int
	for _, batch := range entry.Prove(1).Slice.Batches {
		byGateway[batch.Header.Lane.Gateway]++
	}
	require.Equal(t, [2]int{10, 10}, byGateway, "a second of quota, and two for each gateway, in equal parts")
	require.True(t, entry.Touches(2))
	require.Len(t, entry.Block.Body.Reports, 1)
	require.False(t, l.pool.HasWork(l.state, l.state.Time))
	require.True(t, l.pool.HasWork(l.state, l.state.Time.Add(100*time.Millisecond)))
}

func TestOneGatewayHasLimitedLanes(t *testing.T) {
	l := newLog(t)
	for nonce := range uint64(MaxLanes + 5) {
		l.submit(l.certificate(wire.Lane{Nonce: nonce}, 0, 10, 1))
	}
	l.submit(l.certificate(wire.Lane{Gateway: 1}, 0, 10, 1))
	require.Len(t, l.next().Block.Body.Batches, MaxLanes+1)
}

func TestLyingGatewayHarmsOnlyItself(t *testing.T) {
	l := newLog(t)
	liar, honest := l.n.Gateways().Nodes[0], l.certificate(wire.Lane{Gateway: 1}, 0, 10, 1)
	require.ErrorIs(t, l.pool.AddCertificate(liar, honest), ErrInvalid)
	flood := func() (err error) {
		for forged := l.certificate(wire.Lane{}, 0, 10, 1); err == nil; {
			next := *forged
			next.Header.Sequence++
			forged, err = &next, l.pool.AddCertificate(liar, &next)
		}
		return err
	}
	require.ErrorIs(t, flood(), ErrNoRoom)
	l.submit(honest)
	require.Less(t, l.check(), 3*maxForgeries)
	require.ErrorIs(t, flood(), ErrForger)
	require.Len(t, l.next().Block.Body.Batches, 1)
	require.Zero(t, l.pool.Bytes())
}

func TestLiarsCannotBlockAnHonestReport(t *testing.T) {
	l := newLog(t)
	l.next()
	honest := wire.Report{Chain: 1, Slot: 1}
	require.NoError(t, l.pool.AddShare(l.share(wire.Report{Chain: 1, Slot: 1, Verdicts: make([]wire.Verdict, 9)}, 0)))
	require.Zero(t, l.check(), "a lone share is not worth checking")
	for index := range uint8(3) {
		_, forged := l.share(honest, index)
		forged.Endorsement.Signature[0]++
		require.NoError(t, l.pool.AddShare(l.n.Sequencers().Nodes[0], forged))
	}
	_, share := l.share(honest, 1)
	require.ErrorIs(t, l.pool.AddShare(l.n.Executors(1).Nodes[0], share), ErrInvalid)
	require.NoError(t, l.pool.AddShare(l.n.Sequencers().Nodes[1], share))
	require.NoError(t, l.pool.AddShare(l.share(honest, 2)))
	require.Equal(t, []wire.Report{honest}, l.next().Block.Body.Reports)
	require.Empty(t, l.pool.used)
}

func TestSharesAreRelayedOncePerViewAndCheckedUpToAQuorum(t *testing.T) {
	l := newLog(t)
	l.next()
	l.report(wire.Report{Chain: 1, Slot: 1})
	require.Equal(t, 2, l.check())
	for view := wire.View(1); view <= maxRelays; view++ {
		require.Len(t, l.pool.Relay(l.state, view), 3)
		require.Empty(t, l.pool.Relay(l.state, view))
	}
	require.Empty(t, l.pool.Relay(l.state, maxRelays+1))
}
