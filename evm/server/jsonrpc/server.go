// Package jsonrpc serves JSON-RPC 2.0 over HTTP and WebSockets, in bounded memory.
//
// Methods are declared as for go-ethereum's server. That one starts any number of calls for a socket, and lets them run on after it
// has closed. Here every call has a deadline and a share of a budget, and costly ones take turns by caller.
package jsonrpc

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"net/http"
	"net/netip"
	"runtime"
	"strings"
	"sync"
	"time"

	"harborline.example/harborline/internal/process/api/access"
)

// Limits of one request.
const (
	MaxRequestBytes = 5 << 20
	// UsualAnswerBytes is the most that viem takes. Only a call that is alone in its request gets more, up to MaxAnswerBytes.
	UsualAnswerBytes = 10 << 20
	MaxAnswerBytes   = 64 << 20
	// bytesPerCall is kept for each call of a batch, so that a refusal or a hash always has room.
	bytesPerCall  = 1 << 10
	MaxBatchCalls = 1000
	// Values are counted by commas. One as short as {} may be decoded into a struct of hundreds of bytes.
	maxValues, smallValues, bytesPerValue = 100_000, 256, 512

	callTime, waitingTime = 10 * time.Second, 2 * time.Minute
	// transferTime is for reading a request that has begun, or for writing an answer.
	transferTime = 30 * time.Second
)

// Budgets of memory. The one for calls has room for over a second of the busiest chain's transactions.
const (
	smallBytes  = 8 << 10 // is what a call counts for: its stack, and a request and an answer of up to that size
	callsBudget = 1 << 30
	largeBudget = 512 << 20 // is for all larger requests and answers, which therefore cannot shut small ones out

	// MaxCalls is how many calls can be unanswered at once.
	MaxCalls = callsBudget / smallBytes
)

// Server answers calls until it is closed.
type Server struct {
	// Observe, if not nil, is told of each call of a method that exists.
	Observe func(method string, took time.Duration, err error)
	// Refusal, if not nil, may give an error in place of any call that does not wait for the network.
	Refusal func() error
	// CatchUp waits until the server knows all that another may have told a caller. It comes once for a request at most: before a method
	// that CatchUpFor names, or after an answer of which Lacks holds, whose call is then made again. Both are set, or neither.
	CatchUp func(context.Context)
	Lacks   func(result []byte, err error) bool
	// Proxies are believed about who calls. A new server believes those on its own machine.
	Proxies access.Proxies

	methods               map[string]*method
	calls, large, streams *Budget
	// An answer's size is known only once it is made, so every answer is made in a turn.
	quick, costly *Turns
	// These come one after another, so each would wait behind all single calls if they shared a queue.
	batched, awaited, notices *Turns
	seed                      maphash.Seed

	ctx    context.Context
	stop   context.CancelFunc
	active sync.RWMutex // is held for reading by each request and socket
}

// NewServer returns one without methods.
func NewServer() *Server {
	workers := max(runtime.GOMAXPROCS(0)/2, 2)
	light := func() *Turns { return NewTurns(4*workers, 2*workers) }
	s := &Server{
		methods: map[string]*method{}, calls: NewBudget(callsBudget), large: NewBudget(largeBudget),
		streams: NewBudget(maxStreams), costly: NewTurns(workers, workers), seed: maphash.MakeSeed(),
		quick: light(), batched: light(), awaited: light(), notices: light(),
		Proxies: access.Proxies{netip.MustParsePrefix("127.0.0.1/32"), netip.MustParsePrefix("::1/128")},
	}
	s.ctx, s.stop = context.WithCancel(context.Background())
	return s
}

// Close ends all calls and sockets. Once it returns, no method runs.
func (s *Server) Close() {
	s.stop()
	s.active.Lock()
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if !s.active.TryRLock() {
		http.Error(w, "the server is stopping", http.StatusServiceUnavailable)
		return
	}
	defer s.active.RUnlock()
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	defer context.AfterFunc(r.Context(), cancel)()
	caller := s.callerOf(r)
	ctx = context.WithValue(ctx, callerKey{}, caller)
	switch {
	case strings.EqualFold(r.Header.Get("Upgrade"), "websocket"):
		s.serveSocket(ctx, w, r, caller)
	case r.Method == http.MethodPost:
		s.servePost(ctx, w, r, caller)
	default:
		fmt.Fprintln(w, "This is a JSON-RPC server. POST a request, or open a WebSocket.")
	}
}

func (s *Server) servePost(ctx context.Context, w http.ResponseWriter, r *http.Request, caller Caller) {
	x, control := &exchange{Server: s, caller: caller}, http.NewResponseController(w)
	defer x.release()
	defer context.AfterFunc(s.ctx, func() {
		_, _ = control.SetReadDeadline(time.Now()), control.SetWriteDeadline(time.Now().Add(time.Second))
	})()
	w.Header().Set("Content-Type", "application/json")
	request, err := x.read(r.Body)
	if err != nil {
		status := http.StatusRequestEntityTooLarge
		if errors.Is(err, ErrBusy) {
			status = http.StatusTooManyRequests
		}
		w.WriteHeader(status)
		_, _ = w.Write(failure(nil, err))
		return
	}
	if x.write(ctx, timedResponse{ctx, w}, x.answer(ctx, request)) != nil && x.pages != nil {
		panic(http.ErrAbortHandler)
	}
}

// timedResponse gives each write transferTime, until the context ends.
type timedResponse struct {
	ctx context.Context
	w   http.ResponseWriter
}

func (t timedResponse) Write(p []byte) (int, error) {
	if t.ctx.Err() == nil {
		_ = http.NewResponseController(t.w).SetWriteDeadline(time.Now().Add(transferTime))
	}
	return t.w.Write(p)
}
