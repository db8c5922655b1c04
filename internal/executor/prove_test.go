package executor_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/wire"
)

func (w *world) proofOf(key []byte, slot wire.Slot) wire.Read {
	w.salt++
	question := wire.Question{Query: proof.KeyQuery, Args: fmt.Appendf(nil, `{"key": "%x"}`, key)}
	return wire.Read{Request: w.salt, Slot: slot, Time: w.timeOf(slot), Question: question}
}

// A proof undoes the changes since its slot, and its caller pays about what that takes.
func TestProofsStayPromptOnAChainThatWritesLargeValues(t *testing.T) {
	t.Parallel()
	const keys = 20
	valueOf := func(amount uint64) []byte { return bytes.Repeat([]byte{byte(amount)}, 16<<10) }
	w := newWorld(t, 1, 1)
	w.addCall("store", func(ctx *app.Context, p payment) { ctx.Set(fmt.Sprint(p.To), valueOf(p.Amount)) })
	storeAll := func(amount uint64) wire.Slot {
		var all []*wire.Submission
		for key := range uint32(keys) {
			all = append(all, w.sign("store", payment{To: key, Amount: amount}, 1))
		}
		w.submit(0, all...)
		return w.outcome(0, all[keys-1]).attestation.Slot
	}
	slot := storeAll(1)
	storeAll(2)

	began := w.Now()
	for i := range uint64(keys) {
		key := fmt.Append(nil, i)
		reading := ask[*wire.Answers](w, w.executor(1, 0), &wire.AskReads{Reads: []wire.Read{w.proofOf(key, slot)}}).Answers[0].Reading
		var answer proof.KeyAnswer
		require.NoError(t, json.Unmarshal(reading.Result, &answer))
		require.EqualValues(t, valueOf(1), answer.Value)
		require.NoError(t, answer.Verify(reading.Root, key))
	}
	require.Less(t, w.Now().Sub(began), 100*time.Millisecond)
}

// A proof that waits for its caller's allowance has more to undo, which must not make the next wait much longer.
func TestACallerGetsManyProofsAtOnceFromABusyChain(t *testing.T) {
	t.Parallel()
	const proofs, keysPerCall, callsPerBatch = 64, 40, 5
	w := newWorld(t, 1, 1)
	w.addCall("store", func(ctx *app.Context, p payment) {
		for i := range keysPerCall {
			ctx.Set(fmt.Sprint(p.Amount, i), []byte{1})
		}
	})
	slot, reads := w.outcome(0, w.load(20*time.Millisecond, 1)[0]).attestation.Slot, new(wire.AskReads)
	for i := range uint64(proofs) {
		reads.Reads = append(reads.Reads, w.proofOf(fmt.Append(nil, i), slot))
	}
	w.After(100*time.Millisecond, func() { w.gateway(1).Send(reads, w.executor(1, 0).ID) })
	for range 75 {
		var batch []*wire.Submission
		for range callsPerBatch {
			batch = append(batch, w.sign("store", payment{Amount: w.salt}, 1))
		}
		w.submit(0, batch...)
		w.Run(20 * time.Millisecond)
	}
	w.Run(5 * time.Second)
	statuses := map[wire.ReadStatus]int{}
	for _, h := range w.heard {
		if m, ok := h.m.(*wire.Answers); ok {
			for _, answer := range m.Answers {
				statuses[answer.Status]++
			}
		}
	}
	require.Equal(t, map[wire.ReadStatus]int{wire.ReadServed: proofs}, statuses)
}
