package sequencer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/dispersal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// withdrawn returns seven sequencers whose journals alone have a final block with withdrawals. Storage serves their bundles.
func withdrawn(t *testing.T) *cluster {
	t.Parallel()
	const chain wire.ChainID = 2
	c := newCluster(t, 1, 7, governed)
	n, g := c.Network, c.gateway
	var section []byte
	var headers [][]byte
	for salt := range byte(6) {
		bundle := wire.Submission{Header: wire.Header{Salt: [8]byte{salt}, Legs: []wire.LegRef{{Chain: 1}, {Chain: chain}}}, Legs: make([]wire.Leg, 2)}
		section, headers = bundle.AppendEntry(section, 1), append(headers, codec.Encode(&bundle.Header))
	}
	c.await(5*time.Second, "a slot", func() bool { return g.follower.Head() > 0 })
	batch := wire.BatchHeader{Lane: g.lane, LastSlot: g.follower.Head() + n.Params.BatchLife, Coding: n.CodingFor(0)}
	shard := dispersal.Seal(&batch, []dispersal.Section{{Chain: chain, Data: section}})[0].Shards[0]
	c.tamper = func(from, to *sim.Node, m wire.Message) wire.Message {
		if ask, ok := m.(*wire.AskShards); ok {
			to.Send(&wire.Shards{Request: ask.Request, Answers: []wire.ShardAnswer{{Shards: []wire.IndexedShard{{Shard: shard}}}}}, from.ID)
		}
		return m
	}
	g.pending, g.sent = append(g.pending, certify(n, batch)), 1
	c.await(5*time.Second, "the batch", func() bool { return g.ordered == 1 })

	place := wire.Place{Slot: g.follower.Head()}
	report := wire.Report{Chain: chain, Slot: place.Slot, Withdrawals: []wire.Withdrawal{{Place: place, Header: headers[2]}, {Place: place, Header: headers[4]}}}
	for _, id := range n.Executors(chain).Nodes {
		for _, s := range c.sequencers {
			s.Deliver(id, &wire.ReportShare{Report: report, Endorsement: wire.Endorsement{Index: id.Index, Signature: sim.Key(id).Sign(report.Digest(n))}})
		}
	}
	c.await(5*time.Second, "the report", func() bool { return len(g.reportAges) > 0 })
	g.sending = true
	c.awaitProgress(time.Second)
	require.Less(t, g.follower.Head(), wire.Slot(64), "no page has been written")
	return c
}

func TestTheLogGoesOnWhenAllRestartAfterAWithdrawal(t *testing.T) {
	c := withdrawn(t)
	c.restart(c.sequencers...)
	c.awaitProgress(2 * time.Second)
}

func TestAnEraKeepsABlockWithWithdrawals(t *testing.T) {
	c := withdrawn(t)
	kill(c.sequencers[4:]...)
	c.recoverWithout(c.sequencers[:4], c.sequencers[4:]...)
	c.readAll(c.sequencers[6], 2, c.gateway.follower.Head())
}
