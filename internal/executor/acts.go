package executor

import (
	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/base/metric"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
)

// acts watches the registry for what the admins or the owner do to the chain.
type acts struct {
	cfg     node.Config
	redos   wire.Redos // as they were at the start
	changes uint32     // of the registry when it was last reviewed

	appointment *wire.Appointment
	appointed   prometheus.Gauge
}

func newActs(cfg node.Config) *acts {
	return &acts{
		cfg: cfg, redos: cfg.Network.Redos(cfg.Self.Chain, 0),
		appointed: metric.Of(cfg.Metrics, "executor").Gauge("owner_appointed", "1 while the admins have appointed another owner."),
	}
}

// review comes before any slot runs in a turn. It returns a *wire.RedoError if the executor must start again.
func (a *acts) review() error {
	n, chain := a.cfg.Network, a.cfg.Self.Chain
	if n.Registry().Changes == a.changes {
		return nil
	}
	a.changes = n.Registry().Changes
	if len(n.Redos(chain, 0)) != len(a.redos) {
		return &wire.RedoError{Network: n.Clone()}
	}
	was := a.appointment
	if a.appointment = n.Appointed(chain); a.appointment == nil {
		a.appointed.Set(0)
	} else if was == nil || *was != *a.appointment {
		a.appointed.Set(1)
		a.cfg.Log.Warn(`the admins have appointed another owner of this chain; its owner can "harborline chain object"`,
			"account", a.appointment.Owner, "from", a.appointment.From.Text())
	}
	return nil
}
