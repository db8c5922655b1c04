package sequencer

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// A subscription without a Follow for subscriptionLife ends with the next sweep.
	subscriptionLife, sweepEvery = 5 * time.Second, 250 * time.Millisecond
	// Lazy followers get their slices together, with the first slot after leastLazyPause: at full pace one write in four
	// slots. If no slot comes, they get them after mostLazyPause.
	leastLazyPause, mostLazyPause = 56 * time.Millisecond, 80 * time.Millisecond
	// lazySlots come in that time at the quickest pace of the default interval.
	lazySlots = 20
)

// feed serves slices to followers. Each seat has at most one subscription, which holds no data: a slow reader is
// served from the store when it comes to it.
type feed struct {
	cfg     node.Config
	metrics *metrics
	store   *store
	macs    *macs
	pace    wire.Pace // as of the last slot
	quiet   quiet
	subs    []*subscription // by topic
	byNode  map[wire.NodeID]*subscription

	// awake are the subscriptions that may have something due. Each of the others has all its slices, and costs a slot nothing
	// unless that touches its topic.
	awake     []*subscription
	published wire.BlockHeader // the last
	sweptAt   time.Time        // for lapsed ones

	grown      bool // the log has, in this turn
	lazyOwed   bool // it has since lazyServed
	lazyServed time.Time

	backlog backlog
	outbox  []dueSlice
	macList []wire.VoteMAC // room for one receiver's MACs
}

type subscription struct {
	wire.Follow
	node    wire.NodeID
	key     sig.PublicKey // that held the seat at the last Follow
	renewed time.Time
	scanned wire.Slot   // every slice up to here that is not empty has been sent
	told    wire.Slot   // the last slot sent
	unacked []wire.Slot // sent past Follow.After
	shown   shown
	// through is the last slot of the newest train that it had a slice of. Reads ask about that slot, and hints build on it.
	through wire.Slot
	pace    wire.Pace // as it was last told
	waiting bool      // for a page, or for its turn in the backlog
	ended   bool
	awake   bool
}

// begins returns the last slot without a slice for a topic, if there is such a topic.
func (f *feed) begins(topic wire.ChainID) (after wire.Slot, ok bool) {
	if n := f.store.state.Registry(); n.HasChain(topic) {
		return n.Registered(topic), true
	}
	return 0, topic == wire.Overview
}

// amendments returns those that a slot needs, for a node that has so many. One that lacks very many gets them from its host.
func (f *feed) amendments(entry *ledger.Entry, changes uint32) []wire.Amendment {
	if needed := entry.Block.Header.Registry.Changes; changes < needed {
		return f.cfg.Network.AmendmentsBetween(changes, needed)
	}
	return nil
}

// firstOf returns where a topic's subscriptions begin.
func (f *feed) firstOf(topic wire.ChainID) int {
	at, _ := slices.BinarySearchFunc(f.subs, topic, func(s *subscription, topic wire.ChainID) int { return cmp.Compare(s.Topic, topic) })
	return at
}

// wake takes a subscription that, unless it is awake, has had every slice up to a slot.
func (f *feed) wake(s *subscription, scanned wire.Slot) {
	if !s.awake {
		s.awake, s.scanned, f.awake = true, max(s.scanned, scanned), append(f.awake, s)
	}
}

func (f *feed) follow(from wire.NodeID, m *wire.Follow) {
	begins, ok := f.begins(m.Topic)
	if !ok {
		return
	}
	if m.Wake > m.After {
		m.Wake = max(m.Wake, begins+1)
	}
	m.After = max(m.After, begins)
	s := f.byNode[from]
	if s == nil || s.Topic != m.Topic || m.Restart {
		f.unfollow(from)
		s = &subscription{node: from}
		f.subs, f.byNode[from] = slices.Insert(f.subs, f.firstOf(m.Topic), s), s
		f.wake(s, 0)
	}
	f.wake(s, f.published.Slot)
	m.Changes = max(m.Changes, s.Changes) // some may be on their way
	s.Follow, s.key, s.renewed = *m, f.cfg.Network.Member(from).Key, f.cfg.Now()
	s.scanned, s.told = max(s.scanned, m.After), max(s.told, m.After)
	s.unacked = slices.DeleteFunc(s.unacked, func(slot wire.Slot) bool { return slot <= m.After })
	if m.Wake > m.After && m.Wake <= s.told {
		s.told = m.Wake - 1 // what would have woken it may be lost
	}
	f.serve(s)
	f.flush()
}

func (f *feed) unfollow(from wire.NodeID) {
	if own := f.byNode[from]; own != nil {
		f.end(func(s *subscription) bool { return s == own })
	}
}

func (f *feed) end(over func(*subscription) bool) {
	f.subs = slices.DeleteFunc(f.subs, func(s *subscription) bool {
		if s.ended = over(s); s.ended {
			delete(f.byNode, s.node)
		}
		return s.ended
	})
}

// publish tells the followers of a new slot, apart from the lazy.
func (f *feed) publish() {
	if now := f.cfg.Now(); now.Sub(f.sweptAt).Abs() > sweepEvery {
		f.end(func(s *subscription) bool { return now.Sub(s.renewed) > subscriptionLife })
		f.sweptAt = now
	}
	f.metrics.followers.Set(float64(len(f.subs)))
	f.wakeConcerned(f.store.last)
	f.serveAll(func(s *subscription) bool { return !s.Lazy || s.Wake > s.told })
	f.grown, f.lazyOwed = true, slices.ContainsFunc(f.awake, func(s *subscription) bool { return s.Lazy })
}

func (f *feed) wakeConcerned(entry *ledger.Entry) {
	before := f.published
	f.published = entry.Block.Header
	if h := &f.published; h.Registry != before.Registry || h.Slot != before.Slot+1 {
		for _, s := range f.subs {
			f.wake(s, before.Slot)
		}
		return
	}
	for _, topic := range entry.Touched() {
		for at := f.firstOf(topic); at < len(f.subs) && f.subs[at].Topic == topic; at++ {
			f.wake(f.subs[at], before.Slot)
		}
	}
}

func (f *feed) endTurn(now time.Time) (deadline time.Time) {
	if deadline = f.serveLazy(now); f.backlog.endTurn() {
		return now
	}
	return deadline
}

// serveLazy serves the lazy followers, if it is their time.
func (f *feed) serveLazy(now time.Time) (deadline time.Time) {
	lazyPause := mostLazyPause
	if f.grown {
		f.grown, lazyPause = false, leastLazyPause
	}
	if !f.lazyOwed {
		return time.Time{}
	}
	if now.Sub(f.lazyServed).Abs() < lazyPause {
		return f.lazyServed.Add(mostLazyPause)
	}
	f.serveAll(func(s *subscription) bool { return s.Lazy })
	f.lazyOwed, f.lazyServed = false, now
	return time.Time{}
}

func (f *feed) serveAll(chosen func(*subscription) bool) {
	head := f.store.state
	f.awake = slices.DeleteFunc(f.awake, func(s *subscription) bool {
		if !s.ended && chosen(s) {
			f.serve(s)
			s.awake = s.scanned < head.Slot || s.EverySlot || max(s.Wake, s.shown.slot, s.through) > s.told || s.lacksAmendments(head)
		}
		return s.ended || !s.awake
	})
	f.flush()
}

func (s *subscription) hasRoom() bool { return len(s.unacked) < wire.FollowWindow }

func (s *subscription) lacksAmendments(head *ledger.State) bool {
	return s.Changes < head.Registry().Registry().Changes
}

func (f *feed) serve(s *subscription) {
	head := f.store.state
	for s.scanned < head.LastSlice(s.Topic) {
		if s.waiting || !s.hasRoom() {
			return
		}
		if !f.hasTimeFor(s) {
			f.postpone(s)
			return
		}
		s.scanned = f.quiet.skip(s.Topic, s.scanned)
		p := f.store.held(s.scanned + 1)
		if p == nil {
			f.read(s)
			return
		}
		f.scan(s, p)
	}
	s.scanned = max(s.scanned, head.Slot)
	amended := s.lacksAmendments(head) // links and stores cannot wait for the topic's next slice
	due := func(slot wire.Slot) bool { return s.told < slot && slot <= head.Slot }
	if head.Slot > s.told && s.hasRoom() && (s.EverySlot || amended || due(s.Wake) || due(s.shown.slot) || due(s.through)) {
		f.send(s, f.store.last)
	}
}

// hasTimeFor reports whether this turn may look at a subscription's next slot. It always may for one that is up to date, so that
// the seats of a shared executor get a slot in one message.
func (f *feed) hasTimeFor(s *subscription) bool {
	behind := f.store.state.Slot - s.scanned
	return f.backlog.hasRoom() || behind <= 1 || (s.Lazy && behind <= lazySlots)
}

func (f *feed) postpone(s *subscription) {
	s.waiting = true
	f.backlog.add(s.node, func() {
		if s.waiting = false; !s.ended {
			f.serve(s)
			f.flush()
		}
	})
}

func (f *feed) read(s *subscription) {
	s.waiting = true
	f.store.onward(s.node, s.scanned+1, func(p *page) {
		if s.waiting = false; s.ended {
			return
		}
		if p == nil { // the topic may have nothing in the pages that cannot be read
			f.search(s.Topic, s.scanned)
			return
		}
		// Going through an old page without a word would look like silence, so its last slot is always sent.
		if last := p.entries[len(p.entries)-1]; s.scanned < last.Slot() {
			if f.scan(s, p); s.scanned == last.Slot() && s.told < last.Slot() && s.hasRoom() {
				f.send(s, last)
			}
		}
		if p.state.LastSlice(s.Topic) <= p.base.Slot && s.scanned < f.store.state.LastSlice(s.Topic) {
			f.search(s.Topic, s.scanned)
		}
		f.serve(s)
		f.flush()
	})
}

func (f *feed) scan(s *subscription, p *page) {
	for _, entry := range p.from(s.scanned + 1) {
		if !s.hasRoom() || !f.hasTimeFor(s) {
			return
		}
		if s.scanned = entry.Slot(); entry.Touches(s.Topic) {
			f.send(s, entry)
		}
	}
}
