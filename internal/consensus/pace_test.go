package consensus

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/sim"
	"harborline.example/harborline/internal/wire"
)

// pace shows a pacemaker with quick votes blocks in which some of the chains report late, and returns its interval.
func pace(p *pacemaker, blocks, late, chains int) time.Duration {
	return paceWith(p, blocks, late, chains, chains)
}

func paceWith(p *pacemaker, blocks, late, chains, crowded int) time.Duration {
	proposal := &wire.Proposal{Block: wire.Block{Header: wire.BlockHeader{Slot: 100}}}
	block, warrants := &proposal.Block, &proposal.Evidence.Warrants
	for chain := range chains {
		report := wire.Report{Chain: wire.ChainID(chain + 1), Slot: 99}
		if chain < late {
			report.Slot = 97
		}
		block.Body.Reports = append(block.Body.Reports, report)
		*warrants = append(*warrants, wire.Warrant{Covers: []wire.Cover{{Number: uint32(chain + 1)}}, Crowded: chain < crowded})
	}
	for range blocks {
		p.adaptInterval(proposal)
	}
	return p.interval()
}

func TestSlotsStretchWhileManyChainsReportLate(t *testing.T) {
	const least = 16 * time.Millisecond
	n := sim.NewNetwork(sim.SmallShape, func(g *wire.Genesis) { g.Params.SlotMicros = 16_000 })
	p := &pacemaker{cfg: node.Config{Network: n}, metrics: &metrics{interval: prometheus.NewGauge(prometheus.GaugeOpts{})}}
	require.Equal(t, least, pace(p, 100, 40, 40), "a report that misses a quick slot is not late")
	full := wire.BatchHeader{Sections: []wire.SectionRef{{Length: 4 << 20}}}
	p.load.Observe(new(wire.BlockHeader), []wire.OrderedBatch{{Header: full}}, n.Params)

	require.Equal(t, least, pace(p, 100, 7, 7), "a few slow chains do not slow the others")
	require.Equal(t, least, pace(p, 100, 40, 400))
	require.Equal(t, least, paceWith(p, 100, 40, 40, 0), "longer slots do nothing for machines that have room")
	require.Equal(t, least, paceWith(p, 100, 40, 40, 20), "and half of them have")
	for range 20 {
		require.Equal(t, least, pace(p, 1, 40, 40), "nor do hiccups")
		pace(p, 1, 0, 40)
	}
	require.Equal(t, wire.MaxStretch*least, pace(p, 10, 8, 40))
	require.InDelta(t, 46*time.Millisecond, pace(p, 100, 5, 40), float64(time.Millisecond), "no room to spare")
	require.Equal(t, least, pace(p, 64, 4, 40))
}
