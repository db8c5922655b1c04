package gateway_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/gateway"
)

// A submission names only those just before it. The bundle is still being looked for in the log.
func TestNothingPassesASubmissionThoughTheOneBetweenThemHasExpired(t *testing.T) {
	passes := func(t *testing.T, life time.Duration) error {
		w := newWorld(t)
		w.isolate(w.Network.Executors(1), true)
		w.send(add(1))
		w.Run(time.Second)
		w.isolate(w.Network.Executors(2), true)
		w.sender = ann
		l := w.openLiner()
		bundle := l.send(nil, []call{add(1), add(2)})
		between := l.sendBytes(nil, codec.Encode(w.sign(life, add(2))), []uint64{bundle})
		w.Run(200 * time.Millisecond)
		last := l.send(nil, []call{add(2)}, between)
		w.Run(200 * time.Millisecond)
		require.Equal(t, []gateway.Stage{gateway.Waiting}, l.attempts[bundle].stages())
		if slices.Contains(l.attempts[last].stages(), gateway.Saved) {
			return errors.New("the last call is saved, so the bundle can only abort as overtaken")
		}
		return nil
	}
	t.Run("while it lives", func(t *testing.T) { require.NoError(t, passes(t, time.Minute)) })
	t.Run("once it has expired", func(t *testing.T) { require.NoError(t, passes(t, 100*time.Millisecond)) })
}
