package sequencer

import (
	"errors"
	"time"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/ledger"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/timing"
	"harborline.example/harborline/internal/wire"
)

// leastLeap is the fewest slots that are worth a gap.
const leastLeap = 2 * pageSlots

// basePause lies between two requests for a base, and grows with each round of the peers. An answer may have a page of the registry.
var basePause = timing.Backoff{Least: 250 * time.Millisecond, Most: 8 * time.Second}

// leaper takes a joining node to the present without the slots in between. One peer proves the registry and a recent page's base,
// so none is trusted. The node then fetches that page, and goes on after it once it is on disk, just as a start would.
type leaper struct {
	*history
	fetch *pageFetch

	asked   wire.NodeID // last
	askedAt time.Time
	inVain  int // requests since one brought anything
	owing   [wire.MaxMembers]bool
	seen    *page // what the fetch had at askedAt
}

func newLeaper(h *history) *leaper {
	return &leaper{history: h, fetch: h.newFetch(h.store.leap)}
}

// underWay reports whether the slots that follow the node's last are no longer wanted.
func (l *leaper) underWay() bool { return l.fetch.active() || l.store.leaping() }

// after is the first base that is worth having.
func (l *leaper) after() wire.Slot {
	reached := l.store.state.Slot
	if l.fetch.active() {
		reached = max(reached, l.fetch.page.base.Slot)
	}
	return max(reached+leastLeap, l.store.file.gap.get().to.before())
}

// ask is given a peer that is likely to be up. It goes on while a fetch stands still, since a liar may have named a page that only it has.
func (l *leaper) ask(peer wire.NodeID) {
	now, until := l.cfg.Now(), l.engine.Skippable()
	if until < l.after()+pageSlots || l.store.leaping() ||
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
	l.cfg.Send(&wire.AskBase{After: l.after(), Until: until, Changes: l.cfg.Network.Registry().Changes}, peer)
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
		switch {
		case errors.Is(err, wire.ErrNewerRules):
			l.cfg.Stop(err)
		case err != nil && learnt: // the registry has further pages
			l.inVain, l.askedAt = 0, time.Time{}
			l.ask(from)
		case err != nil:
			l.metrics.refused.WithLabelValues("forged base").Inc()
		case base.Slot >= l.after() && base.Slot+pageSlots <= l.engine.Skippable() && !l.store.leaping():
			l.inVain = 0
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
