package executor_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// tryToPay returns the code with which a payment fails in a dry run at a slot, if it does.
func (w *world) tryToPay(n *sim.Node, slot wire.Slot, to uint32) string {
	call, _ := json.Marshal(payment{0, to, 1})
	args, _ := json.Marshal(app.Trial{Call: "pay", Args: call})
	read := wire.Read{Slot: slot, Question: wire.Question{Query: app.TryQuery, Args: args}}
	answer := ask[*wire.Answers](w, n, &wire.AskReads{Reads: []wire.Read{read}}).Answers[0]
	var tried app.Tried
	require.NoError(w.t, json.Unmarshal(answer.Reading.Result, &tried))
	return tried.Code
}

func TestADryRunFailsWhileItsChainIsSuspended(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 1)
	suspend := func(suspended bool) wire.Slot {
		w.log.amend(wire.Change{Suspension: &wire.Suspension{Chain: 1, Suspended: suspended}})
		w.log.cut()
		w.Run(time.Second)
		return w.log.head()
	}
	before, during, after := w.log.head(), suspend(true), suspend(false)
	n := w.executor(1, 0)
	require.Empty(t, w.tryToPay(n, before, 1))
	require.Equal(t, string(refusal.ChainSuspended), w.tryToPay(n, during, 1))
	require.Empty(t, w.tryToPay(n, after, 1))
}
