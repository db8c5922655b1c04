package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/coder/websocket"
	"github.com/ethereum/go-ethereum/common/hexutil"
)

// retryPause comes before a socket connects again, and before a call that got an error is sent again.
const retryPause = 100 * time.Millisecond

// answer has the fields that the checks need of a receipt, a bundle's outcome, or a call's output.
type answer struct {
	Status, BlockNumber, TransactionIndex, GasUsed hexutil.Uint64

	Slot   hexutil.Uint64
	Reason struct{ Chain, Cause, Code string }

	output hexutil.Bytes
}

// UnmarshalJSON implements json.Unmarshaler.
func (a *answer) UnmarshalJSON(text []byte) error {
	type fields answer
	if text[0] == '"' {
		return a.output.UnmarshalJSON(text)
	}
	return json.Unmarshal(text, (*fields)(a))
}

// socket is a WebSocket to a server. Each of the benchmark's calls is safe to repeat, so it sends each until it has a result.
type socket struct {
	address string
	wake    chan struct{}

	mu      sync.Mutex
	lastID  uint64
	pending map[uint64]*request
	unsent  []*request
	closed  bool
}

type request struct {
	text []byte
	done func(*answer) // gets nil if the socket is closed first
}

func newSocket(address string) *socket {
	return &socket{address: address, wake: make(chan struct{}, 1), pending: map[uint64]*request{}}
}

// call never blocks.
func (s *socket) call(method string, params []byte, done func(*answer)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		done(nil)
		return
	}
	s.lastID++
	r := &request{fmt.Appendf(nil, `{"jsonrpc":"2.0","id":%d,"method":%q,"params":[%s]}`, s.lastID, method, params), done}
	s.pending[s.lastID] = r
	s.queue(r)
}

func (s *socket) queue(r *request) {
	s.unsent = append(s.unsent, r)
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// run keeps the socket connected until ctx ends.
func (s *socket) run(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(retryPause) {
		conn, _, err := websocket.Dial(ctx, "ws://"+s.address, nil)
		if err != nil {
			continue
		}
		s.mu.Lock()
		s.unsent = nil
		for _, id := range slices.Sorted(maps.Keys(s.pending)) {
			s.queue(s.pending[id])
		}
		s.mu.Unlock()
		connected, hangUp := context.WithCancel(ctx)
		var ways sync.WaitGroup
		ways.Go(func() { defer hangUp(); s.write(connected, conn) })
		ways.Go(func() { defer hangUp(); s.read(conn) })
		<-connected.Done()
		_ = conn.CloseNow()
		ways.Wait()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range s.pending {
		r.done(nil)
	}
	s.closed = true
}

func (s *socket) write(ctx context.Context, conn *websocket.Conn) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.wake:
		}
		s.mu.Lock()
		requests := s.unsent
		s.unsent = nil
		s.mu.Unlock()
		for _, r := range requests {
			if conn.Write(context.Background(), websocket.MessageText, r.text) != nil {
				return
			}
		}
	}
}

func (s *socket) read(conn *websocket.Conn) {
	var text bytes.Buffer
	for {
		var reply struct {
			ID     uint64
			Result *answer
		}
		_, message, err := conn.Reader(context.Background())
		if text.Reset(); err == nil {
			_, err = text.ReadFrom(message)
		}
		if err != nil || json.Unmarshal(text.Bytes(), &reply) != nil {
			return
		}
		s.take(reply.ID, reply.Result)
	}
}

func (s *socket) take(id uint64, result *answer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch r := s.pending[id]; {
	case r == nil:
	case result != nil:
		delete(s.pending, id)
		r.done(result)
	default:
		time.AfterFunc(retryPause, func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.queue(r)
		})
	}
}
