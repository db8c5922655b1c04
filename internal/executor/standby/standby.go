// Package standby lets the replicas beyond a chain's quorum save the work that the others have done.
//
// A quorum of primaries checks every signature, and answers gateways and sequencers. A standby at rest still codes
// every section, runs every call and computes every root, but late and in bulk. It takes the primaries' word for the
// signatures, and sends no results or reports. It takes over, and then works as a primary does, when that word is
// late or when another node misses a primary's answer. Nothing here can change a result, only when it is known.
package standby

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/metric"
	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/timing"
	"harborline.example/harborline/internal/wire"
)

const (
	// A standby at rest takes over once one primary's word for a section is wordTimeout later than another's. They may
	// hold it back for vouchLatest. It goes to rest only if they are within wordInTime, which is less, so that a primary
	// that is nearly too slow does not make it flap.
	wordTimeout, wordInTime = 250 * time.Millisecond, 150 * time.Millisecond
	// Primaries that lag alike are waited for, since a third replica would not bring their answers sooner. But nobody
	// vouches for a section with a malformed entry, so that wait ends after silenceTimeout.
	silenceTimeout = time.Second
	// relapse is how soon after going to rest a takeover counts as the same trouble.
	relapse = 150 * time.Millisecond
	// With a peer further away than nearby, the first answers to reach a gateway may be the standby's, so it never
	// rests.
	nearby = 5 * time.Millisecond
)

// service is the least time that a takeover lasts. It doubles with each relapse: a primary that vouches and does not
// answer can be found out only by resting.
var service = timing.Backoff{Least: 100 * time.Millisecond, Most: 32 * time.Second}

// State is one replica's part in this, whether its seat is a primary's or a standby's.
type State struct {
	cfg node.Config
	words
	reports reportWatch

	resting    bool
	restedAt   time.Time
	serveUntil time.Time
	relapses   int
	// watched shows a standby whether the primaries keep up. At rest it is the oldest section that waits for them, and
	// otherwise one that the standby has checked.
	watched watched

	atRest    prometheus.Gauge
	takeovers *prometheus.CounterVec
}

type watched struct {
	root    sig.Hash
	since   time.Time // zero if no section is watched
	unheard time.Time // the last turn at which no primary had vouched for it
}

func watch(root sig.Hash, now time.Time) watched {
	if root == (sig.Hash{}) {
		return watched{}
	}
	return watched{root, now, now}
}

// New returns the state of a replica that has just started. A standby serves until it has seen the primaries at work.
func New(cfg node.Config) *State {
	family := metric.Of(cfg.Metrics, "executor")
	d := &State{
		cfg: cfg, words: words{cfg: cfg}, reports: reportWatch{params: cfg.Network.Params},
		atRest:    family.Gauge("resting", "1 while this replica is a standby that leaves the answers to its peers."),
		takeovers: family.CounterBy("caller", "takeovers", "Times that this standby stopped resting, since a primary was late."),
	}
	d.takeovers.WithLabelValues("self")
	return d
}

// Resting reports whether the replica leaves checks, results and reports to its peers.
func (d *State) Resting() bool { return d.resting }

// Checked is told of each section in which this replica has itself found every entry well formed.
//
// A primary that is catching up checks the newest sections long before it can answer for them. It keeps its word back,
// or the standby would go to rest too soon.
func (d *State) Checked(root sig.Hash, entries int) {
	if !d.peers().Standby(d.cfg.Self.Index) {
		if !d.reports.overtaken(d.cfg.Network.Params.Heartbeat) {
			d.note(root, entries)
		}
	} else if d.watched.since.IsZero() && !d.resting {
		d.watched = watch(root, d.cfg.Now())
	}
}

// TakeOver ends the rest. The caller is a role, or "self".
func (d *State) TakeOver(caller string) {
	if !d.resting {
		return
	}
	now := d.cfg.Now()
	if now.Sub(d.restedAt) < relapse {
		d.relapses++
	} else {
		d.relapses = 0
	}
	d.resting, d.serveUntil = false, now.Add(service.Pause(d.relapses))
	d.watched = watched{}
	d.atRest.Set(0)
	d.takeovers.WithLabelValues(caller).Inc()
}

// Review decides whether to rest in this turn.
func (d *State) Review(now time.Time) {
	if !d.peers().Standby(d.cfg.Self.Index) { // the committee may have changed
		d.TakeOver("self")
		return
	}
	w := &d.watched
	if w.since.IsZero() {
		return
	}
	if d.count(w.root) == 0 && now.Sub(w.since) < silenceTimeout {
		w.unheard = now
	}
	switch skew := now.Sub(w.unheard); {
	case d.resting:
		if !d.Vouched(w.root) && skew >= wordTimeout {
			d.TakeOver("self")
		}
	case skew > wordInTime:
		*w = watched{}
	case d.Vouched(w.root):
		*w = watched{}
		if !now.Before(d.serveUntil) && d.peersAreNear() {
			d.resting, d.restedAt = true, now
			d.atRest.Set(1)
		}
	}
}

// EndTurn sends a primary's word, and its call for the standbys, if they are due. unvouched is the root of the oldest
// section that waits for the primaries' word, or zero.
func (d *State) EndTurn(now time.Time, unvouched sig.Hash) (deadline time.Time) {
	if d.resting && unvouched != d.watched.root {
		d.watched = watch(unvouched, now)
	}
	if d.resting && !d.watched.since.IsZero() {
		deadline = d.watched.unheard.Add(wordTimeout)
	}
	if timing.Due(d.reports.due(), now) {
		d.reports.called = now
		d.cfg.Send(&wire.TakeOver{}, d.standbys...)
	}
	return timing.Earliest(d.tell(now), d.reports.due(), deadline)
}

// Reported is told of each report that this replica sends as soon as its slot has run.
func (d *State) Reported(slot wire.Slot) {
	if !d.peers().Standby(d.cfg.Self.Index) {
		d.reports.sent(slot, d.cfg.Now())
	}
}

// Delivered takes the reports of a delivered slice, and by how much slots are stretched.
func (d *State) Delivered(reports []wire.Report, stretch time.Duration) {
	d.reports.stretch, d.reports.heard = stretch, d.cfg.Now()
	for i := range reports {
		if reports[i].Chain == d.cfg.Self.Chain {
			d.reports.admitted(reports[i].Slot, d.cfg.Now())
		}
	}
}

func (d *State) peersAreNear() bool {
	for _, peer := range d.peers().Nodes {
		if peer != d.cfg.Self && d.cfg.RoundTrip(peer) > nearby {
			return false
		}
	}
	return true
}
