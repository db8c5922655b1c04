package gateway_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/sim"
	"harborline.example/harborline/internal/wire"
)

// A third party's chain has a quota of 1 KiB a second and no traffic. Its executors sign reports that are full of
// made-up verdicts, which name the bundled chains.
func TestSafetyAChainsReportsAreHeldToItsQuota(t *testing.T) {
	const quota = 1 << 10
	w := newBankWorld(t, func(g *wire.Genesis) { g.Chains[thirdID-1].Quota = quota })
	junk := make([]wire.Verdict, wire.MaxVerdicts)
	for i := range junk {
		junk[i] = wire.Verdict{Chains: []wire.ChainID{paymentsID, pointsID, exchangeID}, Reason: wire.Reason{
			Cause: wire.Failed, Name: strings.Repeat("n", wire.MaxNameBytes),
			Detail: strings.Repeat("d", wire.MaxDetailBytes),
		}}
	}
	var head, last wire.Slot
	shown, watched := 0, w.Network.Executors(paymentsID).Nodes[0]
	w.Filter = func(_, to *sim.Node, m wire.Message) wire.Message {
		if p, ok := m.(*wire.ProvenSlice); ok {
			if to.ID == watched {
				shown += len(codec.Encode(&p.Slice))
			}
			head = max(head, p.Header.Slot)
		}
		return m
	}
	w.Run(300 * time.Millisecond)
	for began := w.Elapsed(); w.Elapsed() < began+time.Second; w.Run(2 * time.Millisecond) {
		if head == last {
			continue
		}
		r := wire.Report{Chain: thirdID, Slot: head, Prev: last, Verdicts: junk}
		for _, id := range w.Network.Executors(thirdID).Nodes[:2] {
			liar := w.Node(id)
			liar.Send(&wire.ReportShare{
				Report: r, Endorsement: wire.Endorsement{Index: id.Index, Signature: liar.Key.Sign(r.Digest(w.Network))},
			}, w.Network.Sequencers().Nodes...)
		}
		last = head
	}
	require.Less(t, shown, quota, "a chain put this many bytes into the log and into another chain's slices")
}
