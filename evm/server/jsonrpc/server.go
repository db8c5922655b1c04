// Package jsonrpc serves JSON-RPC 2.0 over HTTP and WebSockets, in bounded memory.
//
// Methods are declared as for go-ethereum's server. That one starts any number of calls for a socket, and lets them run on after it
// has closed. Here every call has a deadline and a share of a budget, and costly ones take turns by caller.
package jsonrpc

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// Limits of one request.
const (
	MaxRequestBytes = 5 << 20
	MaxAnswerBytes  = 64 << 20
	MaxBatchCalls   = 1000

	callTime, waitingTime = 10 * time.Second, 2 * time.Minute
	// transferTime is for reading a request that has begun, or for writing an answer.
	transferTime = 30 * time.Second
)

// Budgets of memory. The one for calls has room for over a second of the busiest chain's transactions.
const (
	smallBytes  = 8 << 10 // is what a call counts for: its stack, and a request and an answer of up to that size
	callsBudget = 1 << 30
	largeBudget = 512 << 20 // is for all larger requests and answers, which therefore cannot shut small ones out
)

// Server answers calls until it is closed.
type Server struct {
	// Observe, if not nil, is told of each call of a method that exists.
	Observe func(method string, took time.Duration, err error)

	methods               map[string]*method
	calls, large, streams *semaphore.Weighted
	// A costly call takes a place of its caller's, and then a worker. So no caller has more than one round of calls in the queue.
	workers *semaphore.Weighted
	places  [256]*semaphore.Weighted
	seed    maphash.Seed

	ctx    context.Context
	stop   context.CancelFunc
	active sync.RWMutex // is held for reading by each request and socket
}

// NewServer returns one without methods.
func NewServer() *Server {
	workers := int64(max(runtime.GOMAXPROCS(0)/2, 2))
	s := &Server{
		methods: map[string]*method{}, calls: semaphore.NewWeighted(callsBudget), large: semaphore.NewWeighted(largeBudget),
		streams: semaphore.NewWeighted(maxStreams), workers: semaphore.NewWeighted(workers), seed: maphash.MakeSeed(),
	}
	for i := range s.places {
		s.places[i] = semaphore.NewWeighted(workers)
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
	host, _, _ := net.SplitHostPort(r.RemoteAddr)
	places := s.placesOf(host)
	switch {
	case strings.EqualFold(r.Header.Get("Upgrade"), "websocket"):
		s.serveSocket(ctx, w, r, places)
	case r.Method == http.MethodPost:
		s.servePost(ctx, w, r, places)
	default:
		fmt.Fprintln(w, "This is a JSON-RPC server. POST a request, or open a WebSocket.")
	}
}

func (s *Server) placesOf(caller string) *semaphore.Weighted {
	return s.places[maphash.String(s.seed, caller)%uint64(len(s.places))]
}

func (s *Server) servePost(ctx context.Context, w http.ResponseWriter, r *http.Request, places *semaphore.Weighted) {
	x, control := &exchange{Server: s, places: places}, http.NewResponseController(w)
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
	answer := x.answer(ctx, request)
	if ctx.Err() == nil {
		_ = control.SetWriteDeadline(time.Now().Add(transferTime))
	}
	_, _ = w.Write(answer)
}

// exchange is one request, which may be a batch, until its answer has been written.
type exchange struct {
	*Server
	places *semaphore.Weighted
	socket *socket // nil over HTTP

	mu                   sync.Mutex
	heldCalls, heldLarge int64
	answerBytes          int
	begun                []func() // streams, which must follow the answer
}

func (x *exchange) release() {
	x.calls.Release(x.heldCalls)
	if x.heldLarge > 0 {
		x.large.Release(x.heldLarge)
	}
}

// read takes room from the budget before it fills it.
func (x *exchange) read(r io.Reader) ([]byte, error) {
	var request bytes.Buffer
	request.Grow(2 * bytes.MinRead)
	for room := int64(smallBytes); ; x.heldLarge += room {
		if _, err := io.CopyN(&request, r, room); errors.Is(err, io.EOF) {
			return request.Bytes(), nil
		} else if err != nil {
			return nil, err
		}
		if room = int64(min(request.Len(), MaxRequestBytes+1-request.Len())); room == 0 {
			return nil, Errorf(CodeLimit, "a request has at most %d bytes", MaxRequestBytes)
		} else if !x.large.TryAcquire(room) {
			return nil, ErrBusy
		}
	}
}

// answer returns nil if the request has only notifications.
func (x *exchange) answer(ctx context.Context, request []byte) []byte {
	request = bytes.TrimLeft(request, "\ufeff \t\r\n")
	calls, batch := []json.RawMessage{request}, bytes.HasPrefix(request, []byte("["))
	if batch {
		var err error
		if calls, err = splitBatch(request); err != nil {
			return failure(nil, err)
		}
	}
	admitted := x.calls.TryAcquire(int64(len(calls)) * smallBytes)
	if admitted {
		x.heldCalls = int64(len(calls)) * smallBytes
	}
	answers, deadline := make([][]byte, len(calls)), time.Now().Add(callTime)
	var waiting sync.WaitGroup
	for i, text := range calls {
		switch c, err := x.parse(text); {
		case err != nil:
			answers[i] = c.answer(nil, err)
		case !admitted:
			answers[i] = c.answer(nil, ErrBusy)
		case c.method.class == Waiting && batch:
			waiting.Go(func() { answers[i] = c.answer(x.run(ctx, c, deadline)) })
		default:
			answers[i] = c.answer(x.run(ctx, c, deadline))
		}
	}
	if waiting.Wait(); !batch {
		return answers[0]
	}
	return joinBatch(answers)
}

func (x *exchange) run(ctx context.Context, c *call, deadline time.Time) (encoded []byte, err error) {
	began := time.Now()
	if c.method.class == Waiting {
		deadline = began.Add(waitingTime)
	}
	if x.Observe != nil {
		defer func() { x.Observe(c.Method, time.Since(began), err) }()
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	if c.method.class == Costly {
		for _, turn := range []*semaphore.Weighted{x.places, x.workers} {
			if turn.Acquire(ctx, 1) != nil {
				return nil, ErrBusy
			}
			defer turn.Release(1)
		}
	}
	if err := x.hold(0); err != nil { // so a batch whose answer is too large does no more work
		return nil, err
	}
	err = guarded(func() error {
		result, err := c.method.call(ctx, c.Params)
		if err == nil {
			result, err = x.onSocket(c.Method, result)
		}
		if err == nil {
			encoded, err = json.Marshal(result)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return encoded, x.hold(len(encoded))
}

// hold counts a result against the limit of the answer, and against the budget.
func (x *exchange) hold(size int) error {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.answerBytes += size; x.answerBytes > MaxAnswerBytes {
		return ErrTooLarge
	}
	if size > smallBytes {
		if !x.large.TryAcquire(int64(size)) {
			return ErrBusy
		}
		x.heldLarge += int64(size)
	}
	return nil
}
