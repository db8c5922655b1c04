package jsonrpc

import (
	"bytes"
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
// the socket is closed, so that no subscriber misses anything unawares. Pass notify a Result in place of a large value, which is then
// made only in its turn, and perhaps twice.
type Stream func(ctx context.Context, notify func(any) error) error

// EndOfStream is a method's result that ends the socket's subscription with this id. The caller is told whether there was one.
type EndOfStream string

// NewID returns a random quantity of 128 bits.
func NewID() string {
	var id [16]byte
	_, _ = rand.Read(id[:]) // it never fails
	return fmt.Sprintf("%#x", new(big.Int).SetBytes(id[:]))
}

type socketKey struct{}

// SocketOf gives one value for the contexts of all streams of a socket.
func SocketOf(ctx context.Context) any { return ctx.Value(socketKey{}) }

type socket struct {
	ctx       context.Context
	conn      *websocket.Conn
	line      *line
	outbox    outbox
	running   sync.WaitGroup
	answering sync.RWMutex // is held for writing once the socket has ended
	notice    sync.Mutex   // lets one stream at a time make a notification, so that a slow reader holds only one

	mu      sync.Mutex
	streams map[string]context.CancelFunc
}

func (s *Server) serveSocket(ctx context.Context, w http.ResponseWriter, r *http.Request, caller Caller) {
	l := &line{ResponseWriter: w}
	conn, err := websocket.Accept(l, r, &websocket.AcceptOptions{InsecureSkipVerify: true}) // pages of any origin may call
	if err != nil {
		return
	}
	ctx, cancel := context.WithCancel(context.WithValue(ctx, socketKey{}, conn))
	k := &socket{ctx: ctx, conn: conn, line: l, streams: map[string]context.CancelFunc{}}
	context.AfterFunc(ctx, func() { _ = conn.CloseNow() })
	defer func() {
		cancel()
		k.running.Wait()
		k.answering.Lock()
	}()
	conn.SetReadLimit(-1) // exchange.read has the limit
	k.running.Go(k.ping)
	tooSlow := time.AfterFunc(transferTime, cancel)
	tooSlow.Stop()
	for requests := semaphore.NewWeighted(maxSocketRequests); requests.Acquire(ctx, 1) == nil; {
		x := &exchange{Server: s, caller: caller, socket: k}
		request, err := k.read(x, tooSlow)
		if err == nil {
			err = s.calls.await(ctx, caller, smallBytes) // so that even refusals cannot pile up
		}
		if err != nil {
			x.release()
			k.close(websocket.StatusMessageTooBig, err)
			return
		}
		k.serve(x, request, func(answer []byte) {
			if x.pages != nil {
				k.writePaged(x, answer)
			} else if answer != nil {
				_ = k.write(answer) // a failure closes the socket
			}
			x.release()
			s.calls.Free(caller, smallBytes)
			requests.Release(1)
		})
	}
}

// serve has end called once. It gives a request a goroutine, unless that is one small Deferred call.
func (k *socket) serve(x *exchange, request []byte, end func(answer []byte)) {
	if len(request) <= smallBytes && bytes.Count(request, []byte(",")) <= smallValues {
		if c, err := x.parse(request); err == nil && c.method.class == Deferred && x.admit(1) {
			k.serveDeferred(x, c, end)
			return
		}
	}
	k.running.Go(func() {
		end(x.answer(k.ctx, request))
		for _, stream := range x.begun {
			k.running.Go(stream)
		}
	})
}

func (k *socket) serveDeferred(x *exchange, c *call, end func(answer []byte)) {
	began := time.Now()
	reply := func(result Result) {
		k.later(func() {
			var answer []byte
			if k.answering.TryRLock() {
				answer = x.conclude(k.ctx, c, began, result)
				k.answering.RUnlock()
			}
			end(answer)
		})
	}
	var later any
	if err := Guarded(func() (err error) {
		later, err = c.method.call(k.ctx, c.Params)
		return err
	}); err != nil {
		reply(Failure(err))
	} else {
		later.(Later)(x.caller, reply)
	}
}

func (k *socket) read(x *exchange, tooSlow *time.Timer) ([]byte, error) {
	_, message, err := k.conn.Reader(context.Background())
	if err != nil {
		return nil, err
	}
	tooSlow.Reset(transferTime)
	defer tooSlow.Stop()
	return x.read(message)
}

func (k *socket) write(message []byte) error {
	err := k.conn.Write(context.Background(), websocket.MessageText, message)
	if err != nil {
		_ = k.conn.CloseNow()
	}
	return err
}

func (k *socket) writePaged(x *exchange, answer []byte) {
	message, err := k.conn.Writer(context.Background(), websocket.MessageText)
	if err != nil || x.write(k.ctx, message, answer) != nil || message.Close() != nil {
		k.close(websocket.StatusTryAgainLater, errBrokenOff)
	}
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
	if len(k.streams) == maxSocketStreams || !x.streams.Take(x.caller, 1) {
		return "", Errorf(CodeLimit, "a socket has at most %d subscriptions, and all callers share %d", maxSocketStreams, maxStreams)
	}
	ctx, cancel := context.WithCancel(k.ctx)
	k.streams[id] = cancel
	notify := func(result any) error {
		k.notice.Lock()
		defer k.notice.Unlock()
		return x.notify(ctx, namespace, id, result)
	}
	x.begun = append(x.begun, func() {
		defer x.streams.Free(x.caller, 1)
		if err := Guarded(func() error { return stream(ctx, notify) }); ctx.Err() == nil {
			k.close(websocket.StatusTryAgainLater, err)
		}
	})
	return id, nil
}

// notify waits for room without the text, so nothing is held that the budget does not count.
func (x *exchange) notify(ctx context.Context, namespace, id string, value any) error {
	result, lazy := value.(Result)
	if !lazy {
		result = func() (any, error) { return value, nil }
	}
	var text []byte
	encode := func() error {
		value, err := result()
		if err == nil {
			text, err = json.Marshal(value)
		}
		text = fmt.Appendf(nil, `{"jsonrpc":"2.0","method":"%s_subscription","params":{"subscription":%q,"result":%s}}`, namespace, id, text)
		return err
	}
	if err := x.notices.Run(ctx, encode); err != nil {
		return err
	}
	if size := len(text); size > smallBytes {
		if !x.large.Take(x.caller, size) {
			text = nil
			if err := x.large.await(ctx, x.caller, size); err != nil {
				return err
			}
		}
		defer x.large.Free(x.caller, size)
	}
	if text == nil {
		if err := x.notices.Run(ctx, encode); err != nil {
			return err
		}
	}
	return x.socket.write(text)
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
