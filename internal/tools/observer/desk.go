package observer

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/types/known/timestamppb"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/metric"
	"harborline.example/harborline/internal/executor"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/gateway/ask"
	"harborline.example/harborline/internal/process/host"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/tools/observer/changelog"
	pb "harborline.example/harborline/proto/harborline/v1"
)

const (
	// maxLag is the age, by this machine's clock, past which an observer's newest slot is too old to answer for the present.
	maxLag = 5 * time.Second
	// keptSlices are at hand for reads of recent slots.
	keptSlices = 1024
)

// desk answers for an observer's core. It is an api.Observer and an executor.Audience.
type desk struct {
	*subject
	ctx     context.Context // ends with the core
	network *wire.Network   // the core's
	redos   wire.Redos      // under which it runs
	host    *host.Host
	core    executor.Observer
	askCore func(question wire.Message)
	holdLog func(held bool)
	changes *changelog.Log
	entries app.Entries
	form    form
	lag     prometheus.Gauge

	head atomic.Pointer[head] // nil until a slot has been reached

	waits atomic.Bool // for room on the disk

	// Only events use these.
	unwritten []func() error                // to the changes, in order
	withheld  *head                         // until those are written
	slices    [keptSlices]*wire.ProvenSlice // by slot, in a ring
	questions

	copying sync.Mutex
	copies  *ask.Budget[string]
}

// head is the newest slot that the observer has run, knows the header of, and has the executors' signatures for.
type head struct {
	wire.FinalHeader
	root    wire.SlotRoot // the last change of it
	encoded func() []byte
	passed  chan struct{} // is closed when there is a newer one
}

func newDesk(ctx context.Context, c *subject, own *wire.Network, changes *changelog.Log, metrics prometheus.Registerer) *desk {
	entries := app.EntriesOf(c.versions...)
	return &desk{
		subject: c, ctx: ctx, network: own, redos: own.Redos(c.ID, 0), changes: changes, entries: entries, form: formOf(entries),
		lag:       metric.Of(metrics, "observer").Gauge("lag_seconds", "The age of the newest slot when the observer could first answer for it."),
		questions: newQuestions(), copies: ask.NewBudget[string](maxCopies),
	}
}

// Reached implements executor.Audience.
func (d *desk) Reached(p *wire.ProvenSlice, root wire.SlotRoot) {
	next := &head{FinalHeader: wire.FinalHeader{Header: p.Header, Finality: p.Finality}, root: root, passed: make(chan struct{})}
	next.encoded = sync.OnceValue(func() []byte { return codec.Encode(&next.FinalHeader) })
	d.slices[p.Header.Slot%keptSlices] = &wire.ProvenSlice{Header: p.Header}
	if len(d.unwritten) > 0 {
		d.withheld = next // a feed would find a gap below it
	} else {
		d.advance(next)
	}
}

func (d *desk) advance(next *head) {
	if last := d.head.Swap(next); last != nil {
		close(last.passed)
	}
	d.lag.Set(time.Since(next.Header.Time.Std()).Seconds())
	d.wake(next)
}

// behind returns the refusal of all that asks about the present, or nil.
func (d *desk) behind() *refusal.Error {
	h := d.head.Load()
	if d.waits.Load() && (h == nil || time.Since(h.Header.Time.Std()) > maxLag) {
		return errNoRoom
	} else if h == nil {
		return refusal.New(refusal.Unavailable, "the observer is starting").After(time.Second)
	} else if age := time.Since(h.Header.Time.Std()); age > maxLag {
		return refusal.New(refusal.Unavailable, "the observer is behind: by its clock, the newest slot that it has run and executors have signed is %v old",
			age.Round(time.Second)).After(time.Second)
	}
	return nil
}

// Check implements api.Observer.
func (d *desk) Check(chain wire.ChainID) *refusal.Error {
	if chain != d.ID {
		return refusal.New(refusal.UnknownChain, "this observer has only the chain %s", d.Name)
	}
	return nil
}

// FinalHeader implements api.Observer.
func (d *desk) FinalHeader() []byte {
	if h := d.head.Load(); h != nil {
		return h.encoded()
	}
	return nil
}

// Confirm implements api.Observer.
func (d *desk) Confirm(no *refusal.Error, _ func() bool, done func(*refusal.Error)) gateway.Cancel {
	if behind := d.behind(); behind != nil {
		no = behind
	}
	done(no)
	return ask.NothingToCancel
}

// CatchUp implements api.Observer.
func (d *desk) CatchUp(done func(*refusal.Error)) gateway.Cancel { return d.Confirm(nil, nil, done) }

// Position implements api.Observer.
func (d *desk) Position() *pb.PositionResponse {
	shown := &pb.PositionResponse{NetworkId: d.network.ID.String(), Chain: d.Name, Current: d.behind() == nil}
	d.host.Do(func() {
		shown.AgreedSlot, shown.HistorySinceSlot = uint64(d.core.Agreed()), uint64(d.core.HistorySince())
	})
	if h := d.head.Load(); h != nil {
		shown.Slot, shown.Time = uint64(h.Header.Slot), timestamppb.New(h.Header.Time.Std())
	}
	for id := wire.ChainID(1); d.network.HasChain(id); id++ {
		shown.Chains = append(shown.Chains, d.network.Chain(id).Name)
	}
	for _, redo := range d.redos {
		shown.Redos = append(shown.Redos, &pb.PositionResponse_Redo{FromSlot: uint64(redo.From), ThroughSlot: uint64(redo.Through)})
	}
	return shown
}
