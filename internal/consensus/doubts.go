package consensus

import (
	"time"

	"harborline.example/harborline/internal/wire"
)

// A batch that is proposed on a hint holds up every vote until its certificate comes. So a gateway whose certificate was
// late is doubted: its batches then need their certificates first. The doubt doubles with each relapse, so false hints cost
// the other gateways a share of their time that shrinks.
//
// Any sequencer's word is enough, since a gateway could be late with only the voters that a quorum needs. A sequencer that
// lies can so take the gain of hints away, and no more.
const (
	leastDoubt, mostDoubt = 250 * time.Millisecond, 64 * time.Second
	// A doubt halves after forgiveDoubt times its length without a relapse.
	forgiveDoubt = 8
)

// doubts has each gateway's last doubt.
type doubts [wire.MaxMembers + 1]struct {
	until  time.Time
	length time.Duration
}

func (d *doubts) miss(gateway uint8, now time.Time) {
	if d.knownAt(gateway, now) {
		return
	}
	g := &d[gateway]
	for quiet := now.Sub(g.until); g.length >= leastDoubt && quiet >= forgiveDoubt*g.length; g.length /= 2 {
		quiet -= forgiveDoubt * g.length
	}
	g.length = min(max(2*g.length, leastDoubt), mostDoubt)
	g.until = now.Add(g.length)
}

// knownAt reports whether a gateway's last doubt covers a moment.
func (d *doubts) knownAt(gateway uint8, moment time.Time) bool {
	left := d[gateway].until.Sub(moment)
	return left > 0 && left <= d[gateway].length
}

// proofTime is how long a certificate may take after its batch was proposed.
func (p *pacemaker) proofTime() time.Duration { return p.interval()*3/2 + 2*p.leaders.reach }

// TakesHint reports whether this node may propose a batch that was announced at a moment, without its certificate. Far
// apart, the receipts reach a leader no later than the voters, so a hint would only hold up the blocks after it.
func (e *Engine) TakesHint(gateway uint8, announced time.Time) bool {
	p, now := &e.pace, e.cfg.Now()
	return !p.wide() && !p.thrifty() && !p.wary() && !p.doubts.knownAt(gateway, now) && now.Sub(announced) < p.proofTime()
}
