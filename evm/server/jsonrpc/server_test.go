package jsonrpc

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"
)

type testAPI struct{}

func (testAPI) Add(a int, b *int) int {
	if b == nil {
		return a
	}
	return a + *b
}
func (testAPI) Revert() (any, error) { return nil, &Error{Data: testAPI{}.Megabyte()} }
func (testAPI) Panic() int           { panic("planted") }
func (testAPI) Megabyte() string     { return strings.Repeat("x", 1<<20) }
func (testAPI) End(id string) any    { return EndOfStream(id) }
func (testAPI) Begin(fail bool) any {
	return Stream(func(ctx context.Context, notify func(any) error) error {
		if err := notify(1); fail || err != nil {
			return ErrBusy
		}
		<-ctx.Done()
		return nil
	})
}

type sleepAPI struct{}

func (sleepAPI) Sleep(ctx context.Context, seconds time.Duration) (bool, error) {
	select {
	case <-time.After(seconds * time.Second):
	case <-ctx.Done():
	}
	return true, ctx.Err()
}

func newTestServer() *Server {
	s := NewServer()
	s.Register("t", Quick, testAPI{})
	s.Refuse("it cannot", "t_never")
	return s
}

func callOf(method, params string) string {
	return fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":%q,"params":[%s]}`, method, params)
}

func batchOf(call string, count int) string {
	return "[" + strings.Repeat(call+",", count-1) + call + "]"
}

func post(s *Server, caller, request string) string {
	r, w := httptest.NewRequest(http.MethodPost, "/", strings.NewReader(request)), httptest.NewRecorder()
	r.RemoteAddr = caller + ":1"
	s.ServeHTTP(w, r)
	return w.Body.String()
}

// fill uses up a budget, if that is unused.
func (b *Budget) fill() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.used != 0 || len(b.held) != 0 {
		return false
	}
	b.used = b.limit
	return true
}

func TestAnswers(t *testing.T) {
	s, add := newTestServer(), callOf("t_add", "1,2")
	for _, c := range [][2]string{
		{add, `{"jsonrpc":"2.0","id":1,"result":3}`},
		{"\ufeff\r\n" + callOf("t_add", "1"), `"result":1`},
		{add + strings.Repeat(" ", MaxRequestBytes-len(add)), `"result":3`},
		{add + strings.Repeat(" ", MaxRequestBytes-len(add)+1), "a request has at most"},
		{callOf("t_add", "null"), "missing value for required argument 0"},
		{callOf("t_add", `1,"x"`), "invalid argument 1"},
		{callOf("t_add", "1,2,3"), "at most 2 values"},
		{callOf("t_add", batchOf("{}", 1e6)), "at most 100000 values"},
		{callOf("t_other", ""), `"code":-32601`},
		{callOf("t_never", ""), "does not exist here: it cannot"},
		{callOf("t_panic", ""), `"code":-32603`},
		{callOf("t_begin", "false"), "need a WebSocket"},
		{"{", `"code":-32700`},
		{strings.Repeat("[", 1<<20), `"code":-32700`},
		{"[]", `"code":-32600`},
		{"[1,null," + add + "]", `"id":null,"jsonrpc":"2.0"},{"jsonrpc":"2.0","id":1,"result":3}]`},
		{`[{"jsonrpc":"2.0","method":"t_add"},` + add + "]", `[{"jsonrpc":"2.0","id":1,"result":3}]`},
		{batchOf(add, MaxBatchCalls), `"result":3`},
		{batchOf(add, MaxBatchCalls+1), "a batch has 1 to 1000 calls"},
	} {
		require.Contains(t, post(s, "a", c[0]), c[1])
	}
	for _, method := range []string{"t_megabyte", "t_revert"} {
		require.Equal(t, 100-9, strings.Count(post(s, "a", batchOf(callOf(method, ""), 100)), errBatchFull.Message))
	}
	require.True(t, s.calls.fill() && s.large.fill(), "a budget has leaked")
	require.Contains(t, post(s, "a", add), ErrBusy.Message)
	s.calls.used = 0
	require.Contains(t, post(s, "a", add), `"result":3`)
	require.Contains(t, post(s, "a", callOf("t_megabyte", "")), ErrBusy.Message)
}

func TestOneCallersCostlyCallsDelayAnothersByTwoRounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewServer()
		defer s.Close()
		s.Register("costly", Costly, sleepAPI{})
		s.Register("waiting", Waiting, sleepAPI{})
		const other = "192.0.2.2"
		for range 1000 {
			go post(s, "a", callOf("costly_sleep", "1"))
		}
		synctest.Wait()
		timed := func(request, want string, took time.Duration) {
			began := time.Now()
			require.Contains(t, post(s, other, request), want)
			require.Equal(t, took, time.Since(began))
		}
		timed(callOf("costly_sleep", "1"), "true", 2*time.Second)
		timed(callOf("costly_sleep", "99"), "timed out", callTime)
		timed(batchOf(callOf("waiting_sleep", "20"), 50), "true", 20*time.Second)
	})
}

func TestStreamsAreLimitedAndAFailedOneClosesItsSocket(t *testing.T) {
	s := newTestServer()
	web := httptest.NewServer(s)
	defer web.Close()
	conn, _, err := websocket.Dial(t.Context(), web.URL, nil)
	require.NoError(t, err)
	next := func() (message struct{ Result, Params, Error json.RawMessage }) {
		_, text, err := conn.Read(t.Context())
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(text, &message))
		return message
	}
	send := func(method, params string) {
		require.NoError(t, conn.Write(t.Context(), websocket.MessageText, []byte(callOf(method, params))))
	}
	var id string
	for range maxSocketStreams {
		send("t_begin", "false")
		id = string(next().Result)
		require.JSONEq(t, `{"subscription":`+id+`,"result":1}`, string(next().Params))
	}
	send("t_begin", "false")
	require.Contains(t, string(next().Error), "at most")
	for _, found := range []string{"true", "false"} {
		send("t_end", id)
		require.Equal(t, found, string(next().Result))
	}
	send("t_begin", "true")
	next()
	next()
	_, _, err = conn.Read(t.Context())
	require.Equal(t, websocket.StatusTryAgainLater, websocket.CloseStatus(err))
	s.Close()
	require.True(t, s.calls.fill() && s.streams.fill(), "a budget has leaked")
}

func FuzzRequests(f *testing.F) {
	f.Add(batchOf(callOf("t_add", "1"), 2))
	s := newTestServer()
	f.Fuzz(func(t *testing.T, request string) {
		answer := post(s, "a", request)
		require.True(t, answer == "" || json.Valid([]byte(answer)), answer)
	})
}

// laterAPI answers no call until it has a whole block of them.
type laterAPI struct{ replies chan func() }

func (a laterAPI) Echo(n int) Later {
	return func(_ Caller, reply func(Result)) {
		a.replies <- func() { reply(func() (any, error) { return n, nil }) }
		for count := cap(a.replies); n == cap(a.replies)-1 && count > 0; count-- {
			(<-a.replies)()
		}
	}
}

func TestDeferredCallsWaitTogetherAndAreAllAnswered(t *testing.T) {
	const count = 5000
	s := NewServer()
	s.Register("t", Deferred, laterAPI{make(chan func(), count)})
	s.Register("lone", Deferred, laterAPI{make(chan func(), 1)})
	require.Contains(t, post(s, "a", callOf("lone_echo", "0")), `"result":0`)
	web := httptest.NewServer(s)
	defer web.Close()
	conn, _, err := websocket.Dial(t.Context(), web.URL, nil)
	require.NoError(t, err)
	exchange := func(want string, params ...string) {
		for _, each := range params {
			require.NoError(t, conn.Write(t.Context(), websocket.MessageText, []byte(callOf("t_echo", each))))
		}
		_, text, err := conn.Read(t.Context())
		require.NoError(t, err)
		require.Contains(t, string(text), want)
	}
	for n := range count - 1 {
		exchange("invalid argument 0", fmt.Sprint(n), `"x"`)
	}
	exchange(`"result":0}`, fmt.Sprint(count-1))
	for n := 1; n < count; n++ {
		exchange(fmt.Sprintf(`"result":%d}`, n))
	}
	s.Close()
	require.Eventually(t, s.calls.fill, 5*time.Minute, time.Millisecond, "a budget has leaked")
}

// A server closes its methods at each rollback, and then serves again.
func TestACallThatCloseCutsShortIsToBeSentAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewServer()
		s.Register("deferred", Deferred, laterAPI{make(chan func(), 9)})
		s.Register("waiting", Waiting, sleepAPI{})
		s.Register("costly", Costly, sleepAPI{})
		methods, answers := []string{"deferred_echo", "waiting_sleep", "costly_sleep"}, make(chan string, 3)
		for _, method := range methods {
			go func() { answers <- post(s, "a", callOf(method, "1")) }()
		}
		synctest.Wait()
		s.Close()
		for range methods {
			require.Regexp(t, `"code":-32005,.*send the same request again`, <-answers)
		}
	})
}
