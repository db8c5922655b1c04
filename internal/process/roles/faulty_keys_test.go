package roles

import (
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/process/api/access"
	"harborline.example/harborline/internal/process/layout"
)

func TestARemovedKeyIsRevokedThoughTheSettingsHaveAnError(t *testing.T) {
	const head = "listen = '127.0.0.1:7400'\nadmin = '127.0.0.1:7401'\napi = '127.0.0.1:7402'\n[clients]\nrequire_key = true\n"
	entry := func(k access.Key) string {
		return fmt.Sprintf("[[clients.key]]\nname = '%s'\nsha256 = '%X'\n", k.Name, k.SHA256[:])
	}
	leakedText, leaked := access.NewKey("leaked")
	staysText, stays := access.NewKey("stays")
	twinText, twin := access.NewKey("stays")
	for name, c := range map[string]struct {
		text   string
		lasts  time.Duration
		leaked bool
	}{
		"a repeated name":         {head + entry(stays) + entry(twin), 2 * time.Second, false},
		"an unknown setting":      {head + "colour = 1\n" + entry(stays), 2 * time.Second, false},
		"no TOML":                 {head + entry(stays) + "[[clients.key]\n", 2 * time.Second, false},
		"a digest commented out":  {head + entry(stays) + fmt.Sprintf("[[clients.key]]\n# sha256 = '%x'", leaked.SHA256[:]), 2 * time.Second, false},
		"another kind of comment": {head + entry(stays) + fmt.Sprintf("; sha256 = '%x'\n // %[1]x", leaked.SHA256[:]), 2 * time.Second, false},
		"an error and no removal": {head + entry(stays) + entry(twin) + entry(leaked), time.Minute, true},
		"cut off before clients":  {head[:20], time.Minute, true},
		"cut off for a moment":    {head + entry(leaked)[:50], time.Second, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				dir := t.TempDir()
				require.NoError(t, os.WriteFile(layout.SettingsPath(dir), []byte(c.text), 0o600))
				g := access.New(access.Settings{RequireKey: true, Keys: []access.Key{leaked, stays}}, access.Room{}, prometheus.NewRegistry(),
					prometheus.NewCounterVec(prometheus.CounterOpts{Name: "limited"}, []string{"limit"}))
				go g.FollowKeys(t.Context(), func() ([]access.Key, error) { return readKeys(dir, true) }, slog.New(slog.DiscardHandler))
				time.Sleep(c.lasts)
				synctest.Wait()
				for text, works := range map[string]bool{leakedText: c.leaked, staysText: true, twinText: false} {
					_, _, no := g.Identify(&http.Request{Header: http.Header{"Authorization": {"Bearer " + text}}}, false)
					require.Equal(t, works, no == nil)
				}
			})
		})
	}
}

func TestTheLastKeyIsRevokedByAnEditThatAlsoTurnsRequireKeyOff(t *testing.T) {
	text, last := access.NewKey("last")
	for _, clients := range []string{"[clients]\nrequire_key = false\n", "# [clients]\n# require_key = true\n", ""} {
		synctest.Test(t, func(t *testing.T) {
			dir := t.TempDir()
			settings := "listen = '127.0.0.1:7400'\nadmin = '127.0.0.1:7401'\napi = '127.0.0.1:7402'\n" + clients
			require.NoError(t, os.WriteFile(layout.SettingsPath(dir), []byte(settings), 0o600))
			g := access.New(access.Settings{RequireKey: true, Keys: []access.Key{last}}, access.Room{}, prometheus.NewRegistry(),
				prometheus.NewCounterVec(prometheus.CounterOpts{Name: "limited"}, []string{"limit"}))
			go g.FollowKeys(t.Context(), func() ([]access.Key, error) { return readKeys(dir, true) }, slog.New(slog.DiscardHandler))
			time.Sleep(2 * time.Second)
			synctest.Wait()
			_, _, no := g.Identify(&http.Request{Header: http.Header{"Authorization": {"Bearer " + text}}}, false)
			require.NotNil(t, no)
		})
	}
}
