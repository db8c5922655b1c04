package daemon

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/base/timing"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/executor/recovery"
	"harborline.example/harborline/internal/executor/run"
	"harborline.example/harborline/internal/process/cohost"
	"harborline.example/harborline/internal/process/host"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
)

// A seat that has stopped is started again after a pause, which grows unless it had run for steadyAfter.
var restartPause = timing.Backoff{Least: time.Second, Most: 30 * time.Second}

const steadyAfter = time.Minute

// With sharedProcs processors, a round goes on beside a chain that is slow or saves its state.
const sharedProcs = 2

// The seats share the memory for states evenly, but each has leastStateMemory.
const leastStateMemory = 32 << 20

// lodgers starts a shared executor's seats, and starts them again when they stop, as a supervisor does with processes.
type lodgers struct {
	folder *layout.Folder
	roles  Roles
	log    *slog.Logger
	host   *host.Host
	core   *cohost.Core
	ended  chan struct{} // has a token after a seat has stopped
	count  atomic.Int64  // of the chains that list the node

	mu    sync.Mutex
	seats map[wire.ChainID]*lodger
}

// lodger is a chain that lists the node's key.
type lodger struct {
	name    string
	metrics *prometheus.Registry // nil unless it runs
	stop    context.CancelFunc   // ends what its start has begun beside its core
	started time.Time

	failures int
	retryAt  time.Time
	forGood  bool
	told     string // the last failure that was logged
}

func newLodgers(folder *layout.Folder, roles Roles, log *slog.Logger) *lodgers {
	return &lodgers{folder: folder, roles: roles, log: log, ended: make(chan struct{}, 1), seats: map[wire.ChainID]*lodger{}}
}

func (l *lodgers) role() Role {
	return Role{LeastProcs: sharedProcs, Start: func(cfg node.Config) (_ node.Core, err error) {
		l.core, err = cohost.New(cfg)
		for _, seat := range cfg.Network.Seats(l.folder.Key.Public()) {
			if recovery.MayHaveState(cfg.FS, layout.SeatDataDir(l.folder.Dir, cfg.Network.Chain(seat.Chain).Name)) {
				l.core.Expect(seat.Chain)
			}
		}
		return l.core, err
	}}
}

// tend starts the seats that are due. The folder's file must have this registry, since a seat's data will rest on it.
func (l *lodgers) tend(ctx context.Context, known *wire.Network) {
	l.folder.Network.Adopt(known)
	l.host.Do(func() {}) // a turn, in which seats that have been replaced are stopped
	seats := known.Seats(l.folder.Key.Public())
	l.count.Store(int64(len(seats)))
	l.mu.Lock()
	maps.DeleteFunc(l.seats, func(chain wire.ChainID, s *lodger) bool {
		return s.metrics == nil && !slices.ContainsFunc(seats, func(id wire.NodeID) bool { return id.Chain == chain })
	})
	l.mu.Unlock()
	var guests []cohost.Guest
	for _, seat := range seats {
		l.mu.Lock()
		s := l.seats[seat.Chain]
		if s == nil {
			s = &lodger{name: known.Chain(seat.Chain).Name}
			l.seats[seat.Chain] = s
		}
		due := s.metrics == nil && !s.forGood && !time.Now().Before(s.retryAt)
		l.mu.Unlock()
		if due && ctx.Err() == nil {
			if guest, err := l.guestOf(ctx, known, seat, s); err != nil {
				guest.Ended(err)
			} else {
				guests = append(guests, guest)
			}
		}
	}
	// They begin together. Each would otherwise wait for a processor behind those that load, and a stopped log waits for the last.
	l.host.Do(func() {
		for _, guest := range guests {
			if !l.core.Add(guest) {
				guest.Ended(wire.ErrRetired)
			}
		}
	})
}

// guestOf prepares a seat's start. After an error the guest has only its Ended.
func (l *lodgers) guestOf(ctx context.Context, known *wire.Network, seat wire.NodeID, s *lodger) (cohost.Guest, error) {
	log, metrics := l.log.With("chain", s.name), prometheus.NewRegistry()
	ctx, stop := context.WithCancel(context.WithoutCancel(ctx))
	l.mu.Lock()
	s.metrics, s.stop, s.started = metrics, stop, time.Now()
	l.mu.Unlock()
	guest := cohost.Guest{Chain: seat.Chain, Ended: func(reason error) { l.note(s, log, reason) }}
	folder, err := l.folder.Seat(known.Clone(), seat)
	var role Role
	if err == nil {
		role, err = prepare(ctx, ctx.Done(), folder, l.roles, log)
	}
	if err != nil {
		return guest, err
	}
	all := run.StateMemory(node.Config{Memory: host.UsableMemory()})
	share := func() int { return max(all/int(max(l.count.Load(), 1)), leastStateMemory) }
	guest.Start = func(cfg node.Config) (node.Core, error) {
		cfg.Dir, cfg.Log, cfg.Metrics = folder.Data, log, metrics
		cfg.StateMemory, cfg.StateShare = share(), share
		return role.Start(cfg)
	}
	return guest, nil
}

// note takes the reason for which a seat has stopped, or could not start.
func (l *lodgers) note(s *lodger, log *slog.Logger, reason error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	s.stop()
	if s.metrics = nil; time.Since(s.started) > steadyAfter {
		s.failures, s.told = 0, ""
	}
	_, redo := errors.AsType[*wire.RedoError](reason)
	switch {
	case redo, errors.Is(reason, context.Canceled):
	case errors.Is(reason, wire.ErrRetired):
		log.Info("the chain has left this executor; its data here may be deleted")
	case ExitStatus(reason) == ExitForGood:
		s.forGood = true
		log.Error("the chain's executor has stopped until this process is started again; the other chains go on", "error", reason)
	default:
		if !errors.Is(reason, layout.ErrNoSeatFolder) {
			s.failures++
		}
		if s.retryAt = time.Now().Add(restartPause.Pause(s.failures - 1)); s.told != reason.Error() {
			s.told = reason.Error()
			log.Error("the chain's executor has stopped, and will be started again; the other chains go on", "error", reason)
		}
	}
	select {
	case l.ended <- struct{}{}:
	default:
	}
}

// close follows that of the host.
func (l *lodgers) close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range l.seats {
		if s.stop != nil {
			s.stop()
		}
	}
}

// allChains stands for a name.
const allChains = "*"

// readiness tells, by name, whether a chain that lists the node is ready in it.
func (l *lodgers) readiness(chain string) map[string]bool {
	all, n := map[string]bool{}, l.folder.Network.Clone()
	connected := l.host.Ready()
	l.host.Do(func() {
		for _, seat := range n.Seats(l.folder.Key.Public()) {
			if name := n.Chain(seat.Chain).Name; chain == allChains || chain == name {
				all[name] = connected && l.core.SeatReady(seat.Chain)
			}
		}
	})
	return all
}

// ready reports whether a chain is, or without a name whether all are.
func (l *lodgers) ready(chain string) bool {
	all := l.readiness(cmp.Or(chain, allChains))
	return len(all) > 0 && !slices.Contains(slices.Collect(maps.Values(all)), false)
}

// metricsOf returns a chain's. Those of allChains have its name as a label, and without a name there is only the node's readiness.
// Asking for a seat that does not run fails, as it would for a process, since alerts go by that.
func (l *lodgers) metricsOf(chain string) prometheus.Gatherer {
	own := prometheus.NewRegistry()
	if chain == "" {
		observeReadiness(own, func() bool { return l.ready("") })
		return own
	}
	runs := false
	for name, ready := range l.readiness(chain) {
		var labels prometheus.Labels
		if chain == allChains {
			labels = prometheus.Labels{"chain": name}
		}
		labelled := prometheus.WrapRegistererWith(labels, own)
		observeReadiness(labelled, func() bool { return ready })
		id, _ := l.folder.Network.ChainNamed(name)
		l.mu.Lock()
		if s := l.seats[id]; s != nil && s.metrics != nil {
			labelled.MustRegister(s.metrics)
			runs = true
		}
		l.mu.Unlock()
	}
	if !runs && chain != allChains {
		own.MustRegister(prometheus.CollectorFunc(func(to chan<- prometheus.Metric) {
			to <- prometheus.NewInvalidMetric(prometheus.NewDesc("seat", "A chain's executor.", nil, nil), errors.New("it does not run here"))
		}))
	}
	return own
}
