package ingest

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/dispersal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// beats drives an inbox, to which every gateway pushes one small section in each beat.
type beats struct {
	node.Env
	*Inbox
	t       *testing.T
	now     time.Time
	slot    wire.Slot
	spare   bool
	pending []func()
}

const beat = 16 * time.Millisecond

func newBeats(t *testing.T) *beats {
	shape := sim.SmallShape
	shape.Gateways = 3
	network, b := sim.NewNetwork(shape), &beats{t: t, now: sim.Epoch}
	b.Inbox = New(node.Config{
		Env: b, Network: network, Self: network.Executors(1).Nodes[0], Metrics: prometheus.NewRegistry(), Spare: func() bool { return b.spare },
	}, nil, nil, b)
	return b
}

func (b *beats) Now() time.Time { return b.now }
func (b *beats) Compute(_ time.Duration, work, done func()) {
	b.pending = append(b.pending, work, done)
}
func (*beats) Vouched(sig.Hash) (sig.Hash, bool) { return sig.Hash{}, false }
func (*beats) Checked(wire.SectionDigests, int)  {}

// turn returns how many checks it has made.
func (b *beats) turn(mode Mode) (checks int, deadline time.Time) {
	deadline = b.EndTurn(b.now, mode)
	for _, step := range b.pending {
		step()
	}
	checks, b.pending = len(b.pending)/2, nil
	return checks, deadline
}

// run returns how many turns a beat has had before its slot, and how many checks its slot has waited for.
func (b *beats) run(mode Mode, entries int, proposed bool) (looks, late int) {
	b.slot++
	p, end := &wire.ProvenSlice{Header: wire.BlockHeader{Slot: b.slot}}, b.now.Add(beat)
	_, at := b.turn(mode)
	for _, gateway := range b.cfg.Network.Gateways().Nodes {
		header := wire.BatchHeader{Lane: wire.Lane{Gateway: gateway.Index}, Coding: b.cfg.Network.CodingFor(gateway.Index)}
		data := append([]byte{0xff, byte(b.slot)}, make([]byte, entries)...) // which does not decode
		dispersal.Seal(&header, []dispersal.Section{{Chain: 1, Data: data}})
		b.Push(gateway, wire.NewPush(header.Sections[0], entries, data))
		p.Slice.Batches = append(p.Slice.Batches, wire.OrderedBatch{Header: header})
	}
	if proposed {
		b.Prepare(new(NewProposed(p, 1)))
	}
	if proposed || entries >= 16 { // those wake it
		b.turn(mode)
	}
	for ; !at.IsZero(); looks++ {
		require.True(b.t, at.After(b.now) && at.Before(end))
		b.now = at
		var checks int
		checks, at = b.turn(mode)
		require.LessOrEqual(b.t, checks, 1, "the signatures stay together")
	}
	b.now = end
	b.ExpectBatches(beat)
	b.Add(p, sig.Hash{1}, b.now)
	late, _ = b.turn(mode)
	require.True(b.t, b.Ready())
	b.Pop()
	return looks, late
}

func TestOneLookChecksABeatsSmallPushesWhereNothingElseWould(t *testing.T) {
	for name, c := range map[string]struct {
		mode            Mode
		entries         int
		spare, proposed bool
		looks, late     int
	}{
		"on a busy machine":     {mode: Eager, entries: 4, looks: 1},
		"with time to spare":    {mode: Eager, entries: 4, spare: true, late: 1},
		"in stretched slots":    {mode: Thrifty, entries: 4, late: 1},
		"behind the log":        {mode: Ordered, entries: 4, late: 1},
		"too few checks":        {mode: Eager, entries: 1, late: 1},
		"large pushes":          {mode: Eager, entries: 16},
		"blocks that are shown": {mode: Eager, entries: 4, proposed: true},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBeats(t)
			b.spare = c.spare
			b.run(c.mode, c.entries, c.proposed)
			for range 5 {
				looks, late := b.run(c.mode, c.entries, c.proposed)
				require.Equal(t, [2]int{c.looks, c.late}, [2]int{looks, late})
			}
			require.Empty(t, b.pushes.small)
			require.Empty(t, b.pushes.byAge)
		})
	}
}
