package executor_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// timeOutUnheard has a bundle time out in a slot that one executor skips. It returns that executor and the slot.
func timeOutUnheard(w *world) (*sim.Node, wire.Slot) {
	w.log.censored = 2
	bundle, deaf := w.pay(1, 2), w.executor(1, 2)
	w.submit(0, bundle)
	w.Run(time.Duration(w.Network.Params.Deadline-10) * 10 * time.Millisecond)
	deaf.Kill()
	w.Run(time.Second)
	ending := w.outcomes[outcomeKey{0, 1, bundle.Header.ID()}]
	require.NotNil(w.t, ending)
	require.Equal(w.t, wire.TimedOut, ending.Reason.Cause)
	require.NoError(w.t, deaf.Start())
	w.requireSameRoots(1)
	return deaf, ending.attestation.Slot
}

func (w *world) timeOf(slot wire.Slot) wire.Time { return w.log.slots[slot-1][1].Header.Time }

// timeSeen reads a slot, with a gateway's word for its time.
func (w *world) timeSeen(n *sim.Node, slot wire.Slot, stated wire.Time) wire.Time {
	w.t.Helper()
	w.salt++
	read := wire.Read{Request: w.salt, Slot: slot, Time: stated, Question: wire.Question{Query: "balance", Args: []byte("{}")}}
	answer := ask[*wire.Answers](w, n, &wire.AskReads{Reads: []wire.Read{read}}).Answers[0]
	require.Equal(w.t, wire.ReadServed, answer.Status)
	return answer.Reading.Time
}

func TestReadsSeeTheirSlotsTimeAroundATimerInASkippedSlot(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 2)
	deaf, timer := timeOutUnheard(w)
	for slot := timer - 3; slot <= timer+3; slot++ {
		for _, n := range []*sim.Node{w.executor(1, 0), deaf} {
			require.Equal(t, w.timeOf(slot), w.timeSeen(n, slot, w.timeOf(slot)), "%s, slot %d", n, slot)
		}
	}
}

func TestAGatewayCannotDateAReadAcrossATimer(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, 2)
	deaf, timer := timeOutUnheard(w)
	for _, n := range []*sim.Node{w.executor(1, 0), deaf} {
		require.Equal(t, w.timeOf(timer-1), w.timeSeen(n, timer-1, w.timeOf(timer+1)))
		require.Equal(t, w.timeOf(timer), w.timeSeen(n, timer, w.timeOf(timer-1)))
	}
}

func TestAReadsTimeIsAskedForAgainIfTheQuestionIsLost(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 2)
	deaf, timer := timeOutUnheard(w)
	for _, id := range w.Network.Sequencers().Nodes {
		w.Node(id).Kill()
	}
	w.After(300*time.Millisecond, func() { require.NoError(t, w.Node(w.Network.Sequencers().Nodes[2]).Start()) })
	require.Equal(t, w.timeOf(timer-1), w.timeSeen(deaf, timer-1, w.timeOf(timer-1)))
}
