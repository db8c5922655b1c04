package consensus

import (
	"time"

	"harborline.example/harborline/internal/base/timing"
	"harborline.example/harborline/internal/protocol/wire"
)

// What is proposed on a hint holds up every vote until its proof comes. So a gateway or a chain whose proof was late is doubted: its
// work then needs its proofs first. The doubt doubles with each relapse, so false hints cost the others a share of their time that
// shrinks. Liars who take turns put all hints in doubt in the same way, so that their number does not matter.
//
// Any sequencer's word is enough, since a proof could be late with only the voters that a quorum needs. A sequencer that
// lies can so take the gain of hints away, and no more.
type doubts struct {
	of   map[wire.Hinter]timing.Doubt
	all  timing.Doubt
	last wire.Hinter // to fall into doubt
}

func (d *doubts) miss(from wire.Hinter, now time.Time) {
	if d.of == nil {
		d.of, d.last = map[wire.Hinter]timing.Doubt{}, from
	}
	if d.of[from].Covers(now) {
		return
	}
	if d.of[from] = d.of[from].Relapse(now); from != d.last && !d.all.Covers(now) {
		d.all = d.all.Relapse(now)
	}
	d.last = from
}

// knownAt reports whether the last doubt of a hinter covers a moment.
func (d *doubts) knownAt(from wire.Hinter, moment time.Time) bool { return d.of[from].Covers(moment) }

// proofTime is how long a proof may take after its hint was proposed.
func (p *pacemaker) proofTime() time.Duration { return p.interval()*3/2 + 2*p.leaders.reach }

// TakesHint reports whether this node may propose what has no proof yet. Close together, a report's second signature comes with its first.
func (e *Engine) TakesHint(from wire.Hinter, came time.Time) bool {
	p, now := &e.pace, e.cfg.Now()
	return p.mode.hints && (from.Chain == 0 || p.mode == far) && !p.wary() && !p.doubts.knownAt(from, now) && !p.doubts.all.Covers(now) &&
		now.Sub(came) < p.proofTime()
}

// Now is the node's present moment.
func (e *Engine) Now() time.Time { return e.cfg.Now() }
