package query

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/base/timing"
	"harborline.example/harborline/internal/gateway/ask"
	"harborline.example/harborline/internal/protocol/wire"
)

// barrier finds out when the gateway has every slot that was final at some moment.
//
// A slot is final once a quorum voted to finalize it or a descendant. Any other quorum shares an honest member with
// that one, whose answer is at or past the slot's view. So a quorum of answers at or below a slot's view leaves no room
// for a later slot that was final before they were asked. That holds within one committee, so a round counts only if
// it began, and ends, in the epoch of the newest slot.
//
// For the same reason some answer is at or past the slot that the gateway had when it asked. If none is, the sequencers
// have been restored from a backup that lacks that slot, and the round does not pass.
type barrier struct {
	*base
	waiting []waiter // for the next round, which leaves with the reads
	rounds  []*round // oldest first
	asked   *ask.Table[uint64, *round]
	request uint64

	prompt   []waiter  // for a round of their own, which waits for no slot
	prompted time.Time // when the last such round began
}

// promptRounds is how many such rounds may begin in a slot's time, so that a flood of waiters costs the sequencers little.
const promptRounds = 4

// waiter is told of a view at or below the newest slot's. Any slot of the newest epoch that is not below that view is
// as new as all that were final when it began to wait. If too few sequencers answer, ok is false.
type waiter func(floor wire.View, ok bool)

// round is one AskTip, sent after each of its waiters began to wait.
type round struct {
	request uint64
	epoch   wire.Epoch
	had     wire.View // that of the newest slot, when it was sent
	waiters []waiter
	heard   wire.MemberSet
	views   []wire.View // ascending
}

func newBarrier(b *base) *barrier {
	// A random start keeps the answers meant for an earlier process from counting.
	s := &barrier{base: b, request: b.cfg.Rand().Uint64() >> 1}
	s.asked = ask.NewTable(ask.Policy[uint64, *round]{
		Send: s.send, Pause: b.pause(sequencerPause), GiveUp: s.giveUp, Life: questionLife,
	})
	return s
}

func (b *barrier) hold(w waiter) { b.waiting = append(b.waiting, w) }

// start begins a round if anyone waits for one.
func (b *barrier) start() {
	if len(b.waiting) > 0 {
		b.open(&round{waiters: b.waiting})
		b.waiting = nil
	}
}

// holdPromptly is hold for a waiter that has no question to send beside the round.
func (b *barrier) holdPromptly(w waiter) { b.prompt = append(b.prompt, w) }

func (b *barrier) nextPrompt() time.Time {
	if len(b.prompt) == 0 {
		return time.Time{}
	}
	now, gap := b.cfg.Now(), b.view.Interval/promptRounds
	if now.Sub(b.prompted).Abs() >= gap {
		return now
	}
	return b.prompted.Add(gap)
}

func (b *barrier) EndTurn(now time.Time) {
	if timing.Due(b.nextPrompt(), b.cfg.Now()) {
		b.open(&round{waiters: b.prompt})
		b.prompt, b.prompted = nil, now
	}
	b.asked.EndTurn(now)
}

func (b *barrier) Deadline() time.Time { return timing.Earliest(b.nextPrompt(), b.asked.Deadline()) }

func (b *barrier) open(r *round) {
	b.request++
	r.request, r.epoch, r.had = b.request, b.net.Epoch(), b.view.Header.View
	b.rounds = append(b.rounds, r)
	b.asked.Open(r.request, r, b.cfg.Now())
}

// send repeats only the newest round, since that serves for all earlier ones.
func (b *barrier) send(request uint64, r *round, try int) {
	tip, all := &wire.AskTip{Request: request}, b.net.Sequencers().Nodes
	switch {
	case try > 0 && request != b.request:
	case r.epoch != b.net.Epoch():
		b.open(new(round))
	default:
		b.cfg.Send(tip, slices.DeleteFunc(slices.Clone(all), func(id wire.NodeID) bool { return r.heard.Has(id.Index) })...)
	}
}

func (b *barrier) giveUp(_ uint64, r *round) {
	b.rounds = slices.DeleteFunc(b.rounds, func(other *round) bool { return other == r })
	for _, w := range r.waiters {
		w(0, false)
	}
}

func (b *barrier) receive(from uint8, tip *wire.Tip) {
	if r := b.asked.Get(tip.Request); r != nil && r.heard.Add(from) {
		at, _ := slices.BinarySearch(r.views, tip.View)
		r.views = slices.Insert(r.views, at, tip.View)
		b.release()
	}
}

// release ends the newest round that has passed, and all before it.
func (b *barrier) release() {
	quorum, epoch, newest := b.net.Sequencers().Quorum, b.net.Epoch(), b.view.Header.View
	passes := func(r *round) bool {
		return r.epoch == epoch && newest.Epoch() == epoch && len(r.views) >= quorum && r.views[quorum-1] <= newest &&
			r.views[len(r.views)-1] >= r.had
	}
	count := len(b.rounds)
	for count > 0 && !passes(b.rounds[count-1]) {
		count--
	}
	passed := b.rounds[:count]
	b.rounds = b.rounds[count:]
	for _, r := range passed {
		proof := r
		if !passes(r) {
			proof = passed[count-1]
		}
		b.asked.Close(r.request)
		for _, w := range r.waiters {
			w(proof.views[quorum-1], true)
		}
	}
	clear(passed)
}

func (b *barrier) awaitsSlot() bool {
	return slices.ContainsFunc(b.rounds, func(r *round) bool { return len(r.views) >= b.net.Sequencers().Quorum })
}
