// Package observer runs a read-only copy of a chain as a process.
//
// The copy is an executor's replicator without a seat. Package uplink feeds it from gateways, and package api serves it. This
// package joins them, answers for the copy, and keeps its changes and some of its past states.
package observer

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/executor"
	"harborline.example/harborline/internal/executor/replica"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/executor/speculate"
	"harborline.example/harborline/internal/process/api"
	"harborline.example/harborline/internal/process/api/access"
	"harborline.example/harborline/internal/process/daemon"
	"harborline.example/harborline/internal/process/host"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/process/transport"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/tools/observer/changelog"
	"harborline.example/harborline/internal/tools/observer/uplink"
)

// learnEvery is how often a gateway is asked for the registry. Only so does an observer hear of a new era.
const learnEvery = 2 * time.Second

// ErrDiffers is why an observer stops if its results are not the chain's.
var ErrDiffers = errors.New("this observer's results differ from those that the chain's executors have signed")

var errChainLost = errors.New("a recovery has lost the chain's registration")

var errAgain = errors.New("the observer has to start again")

// serving is what only "observe" is told.
type serving struct {
	listen, admin string
	clientsFile   string
	clients       access.Settings // as they were at the start
	keptChanges   int64           // bytes
	keptStates    int
	// ready is called when the observer has caught up, each time that it has started.
	ready func(url string)
}

// serve runs until ctx ends or the observer has to stop. It starts again in a new era, and to redo slots.
func (s *serving) serve(ctx context.Context, c *subject) error {
	for {
		err := withRoom(ctx, c.log, func() error {
			if err := layout.SaveRegistry(c.dir, c.Network); err != nil {
				return err
			}
			return s.serveEra(ctx, c)
		})
		if !errors.Is(err, errAgain) {
			return err
		}
	}
}

func (s *serving) serveEra(ctx context.Context, c *subject) error {
	listener, err := net.Listen("tcp", s.listen)
	if err != nil {
		return fmt.Errorf("%w\nName another address with --listen", err)
	}
	defer listener.Close()
	s.listen = listener.Addr().String()
	calls, hangUp := context.WithCancel(ctx)
	defer hangUp()
	own, metrics := c.Network.Clone(), prometheus.NewRegistry()
	began := own.Clone()
	metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	d := newDesk(calls, c, own, changelog.Open(filepath.Join(c.dir, "changes"), s.keptChanges), metrics)
	defer d.changes.Close()
	h, err := d.start(metrics)
	if err != nil {
		return err
	}
	go host.KeepWithinMemory(calls)
	closeServers, err := s.startServers(listener, d, h, metrics)
	if err != nil {
		h.Do(func() { h.Stop(err) })
	}
	tended := make(chan struct{})
	go func() {
		defer close(tended)
		s.tend(calls, d, h)
	}()
	err = h.Wait(ctx)
	closeServers()
	hangUp()
	<-tended
	if err = conclude(ctx, c, began, err); errors.Is(err, errAgain) || disklog.IsFull(err) {
		if hangs := h.Close(); errors.Is(hangs, host.ErrWorkHangs) {
			return hangs
		}
	}
	return err
}

// start runs the desk's core.
func (d *desk) start(metrics prometheus.Registerer) (*host.Host, error) {
	cfg := transport.Config{Network: d.network, Self: executor.ObserverOf(d.ID), Log: d.log, Metrics: metrics}
	return host.StartAlone(cfg, layout.DataDir(d.dir), func(cfg node.Config) (_ node.Core, err error) {
		d.host = cfg.Env.(*host.Host)
		links := uplink.NewLinks(d.ctx, cfg, d.Chain, d.host.Post, d.hear)
		cfg.Env, cfg.Memory, cfg.CheckpointDir, cfg.Speculator = links, host.UsableMemory(), layout.CheckpointDir(d.dir), speculate.New()
		d.holdLog = links.Hold
		d.core, err = executor.StartObserver(cfg, d.program(), d.genesis, links.Sections, d)
		links.Core, d.askCore = d.core, func(question wire.Message) { d.core.Receive(deskSeat, question) }
		return d.core, err
	})
}

func (s *serving) startServers(listener net.Listener, d *desk, h *host.Host, metrics *prometheus.Registry) (stop func(), _ error) {
	cfg := api.Config{
		Network: d.network, Do: h.Do, Post: h.Post, Clients: s.clients, Memory: host.UsableMemory(), Log: d.log, Metrics: metrics,
	}
	if s.clientsFile != "" {
		cfg.ReadKeys = s.readKeys
		if keys, err := s.readKeys(); err == nil { // a new era must not bring revoked ones back
			cfg.Clients.Keys = keys
		}
	}
	server, err := api.NewObserverServer(d, cfg)
	if err != nil {
		return func() {}, err
	}
	go func() { _ = server.Serve(listener) }() // it ends when it is closed
	if s.admin == "" {
		return func() { server.Close() }, nil
	}
	admin, err := net.Listen("tcp", s.admin)
	if err != nil {
		return func() { server.Close() }, fmt.Errorf("--admin: %w", err)
	}
	adminServer := daemon.AdminServer(admin.Addr(), metrics, func() bool { return d.behind() == nil })
	go func() { _ = adminServer.Serve(admin) }()
	return func() { server.Close(); adminServer.Close() }, nil
}

// tend does all that happens by the clock.
func (s *serving) tend(ctx context.Context, d *desk, h *host.Host) {
	states, saved := statesOf(d.subject, d.network), d.network.Clone()
	readiness, learning := time.Tick(50*time.Millisecond), time.Tick(learnEvery)
	for {
		select {
		case <-ctx.Done():
			return
		case <-readiness:
			if d.behind() == nil {
				readiness = nil
				s.ready(s.url())
			}
		case <-learning:
			asking, cancel := context.WithTimeout(ctx, 5*learnEvery)
			if err := d.Learn(asking); errors.Is(err, wire.ErrNewerRules) {
				h.Do(func() { h.Stop(err) })
			} else if errors.Is(err, wire.ErrUnwitnessed) {
				d.log.Error("the network has begun an era that must be given by hand: put its "+wire.RegistryFile+
					" beside the genesis file, and start this observer again", "error", err)
			}
			cancel()
			if known := d.Network.Clone(); known.Era() != d.network.Era() {
				h.Do(func() { h.Stop(&wire.NewEraError{Network: known}) })
			} else if known.Newer(saved) && layout.SaveRegistry(d.dir, known) == nil {
				saved = known
				h.Do(func() { d.network.Adopt(known) }) // a core that is stuck learns of a checkpoint only so
			}
			if err := states.tend(s.keptStates); err != nil {
				d.log.Warn("a state could not be kept for replays", "error", err)
			}
		}
	}
}

func (s *serving) url() string {
	if s.clients.TLSCertificate != "" {
		return "https://" + s.listen
	}
	return "http://" + s.listen
}

// conclude acts on the reason for which a core has stopped. A difference is none if the chain has had to redo slots meanwhile.
func conclude(ctx context.Context, c *subject, began *wire.Network, reason error) error {
	differs := errors.Is(reason, executor.ErrOutvoted) || errors.Is(reason, resolve.ErrDiverged) || errors.Is(reason, resolve.ErrUnrepeatable)
	if differs {
		ctx, cancel := context.WithTimeout(ctx, learnEvery)
		defer cancel()
		_ = c.Learn(ctx) // without an answer, the difference stands
	}
	switch {
	case reason == nil:
		return nil
	case !c.isRegisteredAsIn(began):
		return fmt.Errorf("%w\nIf %s is registered anew, delete %s and start the observer again", errChainLost, c.Name, c.dir)
	case c.Network.Era() != began.Era():
		c.log.Info("the admins have begun a new era; starting again in it", "era", c.Network.Era())
		return errAgain
	case len(c.Network.Redos(c.ID, 0)) != len(began.Redos(c.ID, 0)):
		return errAgain
	case differs:
		return fmt.Errorf("%w\nCheck that it runs the very program that they do. Then delete %s, and start it again.\nThe difference: %s",
			ErrDiffers, c.dir, strings.TrimSuffix(reason.Error(), "; "+replica.DivergedAdvice))
	}
	return reason
}

// subject is the chain that is observed or replayed, with its program and its folder.
type subject struct {
	*uplink.Chain
	dir      string
	versions []*app.Application
	genesis  func() ([]byte, error)
	log      *slog.Logger
}

// isRegisteredAsIn is false once a later era lacks the chain, even if another has taken its name or its number.
func (c *subject) isRegisteredAsIn(earlier *wire.Network) bool {
	id, found := c.Network.ChainNamed(c.Name)
	return found && id == c.ID && c.Network.Registered(id) == earlier.Registered(id)
}

func (c *subject) program() (machines []app.Machine) {
	for _, version := range c.versions {
		machines = append(machines, version)
	}
	return machines
}

func (c *subject) origin(n *wire.Network) (replica.Origin, error) {
	return replica.OriginOf(n, c.ID, c.program(), c.genesis)
}

// copies is the folder for states that are being sent or replayed. Each start empties it.
func (c *subject) copies() string { return filepath.Join(c.dir, "copies") }

// folders is as much of a core's configuration as reading its files takes.
func (c *subject) folders(n *wire.Network) node.Config {
	return node.Config{
		Network: n, Self: executor.ObserverOf(c.ID), FS: vfs.Default, Dir: layout.DataDir(c.dir), CheckpointDir: layout.CheckpointDir(c.dir),
		Memory: host.UsableMemory(), Log: c.log,
	}
}
