package gateway_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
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

func (w *changing) suspension(suspended bool) wire.Change {
	return wire.Change{
		Revision: w.Network.LineupRevision() + 1, Suspension: &wire.Suspension{Chain: late, Suspended: suspended},
	}
}

func TestTheAdminsAloneSuspendAndResumeAChain(t *testing.T) {
	w := newChanging(t)
	executors := w.register(stepping(1))
	w.commits(5*time.Second, w.send(add(1), add(late)))
	for _, n := range executors {
		n.Pause()
	}
	open := w.send(add(1), add(late))
	w.Run(100 * time.Millisecond)
	_, no := w.propose(w.suspension(true), owner)
	require.ErrorContains(t, no, "needs 1 of the admins")
	_, no = w.propose(w.suspension(true), admin)
	require.Nil(t, no)
	for _, n := range executors {
		n.Resume()
	}

	require.Equal(t, wire.TimedOut, w.await(10*time.Second, open).Outcomes[0].Outcome.Reason.Cause)
	for _, a := range []*attempt{w.send(add(late)), w.send(add(1), add(late))} {
		no = w.await(time.Second, a).Refusal
		require.Equal(t, refusal.ChainSuspended, no.Code)
		require.Equal(t, "late", no.Chain)
		require.False(t, no.Retryable())
	}
	w.commits(time.Second, w.send(add(1), add(2)))
	w.requireTotal(0, late, 1)
	w.revise(func(c *wire.Chain) { c.Contended = true })
	require.True(t, w.Network.Suspended(late), "no change of the owner's undoes it")
	_, no = w.propose(w.suspension(false), owner)
	require.NotNil(t, no)

	_, no = w.propose(w.suspension(false), admin)
	require.Nil(t, no)
	w.Run(10 * time.Second)
	w.commits(5*time.Second, w.send(add(1), add(late)))
	w.requireTotal(0, late, 2)
}

func TestASuspendedChainDoesNotCountAsLagging(t *testing.T) {
	w := newChanging(t)
	w.register(stepping(1))
	w.commits(5*time.Second, w.send(add(late)))
	usual := w.Filter
	w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		if _, report := m.(*wire.ReportShare); report && from.ID.Chain == late {
			return nil
		}
		return usual(from, to, m)
	}
	w.commits(time.Second, w.send(add(late)))
	for _, suspended := range []bool{true, false} {
		_, no := w.propose(w.suspension(suspended), admin)
		require.Nil(t, no)
		w.Run(3 * time.Second)
		require.Equal(t, suspended, w.metric("chain_lag_slots")+w.metric("chain_shed_share") == 0)
	}
}
