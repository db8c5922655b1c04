package resolve_test

import (
	"crypto/sha256"
	"encoding/json"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/cputime"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/executor/speculate"
	"harborline.example/harborline/internal/protocol/wire"
)

// guessed is a resolve.Speculating.
type guessed struct {
	resolve.Map
	speculator *speculate.Speculator
}

func (g guessed) Speculator() *speculate.Speculator { return g.speculator }
func (g guessed) Shared() speculate.State           { return speculate.State{Read: maps.Clone(g.Map).Read} }

// orderAll gives transactions one slot. Each has a signer of its own.
func (l *lone) orderAll(method string, args ...any) {
	var entries []resolve.Entry
	for i, arg := range args {
		h := wire.Header{Expiry: timeOf(l.slot + 500), Salt: [8]byte{byte(i)}, Legs: []wire.LegRef{{Chain: 1}}}
		data, _ := json.Marshal(arg)
		leg := wire.Leg{Signer: app.Account{byte(i + 1)}, Method: method, Args: data}
		entries = append(entries, resolve.Entry{ID: h.ID(), Entry: &wire.Entry{Header: h, Leg: leg}})
	}
	l.step(resolve.Input{Batches: []resolve.Batch{{Entries: entries}}})
}

func TestNoNumberOfWorkersChangesAResult(t *testing.T) {
	t.Parallel()
	a := app.New("mixer", 1)
	app.Call(a, "mix", "", func(ctx *app.Context, keys [2]int) (int, error) {
		seen := len(ctx.Get(strconv.Itoa(keys[0])))
		time.Sleep(10 * time.Microsecond) // which lets workers run on one core too
		ctx.Set(strconv.Itoa(keys[1]+seen%2), make([]byte, (seen+keys[0])%7))
		ctx.Emit("seen", seen)
		switch seen {
		case 1, 2:
			return seen, ctx.Take("pot", 3)
		case 6:
			panic("six")
		}
		return seen, ctx.Add("pot", 1)
	})
	run := func(s *speculate.Speculator) *lone {
		l, random := newLone(t, a, resolve.Map{}), rand.New(rand.NewPCG(1, 2))
		l.replica.speculator = s
		for _, keys := range []int{1, 5, 40, 1000, 5, 40} {
			args := make([]any, 80)
			for i := range args {
				args[i] = [2]int{random.IntN(keys), random.IntN(keys)}
			}
			l.orderAll("mix", args...)
		}
		return l
	}
	serial, replayed := run(nil), uint64(0)
	for _, s := range []*speculate.Speculator{speculate.Always(1), speculate.Always(3), speculate.Always(32), speculate.New(), speculate.Seeded(1)} {
		l := run(s)
		require.Equal(t, serial.outcomes, l.outcomes)
		require.Equal(t, serial.replica.Digest(), l.replica.Digest())
		replayed += s.Stats().Replayed
	}
	require.Greater(t, replayed, uint64(100))
}

// A guess sees the state between two calls, so what every call keeps true is true for it too.
func TestAGuessSeesNoMixtureOfStates(t *testing.T) {
	t.Parallel()
	a := app.New("pair", 1)
	app.Call(a, "raise", "", func(ctx *app.Context, _ int) (app.None, error) {
		left := ctx.Count("left")
		time.Sleep(10 * time.Microsecond)
		if right := ctx.Count("right"); right != left {
			t.Errorf("a run saw %d and %d", left, right)
		}
		_ = ctx.Add("left", 1)
		return app.None{}, ctx.Add("right", 1)
	})
	l := newLone(t, a, resolve.Map{})
	l.replica.speculator = speculate.Always(8)
	l.orderAll("raise", slices.Repeat([]any{0}, 200)...)
	require.EqualValues(t, 200, l.count("right"))
}

func TestAGuessThatLoopsOrPanicsHarmsNothing(t *testing.T) {
	t.Parallel()
	a, stuck, panicked, release := app.New("gate", 1), make(chan bool, 1), make(chan bool, 1), make(chan bool)
	app.Call(a, "do", "", func(ctx *app.Context, what string) (app.None, error) {
		switch closed := ctx.Get("open") == nil; {
		case what == "open":
			<-stuck
			<-panicked
			ctx.Set("open", []byte{1})
		case closed && what == "loop":
			stuck <- true
			<-release
		case closed:
			panicked <- true
			panic("closed")
		}
		return app.None{}, nil
	})
	l, s := newLone(t, a, resolve.Map{}), speculate.Always(2)
	l.replica.speculator = s
	l.orderAll("do", "open", "loop", "panic")
	require.Len(t, l.outcomes, 3)
	for _, o := range l.outcomes {
		require.Equal(t, wire.Committed, o.Reason.Cause)
	}
	require.Eventually(t, func() bool { return !s.Wants(3) }, time.Minute, time.Millisecond, "no further core is risked")
	require.True(t, s.Stats().Overdue)
	close(release)
	require.Eventually(t, func() bool { return s.Wants(3) }, time.Minute, time.Millisecond)
}

// metered is an app.GasCall.
type metered func(app.GasContext)

func (metered) GasLimit() uint64  { return 1 }
func (metered) MayGoUnpaid() bool { return false }
func (m metered) Run(ctx app.GasContext) ([]byte, uint64, error) {
	m(ctx)
	return nil, 1, nil
}

func TestMeteredGuessesSeeEachOthersWrites(t *testing.T) {
	t.Parallel()
	const calls = 50
	for _, first := range []string{"wait", "wait and write"} {
		a, reached := app.New("metered", 1), make(chan bool, calls)
		app.JSONGasCall[app.None](a, "do", "", func(what string) (app.GasCall, error) {
			return metered(func(ctx app.GasContext) {
				if what == first {
					select {
					case <-reached:
					case <-time.After(time.Minute):
						t.Error("the guesses have waited for the first call's turn")
					}
				}
				if what != "wait" {
					line := append(ctx.Get("line"), 1)
					if ctx.Set("line", line); len(line) == calls {
						reached <- true
					}
				}
			}), nil
		})
		l := newLone(t, a, resolve.Map{})
		l.replica.speculator = speculate.Always(1)
		l.orderAll("do", append([]any{first}, slices.Repeat([]any{"write"}, calls)...)...)
		if first == "wait" {
			require.Len(t, l.replica.state["line"], calls)
			require.GreaterOrEqual(t, l.replica.speculator.Stats().Replayed, uint64(calls-1))
		} else {
			require.Len(t, l.replica.state["line"], calls+1)
		}
	}
}

// BenchmarkGuesses runs slots of calls that each compute on one key for about 100 µs.
func BenchmarkGuesses(b *testing.B) {
	a := app.New("costly", 1)
	app.Call(a, "work", "", func(ctx *app.Context, key uint64) (app.None, error) {
		name := strconv.FormatUint(key, 10)
		sum := sha256.Sum256(ctx.Get(name))
		for range 1200 {
			sum = sha256.Sum256(sum[:])
		}
		ctx.Set(name, sum[:])
		return app.None{}, nil
	})
	random := rand.New(rand.NewPCG(1, 2))
	for _, c := range []struct {
		name       string
		draw       func() uint64
		speculator *speculate.Speculator
	}{
		{"serial", random.Uint64, nil},
		{"spread", random.Uint64, speculate.New()},
		{"zipf", rand.NewZipf(random, 1.1, 1, 9999).Uint64, speculate.New()},
		{"one-key", func() uint64 { return 0 }, speculate.New()},
	} {
		b.Run(c.name, func(b *testing.B) {
			l, args := newLone(b, a, resolve.Map{}), make([]any, 250)
			l.replica.speculator = c.speculator
			used := cputime.Used()
			for b.Loop() {
				for i := range args {
					args[i] = c.draw()
				}
				l.orderAll("work", args...)
				clear(l.replica.state)
				l.outcomes = nil
			}
			calls := float64(b.N * len(args))
			b.ReportMetric(calls/b.Elapsed().Seconds(), "calls/s")
			b.ReportMetric(float64((cputime.Used()-used).Microseconds())/calls, "CPU-µs/call")
		})
	}
}
