package archive_test

import (
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/process/archive"
	"harborline.example/harborline/internal/protocol/wire"
)

// BenchmarkOldSubmissions reads payments whose shards have left the disks: pages of 20 outcomes from anywhere in the chain's history,
// then the submissions of such a page, and then single ones.
func BenchmarkOldSubmissions(b *testing.B) {
	const rate, count, pages = 5000, 60_000, 100
	n := startArchiving(b, archive.Settings{Folder: b.TempDir(), Keep: "0", Segment: "1MiB", AcceptSharedLoss: true},
		wire.RoleStorage, wire.RoleSequencer, wire.RoleExecutor)
	paid := make([]*client.Outcome, count)
	pay := func(i int) bool {
		payment, err := client.Build(n.Network, client.Draft{Legs: []client.Leg{{
			Chain: chain, Method: bank.CallTransfer, Args: bank.Payment{To: sig.PublicKey{byte(i), byte(i >> 8), 1}, Amount: 1},
		}}}, alice)
		if err != nil {
			return false
		}
		outcome, err := n.c.Submit(b.Context(), payment)
		if i < count {
			paid[i] = outcome
		}
		return err == nil && outcome.Committed()
	}
	require.Len(b, paced(rate, count, pay), count)
	segments := func() []string {
		files, _ := filepath.Glob(filepath.Join(n.of(wire.RoleStorage)[0].DataDir(), "shards", "*.log"))
		return files
	}
	for last := slices.Max(segments()); slices.Contains(segments(), last); {
		paced(rate, rate, func(int) bool { return pay(count) })
	}

	report := func(name string, waits []time.Duration) {
		require.Len(b, waits, pages)
		b.ReportMetric(float64(waits[pages/2].Microseconds())/1000, name+"-p50-ms")
		b.ReportMetric(float64(waits[pages-1].Microseconds())/1000, name+"-max-ms")
	}
	report("outcomes", paced(50, pages, func(int) bool {
		from := client.HistoryOptions{Cursor: strconv.FormatUint(uint64(paid[rand.IntN(count-20)].Slot), 10), OldestFirst: true, Limit: 20}
		page, err := n.c.History(b.Context(), chain, from)
		return err == nil && len(page.Outcomes) == 20
	}))
	report("submissions", paced(20, pages, func(int) bool {
		return !slices.ContainsFunc(paid[rand.IntN(count-20):][:20], func(o *client.Outcome) bool {
			_, err := n.c.Fetch(b.Context(), o.ID, o.Place, chain)
			return err != nil
		})
	}))
	time.Sleep(5 * time.Second) // until no node has a frame in memory
	report("single", paced(20, pages, func(int) bool {
		o := paid[rand.IntN(count)]
		_, err := n.c.Fetch(b.Context(), o.ID, o.Place, chain)
		return err == nil
	}))
}
