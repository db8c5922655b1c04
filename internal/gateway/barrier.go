package gateway

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/wire"
)

// The pause after which a round that lacks answers is followed by another.
const leastRoundPause, mostRoundPause = 40 * time.Millisecond, 400 * time.Millisecond

var errNoSequencers = refusal.New(refusal.Unavailable, "too few sequencers answer to show which slot is the newest").
	After(2 * retrySoon)

// round is one AskTip, sent after each of its reads began.
type round struct {
	request uint64
	epoch   wire.Epoch
	sent    time.Time
	reads   []*read
	heard   wire.MemberSet
	views   []wire.View // ascending
}

// barrier holds final reads until our newest slot is known to be no older than any that was final when they began.
//
// A slot is final once a quorum voted to finalize it or a descendant. Any other quorum shares an honest member with
// that one, whose answer is at or past the slot's view. So a quorum of answers at or below our own newest view
// leaves no room for a final slot that we lack. That holds within one committee, so a round counts only if it
// began, and ends, in the epoch of our newest slot.
type barrier struct {
	*Gateway
	waiting  []*read  // for the next round
	rounds   []*round // oldest first; none older than requestLife
	request  uint64
	started  time.Time
	tries    int
	toQuorum delay
	next     alarm
	retry    alarm
}

func newBarrier(g *Gateway) *barrier {
	// A random start keeps the answers meant for an earlier process from counting.
	b := &barrier{Gateway: g, request: g.cfg.Rand().Uint64() >> 1}
	b.next, b.retry = alarm{env: g.cfg.Env, event: b.start}, alarm{env: g.cfg.Env, event: b.check}
	return b
}

// hold paces rounds at one a slot, which is what lets any number of reads share their cost.
func (b *barrier) hold(r *read) {
	if b.waiting = append(b.waiting, r); !b.next.isSet() {
		b.next.set(b.slotPause(b.started))
	}
}

// hurry starts the next round, if a read waits for it.
func (b *barrier) hurry() {
	if b.next.isSet() {
		b.next.ring()
	}
}

func (b *barrier) holdsReads() bool { return len(b.rounds) > 0 }

func (b *barrier) start() {
	b.request, b.started = b.request+1, b.cfg.Now()
	b.rounds = append(b.rounds, &round{request: b.request, epoch: b.net.Epoch(), sent: b.started, reads: b.waiting})
	b.waiting = nil
	b.cfg.Send(&wire.AskTip{Request: b.request}, b.net.Sequencers().Nodes...)
	b.retry.set(b.pause())
}

func (b *barrier) pause() time.Duration {
	return b.toQuorum.patience(b.tries, leastRoundPause, mostRoundPause)
}

// check gives up on old rounds and follows up the others. A later round serves for all earlier ones.
func (b *barrier) check() {
	now := b.cfg.Now()
	for len(b.rounds) > 0 && now.Sub(b.rounds[0].sent) >= requestLife {
		for _, r := range b.rounds[0].reads {
			b.reads.finish(r, errNoSequencers)
		}
		b.rounds = slices.Delete(b.rounds, 0, 1)
	}
	if !slices.ContainsFunc(b.rounds, func(r *round) bool { return len(r.reads) > 0 }) {
		b.rounds = nil
		return
	}
	if now.Sub(b.started) >= b.pause() {
		b.tries++
		b.next.ring()
	}
	b.retry.set(b.pause() - now.Sub(b.started))
}

func (b *barrier) receive(from uint8, tip *wire.Tip) {
	if len(b.rounds) == 0 || tip.Request-b.rounds[0].request >= uint64(len(b.rounds)) {
		return
	}
	r := b.rounds[tip.Request-b.rounds[0].request]
	if !r.heard.Add(from) {
		return
	}
	at, _ := slices.BinarySearch(r.views, tip.View)
	r.views = slices.Insert(r.views, at, tip.View)
	if len(r.views) == b.net.Sequencers().Quorum {
		b.toQuorum.observe(b.cfg.Now().Sub(r.sent))
	}
	b.release()
	b.expectSlot()
}

func (b *barrier) release() {
	quorum, epoch := b.net.Sequencers().Quorum, b.net.Epoch()
	for last, r := range slices.Backward(b.rounds) {
		if len(r.views) < quorum || r.views[quorum-1] > b.newest.View || r.epoch != epoch ||
			b.newest.View.Epoch() != epoch {
			continue
		}
		for _, passed := range b.rounds[:last+1] {
			for _, read := range passed.reads {
				if read.passed != nil {
					read.passed()
				} else {
					b.reads.ask(read, &b.newest)
				}
			}
		}
		b.rounds, b.tries = slices.Delete(b.rounds, 0, last+1), 0
		b.courier.released()
		return
	}
}

func (b *barrier) awaitsSlot() bool {
	return len(b.rounds) > 0 && len(b.rounds[0].views) >= b.net.Sequencers().Quorum
}
