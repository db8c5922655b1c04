package archive_test

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/process/archive"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/tools/localnet/localnettest"
)

// paced starts so many calls a second, whether or not earlier ones have ended. It returns the sorted waits of those that succeed.
func paced(rate, count int, call func(i int) bool) (waits []time.Duration) {
	var all sync.WaitGroup
	var mu sync.Mutex
	began := time.Now()
	for i := range count {
		due := began.Add(time.Duration(i) * time.Second / time.Duration(rate))
		time.Sleep(time.Until(due))
		all.Go(func() {
			if call(i) {
				mu.Lock()
				defer mu.Unlock()
				waits = append(waits, time.Since(due))
			}
		})
	}
	all.Wait()
	slices.Sort(waits)
	return waits
}

// BenchmarkArchivedHistory asks for pages of 20 of random accounts. The chain has five times as much history as an
// executor keeps of its archive, in a bucket that answers in 30 ms, and each outcome of a page is in another block.
func BenchmarkArchivedHistory(b *testing.B) {
	const accounts, each, seconds = 20_000, 30, 5
	s, _ := archive.StartServer(b, localnettest.Ports(b))
	server, err := url.Parse(s.Endpoint)
	require.NoError(b, err)
	proxy := httputil.NewSingleHostReverseProxy(server)
	proxy.Transport = &http.Transport{MaxIdleConnsPerHost: 1024}
	var requests atomic.Int64
	far := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		requests.Add(1)
		time.Sleep(30 * time.Millisecond)
		proxy.ServeHTTP(w, r)
	}))
	b.Cleanup(far.Close)
	s.Endpoint, s.Keep, s.Segment = far.URL, "0", "4MiB"
	n := startArchiving(b, s, wire.RoleExecutor)

	account := func(i int) sig.PublicKey {
		return sig.PublicKey(sig.DigestBytes("account", binary.AppendVarint(nil, int64(i%accounts))))
	}
	require.Len(b, paced(20_000, accounts*each, func(i int) bool {
		payment, err := client.Build(n.Network, client.Draft{Legs: []client.Leg{{
			Chain: chain, Method: bank.CallTransfer, Args: bank.Payment{To: account(i), Amount: 1},
		}}}, alice)
		if err != nil {
			return false
		}
		outcome, err := n.c.Submit(b.Context(), payment)
		return err == nil && outcome.Committed()
	}), accounts*each)

	for _, rate := range []int{1, 100, 200, 500} {
		b.Run(fmt.Sprint(rate, "_a_second"), func(b *testing.B) {
			before := requests.Load()
			waits := paced(rate, rate*seconds, func(int) bool {
				page, err := n.c.History(b.Context(), chain, client.HistoryOptions{Account: account(rand.IntN(accounts)), OldestFirst: true, Limit: 20})
				return err == nil && len(page.Outcomes) == 20
			})
			require.NotEmpty(b, waits)
			b.ReportMetric(float64(len(waits))/seconds, "served/s")
			b.ReportMetric(float64(waits[len(waits)/2].Milliseconds()), "p50-ms")
			b.ReportMetric(float64(waits[len(waits)*99/100].Milliseconds()), "p99-ms")
			b.ReportMetric(float64(requests.Load()-before)/float64(len(waits)), "requests/page")
		})
	}
}
