package explorer

// The pages, and what they show of a real network, are tested in a browser by clients/typescript.

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/process/api/sections"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
	pb "harborline.example/harborline/proto/harborline/v1"
)

var network = sim.NewNetwork(sim.Shape{Sequencers: 4, Storage: 4, Gateways: 1, Chains: 2, Executors: 3})

// fake is a network whose chains each reach 100 outcomes a second and know no id. One executor of each exaggerates.
type fake struct {
	caller string
	Source
	mux                *http.ServeMux
	born               time.Time
	questions, limited atomic.Int64
	reports            map[wire.Slot][]wire.Report
}

func newFake() *fake {
	f := &fake{mux: http.NewServeMux(), born: time.Now()}
	Mount(f.mux, network, 0, f, func(context.Context) string { return f.caller }, func() { f.limited.Add(1) })
	return f
}

func (f *fake) get(path string) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	f.mux.ServeHTTP(w, httptest.NewRequest(http.MethodGet, path, nil))
	return w
}

func (*fake) Pulse() *gateway.Pulse                                       { return new(gateway.Pulse) }
func (*fake) Recent(int, func(*gateway.Finished) bool) []gateway.Finished { return nil }

func (*fake) Status(context.Context, *pb.StatusRequest) (*pb.StatusResponse, error) {
	return &pb.StatusResponse{Chains: []*pb.ChainStatus{{Name: "chain-1"}, {Name: "chain-2"}}}, nil
}

func (f *fake) Roots(context.Context, *pb.RootsRequest) (*pb.RootsResponse, error) {
	f.questions.Add(1)
	honest := &pb.ExecutorRoots{
		Answered: true, OpenLegs: 3, Outcomes: uint64(time.Since(f.born) / (10 * time.Millisecond)),
	}
	liar := &pb.ExecutorRoots{Answered: true, OpenLegs: 999, Outcomes: 999 * honest.GetOutcomes()}
	return &pb.RootsResponse{Executors: []*pb.ExecutorRoots{liar, honest, honest}}, nil
}

func (f *fake) Lookup(context.Context, *pb.LookupRequest) (*pb.LookupResponse, error) {
	f.questions.Add(1)
	return nil, connect.NewError(connect.CodeNotFound, nil)
}

func (f *fake) Slice(_ context.Context, _ wire.ChainID, slot wire.Slot) (*wire.ProvenSlice, error) {
	f.questions.Add(1)
	return &wire.ProvenSlice{Header: wire.BlockHeader{Slot: slot}, Slice: wire.Slice{Reports: f.reports[slot]}}, nil
}

func TestManyPagesCostNoMoreThanAFew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pages, seconds = 2000, 120
		f := newFake()
		var requests atomic.Int64
		var open sync.WaitGroup
		for range pages {
			open.Go(func() {
				for time.Since(f.born) < seconds*time.Second {
					requests.Add(1)
					ms, _ := strconv.Atoi(f.get("/explorer/overview").Header().Get("Refresh-After-Ms"))
					time.Sleep(time.Duration(max(ms, 1)) * time.Millisecond)
				}
			})
		}
		open.Wait()
		require.LessOrEqual(t, requests.Load(), int64(pages+seconds*time.Second/visitCost))
		require.LessOrEqual(t, f.questions.Load(), int64(seconds*network.ChainCount()))

		var shown struct{ Chains []load }
		require.NoError(t, json.Unmarshal(f.get("/explorer/overview").Body.Bytes(), &shown))
		require.InDelta(t, 100, *shown.Chains[0].CallsPerSecond, 1)
		require.InDelta(t, 3, *shown.Chains[0].OpenLegs, 0)

		before := f.questions.Load()
		time.Sleep(time.Hour)
		require.Equal(t, before, f.questions.Load(), "with no page open it asks nothing")
	})
}

func TestSearchesShareABudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake()
		search := func(id int) int { return f.get(fmt.Sprintf("/explorer/submissions/%064x", id)).Code }
		served := 0
		for id := range 1000 {
			if code := search(id); code == http.StatusOK {
				served++
			} else {
				require.Equal(t, http.StatusTooManyRequests, code)
			}
		}
		require.InDelta(t, int(searchBurst/searchCost), served, 5)
		require.EqualValues(t, 1000-served, f.limited.Load())
		require.Equal(t, http.StatusOK, search(0), "a repeated search is free")
		require.EqualValues(t, served*network.ChainCount(), f.questions.Load())
		time.Sleep(time.Second)
		require.Equal(t, http.StatusOK, search(999))
		time.Sleep(answerLife)
	})
}

func TestAFloodOfSearchesLeavesOthersTheirShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, served := newFake(), 0
		for id := range 3000 {
			if f.caller = "flood"; id%33 == 0 {
				f.caller = "another"
			}
			if f.get(fmt.Sprintf("/explorer/submissions/%064x", id)).Code == http.StatusOK {
				served++
			} else {
				require.Equal(t, "flood", f.caller)
			}
			time.Sleep(10 * time.Millisecond)
		}
		require.LessOrEqual(t, served, int((time.Since(f.born)+2*searchBurst)/searchCost))
		time.Sleep(answerLife)
	})
}

func TestFilesAndBadPaths(t *testing.T) {
	f := newFake()
	for path, want := range map[string]int{
		"/": http.StatusOK, "/explorer/main.js": http.StatusOK, "/explorer/explorer.go": http.StatusNotFound,
		"/explorer/accounts/alice": http.StatusBadRequest, "/explorer/chains/nowhere": http.StatusBadRequest,
		"/explorer/chains/chain-1?before=x": http.StatusBadRequest, "/explorer/ids/abc": http.StatusBadRequest,
	} {
		w := f.get(path)
		require.Equal(t, want, w.Code, path)
		require.Equal(t, policy, w.Header().Get("Content-Security-Policy"), path)
	}
}

func TestATraceCountsFirstVerdictsOfThePlace(t *testing.T) {
	found := &sections.Found{ID: wire.ID{1}}
	found.Header.Legs = []wire.LegRef{{Chain: 1}, {Chain: 2}}
	report := func(chain wire.ChainID, ran, place wire.Slot, cause wire.Cause) []wire.Report {
		return []wire.Report{{Chain: chain, Slot: ran, Verdicts: []wire.Verdict{
			{ID: found.ID, Place: wire.Place{
				Slot: place,
			}, Chains: []wire.ChainID{1, 2}, Reason: wire.Reason{Cause: cause}},
		}}}
	}
	f := newFake()
	f.reports = map[wire.Slot][]wire.Report{
		11:  report(2, 10, 9, wire.Committed), // of a copy at another place
		12:  report(1, 10, 10, wire.Committed),
		13:  report(1, 11, 10, wire.Failed),
		150: report(2, 148, 10, wire.Conflict),
	}
	shown := &submission{Place: &pb.Place{Slot: 10}, Slot: 150, Legs: make([]leg, 2)}
	require.NoError(t, (&explorer{network: network, source: f}).trace(t.Context(), shown, found, 1))
	require.Equal(t, &loggedVerdict{10, 12, &pb.Reason{Cause: "committed"}}, shown.Legs[0].Verdict)
	require.Equal(t, &loggedVerdict{148, 150, &pb.Reason{Cause: "conflict"}}, shown.Legs[1].Verdict)
	require.EqualValues(t, traceSlots+1, f.questions.Load())
}

func TestAChainsDescriptionIsNotTrusted(t *testing.T) {
	for _, description := range []string{"", "[]", `{"queries": [{}, {"args": {"properties": {"a": null}}}]}`} {
		require.Empty(t, accountQueries([]byte(description)))
	}
	query := map[string]any{"name": "q", "args": json.RawMessage(`{"properties": {"of": {"format": "account"}}}`)}
	many, err := json.Marshal(map[string]any{"queries": slices.Repeat([]any{query}, 100)})
	require.NoError(t, err)
	require.Equal(t, slices.Repeat([]accountQuery{{"q", "of"}}, maxChainQueries), accountQueries(many))
}
