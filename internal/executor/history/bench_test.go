package history

import (
	"encoding/binary"
	"flag"
	"math/rand/v2"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/protocol/wire"
)

var benchIDs = flag.Int("ids", 2_000_000, "how many outcomes BenchmarkStore stores")

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func quickID(n int) (id wire.ID) {
	random := rand.NewPCG(uint64(n), uint64(n)*0x9e3779b97f4a7c15)
	for at := 0; at < len(id); at += 8 {
		binary.BigEndian.PutUint64(id[at:], random.Uint64())
	}
	return id
}

// anyUser is one of so many that each has about 40 outcomes.
func anyUser() sig.PublicKey { return sig.PublicKey(quickID(-1 - rand.IntN(*benchIDs/20))) }

// BenchmarkStore saves a chain of 6,000 payments a second every three seconds, on a real disk. Run it with -benchtime 1x.
func BenchmarkStore(b *testing.B) {
	const perSlot, perSave, lookups = 96, 187, 2000
	dir := b.TempDir()
	open := func() *Store {
		log, err := disklog.Open(vfs.Default, dir+"/log", disklog.Options{})
		require.NoError(b, err)
		s, err := Open(vfs.Default, dir+"/index", log, sig.Hash{})
		require.NoError(b, err)
		return s
	}
	s, count, written := open(), 0, 0
	var end Mark
	var adding, merging time.Duration
	for count < *benchIDs {
		run := Run{After: end}
		for range perSave {
			outcomes, calls := make(wire.Outcomes, perSlot), make(wire.Calls, perSlot)
			for i := range outcomes {
				outcomes[i], count = wire.Outcome{ID: quickID(count), Place: wire.Place{Slot: end.Slot}}, count+1
				calls[i] = wire.Call{Signer: anyUser(), Method: "transfer"}
				outcomes[i].Events = []wire.Event{
					{Name: "transfer", Data: []byte(`{"to":"` + anyUser().String() + `","amount":30}`)},
				}
			}
			r := NewRecord(end, quickID(-count),
				wire.SlotOutcomes{Slot: end.Slot + 1, Time: end.Time + 1, Outcomes: outcomes, Calls: calls})
			run.Records, end = append(run.Records, r), Mark{r.SlotRoot, end.Time + 1}
		}
		run.Until = end
		began := cpuTime()
		bytes, err := s.Add(run)
		require.NoError(b, err)
		added := cpuTime()
		for s.MergeDue() {
			require.NoError(b, s.Merge())
		}
		adding, merging, written = adding+added-began, merging+cpuTime()-added, written+bytes
	}
	require.NoError(b, s.Close())
	began := time.Now()
	s = open()
	b.ReportMetric(time.Since(began).Seconds()*1e3, "open-ms")
	for unit, first := range map[string]int{"found-µs": 0, "absent-µs": count} {
		began = time.Now()
		for range lookups {
			v := s.View(Run{}, Disk)
			found, _, err := v.Find([]wire.ID{quickID(first + rand.IntN(count))})
			v.Close()
			require.NoError(b, err)
			require.Equal(b, first == 0, len(found) == 1)
		}
		b.ReportMetric(time.Since(began).Seconds()*1e6/lookups, unit)
	}
	began = time.Now()
	for range lookups {
		v := s.View(Run{}, Disk)
		_, data, err := v.Listing(wire.AskListing{
			Selection: wire.Selection{Account: anyUser(), Limit: wire.DefaultListed}, Newest: end.Slot,
		})
		v.Close()
		require.NoError(b, err)
		require.NotEmpty(b, data)
	}
	b.ReportMetric(time.Since(began).Seconds()*1e6/lookups, "listing-µs")
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/1e6, "heap-MB")
	b.ReportMetric(float64(len(s.state.tables)), "tables")
	b.ReportMetric(float64(adding)/float64(count), "add-ns/outcome")
	b.ReportMetric(float64(merging)/float64(count), "merge-ns/outcome")
	b.ReportMetric(float64(written)/float64(count), "log-B/outcome")
	require.NoError(b, s.Close())
}
