package archive

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAListIsWholeOrFails(t *testing.T) {
	const files, pageFiles = 25, 10
	// page has the keys past a number.
	page := func(after string, withToken bool) string {
		first, _ := strconv.Atoi(after)
		last := min(first+pageFiles, files)
		text := fmt.Sprintf("<ListBucketResult><IsTruncated>%t</IsTruncated>", last < files)
		if withToken && last < files {
			text += fmt.Sprintf("<NextContinuationToken>%d</NextContinuationToken>", last)
		}
		for key := first + 1; key <= last; key++ {
			text += fmt.Sprintf("<Contents><Key>%03d</Key><Size>1</Size></Contents>", key)
		}
		return text + "</ListBucketResult>"
	}
	thenOnly := func(text string) func(url.Values) string {
		return func(q url.Values) string {
			if q.Has("continuation-token") {
				return text
			}
			return page("", true)
		}
	}
	const denied = "<Error><Code>AccessDenied</Code></Error>"
	for name, server := range map[string]struct {
		answer func(url.Values) string
		whole  bool
	}{
		"it gives tokens":              {func(q url.Values) string { return page(q.Get("continuation-token"), true) }, true},
		"it knows only markers":        {func(q url.Values) string { return page(q.Get("marker"), false) }, true},
		"it knows neither":             {func(url.Values) string { return page("", false) }, false},
		"it passes over its own token": {func(url.Values) string { return page("", true) }, false},
		"a later page is empty":        {thenOnly(""), false},
		"a later page is no list":      {thenOnly("<html><body>Sign in</body></html>"), false},
		"a later page breaks off":      {thenOnly(page("20", true)[:100]), false},
		"a later page is refused":      {thenOnly(denied), false},
	} {
		t.Run(name, func(t *testing.T) {
			store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				text := server.answer(r.URL.Query())
				if text == denied {
					w.WriteHeader(http.StatusForbidden)
				}
				_, _ = fmt.Fprint(w, text)
			}))
			defer store.Close()
			listed, err := newBucket(store.URL, "us-east-1", "b", someKey(t)).list(t.Context(), "0")
			if !server.whole {
				require.Error(t, err)
				require.NotErrorIs(t, err, errors.ErrUnsupported, "which callers take for an empty list")
				return
			}
			require.NoError(t, err)
			require.Len(t, listed, files)
		})
	}
}
