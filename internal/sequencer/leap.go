package sequencer

import (
	"errors"
	"math"
	"time"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/base/timing"
	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// leastLeap is the fewest slots that are worth a gap.
	leastLeap = 2 * pageSlots
	// leastNonceLeap is that for a node that was only down. It reads so many in about two seconds.
	leastNonceLeap = 64 * pageSlots
)

// basePause lies between two requests for a base, and grows with each round of the peers. An answer may have a page of the registry.
var basePause = timing.Backoff{Least: 250 * time.Millisecond, Most: 8 * time.Second}

// leaper takes a joining node to the present without the slots in between. One peer proves the registry and a recent page's base,
// so none is trusted. The node then fetches that page, and goes on after it once it is on disk, just as a start would.
//
// A node that was only down needs the slots in between if the log stands, since they show whether its disk is old. So it reads on
// meanwhile, and takes only a page with its nonce. While the log runs, every page after its start has that. If its next slot is given
// up, it leaps over any distance, and keeps the slots that it has (remnant.go).
type leaper struct {
	*history
	fetch *pageFetch

	asked   wire.NodeID // last
	askedAt time.Time
	inVain  int // requests since one brought anything
	owing   [wire.MaxMembers]bool
	seen    *page // what the fetch had at askedAt

	needsNonce bool      // the fetched page does
	searched   wire.Slot // the end of the last page that lacked it

	stoodAt wire.Slot // the node's last slot
	stood   int       // ticks there, while later ones were withheld
}

func newLeaper(h *history) *leaper {
	l := &leaper{history: h}
	l.fetch = h.newFetch(l.take)
	return l
}

func (l *leaper) take(p *page) {
	if !l.needsNonce || l.engine.JoinsBy(p.entries) {
		l.store.leap(p)
	} else {
		l.searched = p.state.Slot
	}
}

// underWay reports whether the slots that follow the node's last are no longer wanted.
func (l *leaper) underWay() bool { return (l.fetch.active() && !l.needsNonce) || l.store.leaping() }

// after is the first base that is worth having.
func (l *leaper) after() wire.Slot {
	reached := l.store.state.Slot
	if l.fetch.active() {
		reached = max(reached, l.fetch.page.base.Slot)
	}
	return max(reached+leastLeap, l.store.file.gap.get().to.before())
}

// wanted returns the first base and the last slot of a page to leap to, and whether that must have the node's nonce.
func (l *leaper) wanted() (after, until wire.Slot, needsNonce bool) {
	after, until = l.after(), l.engine.Skippable()
	if until < after+pageSlots && l.stuckAtLoss() {
		return max(l.store.file.pastLost(l.store.open.number()).before(), l.searched), math.MaxInt64, l.engine.Joining()
	}
	if far := l.store.state.Slot + leastNonceLeap; until < after+pageSlots && l.reported > far && l.engine.Joining() {
		return max(after, far, l.searched), math.MaxInt64, true
	}
	return after, until, false
}

// stuckAtLoss reports whether the operator has given up the next slot, and peers do not supply it. An earlier gap must close first,
// since a wider one would hide the pages after it, which may be the only copies.
func (l *leaper) stuckAtLoss() bool {
	return l.stood > 0 && l.stoodAt == l.store.state.Slot && l.store.file.givenUp(l.store.open.number()) && l.store.gapPages() == 0
}

// tick tells the operator if no peer supplies the next slot. That alone is no reason to leap: only that slot could show that the
// peers' log is another. See journal/bugs/down-during-lost-slots.md.
func (l *leaper) tick() {
	last := l.store.state.Slot
	if l.stood++; last != l.stoodAt || l.withheld <= last {
		l.stoodAt, l.stood = last, 0
	}
	if l.stood == missingTicks {
		l.cfg.Log.Warn(`no peer has supplied this node's next slot; still trying. If none has it, see "Lost slots" in docs/operate/recovery.md`,
			"slot", last+1)
	}
}

// ask is given a peer that is likely to be up. It goes on while a fetch stands still, since a liar may have named a page that only it has.
func (l *leaper) ask(peer wire.NodeID) {
	now := l.cfg.Now()
	after, until, _ := l.wanted()
	if until < after+pageSlots || l.store.leaping() ||
		now.Sub(l.askedAt).Abs() < basePause.Pause(l.inVain/l.cfg.Network.Sequencers().Size()) {
		return
	}
	if l.askedAt = now; l.seen != l.fetch.page && l.fetch.active() {
		l.seen = l.fetch.page
		return
	}
	if l.asked.Role == wire.RoleSequencer {
		peer = l.peerAfter(l.asked)
	}
	l.asked, l.owing[peer.Index], l.inVain = peer, true, l.inVain+1
	l.cfg.Send(&wire.AskBase{After: after, Until: until, Changes: l.cfg.Network.Registry().Changes}, peer)
}

func (l *leaper) serve(to wire.NodeID, ask *wire.AskBase) {
	full := pageOf(min(ask.Until, l.store.state.Slot) + 1)
	if full == 0 || (full-1).before() < ask.After {
		return
	}
	l.store.with(to, full.before(), func(p *page) {
		if n := l.cfg.Network; p != nil && p.entries[0].Block.Body.Base != (sig.Hash{}) {
			l.cfg.Send(&wire.Base{Registry: n.ProveTo(n.Era(), ask.Changes), State: codec.Encode(p.base), First: p.entries[0].FinalBlock}, to)
		}
	})
}

func (l *leaper) receive(from wire.NodeID, m *wire.Base) {
	if !l.owing[from.Index] {
		return
	}
	l.owing[from.Index] = false
	n, base := l.cfg.Network.Clone(), new(ledger.State)
	var err error
	l.cfg.LongWork(func() { err = verifyBase(n, m, base) }, func() {
		if n.Era() != l.cfg.Network.Era() { // a core lives in one era
			return
		}
		learnt := n.Newer(l.cfg.Network)
		l.cfg.Network.Adopt(n)
		switch after, until, needsNonce := l.wanted(); {
		case errors.Is(err, wire.ErrNewerRules):
			l.cfg.Stop(err)
		case err != nil && learnt: // the registry has further pages
			l.inVain, l.askedAt = 0, time.Time{}
			l.ask(from)
		case err != nil:
			l.metrics.refused.WithLabelValues("forged base").Inc()
		case base.Slot >= after && base.Slot+pageSlots <= until && !l.store.leaping():
			l.inVain, l.needsNonce = 0, needsNonce
			l.fetch.start(base, pageOf(base.Slot+1)+1)
		}
	})
}

// verifyBase teaches n the answer's registry, and decodes its state.
func verifyBase(n *wire.Network, m *wire.Base, base *ledger.State) error {
	if m.Registry != nil {
		if err := n.Learn(m.Registry); err != nil {
			return err
		}
	}
	if err := wire.DecodeUntrusted(m.State, base); err != nil {
		return err
	}
	return ledger.VerifyBase(n, base, &m.First)
}

// leapt follows the store to the end of the page that it has leapt to.
func (s *sequencer) leapt() {
	last, state := s.store.last, s.store.state
	if err := learn(s.cfg.Network, last, state); err != nil {
		s.cfg.Stop(err)
		return
	}
	s.cfg.Log.Info("going on from a recent slot; the earlier ones follow in the background", "slot", state.Slot)
	s.pool.Advance(state)
	s.engine.Leap(last, state)
	s.metrics.leaps.Inc()
	s.metrics.slot.Set(float64(state.Slot))
	s.history.catchUp(s.engine.Peer())
	s.backfill.tick()
}
