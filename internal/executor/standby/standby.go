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
	// wordTimeout is how long a standby at rest lets a section wait for the primaries' word. They may hold it back
	// for vouchLatest. It goes to rest only once a word has come within wordInTime, which is less, so that a primary
	// that is nearly too slow does not make it flap.
	wordTimeout, wordInTime = 250 * time.Millisecond, 150 * time.Millisecond
	// relapse is how soon after going to rest a takeover counts as the same trouble.
	relapse = 150 * time.Millisecond
	// With a peer further away than nearby, the first answers to reach a gateway may be the standby's, so it never
	// rests.
	nearby = 5 * time.Millisecond
)

// service is the least time that a takeover lasts. It doubles with each relapse: a primary that vouches and does not
// answer can be found out only by resting.
var service = timing.Backoff{Least: 100 * time.Millisecond, Most: 32 * time.Second}

// Duty is one replica's part in this, whether its seat is a primary's or a standby's.
type Duty struct {
	cfg node.Config
	words
	reports reportWatch

	resting    bool
	restedAt   time.Time
	serveUntil time.Time
	relapses   int
	// sample is a section that a serving standby has checked, by which it sees whether the primaries keep up.
	sample    sig.Hash
	sampledAt time.Time

	atRest    prometheus.Gauge
	takeovers prometheus.Counter
}

// New returns the duty of a replica that has just started. A standby serves until it has seen the primaries at work.
func New(cfg node.Config) *Duty {
	family := metric.Of(cfg.Metrics, "executor")
	return &Duty{
		cfg: cfg, words: words{cfg: cfg},
		atRest:    family.Gauge("resting", "1 while this replica is a standby that leaves the answers to its peers."),
		takeovers: family.Counter("takeovers", "Times that this standby stopped resting, since a primary was late."),
	}
}

// Resting reports whether the replica leaves checks, results and reports to its peers.
func (d *Duty) Resting() bool { return d.resting }

// Checked is told of each section in which this replica has itself found every entry well formed.
func (d *Duty) Checked(root sig.Hash, entries int) {
	if !d.peers().Standby(d.cfg.Self.Index) {
		d.note(root, entries)
	} else if d.sampledAt.IsZero() {
		d.sample, d.sampledAt = root, d.cfg.Now()
	}
}

// TakeOver ends the rest.
func (d *Duty) TakeOver() {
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
	d.atRest.Set(0)
	d.takeovers.Inc()
}

// Review decides whether to rest in this turn. waitsSince is when the oldest section came that lacks the primaries'
// word, or zero.
func (d *Duty) Review(now, waitsSince time.Time) {
	switch {
	case d.resting:
		if timing.Due(wordDue(waitsSince), now) || !d.peers().Standby(d.cfg.Self.Index) {
			d.TakeOver()
		}
	case d.sampledAt.IsZero():
	case now.Sub(d.sampledAt) > wordInTime:
		d.sampledAt = time.Time{}
	case d.Vouched(d.sample):
		d.sampledAt = time.Time{}
		if !now.Before(d.serveUntil) && d.peersAreNear() {
			d.resting, d.restedAt = true, now
			d.atRest.Set(1)
		}
	}
}

// EndTurn sends a primary's word, and its call for the standbys, if they are due. waitsSince is as in Review.
func (d *Duty) EndTurn(now, waitsSince time.Time) (deadline time.Time) {
	if timing.Due(d.reports.due(), now) {
		d.reports.called = true
		d.cfg.Send(&wire.TakeOver{}, d.standbys...)
	}
	return timing.Earliest(d.tell(now), d.reports.due(), wordDue(waitsSince))
}

// Reported is told of each report that this replica sends as soon as its slot has run.
func (d *Duty) Reported(slot wire.Slot) {
	if !d.peers().Standby(d.cfg.Self.Index) {
		d.reports.sent(slot, d.cfg.Now())
	}
}

// Delivered takes the reports of a delivered slice.
func (d *Duty) Delivered(reports []wire.Report) {
	for i := range reports {
		if reports[i].Chain == d.cfg.Self.Chain {
			d.reports.admitted(reports[i].Slot, d.cfg.Now())
		}
	}
}

func wordDue(waitsSince time.Time) time.Time {
	if waitsSince.IsZero() {
		return waitsSince
	}
	return waitsSince.Add(wordTimeout)
}

func (d *Duty) peersAreNear() bool {
	for _, peer := range d.peers().Nodes {
		if peer != d.cfg.Self && d.cfg.RoundTrip(peer) > nearby {
			return false
		}
	}
	return true
}
