package jsonrpc

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"
)

func TestOneCallersCallsLeaveRoomForAnothers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestServer()
		defer s.Close()
		s.Register("costly", Costly, sleepAPI{})
		for _, size := range []int{MaxBatchCalls, 10, 1} {
			for range MaxCalls/MaxBatchCalls + 1 {
				go post(s, "192.0.2.1", batchOf(callOf("costly_sleep", "9"), size))
			}
			synctest.Wait()
		}
		require.Equal(t, MaxBatchCalls, strings.Count(post(s, "192.0.2.2", batchOf(callOf("t_add", "1,2"), MaxBatchCalls)), `"result":3`))
	})
}

// unread takes no answer until it is closed.
type unread struct {
	http.ResponseWriter
	closed <-chan struct{}
}

func (u unread) Write([]byte) (int, error) {
	<-u.closed
	return 0, io.ErrClosedPipe
}

func TestUnreadAnswersLeaveRoomForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestServer()
		s.Register("t", Quick, textAPI{})
		s.large.limit /= 16 // which spares the test's own memory
		for _, hog := range []string{"192.0.2.1:1", "192.0.2.2:1"} {
			for i := range 100 {
				size := "1000000"
				if i >= 40 {
					size = "20000"
				}
				r := httptest.NewRequest(http.MethodPost, "/", strings.NewReader(callOf("t_text", size)))
				r.RemoteAddr = hog
				go s.ServeHTTP(unread{httptest.NewRecorder(), t.Context().Done()}, r)
				synctest.Wait()
			}
			require.Contains(t, post(s, "192.0.2.3", callOf("t_text", "30000")), `"result"`)
		}
	})
}

type textAPI struct{}

func (textAPI) Text(size int) string { return strings.Repeat("x", size) }

// slowAnswer counts how many are being encoded.
type slowAnswer struct{ begun *atomic.Int64 }

func (a slowAnswer) MarshalJSON() ([]byte, error) {
	a.begun.Add(1)
	time.Sleep(time.Millisecond)
	return []byte("1"), nil
}

type slowAPI struct{ answer slowAnswer }

func (a slowAPI) Now() slowAnswer { return a.answer }
func (a slowAPI) Later() Later {
	return func(_ Caller, reply func(Result)) { reply(func() (any, error) { return a.answer, nil }) }
}

// An answer's size is known only once it is made, so that is what bounds their memory.
func TestFewAnswersOfAnyClassAreMadeAtOnce(t *testing.T) {
	for class, method := range map[Class]string{Quick: "t_now", Costly: "t_now", Waiting: "t_now", Deferred: "t_later"} {
		synctest.Test(t, func(t *testing.T) {
			const calls = 2000
			s, begun, answers := NewServer(), new(atomic.Int64), make(chan string, calls)
			s.Register("t", class, slowAPI{slowAnswer{begun}})
			for range calls {
				go func() { answers <- post(s, "192.0.2.1", callOf(method, "")) }()
			}
			synctest.Wait()
			atOnce := int(begun.Load())
			for range calls {
				require.Contains(t, <-answers, `"result":1`)
			}
			require.LessOrEqual(t, atOnce, max(runtime.GOMAXPROCS(0), 4), "class %d", class)
		})
	}
}

func TestWorkInSeriesDoesNotQueueBehindItsCallersReads(t *testing.T) {
	s, gate := newTestServer(), gateAPI{make(chan struct{}), make(chan struct{}, 1<<16)}
	s.Register("t", Quick, gate)
	s.Register("t", Deferred, laterAPI{make(chan func(), 1)})
	web := httptest.NewServer(s)
	defer web.Close()
	defer close(gate.open)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	conn, _, err := websocket.Dial(ctx, web.URL, nil)
	require.NoError(t, err)
	expect := func(want string) {
		_, text, err := conn.Read(ctx)
		require.NoError(t, err)
		require.Contains(t, string(text), want)
	}
	notice := make(chan struct{})
	s.Register("t", Quick, noticeAPI{notice})
	require.NoError(t, conn.Write(ctx, websocket.MessageText, []byte(callOf("t_notice", ""))))
	expect(`"result":"0x`)
	for range s.quick.byCaller.Each() {
		go post(s, "127.0.0.1", callOf("t_pass", ""))
		<-gate.entered
	}
	require.Contains(t, post(s, "127.0.0.1", batchOf(callOf("t_add", "1,2"), 2)), `"result":3`)
	require.NoError(t, conn.Write(ctx, websocket.MessageText, []byte(callOf("t_echo", "0"))))
	expect(`"result":0}`)
	close(notice)
	expect(`"result":7}`)
}

type gateAPI struct{ open, entered chan struct{} }

func (a gateAPI) Pass() bool {
	a.entered <- struct{}{}
	<-a.open
	return true
}

type noticeAPI struct{ due chan struct{} }

func (a noticeAPI) Notice() Stream {
	return func(_ context.Context, notify func(any) error) error {
		<-a.due
		return notify(7)
	}
}
