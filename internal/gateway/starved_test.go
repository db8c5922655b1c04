package gateway_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// arrive is send as the API does it: the submission is checked at once, and then waits for the gateway's next turn.
func (w *world) arrive(caller string, calls ...call) *attempt {
	a, gate := &attempt{known: w.Network}, w.Node(w.Network.Gateways().Nodes[0])
	session := gate.Core.(*gateway.Gateway).Open(caller, func(updates []gateway.Update) { a.updates = append(a.updates, updates...) })
	submit, refused := session.Check(w.Now(), []gateway.Submission{{Bytes: codec.Encode(w.sign(time.Minute, calls...))}})
	require.Empty(w.t, refused)
	gate.Do(submit)
	return a
}

// On starved cores a turn is late by the work that has come for it.
func TestAFloodThatStarvesAGatewayGetsNoOtherChainsWorkRefused(t *testing.T) {
	w := newWorld(t)
	behind := func(flood int) *attempt {
		gate := w.Node(w.Network.Gateways().Nodes[0])
		gate.Pause()
		for range flood {
			w.arrive("flood", add(1))
		}
		bystander := w.arrive("bystander", add(2))
		w.Run(time.Duration(flood+1) * 10 * time.Millisecond)
		gate.Resume()
		w.Run(2 * time.Second)
		return bystander
	}
	w.commits(0, behind(0), behind(90), behind(110))
}

// The flood and the bystander are one caller, as two programs on one machine are.
func TestAStarvedGatewayShedsALateFloodAndNotTheChainBesideIt(t *testing.T) {
	w := newWorld(t)
	gate := w.Node(w.Network.Gateways().Nodes[0])
	gate.Pause()
	var flood, bystanders []*attempt
	for range 100 {
		flood = append(flood, w.arrive("", call{chain: 1, method: "add", memo: 64 << 10}))
		bystanders = append(bystanders, w.arrive("", add(2)))
	}
	w.Run(1100 * time.Millisecond)
	gate.Resume()
	w.commits(2*time.Second, bystanders...)
	served, refused := split(flood)
	w.commits(2*time.Second, served...)
	require.Greater(t, len(refused), len(served))
	for _, no := range refused {
		require.Equal(t, refusal.Overloaded, no.Code)
	}
}

// countedLog counts the calls that a client makes one after another. Like the Go client, it keeps its pages, and gets
// many sections in one call.
type countedLog struct {
	*world
	pages proof.Pages
	kept  map[wire.Place]bool // of sections
	calls int
}

func (l *countedLog) Page(chain wire.ChainID, slot wire.Slot) (*proof.Page, error) {
	if page := l.pages.Find(chain, slot); page != nil {
		return page, nil
	}
	l.calls++
	page, err := l.world.Page(chain, slot)
	if err == nil {
		l.pages.Add(page)
	}
	return page, err
}

func (l *countedLog) Sections(chain wire.ChainID, batches []proof.Batch) ([][]byte, error) {
	if slices.ContainsFunc(batches, func(b proof.Batch) bool { return !l.kept[b.Place()] }) {
		l.calls++
	}
	for _, b := range batches {
		l.kept[b.Place()] = true
	}
	return l.world.Sections(chain, batches)
}

// The gateway and the client both read ahead, in the second half of the wait.
func TestAClientVerifiesAnAbortWithinASecondOfTheDeadlineThoughAnswersAreSlow(t *testing.T) {
	const trip = 250 * time.Millisecond
	w := newWorld(t, func(g *wire.Genesis) { g.Params = wire.DefaultParams() })
	w.commits(time.Second, w.stream(3*time.Second, 16*time.Millisecond, add(1), add(2))...)
	w.isolate(w.Network.Executors(2), true)
	s := w.fresh(time.Minute, add(1), add(2))
	a := w.submit(1, s)
	place := w.savedAt(a)
	log, p := &countedLog{world: w, kept: map[wire.Place]bool{}}, w.Network.Params
	proof.ReadAhead(w.Network, proof.SubjectOf(w.Network, s.Header.ID(), &s.Header), 2, place, log)
	require.Less(t, time.Duration(log.calls)*trip, time.Duration(p.Deadline)*p.SlotInterval()/2)
	log.calls = 0
	w.Distance = func(from, _ *sim.Node) time.Duration {
		if from == w.secondGateway() {
			return trip
		}
		return 0
	}
	w.runToSlot(place.Slot + w.Network.Params.Deadline)
	deadline := w.Elapsed()
	u := w.await(time.Second, a)
	told := w.Elapsed() - deadline
	w.Distance = nil

	ending, err := w.ending(s, u)
	require.NoError(t, err)
	abort, err := ending.Settle(log)
	require.NoError(t, err)
	require.Equal(t, wire.TimedOut, abort.Reason.Cause)
	require.Less(t, told+time.Duration(log.calls)*trip, time.Second, "told after %v, and verified by %d calls in a row", told, log.calls)
}
