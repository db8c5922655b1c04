package explorer

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/gateway/recent"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

// remembering is a gateway with a real log of what it has finished.
type remembering struct {
	*besideALiar
	log *recent.Log
}

func (r remembering) Recent(limit int, matches func(*gateway.Finished) bool) []gateway.Finished {
	return r.log.Recent(limit, matches)
}

func TestAnAbortedBundleOutlastsTheGatewaysMemory(t *testing.T) {
	r := remembering{newBesideALiar(), recent.New(time.Now)}
	e := &explorer{network: network, source: r}
	bundle, twin := wire.ID{0xab, 0xcd, 0xef, 0x12, 0x34}, wire.ID{0xab, 0xcd, 0xef, 0x12, 0x44}
	r.log.Finished(bundle, 1, wire.Failed, gateway.Timing{}, []wire.ChainID{1, 2}, time.Now())
	for i := range 5000 {
		r.log.Finished(wire.ID{1, byte(i), byte(i >> 8)}, 2, wire.Failed, gateway.Timing{}, []wire.ChainID{1}, time.Now())
	}
	for range 5000 {
		r.log.Finished(wire.ID{2}, 2, wire.Committed, gateway.Timing{}, []wire.ChainID{1, 2}, time.Now())
	}
	rows := e.recentRows(lastAborts(r))
	require.Len(t, rows, recent.KeptAborts+1)
	require.Equal(t, bundle, rows[recent.KeptAborts].ID)

	r.log.Finished(twin, 3, wire.Committed, gateway.Timing{}, []wire.ChainID{1}, time.Now())
	require.Equal(t, []string{bundle.String(), twin.String()}, e.complete(t.Context(), "abcdef12"))
	require.Equal(t, []string{bundle.String()}, e.complete(t.Context(), "abcdef123"))
	require.Equal(t, []string{wire.ID{}.String()}, e.complete(t.Context(), "00000000"), "only its chain has it")
}

func TestPagesThatRefreshLeaveRoomForSearches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBesideALiar()
		b.mux = http.NewServeMux()
		Mount(b.mux, network, 0, b, func(context.Context) string { return "" }, func() { b.limited.Add(1) })
		var open sync.WaitGroup
		for page := range 40 {
			open.Go(func() {
				for time.Since(b.born) < time.Minute {
					ms, _ := strconv.Atoi(b.get(fmt.Sprintf("/explorer/chains/chain-2?before=%d-2", 7+page)).Header().Get("Refresh-After-Ms"))
					time.Sleep(time.Duration(max(ms, 1)) * time.Millisecond)
				}
			})
		}
		for i := range 150 {
			time.Sleep(time.Second / 3)
			require.Equal(t, http.StatusOK, b.get(fmt.Sprintf("/explorer/chains/chain-2?before=%d-2", 100+i)).Code)
		}
		open.Wait()
		require.Zero(t, b.limited.Load())
	})
}

func TestAnOutcomesNumbersAreNotRounded(t *testing.T) {
	const text = `{"amount":18446744073709551615}`
	outcome := wire.Outcome{Result: []byte(text), Events: []wire.Event{{Name: "paid", Data: []byte(text)}}}
	shown := legOutcomeOf(&pb.Outcome{ProvenOutcome: codec.Encode(&wire.ProvenOutcome{Outcome: outcome})})
	require.Equal(t, &legOutcome{Result: text, Events: []eventRow{{"paid", text}}}, shown)
}

func TestAChainCannotMakeItsPageLarge(t *testing.T) {
	require.Nil(t, methodsOf([]byte("[")))
	listed := methodsOf([]byte(`{"calls": [{"doc": "` + strings.Repeat("a", 1<<16) + `"}` + strings.Repeat(",{}", 999) + "]}"))
	require.Len(t, listed.Rows, maxShownMethods)
	require.Equal(t, 1000-maxShownMethods, listed.More)
	require.Less(t, len(listed.Rows[0].Doc), 2*maxShownBytes)
}

// logUpTo is a gateway that has seen a slot.
type logUpTo struct {
	*besideALiar
	newest wire.Slot
}

func (l logUpTo) Pulse() *gateway.Pulse {
	return &gateway.Pulse{Slots: []recent.SlotPulse{{Slot: l.newest}}}
}

func TestARefusalJustAfterTheAbortIsShown(t *testing.T) {
	b := newBesideALiar(1, 2)
	b.words, b.ending = map[string]*pb.Progress{"chain-1": word(wire.Failed), "chain-2": word(wire.Failed)}, word(wire.Failed)
	no := wire.Verdict{
		ID: b.saved.Header.ID(), Place: wire.Place{Slot: 5}, Chains: []wire.ChainID{1, 2}, Reason: wire.Reason{Cause: wire.Failed, Name: "insufficient"},
	}
	b.reports = map[wire.Slot][]wire.Report{7: {{Chain: 1, Slot: 5, Verdicts: []wire.Verdict{no}}}}
	shown, err := (&explorer{network: network, source: logUpTo{b, 9}}).submission(t.Context(), no.ID)
	require.NoError(t, err)
	require.Equal(t, "insufficient", shown.Legs[0].LateRefusal.GetCode())
	require.Nil(t, shown.Legs[0].Verdict)
}
