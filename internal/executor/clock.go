package executor

import (
	"time"

	"harborline.example/harborline/internal/wire"
)

const (
	// staleAfter is the age past which a slot is history: nobody is still waiting to hear of it unasked.
	staleAfter = 5 * time.Second
	// probeEvery is the least pause between probes.
	probeEvery = time.Second
)

// logClock gives a slot's age by the log's time, whatever the local clock is set to.
//
// The offset between the two is the least that any proven slot has seemed to be old when it came. A slot that seems
// old may be history, or the local clock may have jumped ahead. A probe tells which: it asks the sequencers for
// their newest slots, and starts the offset afresh once a correct one must be among those that answered.
type logClock struct {
	offset time.Duration
	known  bool // a probe has been answered
	// started is when the executor did, until it has run a slot that came about later.
	started time.Time

	probedAt time.Time
	answered wire.MemberSet
	least    time.Duration // among the probe's answers
}

// local is when a slot came about, by the local clock.
func (c *logClock) local(t wire.Time) time.Time { return t.Std().Add(c.offset) }

func (e *executor) age(t wire.Time) time.Duration { return e.Now().Sub(e.clock.local(t)) }

func (e *executor) stale(t wire.Time) bool { return e.age(t) > staleAfter }

// behind reports whether the newest slot that has run, or the next to run, is stale.
func (e *executor) behind() bool {
	if len(e.queue) > 0 {
		return e.stale(e.queue[0].Time)
	}
	return e.stale(e.time)
}

// replaying reports whether every slot that has run is from before the start.
func (e *executor) replaying() bool {
	c := &e.clock
	if !c.started.IsZero() && !c.local(e.time).Before(c.started) {
		c.started = time.Time{}
	}
	return !c.started.IsZero()
}

// noteTime takes the time of a proven slot that has just come.
func (e *executor) noteTime(t wire.Time) {
	c, seeming := &e.clock, e.Now().Sub(t.Std())
	c.offset, c.least = min(c.offset, seeming), min(c.least, seeming)
}

func (e *executor) probe() {
	c := &e.clock
	if e.Now().Sub(c.probedAt).Abs() >= probeEvery {
		c.probedAt, c.answered, c.least = e.Now(), wire.MemberSet{}, e.Now().Sub(e.follower.Time().Std())
		ask := &wire.AskSlice{Topic: e.Self.Chain, Changes: wire.NoAmendments}
		e.Send(ask, e.Network.Sequencers().Nodes...)
	}
}

func (e *executor) hearNewest(from wire.NodeID, p *wire.ProvenSlice) {
	c, sequencers := &e.clock, e.Network.Sequencers()
	if from.Role != wire.RoleSequencer || c.answered.Has(from.Index) {
		return
	}
	// A slot that is hardly newer than the newest so far is not worth checking, since it is not used.
	if e.Now().Sub(p.Header.Time.Std()) < c.least-hintLateness/16 {
		if p.Verify(e.Network) != nil {
			return
		}
		e.noteTime(p.Header.Time)
	}
	if c.answered.Add(from.Index); c.answered.Count() > sequencers.Size()-sequencers.Quorum {
		c.offset, c.known = c.least, true
		e.advance()
	}
}
