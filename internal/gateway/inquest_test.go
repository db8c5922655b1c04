package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/wire"
)

func (w *world) isolateChains(isolated bool) {
	w.isolate(w.Network.Executors(1), isolated)
	w.isolate(w.Network.Executors(2), isolated)
}

func TestAbortIsInferredWhenAllChainsAreDown(t *testing.T) {
	w := newWorld(t)
	w.commits(time.Second, w.stream(time.Second, 10*time.Millisecond, add(1), add(2))...)
	w.isolate(w.Network.Executors(2), true)
	halfVoted := w.sign(time.Minute, add(1), add(2))
	attempts := []*attempt{w.submit(0, halfVoted)}
	w.Run(100 * time.Millisecond)
	w.isolateChains(true)
	attempts = append(attempts, w.send(add(2), add(1)))
	transaction := w.send(add(1))

	// A client waits this long at one gateway.
	end := w.Elapsed() +
		time.Duration(w.Network.Params.Deadline+w.Network.Params.ReportAge)*w.Network.Params.SlotInterval()
	for _, a := range attempts {
		require.Equal(t, refusal.AbortInferred, w.await(end+300*time.Millisecond-w.Elapsed(), a).Refusal.Code)
	}
	require.Equal(t, gateway.Saved, transaction.last().Stage, "a transaction runs when its chain is back")

	w.isolateChains(false)
	w.commits(5*time.Second, transaction)
	w.Run(3 * time.Second)
	require.Equal(t, wire.TimedOut, w.await(time.Second, w.submit(1, halfVoted)).Outcomes[0].Outcome.Reason.Cause)
	w.requireTotal(0, 2, 100)
}

func TestNoAbortIsInferredForACopyOfWhatCommittedLongBefore(t *testing.T) {
	w := newWorld(t)
	s := w.sign(5*time.Minute, add(1), add(2))
	w.commits(time.Second, w.submit(1, s))
	w.commits(time.Second, w.stream(8*time.Second, 100*time.Millisecond, add(1), add(2))...)
	w.isolateChains(true)
	again, fresh := w.submit(0, s), w.send(add(1), add(2))
	require.Equal(t, refusal.AbortInferred, w.await(6*time.Second, fresh).Refusal.Code)
	w.Run(2 * time.Second)
	require.Equal(t, gateway.Saved, again.last().Stage)
	w.isolateChains(false)
	w.commits(10*time.Second, again)
}

func TestAnInquestReadsNoFurtherBackThanThePeriodOfValidity(t *testing.T) {
	w := newWorld(t, func(g *wire.Genesis) { g.Params.LifetimeSeconds = 61 })
	w.commits(time.Second, w.stream(8*time.Second, 100*time.Millisecond, add(1), add(2))...)
	w.isolateChains(true)
	require.Equal(t, refusal.AbortInferred, w.await(6*time.Second, w.send(add(1), add(2))).Refusal.Code)
	require.InDelta(t, 25, w.metric("inquest_slices_total"), 10, "the last second's, of 160")
}
