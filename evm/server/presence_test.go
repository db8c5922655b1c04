package server

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
)

func TestCatchingUpEndsOnlyNearThePresent(t *testing.T) {
	const history, slotTime = 10_000, 10 * time.Millisecond
	for name, c := range map[string]struct {
		pause    time.Duration
		slots    client.Slot
		outcomes int
	}{"busy": {100 * time.Millisecond, 30, 1}, "quiet": {10 * time.Second, 2 * history, 0}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				began := time.Now()
				newest := func() client.Slot { return history + client.Slot(time.Since(began)/slotTime) }
				p := newPresence(func(context.Context) client.Slot { return newest() })
				span, reached := &client.Span{Outcomes: make([]client.ChainOutcome, c.outcomes)}, make(chan bool, 1)
				go func() { reached <- p.await(t.Context()) }()
				for ; len(reached) == 0; synctest.Wait() {
					time.Sleep(c.pause)
					span.Until = min(span.Until+c.slots, newest()-1)
					p.note(span)
					require.Less(t, time.Since(began), time.Minute)
				}
				require.LessOrEqual(t, time.Duration(newest()-span.Until)*slotTime, maxFirstLag)
			})
		})
	}
}

func TestAServerAnswersOnlyWhileItIsNearThePresent(t *testing.T) {
	for name, c := range map[string]struct{ newest, followed uint64 }{
		"cut off": {10, 0}, "cut off with its gateway": {0, 0}, "too slow": {10, 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var newest, followed atomic.Uint64
				var ready atomic.Bool
				p, d := newPresence(func(context.Context) client.Slot { return client.Slot(newest.Load()) }), newDoor(ready.Store)
				go d.serve(t.Context(), p, http.NotFoundHandler())
				pass := func(made, taken uint64) {
					time.Sleep(5 * time.Second)
					if newest.Add(made); taken > 0 {
						p.note(&client.Span{Until: client.Slot(followed.Add(taken))})
					}
					synctest.Wait()
				}
				for range 20 {
					pass(10, 10)
					require.True(t, ready.Load() || followed.Load() == 10)
				}
				for range 4 {
					pass(c.newest, c.followed)
				}
				require.False(t, ready.Load())
				require.ErrorIs(t, d.refusal(), errBehind)
				for range 2 {
					pass(1, newest.Load()+1-followed.Load())
				}
				require.True(t, ready.Load())
				require.NoError(t, d.refusal())
			})
		})
	}
}

// After a pause of the whole process, requests may run before the door has seen the time. Here it sees nothing at all.
func TestAnOpenDoorRefusesOnceItsProofIsOld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		thawed := make(chan struct{})
		defer close(thawed)
		p, d := newPresence(func(context.Context) client.Slot { return 0 }), newDoor(func(bool) { <-thawed })
		p.note(new(client.Span))
		go d.serve(t.Context(), p, http.NotFoundHandler())
		synctest.Wait()
		require.NoError(t, d.refusal())
		time.Sleep(maxLag)
		require.ErrorIs(t, d.refusal(), errBehind)
	})
}
