package jsonrpc

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"math/big"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/coder/websocket"
	"golang.org/x/sync/semaphore"
)

const (
	// A socket with so many unanswered requests is not read, until one has been answered.
	maxSocketRequests            = 1 << 14
	maxSocketStreams, maxStreams = 1 << 10, 1 << 14
	pingInterval                 = 30 * time.Second // keeps proxies from closing a quiet socket
)

// Stream is a method's result that begins a subscription, whose id the caller gets. It runs until its context ends. If it ends before,
// the socket is closed, so that no subscriber misses anything unawares.
type Stream func(ctx context.Context, notify func(any) error) error

// EndOfStream is a method's result that ends the socket's subscription with this id. The caller is told whether there was one.
type EndOfStream string

// NewID returns a random quantity of 128 bits.
func NewID() string {
	var id [16]byte
	_, _ = rand.Read(id[:]) // it never fails
	return fmt.Sprintf("%#x", new(big.Int).SetBytes(id[:]))
}

type socket struct {
	ctx     context.Context
	conn    *websocket.Conn
	running sync.WaitGroup
	notice  sync.Mutex // lets one stream at a time make a notification, so that a slow reader holds only one

	mu      sync.Mutex
	streams map[string]context.CancelFunc
}

func (s *Server) serveSocket(ctx context.Context, w http.ResponseWriter, r *http.Request, places *semaphore.Weighted) {
	conn, err := websocket.Accept(w, r, &websocket.AcceptOptions{InsecureSkipVerify: true}) // pages of any origin may call
	if err != nil {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	k := &socket{ctx: ctx, conn: conn, streams: map[string]context.CancelFunc{}}
	defer func() {
		cancel()
		_ = conn.CloseNow()
		k.running.Wait()
	}()
	conn.SetReadLimit(-1) // exchange.read has the limit
	k.running.Go(k.ping)
	for requests := semaphore.NewWeighted(maxSocketRequests); requests.Acquire(ctx, 1) == nil; {
		x := &exchange{Server: s, places: places, socket: k}
		request, err := k.read(x)
		if err == nil {
			err = s.calls.Acquire(ctx, smallBytes) // so that even refusals cannot pile up
		}
		if err != nil {
			x.release()
			k.close(websocket.StatusMessageTooBig, err)
			return
		}
		k.running.Go(func() {
			if answer := x.answer(ctx, request); answer != nil {
				_ = k.write(answer) // a failure closes the socket
			}
			x.release()
			s.calls.Release(smallBytes)
			requests.Release(1)
			for _, stream := range x.begun {
				k.running.Go(stream)
			}
		})
	}
}

func (k *socket) read(x *exchange) ([]byte, error) {
	ctx, cancel := context.WithCancel(k.ctx)
	defer cancel()
	_, message, err := k.conn.Reader(ctx)
	if err != nil {
		return nil, err
	}
	defer time.AfterFunc(transferTime, cancel).Stop()
	return x.read(message)
}

func (k *socket) write(message []byte) error {
	ctx, cancel := context.WithTimeout(k.ctx, transferTime)
	defer cancel()
	err := k.conn.Write(ctx, websocket.MessageText, message)
	if err != nil {
		_ = k.conn.CloseNow()
	}
	return err
}

func (k *socket) close(status websocket.StatusCode, why error) {
	_ = k.conn.Close(status, fmt.Sprintf("%.120s", why))
}

func (k *socket) ping() {
	for k.ctx.Err() == nil {
		ctx, cancel := context.WithTimeout(k.ctx, 2*pingInterval)
		select {
		case <-ctx.Done():
		case <-time.After(pingInterval):
			_ = k.conn.Ping(ctx) // TCP finds a peer that is gone
		}
		cancel()
	}
}

// onSocket carries out a result that begins or ends a stream, and returns any other as it is.
func (x *exchange) onSocket(method string, result any) (any, error) {
	stream, begins := result.(Stream)
	id, ends := result.(EndOfStream)
	switch {
	case !begins && !ends:
		return result, nil
	case x.socket == nil:
		return nil, Errorf(CodeNoMethod, "notifications not supported: subscriptions need a WebSocket")
	case ends:
		return x.socket.end(string(id)), nil
	}
	namespace, _, _ := strings.Cut(method, "_")
	return x.begin(namespace, stream)
}

func (x *exchange) begin(namespace string, stream Stream) (string, error) {
	k, id := x.socket, NewID()
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(k.streams) == maxSocketStreams || !x.streams.TryAcquire(1) {
		return "", Errorf(CodeLimit, "a socket has at most %d subscriptions, and the server %d", maxSocketStreams, maxStreams)
	}
	ctx, cancel := context.WithCancel(k.ctx)
	k.streams[id] = cancel
	notify := func(result any) error {
		k.notice.Lock()
		defer k.notice.Unlock()
		room := &exchange{Server: x.Server}
		defer room.release()
		text, err := json.Marshal(result)
		if err := cmp.Or(err, ctx.Err(), room.holdLarge(len(text))); err != nil {
			return err
		}
		const format = `{"jsonrpc":"2.0","method":"%s_subscription","params":{"subscription":%q,"result":%s}}`
		return k.write(fmt.Appendf(nil, format, namespace, id, text))
	}
	x.begun = append(x.begun, func() {
		defer x.streams.Release(1)
		if err := guarded(func() error { return stream(ctx, notify) }); ctx.Err() == nil {
			k.close(websocket.StatusTryAgainLater, err)
		}
	})
	return id, nil
}

func (k *socket) end(id string) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	cancel, found := k.streams[id]
	if delete(k.streams, id); found {
		cancel()
	}
	return found
}
