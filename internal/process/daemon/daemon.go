// Package daemon puts a node together from its folder: the role's core, the host that runs it, and its servers.
//
// It holds the folder's lock for as long as the node runs, so no key signs from two processes on one disk. It also
// keeps the folder's registry up to date, and once that has retired the node's key, ends the node and erases the key.
package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/base/system"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/process/host"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/process/transport"
	"harborline.example/harborline/internal/protocol/wire"
)

// errAgain ends a run that another must follow: with the folder's next key, in a new era, to redo slots, or to join the log again.
var errAgain = errors.New("the node has to start again")

// Run runs the node in a folder until ctx ends, the node has to stop, or its key is replaced.
func Run(ctx context.Context, dir string, log *slog.Logger, metrics *prometheus.Registry, roles Roles) error {
	if err := system.CheckNodes(); err != nil {
		return err
	}
	folder, err := open(ctx, dir, log)
	if errors.Is(err, context.Canceled) {
		return nil
	} else if err != nil {
		return err
	}
	defer folder.Close()
	folder.Network = folder.Network.RunBy(wire.Program{Follows: folder.Self.Role == wire.RoleExecutor})
	if err := folder.Network.Known(); err != nil {
		return err
	}
	log = log.With("node", folder.Name())
	if folder.Warning != nil {
		log.Warn("the node's old key may still be on its disk", "error", folder.Warning)
	}
	if err := layout.MarkWhole(dir, false); err != nil { // anything may have happened to the disk or the archive meanwhile
		return err
	}

	ended := make(chan struct{})
	defer close(ended)
	self, watch := folder.Self, newSeatWatch(folder, log)
	var role Role
	if folder.Settings.Shared {
		self, watch.lodgers = node.SharedSelf, newLodgers(folder, roles, log)
		role = watch.lodgers.role()
		defer watch.lodgers.close()
	} else if role, err = prepare(ctx, ended, folder, roles, log); errors.Is(err, context.Canceled) {
		return nil
	} else if err != nil {
		return err
	}
	listener, err := listen(folder, "listen", folder.Settings.Listen)
	if err != nil {
		return err
	}
	atStart := *folder
	atStart.Network = folder.Network.Clone()
	h, err := host.Start(transport.Config{
		Network: folder.Network, Self: self, Key: folder.Key, Zone: folder.Settings.Zone, Listener: listener, Log: log, Metrics: metrics,
	}, layout.DataDir(dir), role.Start)
	if errors.Is(err, wire.ErrNewEra) {
		return conclude(folder, log, err)
	} else if err != nil {
		return err
	}
	h.Govern(role.LeastProcs)
	watch.attach(h)
	host.PreferTurns(startingTurn)
	ctx, stop := context.WithCancel(ctx)
	retired := make(chan error, 1)
	go func() {
		defer stop()
		retired <- watch.run(ctx)
	}()
	observeNode(metrics, folder)
	if watch.lodgers == nil {
		observeReadiness(metrics, h.Ready)
	}
	servers, err := startServers(folder, role, h, watch.lodgers, log, metrics)
	defer servers.close()
	if err != nil {
		h.Do(func() { h.Stop(err) })
	}
	announcing, stopAnnouncing := context.WithCancel(ctx)
	defer stopAnnouncing()
	go func() {
		if announce(announcing, watch.ready, role, log); self.Role != wire.RoleGateway {
			keepWholeMark(announcing, dir, h, watch.ready, log)
		}
	}()
	go watchOverruns(announcing, &atStart, h, log)
	drained, forgetDrain := servers.afterDrain(ctx)
	err = h.Wait(drained)
	forgetDrain()
	stop()
	reason := watch.excuse(ctx, cmp.Or(err, <-retired))
	if err = conclude(folder, log, reason); !errors.Is(err, errAgain) {
		return err
	}
	if err := h.Close(); errors.Is(err, host.ErrWorkHangs) { // after any other error, the next run recovers as after a crash
		return errors.Join(reason, err)
	}
	return errAgain
}

// prepare gives an executor's or another node's role all that its folder has for it. ended is closed after its core.
func prepare(ctx context.Context, ended <-chan struct{}, folder *layout.Folder, roles Roles, log *slog.Logger) (Role, error) {
	role, err := roles(folder, log)
	if err == nil {
		role.Start, err = withArchive(ctx, folder, log, role.Start)
	}
	role.Start = withLoopWatch(ended, withSettings(folder.Settings, newWatchdog(ended, log), role.Start))
	return role, err
}

// conclude acts on the reason for which a run has ended.
func conclude(folder *layout.Folder, log *slog.Logger, reason error) error {
	if errors.Is(reason, node.ErrStartAgain) {
		return errAgain
	}
	if redo, ok := errors.AsType[*wire.RedoError](reason); ok {
		if err := layout.SaveRegistry(folder.Dir, redo.Network); err != nil {
			return errors.Join(reason, err)
		}
		return errAgain
	}
	if era, ok := errors.AsType[*wire.NewEraError](reason); ok {
		if err := layout.SaveRegistry(folder.Dir, era.Network); err != nil {
			return fmt.Errorf("writing the registry of a new era: %w", err)
		}
		if _, seated := era.Network.Seat(folder.Key.Public()); seated || !era.Network.EverListed(folder.Key.Public()) {
			log.Info("the admins have begun a new era; starting again in it", "era", era.Network.Era())
			return errAgain
		}
		reason = wire.ErrRetired
	}
	if !errors.Is(reason, wire.ErrRetired) {
		return reason
	}
	if !folder.HasNextKey() {
		return errors.Join(reason, layout.EraseKey(folder.Dir))
	}
	log.Info("this node's key has been replaced; going on with its next key")
	return errAgain
}

// startingTurn is longer than any other process's, so that a node that is catching up delays none that wakes.
const startingTurn = 20 * time.Millisecond

// announce waits until the node is ready. It logs the one line of a node's life in which nothing goes wrong.
func announce(ctx context.Context, ready func() bool, role Role, log *slog.Logger) {
	for tick := time.Tick(200 * time.Millisecond); !ready(); {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
	}
	host.PreferTurns(role.Turn)
	log.Info("the node is ready")
}
