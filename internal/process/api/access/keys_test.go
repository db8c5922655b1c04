package access

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/refusal"
)

func TestKeysFollowTheSettings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leakedText, leaked := NewKey("leaked")
		nextText, next := NewKey("next")
		g, reads := newGuard(Settings{RequireKey: true, Keys: []Key{leaked}}), make(chan func() ([]Key, error), 1)
		go g.FollowKeys(t.Context(), func() ([]Key, error) { return (<-reads)() }, slog.New(slog.DiscardHandler))
		edit := func(err error, keys ...Key) {
			reads <- func() ([]Key, error) { return keys, err }
			time.Sleep(rereadEvery)
			synctest.Wait()
		}
		identify := func(text string) (*Caller, *refusal.Error) {
			caller, _, no := g.Identify(&http.Request{Header: http.Header{"Authorization": {"Bearer " + text}}}, false)
			return caller, no
		}
		caller, _ := identify(leakedText)
		call, done := caller.Bind(t.Context())
		defer done()

		edit(errors.New("it does not parse"))
		edit(nil, leaked, next)
		same, _ := identify(leakedText)
		require.Same(t, caller, same)
		require.NoError(t, call.Err())
		_, no := identify(nextText)
		require.Nil(t, no)

		edit(nil)
		require.Equal(t, errRevoked, context.Cause(call))
		for _, text := range []string{leakedText, nextText, ""} {
			_, no = identify(text)
			require.Equal(t, refusal.Unauthorized, no.Code)
		}
	})
}
