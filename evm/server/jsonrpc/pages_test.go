package jsonrpc

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"
)

type pagesAPI struct{}

// Join fails at a page that begins with zero.
func (pagesAPI) Join(pages [][]int) Pages {
	return func() (any, bool) {
		page := pages[0]
		if pages = pages[1:]; len(page) > 0 && page[0] == 0 {
			panic("planted")
		}
		return page, len(pages) > 0
	}
}

func askOverHTTP(t *testing.T, url, request string) ([]byte, error) {
	r, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url, strings.NewReader(request))
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(r)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}

func askOverASocket(t *testing.T, url, request string) ([]byte, error) {
	conn, _, err := websocket.Dial(t.Context(), url, nil) //nolint:bodyclose // Dial does that
	require.NoError(t, err)
	defer func() { _ = conn.CloseNow() }()
	require.NoError(t, conn.Write(t.Context(), websocket.MessageText, []byte(request)))
	_, answer, err := conn.Read(t.Context())
	return answer, err
}

func TestPagesComeAsOneArrayOrBreakTheConnection(t *testing.T) {
	s := newTestServer()
	s.Register("t", Costly, pagesAPI{})
	web := httptest.NewServer(s)
	defer web.Close()
	for _, ask := range []func(*testing.T, string, string) ([]byte, error){askOverHTTP, askOverASocket} {
		join := func(pages string) string { return callOf("t_join", pages) }
		refusal := string(failure([]byte("1"), errBatchFull))
		for request, want := range map[string]string{
			join("[null,[1,2],[],[3],null]"): "{[1,2,3]}", join("[[]]"): "{[]}", "[" + join("[[5]]") + "]": "[{[5]}]",
			"[" + callOf("t_add", "4") + "," + join("[[5]]") + "]": "[{4}," + refusal + "]",
		} {
			answer, err := ask(t, web.URL, request)
			require.NoError(t, err)
			require.Equal(t, want, strings.ReplaceAll(string(answer), `"jsonrpc":"2.0","id":1,"result":`, ""))
		}
		_, err := ask(t, web.URL, callOf("t_join", "[["+strings.Repeat("1,", 10_000)+"1],[0]]"))
		require.Error(t, err)
	}
	s.Close()
	require.True(t, s.large.fill(), "room is still held")
}
