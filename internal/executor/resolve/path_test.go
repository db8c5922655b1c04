package resolve_test

import (
	"math"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/apps"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/executor/checkpoint"
	"harborline.example/harborline/internal/executor/history"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/executor/state"
	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/bench/traffic"
	"harborline.example/harborline/internal/testing/sim"
)

// path takes one chain's sections through all that an executor does with them, but for checking their signatures.
type path struct {
	tb      testing.TB
	network *wire.Network
	config  resolve.Config
	source  *traffic.Generator
	planned uint64
	mail    map[wire.Slot][]wire.Report // the other chains' verdicts, and this one's

	chain *resolve.Chain
	state *state.State
	tree  *state.Tree
	key   []byte
	frame []byte
	spent map[string]time.Duration // by stage

	series  *checkpoint.Series
	store   *history.Store
	next    checkpoint.Checkpoint
	unsaved history.Run
}

func newPath(tb testing.TB, source *traffic.Generator, id wire.ChainID) *path {
	entry := source.Chains()[id-1]
	application, err := apps.Named(entry.App)
	require.NoError(tb, err)
	data, err := source.Genesis(id)
	require.NoError(tb, err)
	writes, err := resolve.Genesis(application, id, data)
	require.NoError(tb, err)
	table := state.NewTable()
	table.Apply(changesOf(writes))
	p := &path{
		tb: tb, source: source, mail: map[wire.Slot][]wire.Report{}, state: state.New(table, 0), tree: state.Build(table),
		config: resolve.Config{
			Chain: id, App: application, Params: wire.DefaultParams(), Contended: entry.Contended,
			Limits: resolve.DefaultLimits(),
		},
	}
	p.chain, p.spent = resolve.New(p.config), map[string]time.Duration{}
	shape := sim.SmallShape
	shape.Chains = len(source.Chains())
	p.network = sim.NewNetwork(shape)
	dir := tb.TempDir()
	p.series, err = checkpoint.New(vfs.Default, dir+"/chain", sig.Hash{}, history.Mark{})
	require.NoError(tb, err)
	log, err := disklog.Open(vfs.Default, dir+"/log", disklog.Options{})
	require.NoError(tb, err)
	p.store, err = history.Open(vfs.Default, dir+"/index", log, sig.Hash{})
	require.NoError(tb, err)
	tb.Cleanup(func() { require.NoError(tb, p.store.Close()) })
	return p
}

func changesOf(writes []resolve.Write) state.Changes {
	size := 0
	for _, w := range writes {
		size += len(w.Key) + len(w.Value) + 4
	}
	changes := make(state.Changes, 0, size)
	for _, w := range writes {
		changes = changes.Add([]byte(w.Key), w.Value)
	}
	return changes
}

func trafficTime(slot wire.Slot) wire.Time { return wire.Time(1e15 + slot*trafficSlotMicros) }

// section makes the chain's next entries, and posts the verdicts that the other chains will give on them.
func (p *path) section(slot wire.Slot, calls int) (section []byte) {
	for ; calls > 0; p.planned++ {
		plan := p.source.Plan(p.planned)
		plan.Lane = 1
		for i, leg := range plan.Legs {
			if leg.Chain != p.config.Chain {
				continue
			}
			var s wire.Submission
			require.NoError(p.tb, codec.Decode(p.source.Sign(plan, p.network.ID, trafficTime(slot), trafficTime(slot)+30e6), &s))
			section, calls = s.AppendEntry(section, i), calls-1
			p.postVerdicts(slot, plan, &s.Header)
		}
	}
	return section
}

func (p *path) postVerdicts(slot wire.Slot, plan *traffic.Plan, h *wire.Header) {
	for _, chain := range h.Chains() {
		v, due := wire.Verdict{ID: h.ID(), Place: wire.Place{Slot: slot}, Chains: h.Chains()}, slot+reportDelay
		if chain == plan.Culprit {
			v.Reason = wire.Reason{Cause: wire.Failed, Name: plan.FailureCode}
		}
		if chain == h.Decider {
			due += reportDelay
		}
		if chain != p.config.Chain {
			p.mail[due] = append(p.mail[due], wire.Report{Chain: chain, Verdicts: []wire.Verdict{v}})
		}
	}
}

// Read implements resolve.Store.
func (p *path) Read(key string) ([]byte, error) {
	p.key = append(p.key[:0], key...)
	return p.state.Read(p.key)
}

// Prefetch implements resolve.Prefetcher.
func (p *path) Prefetch(keys [][]byte) { p.state.Prefetch(keys) }

func (p *path) check(section []byte) []resolve.Entry {
	p.frame = append(p.frame[:0], section...) // as a link would, which brings it into the cache
	decoded := wire.Entries(p.frame)
	entries := make([]resolve.Entry, len(decoded))
	for i := range decoded {
		e := &decoded[i]
		if err := e.Check(p.network, p.config.Chain); err != nil {
			p.tb.Fatal(err)
		}
		entries[i] = resolve.Entry{ID: e.Header.ID(), Entry: e, Call: p.config.App.DecodeCallWithin(e.Leg.Method, e.Leg.Args, math.MaxInt)}
	}
	return entries
}

// lap adds the time since the last lap to a stage.
func (p *path) lap(stage string, since time.Time) time.Time {
	now := time.Now()
	p.spent[stage] += now.Sub(since)
	return now
}

func (p *path) step(slot wire.Slot, section []byte) {
	batches := []resolve.Batch{{Entries: p.check(section)}}
	at := time.Now()
	out, err := p.chain.Run(p, resolve.Input{Slot: slot, Time: trafficTime(slot), Reports: p.mail[slot], Batches: batches})
	if err != nil {
		p.tb.Fatal(err)
	}
	at = p.lap("calls", at)
	p.chain.Seal()
	if out.Report != nil {
		p.mail[slot+reportDelay] = append(p.mail[slot+reportDelay], *out.Report)
	}
	at = p.lap("seal", at)
	changes := changesOf(out.Writes)
	require.NoError(p.tb, p.state.Apply(uint64(slot), changes))
	at = p.lap("apply", at)
	require.NoError(p.tb, p.tree.Apply(changes))
	at = p.lap("tree", at)
	record := history.NewRecord(p.next.End, proof.RootOf(p.tree.Root(), out.Digest), out.SlotOutcomes())
	p.lap("record", at)
	p.next.End = history.Mark{SlotRoot: record.SlotRoot, Time: out.Time}
	p.next.Changes, p.next.IDs = append(p.next.Changes, changes), append(p.next.IDs, out.NewIDs...)
	p.unsaved.Records = append(p.unsaved.Records, record)
}

func (p *path) save() {
	at := time.Now()
	p.unsaved.Until, p.next.Head.Chain = p.next.End, p.chain.Snapshot()
	p.lap("snapshot", at)
	_, err := p.store.Add(p.unsaved)
	require.NoError(p.tb, err)
	p.series, _, err = p.series.Save(&p.next, false)
	require.NoError(p.tb, err)
	p.next, p.unsaved = checkpoint.Checkpoint{End: p.next.End}, history.Run{After: p.next.End}
}

func cpuTime(tb testing.TB) int64 {
	var own syscall.Rusage
	require.NoError(tb, syscall.Getrusage(syscall.RUSAGE_SELF, &own))
	return own.Utime.Nano() + own.Stime.Nano()
}

// BenchmarkPath times a call from its section to its checkpoint, with half a million users on four chains, or for
// "orders" with two million on one exchange. Give it a count, such as -benchtime 100000x, since making the traffic takes
// longer than running it. It also gives the time by the clock of each stage that follows the order of the slots.
func BenchmarkPath(b *testing.B) {
	mixed, orders := peakTraffic(), peakTraffic()
	mixed.Users, mixed.Cards, mixed.Payments, mixed.Points = 500_000, 1, 1, 1
	mixed.SizeMedian, mixed.SizeP99 = 1550, 8200
	orders.Users, orders.Cards, orders.Payments, orders.Points = 2_000_000, 0, 0, 0
	orders.BundleShare, orders.SizeMedian, orders.SizeP99 = 0, 280, 700
	for _, c := range []struct {
		name              string
		traffic           traffic.Config
		chain             wire.ChainID
		perSlot, saveEach int
	}{
		{"quiet", mixed, 4, 3, 600}, {"busy", mixed, 2, 100, 100}, {"cards", mixed, 3, 100, 100},
		{"exchange", mixed, 1, 2000, 25}, {"orders", orders, 1, 2000, 25}, {"rush", rushTraffic(), 1, 700, 70},
	} {
		b.Run(c.name, func(b *testing.B) {
			source, err := traffic.New(c.traffic)
			require.NoError(b, err)
			p, sections := newPath(b, source, c.chain), make([][]byte, (b.N+c.perSlot-1)/c.perSlot)
			for i := range sections {
				sections[i] = p.section(wire.Slot(i+1), c.perSlot)
			}
			runtime.GC()
			b.ReportAllocs()
			b.ResetTimer()
			start := cpuTime(b)
			for i, section := range sections {
				if p.step(wire.Slot(i+1), section); (i+1)%c.saveEach == 0 {
					p.save()
				}
			}
			b.ReportMetric(float64(cpuTime(b)-start)/float64(b.N), "cpu-ns/op")
			for stage, spent := range p.spent {
				b.ReportMetric(float64(spent)/float64(b.N), stage+"-ns/op")
			}
			b.ReportMetric(float64(p.chain.Stats().Runs)/float64(b.N), "runs/op")
			b.StopTimer()
			b.Log("root", p.next.End.Root)
		})
	}
}
