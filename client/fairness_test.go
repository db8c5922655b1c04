package client_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
)

// flood is open-loop traffic through the first gateway, on all chains but the last.
type flood struct {
	rate, chains, senders, memo int
}

// BenchmarkFairness times small transactions on a quiet chain, while a flood goes through the same gateway of a real
// network. An iteration is one such transaction every 5 ms, so run it with -benchtime 1000x.
func BenchmarkFairness(b *testing.B) {
	for _, c := range []struct {
		name string
		flood
	}{
		{"none", flood{}},
		{"one chain", flood{rate: 100_000, chains: 1, senders: 1000}},
		{"one sender", flood{rate: 100_000, chains: client.MaxLegs - 1, senders: 1}},
		{"largest", flood{rate: 1000, chains: 1, senders: 1000, memo: 255 << 10}},
	} {
		b.Run(c.name, func(b *testing.B) {
			l := startNetwork(b)
			ctx, stop := context.WithCancel(b.Context())
			var flooding, pending sync.WaitGroup
			var served, refused atomic.Int64
			flooding.Go(func() { c.send(ctx, b, l, &served) })

			began, waits := time.Now(), make(chan time.Duration, 1<<20)
			for tick := time.Tick(5 * time.Millisecond); b.Loop(); <-tick {
				s, err := client.Build(l.Network, draftOf(transfer(client.MaxLegs-1, 0)), alice)
				require.NoError(b, err)
				pending.Go(func() {
					sent := time.Now()
					if _, err := l.c.Submit(ctx, s, client.Via(0)); err != nil {
						refused.Add(1)
					}
					waits <- time.Since(sent)
				})
			}
			b.ReportMetric(float64(served.Load())/time.Since(began).Seconds(), "flood-final/s")
			pending.Wait()
			stop()
			flooding.Wait()
			reportWaits(b, waits)
			b.ReportMetric(float64(refused.Load()), "refused")
		})
	}
}

func reportWaits(b *testing.B, waits chan time.Duration) {
	close(waits)
	var ms []float64
	for wait := range waits {
		ms = append(ms, wait.Seconds()*1000)
	}
	slices.Sort(ms)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(ms[len(ms)/2], "p50-ms")
	b.ReportMetric(ms[len(ms)*99/100], "p99-ms")
}

func (f flood) send(ctx context.Context, b *testing.B, l live, served *atomic.Int64) {
	const signers = 6
	c, err := client.Open(l.GenesisPath, client.Options{RetryFor: -1})
	if err != nil {
		b.Error(err)
		return
	}
	defer c.Close()
	keys := make([]*client.Key, f.senders)
	for i := range keys {
		keys[i] = client.NewKey(client.Seed{9, byte(i), byte(i >> 8)})
	}
	watch := client.Watch{Final: func(_ *client.Outcome, err error) {
		if err == nil {
			served.Add(1)
		}
	}}
	var running sync.WaitGroup
	began, memo := time.Now(), make([]byte, f.memo)
	for first := range min(signers, f.rate) {
		running.Go(func() {
			for n := first; ctx.Err() == nil; n += signers {
				time.Sleep(time.Until(began.Add(time.Duration(n) * time.Second / time.Duration(f.rate))))
				leg := transfer(n%f.chains, 0)
				leg.Memo = memo
				s, err := client.Build(l.Network, draftOf(leg), keys[n%f.senders])
				if err != nil {
					b.Error(err)
					return
				}
				_ = c.Send(s, watch, client.Via(0)) // a full buffer is one more refusal
			}
		})
	}
	running.Wait()
}
