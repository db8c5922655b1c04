package consensus

import (
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

// What is proposed on a hint holds up every vote until its proof comes. So a gateway or a chain whose proof was late is doubted: its
// work then needs its proofs first. The doubt doubles with each relapse, so false hints cost the others a share of their time that
// shrinks. Liars who take turns put all hints in doubt in the same way, so that their number does not matter.
//
// Any sequencer's word is enough, since a proof could be late with only the voters that a quorum needs. A sequencer that
// lies can so take the gain of hints away, and no more.
const (
	leastDoubt, mostDoubt = 250 * time.Millisecond, 64 * time.Second
	// A doubt halves after forgiveDoubt times its length without a relapse.
	forgiveDoubt = 8
)

type doubts struct {
	of   map[wire.Hinter]doubt
	all  doubt
	last wire.Hinter // to fall into doubt
}

type doubt struct {
	until  time.Time
	length time.Duration
}

func (d *doubts) miss(from wire.Hinter, now time.Time) {
	if d.of == nil {
		d.of, d.last = map[wire.Hinter]doubt{}, from
	}
	if d.of[from].covers(now) {
		return
	}
	if d.of[from] = d.of[from].relapse(now); from != d.last && !d.all.covers(now) {
		d.all = d.all.relapse(now)
	}
	d.last = from
}

func (d doubt) relapse(now time.Time) doubt {
	for quiet := now.Sub(d.until); d.length >= leastDoubt && quiet >= forgiveDoubt*d.length; d.length /= 2 {
		quiet -= forgiveDoubt * d.length
	}
	length := min(max(2*d.length, leastDoubt), mostDoubt)
	return doubt{now.Add(length), length}
}

func (d doubt) covers(moment time.Time) bool {
	left := d.until.Sub(moment)
	return left > 0 && left <= d.length
}

// knownAt reports whether the last doubt of a hinter covers a moment.
func (d *doubts) knownAt(from wire.Hinter, moment time.Time) bool { return d.of[from].covers(moment) }

// proofTime is how long a proof may take after its hint was proposed.
func (p *pacemaker) proofTime() time.Duration { return p.interval()*3/2 + 2*p.leaders.reach }

// TakesHint reports whether this node may propose what has no proof yet. Close together, a report's second signature comes with its first.
func (e *Engine) TakesHint(from wire.Hinter, came time.Time) bool {
	p, now := &e.pace, e.cfg.Now()
	return (from.Chain == 0 || p.wide()) && !p.thrifty() && !p.wary() && !p.doubts.knownAt(from, now) && !p.doubts.all.covers(now) &&
		now.Sub(came) < p.proofTime()
}

// Now is the node's present moment.
func (e *Engine) Now() time.Time { return e.cfg.Now() }
