package run

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/base/metric"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
)

// logMigrationEvery is the time between two lines about a migration's progress.
const logMigrationEvery = 10 * time.Second

// migrationWatch tells operators of a migration, during which the chain serves no calls. A migration advances by slots, so
// the watch also keeps an idle network at full pace.
type migrationWatch struct {
	cfg                 node.Config
	step, visited, left prometheus.Gauge

	progress wire.Migration
	loggedAt time.Time
	hurryAt  wire.Slot // when the sequencers must be asked again
}

func newMigrationWatch(cfg node.Config) migrationWatch {
	family := metric.Of(cfg.Metrics, "executor")
	return migrationWatch{
		cfg:     cfg,
		step:    family.Gauge("migration_step", "The running step of a migration, from 1, or 0 if there is none."),
		visited: family.Gauge("migration_visited_entries", "Entries that this step has visited."),
		left:    family.Gauge("migration_left_entries", "Entries that this step has yet to visit."),
	}
}

// observe takes the progress after a slot.
func (w *migrationWatch) observe(progress wire.Migration, slot wire.Slot) {
	if !progress.Active() && !w.progress.Active() {
		return
	}
	if now := w.cfg.Now(); !progress.Active() {
		w.cfg.Log.Info("the migration has ended", "since_slot", w.progress.Since, "slot", slot)
	} else if !w.progress.Active() || now.Sub(w.loggedAt).Abs() >= logMigrationEvery {
		w.loggedAt = now
		w.cfg.Log.Info("the chain is migrating its state, and serves no calls meanwhile",
			"since_slot", progress.Since, "step", progress.Step, "visited", progress.Visited, "left", progress.Left)
	}
	if progress.Active() && slot >= w.hurryAt {
		w.hurryAt = slot + w.cfg.Network.Params.Deadline/2 // they hurry for a whole deadline
		w.cfg.Send(&wire.Hurry{}, w.cfg.Network.Sequencers().Nodes...)
	}
	w.progress = progress
	w.step.Set(float64(progress.Step))
	w.visited.Set(float64(progress.Visited))
	w.left.Set(float64(progress.Left))
}

// Migration is the chain's after the slot Ran. It can be asked for while the runner is Busy.
func (r *Runner) Migration() wire.Migration { return r.migration.progress }
