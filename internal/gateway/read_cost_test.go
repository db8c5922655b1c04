package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// reader makes final reads of one chain through the first gateway, and keeps the longest wait.
type reader struct {
	w       *world
	chain   wire.ChainID
	open    int
	longest time.Duration
}

func (r *reader) read() {
	began := r.w.Elapsed()
	req := gateway.ReadRequest{Questions: []gateway.Question{{Chain: r.chain, Question: wire.Question{Query: "total"}}}}
	r.open++
	r.w.on(0, func(g *gateway.Gateway) {
		g.Read(req, func(_ *gateway.ReadReply, no *refusal.Error) {
			require.Nil(r.w.t, no)
			r.open--
			r.longest = max(r.longest, r.w.Elapsed()-began)
		})
	})
}

// beside reads in each tick for a while, beside submissions to chain 2, and returns the longest waits of both.
func (r *reader) beside(d time.Duration) (write, read time.Duration) {
	var attempts []*attempt
	for r.longest = 0; d > 0; d -= tick {
		attempts = append(attempts, r.w.send(add(2)))
		r.read()
		r.w.Run(tick)
	}
	write = r.w.longestWait(attempts)
	require.True(r.w.t, r.w.RunUntil(time.Second, func() bool { return r.open == 0 }))
	return write, r.longest
}

func TestReadsOfABusyChainNeedNoSignatureOfTheirOwn(t *testing.T) {
	t.Parallel()
	t.Run("quick slots", func(t *testing.T) { readBesideSlots(t, newWorld(t, shippedSlots), 5) })
	t.Run("full load", func(t *testing.T) {
		w := newWorld(t, shippedSlots)
		w.loadFully()
		readBesideSlots(t, w, 8)
	})
}

// overhearing tells of each message that reaches a core.
type overhearing struct {
	node.Core
	hear func(wire.Message)
}

func (o overhearing) Receive(from wire.NodeID, m wire.Message) {
	o.hear(m)
	o.Core.Receive(from, m)
}

// readBesideSlots requires that under one read in rarely has a cost of its own, and that each of those has lost a fair race: reads leave
// their gateway as a train arrives, and reach an executor after its outcomes have left only if its disk is quicker than the network.
func readBesideSlots(t *testing.T, w *world, rarely int) {
	type asked struct {
		of      *sim.Node
		request uint64
	}
	told, inTime, signed := map[*sim.Node]wire.Slot{}, map[asked]bool{}, map[[64]byte]bool{}
	for _, id := range w.Network.Executors(2).Nodes {
		n := w.Node(id)
		n.Core = overhearing{n.Core, func(m wire.Message) {
			if ask, ok := m.(*wire.AskReads); ok {
				for _, read := range ask.Reads {
					inTime[asked{n, read.Request}] = read.Slot > told[n]
				}
			}
		}}
	}
	var trainSent time.Duration
	var asks, asksOutOfStep, answers, alone, aloneInTime int
	w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		switch m := m.(type) {
		case *wire.ProvenSlice:
			if to.ID == w.Network.Gateways().Nodes[0] {
				trainSent = w.Elapsed()
			}
		case *wire.AskReads:
			if asks++; w.Elapsed()-trainSent > time.Millisecond {
				asksOutOfStep++
			}
		case *wire.Results:
			signed[m.Signature.Signature], told[from] = true, max(told[from], m.Attestation.Slot)
		case *wire.Answers:
			if answers++; !signed[m.Answers[0].Signature.Signature] {
				alone++
				if inTime[asked{from, m.Answers[0].Request}] {
					aloneInTime++
				}
			}
		}
		return m
	}
	r := &reader{w: w, chain: 2}
	r.beside(time.Second)
	asks, asksOutOfStep, answers, alone, aloneInTime = 0, 0, 0, 0, 0
	_, longest := r.beside(8 * time.Second)
	require.Zero(t, aloneInTime, "a read that comes before its slot's outcomes leave shares their signature")
	require.Less(t, 50*asksOutOfStep, asks, "nearly all leave with a train")
	require.Less(t, rarely*alone, answers, "nearly all share the signature of a slot's outcomes")
	require.Less(t, longest, 30*time.Millisecond)

	w.Filter = nil
	r.chain = 1 // which no slot wakes
	_, longest = r.beside(time.Second)
	require.Less(t, longest, 30*time.Millisecond)
}

func TestALoneReadOfAnIdleNetworkWaitsForNoSlot(t *testing.T) {
	w := newWorld(t, shippedSlots)
	r := &reader{w: w, chain: 1}
	for range 20 {
		r.read()
		w.Run(137 * time.Millisecond)
	}
	require.Zero(t, r.open)
	require.Less(t, r.longest, w.Network.Params.SlotInterval()/2)
}

func TestHeavyReadsDelayNoOtherCaller(t *testing.T) {
	w := newWorld(t, shippedSlots)
	r := &reader{w: w, chain: 2}
	r.beside(time.Second)
	writeAlone, readAlone := r.beside(time.Second)

	const scanCost = 4 * time.Millisecond // nearly all its fuel
	made, mostAtOnce := map[wire.NodeID]int{}, 0
	w.Filter = func(from, _ *sim.Node, m wire.Message) wire.Message {
		if answers, ok := m.(*wire.Answers); ok {
			before := made[from.ID]
			for _, a := range answers.Answers {
				if string(a.Reading.Result) == "true" {
					made[from.ID]++
				}
			}
			mostAtOnce = max(mostAtOnce, made[from.ID]-before)
		}
		return m
	}
	for caller := range 4 {
		req := scans(fmt.Sprint(caller), gateway.MaxQuestions)
		w.on(0, func(g *gateway.Gateway) { g.Read(req, func(*gateway.ReadReply, *refusal.Error) {}) })
	}
	began := w.Elapsed()
	write, read := r.beside(time.Second)
	require.LessOrEqual(t, write, 2*writeAlone)
	require.LessOrEqual(t, read, 2*readAlone)
	require.LessOrEqual(t, mostAtOnce, 1, "a slot waits for one heavy query at most")
	require.NotEmpty(t, made)
	for _, count := range made {
		require.Less(t, time.Duration(count)*scanCost, (w.Elapsed()-began)*2/3, "they get about half of the time")
	}
}

func TestHeavyReadsThatWaitTheirTurnAreAnswered(t *testing.T) {
	skipIfShort(t)
	w := newWorld(t, shippedSlots)
	const callers = 8
	answered, began := 0, w.Elapsed()
	for caller := range callers {
		req := scans(fmt.Sprint(caller), 64)
		w.on(0, func(g *gateway.Gateway) {
			g.Read(req, func(_ *gateway.ReadReply, no *refusal.Error) {
				require.Nil(t, no)
				answered++
			})
		})
	}
	require.True(t, w.RunUntil(15*time.Second, func() bool { return answered == callers }))
	require.Greater(t, w.Elapsed()-began, 3*time.Second, "which is how long a silent chain is waited for")
}

// scans is a read of chain 2 whose queries each use nearly all their fuel.
func scans(caller string, count int) gateway.ReadRequest {
	req := gateway.ReadRequest{Memory: &memory{caller: caller, limit: 1 << 30}}
	for i := range count {
		question := wire.Question{Query: "scan", Args: fmt.Append(nil, 15_000+i)}
		req.Questions = append(req.Questions, gateway.Question{Chain: 2, Question: question})
	}
	return req
}
