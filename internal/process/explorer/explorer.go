// Package explorer serves the pages that show a network to people, and the JSON behind them.
//
// What it costs does not depend on how many pages are open. All of them share one overview a second, and are told
// when to come back so that they stay within one budget of requests. Searches share a budget too. With no page
// open it does nothing. All that it shows is this gateway's word: a page verifies nothing.
package explorer

import (
	"context"
	"embed"
	"encoding/json"
	"io/fs"
	"net/http"
	"strconv"
	"time"

	"connectrpc.com/connect"

	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

//go:embed static
var embedded embed.FS

// policy lets a page run only its own files, and forbids turning any string into markup.
const policy = "default-src 'self'; base-uri 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

// Source is a gateway's public API, with the little that only the explorer needs. It is safe for concurrent use.
type Source interface {
	Status(context.Context, *pb.StatusRequest) (*pb.StatusResponse, error)
	Roots(context.Context, *pb.RootsRequest) (*pb.RootsResponse, error)
	Lookup(context.Context, *pb.LookupRequest) (*pb.LookupResponse, error)
	Read(context.Context, *pb.ReadRequest) (*pb.ReadResponse, error)
	Fetch(context.Context, *pb.FetchRequest) (*pb.FetchResponse, error)

	Listing(context.Context, wire.ChainID, wire.Selection) (*gateway.ListingReply, error)
	Pulse() *gateway.Pulse
	Recent(limit int, matches func(*gateway.Finished) bool) []gateway.Finished
	Slice(ctx context.Context, topic wire.ChainID, slot wire.Slot) (*wire.ProvenSlice, error)
}

type explorer struct {
	network  *wire.Network
	gateway  uint8 // the seat of the one that serves it
	source   Source
	limited  func()
	callerOf func(context.Context) string

	answers      answers
	visits       pacer
	searches     searchBudget
	refreshes    pacer
	survey       survey
	listed       kept[wire.ID, bool] // the ids and accounts that pages have shown cut short, since no node has an index of their first digits
	assets       kept[holder, assetSearch]
	refusals     kept[abortedBundle, []refusal]
	abortDetails kept[wire.ID, abortDetails]
	descriptions descriptions
}

// Mount adds the explorer of a gateway's seat to a mux, at / and under /explorer/. It calls limited for each search that
// it turns away.
func Mount(mux *http.ServeMux, network *wire.Network, seat uint8, source Source, callerOf func(context.Context) string, limited func()) {
	e := &explorer{network: network, gateway: seat, source: source, callerOf: callerOf, limited: limited}
	static, _ := fs.Sub(embedded, "static") // it fails only for a malformed name
	handle := func(pattern string, handler http.HandlerFunc) {
		mux.HandleFunc("GET "+pattern, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Security-Policy", policy)
			w.Header().Set("X-Content-Type-Options", "nosniff")
			w.Header().Set("Cache-Control", "no-cache")
			handler(w, r)
		})
	}
	handle("/{$}", http.FileServerFS(static).ServeHTTP)
	handle("/explorer/{file}", http.StripPrefix("/explorer", http.FileServerFS(static)).ServeHTTP)
	handle("/explorer/overview", func(w http.ResponseWriter, r *http.Request) {
		e.serve(w, r, "overview", 0, func(ctx context.Context) (any, error) { return e.overview(ctx) })
	})
	handle("/explorer/directory", func(w http.ResponseWriter, r *http.Request) {
		e.serve(w, r, "directory", 0, func(context.Context) (any, error) { return e.directory(), nil })
	})
	handle("/explorer/aborts", func(w http.ResponseWriter, r *http.Request) {
		e.serve(w, r, "aborts", 0, func(ctx context.Context) (any, error) { return e.aborts(ctx), nil })
	})
	handle("/explorer/submissions/{subject}", e.searching(e.submissionSearch))
	handle("/explorer/accounts/{subject}", e.searching(e.accountSearch))
	handle("/explorer/chains/{subject}", e.searching(e.chainSearch))
	handle("/explorer/ids/{subject}", e.searching(e.shortIDSearch))
}

// serve gives the shared answer of a key. A page that keeps repeating a search states that search's cost as refreshCost.
func (e *explorer) serve(
	w http.ResponseWriter, r *http.Request, key string, refreshCost time.Duration, compute func(context.Context) (any, error),
) {
	shared := e.answers.get(key, func(ctx context.Context) (any, error) {
		value, err := compute(ctx)
		if err != nil {
			return nil, err
		}
		body, err := json.Marshal(value)
		e.rememberListed(body)
		return json.RawMessage(body), err
	})
	select {
	case <-shared.ready:
		wait, _ := e.visits.book(answerLife, visitCost, longestWait)
		if refreshCost > 0 && shared.status == http.StatusOK {
			turn, _ := e.refreshes.book(answerLife, refreshSpacing*refreshCost, longestWait)
			wait = max(wait, turn)
		}
		w.Header().Set("Refresh-After-Ms", strconv.FormatInt(wait.Milliseconds(), 10))
		write(w, shared.answer)
	case <-r.Context().Done():
	}
}

// answer is an HTTP status with its JSON.
type answer struct {
	status int
	body   []byte
}

var statuses = map[connect.Code]int{
	connect.CodeInvalidArgument: http.StatusBadRequest, connect.CodeResourceExhausted: http.StatusTooManyRequests,
}

func newAnswer(value any, err error) answer {
	var body []byte
	if err == nil {
		body, err = json.Marshal(value)
	}
	if err == nil {
		return answer{http.StatusOK, body}
	}
	body, _ = json.Marshal(map[string]string{"error": err.Error()}) // a string always encodes
	if status, ok := statuses[connect.CodeOf(err)]; ok {
		return answer{status, body}
	}
	return answer{http.StatusServiceUnavailable, body}
}

func write(w http.ResponseWriter, a answer) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(a.status)
	_, _ = w.Write(a.body) // it fails only if the page has gone
}

func (e *explorer) chainName(id wire.ChainID) string {
	if !e.network.HasChain(id) {
		return ""
	}
	return e.network.Chain(id).Name
}

func millis(d time.Duration) float64 {
	return float64(d.Round(100*time.Microsecond).Microseconds()) / 1000
}
