package consensus

import (
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

// A block may name the next leader. Close together, it names the first in turn that is not skipped. Far apart, each move of the lead
// costs a hop, so the lead lasts: it goes to the lowest seat among those with the least blame, and stays there. Only speed depends on
// who leads. A nullified view returns to leaders in turn, so a dead leader costs one view.
//
// A leader that fails costs half a second, while passing it over costs little. So a member is blamed on little evidence. Blame fades as
// others are blamed, not with time: a liar that waits gains nothing, and one that gets others blamed along with it soon has more than
// any of them.
//
// Voters refuse a block that names a leader and leaves out what has waited too long (omissions.go), or that names a member whom they have
// deposed. They never refuse to let the lead pass in turn, so the log goes on whomever they blame.

const (
	// A run of views may fall slackTrips round trips behind its pace.
	slackTrips = 3
	// Each incident adds fullBlame to its likeliest cause, and takes a quarter from all.
	fullBlame = 1 << 16
	// forgiveAfter a time without any incident, the lead returns to the first seat.
	forgiveAfter = 10 * time.Minute
	settling     = 2 * time.Second
)

type tenure struct {
	members  [wire.MaxMembers]record
	blamedAt time.Time
	since    time.Time     // this node signs, and finds the others far
	leader   uint8         // of the last view that was notarized
	behind   time.Duration // how much longer than due its run has taken
	// passedOver counts this node's turns in a row that a block has given to another.
	passedOver int
}

// record is what speaks against a member as a lasting leader.
type record struct {
	blame   int
	deposed bool // it has been slow, has voted twice, or has failed twice
	// overruled counts the blocks since its last incident that named it and were notarized, though this node had refused them.
	overruled wire.View
	// exposedUntil is when the proof that it has voted for two blocks stops counting.
	exposedUntil time.Time
	// backed is the last view in which it voted for a block. One that lacks a few slots casts only other votes.
	backed wire.View
}

func (t *tenure) exposed(member uint8, now time.Time) bool {
	return now.Before(t.members[member].exposedUntil)
}

func (t *tenure) incident(now time.Time, member uint8) {
	for i := range t.members {
		t.members[i].blame -= t.members[i].blame / 4
	}
	m := &t.members[member]
	m.deposed, m.blame, m.overruled, t.blamedAt = m.deposed || m.blame > 0, m.blame+fullBlame, 0, now
}

func (t *tenure) depose(now time.Time, member uint8) {
	t.incident(now, member)
	t.members[member].deposed = true
}

// led notes that a leader's block was notarized, and by how much it missed its pace.
func (t *tenure) led(member uint8, late, reach time.Duration, now time.Time) {
	if member != t.leader {
		t.leader, t.behind = member, 0
	}
	if t.behind = max(t.behind+late, 0); t.behind > slackTrips*reach {
		t.depose(now, member)
		t.behind = 0
	}
	if now.Sub(t.blamedAt) > forgiveAfter {
		for i := range t.members {
			t.members[i].blame, t.members[i].deposed = 0, false
		}
		t.blamedAt = now
	}
}

// keepsPace allows a block a quarter more than its pause, two round trips for a depth of views, and one for work that is new.
func (p *pacemaker) keepsPace(view wire.View, r *round, parent *candidate) time.Time {
	reach := p.leaders.reach
	at := latest(parent.seen.Add(max(max(r.pause, p.interval())*5/4, 2*reach/time.Duration(p.depth()))), p.urgentSince.Add(reach))
	// It has waited for the view before to end. After a failed one, those who saw votes spent on it cast none ahead, whatever this node saw.
	if p.wary() || parent.state.View+1 != view || (p.lastNullified != 0 && view <= p.lastNullified+p.depth()+1) {
		at = latest(at, p.entered.Add(reach))
	}
	return at
}

// deposed holds for at most f members, those with the most blame, so that a spell of bad links leaves some who may last.
func (p *pacemaker) deposed(member uint8) bool {
	all, worse := p.tenure.members[:p.committee.Size()], 0
	if !all[member].deposed {
		return false
	}
	for i := range all {
		if all[i].deposed && all[i].blame > all[member].blame {
			worse++
		}
	}
	return worse < p.committee.Absent
}

// noteOverruled takes a view that was notarized. A voter that alone holds a leader to be slow is likely slow itself, and gives in.
// So does a leader that the others keep naming, since they have restarted and forgotten its blame.
func (p *pacemaker) noteOverruled(r *round) {
	if seat, _ := r.proposal.Block.Body.Next.Named(); r.check == refused {
		m := &p.tenure.members[seat]
		if m.overruled++; m.overruled >= p.depth() {
			m.deposed, m.blame, m.overruled = false, 0, 0
		}
	}
}

// judges reports whether views that fail or are slow count against their leaders. They do not while nodes start, or find out their distance.
func (p *pacemaker) judges(now time.Time) bool {
	return p.mode == far && now.Sub(p.tenure.since) > settling
}

func (p *pacemaker) leaderAfter(parent *candidate, view wire.View) uint8 {
	if parent.block != nil && parent.block.Header.View+1 == view {
		if seat, named := parent.block.Body.Next.Named(); named {
			return seat
		}
	}
	return p.leaders.of(view)
}

// noteTurn takes each slot.
func (p *pacemaker) noteTurn(c, parent *candidate) {
	if view, self := c.block.Header.View, p.cfg.Self.Index; p.mode == far || p.leaderAfter(parent, view) == self {
		p.tenure.passedOver = 0
	} else if p.leaders.of(view) == self {
		p.tenure.passedOver++
	}
}

// PassedOver reports whether this node is leaving, or the others have given its last two turns away, as too slow to lead.
func (e *Engine) PassedOver() bool {
	return e.pace.tenure.passedOver >= 2 || e.pace.leaders.members[e.cfg.Self.Index].leaves(e.cfg.Now())
}

// successor chooses who leads after this node's block in a view.
func (p *pacemaker) successor(view wire.View) uint8 {
	now, self := p.cfg.Now(), p.cfg.Self.Index
	if p.mode != far {
		return p.leaders.of(p.firstLed(view+1, now))
	}
	chosen, found := p.leaders.of(view+1), false
	// Only one that has just stepped in, or may not last, passes the lead to a higher seat, so two that disagree do not pass it back and forth.
	seats := self + 1
	if !p.mayLast(self, now) || (p.leaders.of(view) == self && p.tenure.leader != self) {
		seats = uint8(p.committee.Size())
	}
	for seat := range seats {
		if p.mayLast(seat, now) && (!found || p.tenure.members[seat].blame < p.tenure.members[chosen].blame) {
			chosen, found = seat, true
		}
	}
	return chosen
}

func (p *pacemaker) mayLast(member uint8, now time.Time) bool {
	if p.leaders.members[member].leaves(now) {
		return false
	} else if member == p.cfg.Self.Index {
		return !p.deposed(member)
	}
	return !p.deposed(member) && !p.tenure.exposed(member, now) && p.entered.Sub(p.leaders.members[member].spokeAt) < p.leaders.leastTimeout() &&
		p.tenure.members[member].backed+2*p.depth() >= p.view
}

// accepts reports whether a block in a view may name a member. Close together, the lead may pass over only those who may be skipped.
func (p *pacemaker) accepts(view wire.View, named uint8) bool {
	if reach := p.leaders.reach; reach == 0 || 4*reach > p.cfg.Network.Params.SlotInterval() {
		return !p.deposed(named)
	}
	size := p.committee.Size()
	return (int(named)+size-int(p.leaders.of(view+1)))%size <= p.committee.Absent
}
