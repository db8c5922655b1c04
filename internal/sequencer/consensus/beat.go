package consensus

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

// The sequencers own the pace. They work out the beat, which is the time between trains, and tell their followers.
//
// Much of every node's work is paid once a train, whatever the train holds. A light load can afford a short beat, which
// ledger.Load gives. Once machines are so crowded that a train takes longer than a beat, a longer one costs a bundle little,
// and relieves them. It does nothing for slow links, disks or hosts, so only the delays of crowded machines count.
const (
	// A sequencer's wish follows the last wishTrains or so.
	wishTrains = 8
	// Wishes are whole steps, so that sequencers agree and gateways keep to one grid.
	stepsPerInterval = 4
	// The last reports on a thrifty train come after about finalsPerReport times as long as it takes to be final. The next block waits for them.
	finalsPerReport = 3
	// mostSlack is about the shares of a beat under load, so that one beat's reports can change the kind of train.
	mostSlack = 64
)

type crowding struct {
	// balance is by how many the reports from crowded machines have outnumbered the others since the last train.
	balance int
	// slack is by how many the reports of executors with time to run ahead have lately outnumbered the others, within mostSlack.
	slack  int
	needed time.Duration
	lag    lag
	wishes [wire.MaxMembers]time.Duration // in each member's last block
	agreed time.Duration                  // their median, which liars cannot move
}

// hear counts reports and not machines, so that a few crowded ones cannot slow all others by the chains that they share.
func (c *crowding) hear(e *wire.Evidence) {
	for i := range e.Warrants {
		w := &e.Warrants[i]
		reports := len(w.Covers) - len(w.Absent)
		c.balance += signed(w.Crowded, reports)
		c.slack = min(max(c.slack+signed(w.Slack, reports), -mostSlack), mostSlack)
	}
}

func signed(positive bool, n int) int {
	if positive {
		return n
	}
	return -n
}

// SignsAhead reports whether executors should now sign the outcomes of the bundles that a branch ends. Under load, each wakes
// once for that, as the train's vote begins.
func (e *Engine) SignsAhead(branch []Backed) bool {
	m := e.pace.mode
	return m.ahead && (!m.paced || len(branch) == 0 || !branch[len(branch)-1].More)
}

// committed takes each slot.
func (p *pacemaker) committed(c, parent *candidate) {
	p.load.Observe(c.block, p.cfg.Network.Params)
	p.settleMode() // with the beat, which followers are told now
	p.timeTrain(c, parent)
	p.trains.bundles.ObserveFinal(parent.state, c.block)
	p.crowding.lag.observe(c.block, p.beat(), p.mode.paced && p.mode != far, p.cfg.Network.Params)
	if len(c.block.Body.Batches) == 0 && (parent.train.More || c.train.More) {
		return
	}
	var took time.Duration
	if p.mode != far && (p.crowding.balance > 0 || p.cfg.Crowded()) {
		if took = p.cfg.Now().Sub(c.seen) - 2*p.leaders.reach; !p.mode.ahead {
			took *= finalsPerReport
		}
		took = min(max(took, 0), wire.MaxStretch*p.cfg.Network.Params.SlotInterval()) // a wish has no sign
	}
	p.crowding.needed += (took - p.crowding.needed) / wishTrains
	p.crowding.balance = min(max(p.crowding.balance, -1), 1) // a train without reports says nothing new
}

// wish is the interval that this node thinks the machines need.
func (p *pacemaker) wish() time.Duration {
	return p.crowding.needed.Round(p.cfg.Network.Params.SlotInterval() / stepsPerInterval)
}

// hearWish takes a leader's proposal.
func (p *pacemaker) hearWish(leader uint8, proposal *wire.Proposal) {
	c, wish := &p.crowding, time.Duration(proposal.IntervalMicros)*time.Microsecond
	if wish = min(wish, wire.MaxStretch*p.cfg.Network.Params.SlotInterval()); c.wishes[leader] != wish {
		c.wishes[leader] = wish
		c.agreed = slices.Sorted(slices.Values(c.wishes[:p.committee.Size()]))[p.committee.Size()/2]
	}
	p.metrics.interval.Set(p.interval().Seconds())
}

// interval is the time between trains under load.
func (p *pacemaker) interval() time.Duration {
	return max(p.crowding.agreed, p.cfg.Network.Params.SlotInterval())
}

// beat is the time between trains. It is under the interval while the load is light.
func (p *pacemaker) beat() time.Duration {
	if p.mode == far {
		return p.interval()
	}
	return p.load.Beat(p.interval(), p.cfg.Network.Params)
}

// Pace is what followers are told.
func (e *Engine) Pace() (pace wire.Pace) {
	p, now := &e.pace, e.cfg.Now()
	beat, lag := p.crowding.lag.tell(p.beat(), p.cfg.Network.Params)
	if beat != p.cfg.Network.Params.SlotInterval() {
		pace.BeatMicros = uint32(beat.Microseconds())
	}
	pace.LagMicros, pace.Thrifty = uint32(lag.Microseconds()), !p.mode.hints
	for member := range uint8(p.committee.Size()) {
		if p.skips(member, now) {
			pace.Skipped.Add(member)
		}
	}
	return pace
}
