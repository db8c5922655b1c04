package sequencer

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/ledger"
	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/wire"
)

const (
	// subscriptionLife is how long a subscription lasts without a Follow.
	subscriptionLife = 5 * time.Second
	// Lazy followers get their slices together, with the first slot after leastLazyPause: at full pace one write in four
	// slots. If no slot comes, they get them after mostLazyPause.
	leastLazyPause, mostLazyPause = 56 * time.Millisecond, 80 * time.Millisecond
)

// feed serves slices to followers. Each seat has at most one subscription, which holds no data: a slow reader is
// served from the store when it comes to it.
type feed struct {
	cfg     node.Config
	metrics *metrics
	store   *store
	macs    *macs
	quiet   quiet
	subs    []*subscription // by topic, so that one proof serves a topic's followers
	byNode  map[wire.NodeID]*subscription

	grown      bool // the log has, in this turn
	lazyOwed   bool // it has since lazyServed
	lazyServed time.Time

	// The slice that is about to be sent, and to whom.
	entry   *ledger.Entry
	topic   wire.ChainID
	changes uint32 // that the receivers have
	to      []*subscription
	macList []wire.VoteMAC // room for one receiver's MACs
}

type subscription struct {
	wire.Follow
	node    wire.NodeID
	renewed time.Time
	scanned wire.Slot   // every slice up to here that is not empty has been sent
	told    wire.Slot   // the last slot sent
	unacked []wire.Slot // sent past Follow.After
	shown   shown
	reading bool // waits for a page
	ended   bool
}

// begins returns the last slot without a slice for a topic, if there is such a topic.
func (f *feed) begins(topic wire.ChainID) (after wire.Slot, ok bool) {
	if n := f.store.state.Registry(); n.HasChain(topic) {
		return n.Registered(topic), true
	}
	return 0, topic == wire.Overview
}

// prove returns a slice for a node that has so many amendments.
func (f *feed) prove(entry *ledger.Entry, topic wire.ChainID, changes uint32) *wire.ProvenSlice {
	p := entry.Prove(topic)
	if needed := p.Header.Registry.Changes; changes < needed {
		p.Amendments = f.cfg.Network.AmendmentsBetween(changes, needed) // a node that lacks more gets them from its host
	}
	return p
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
		at, _ := slices.BinarySearchFunc(f.subs, m.Topic, func(s *subscription, topic wire.ChainID) int {
			return cmp.Compare(s.Topic, topic)
		})
		s = &subscription{node: from}
		f.subs, f.byNode[from] = slices.Insert(f.subs, at, s), s
	}
	m.Changes = max(m.Changes, s.Changes) // some may be on their way
	s.Follow, s.renewed = *m, f.cfg.Now()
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
	lapsed := f.cfg.Now().Add(-subscriptionLife)
	f.end(func(s *subscription) bool { return s.renewed.Before(lapsed) })
	f.metrics.followers.Set(float64(len(f.subs)))
	f.serveAll(func(s *subscription) bool { return !s.Lazy || s.Wake > s.told })
	f.grown, f.lazyOwed = true, slices.ContainsFunc(f.subs, func(s *subscription) bool { return s.Lazy })
}

// endTurn serves the lazy followers, if it is their time.
func (f *feed) endTurn(now time.Time) (deadline time.Time) {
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
	for _, s := range f.subs {
		if chosen(s) {
			f.serve(s)
		}
	}
	f.flush()
}

func (s *subscription) hasRoom() bool { return len(s.unacked) < wire.FollowWindow }

func (f *feed) serve(s *subscription) {
	head := f.store.state
	for s.scanned < head.LastSlice(s.Topic) {
		if s.reading || !s.hasRoom() {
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
	amended := s.Changes < head.Registry().Registry().Changes // links and stores cannot wait for the topic's next slice
	due := func(slot wire.Slot) bool { return s.told < slot && slot <= head.Slot }
	if head.Slot > s.told && s.hasRoom() && (s.EverySlot || amended || due(s.Wake) || due(s.shown.slot)) {
		f.send(s, f.store.last)
	}
}

func (f *feed) read(s *subscription) {
	s.reading = true
	f.store.onward(s.node, s.scanned+1, func(p *page) {
		if s.reading = false; s.ended {
			return
		}
		if p == nil { // the topic may have nothing in the pages that cannot be read
			f.search(s.Topic, s.scanned)
			return
		}
		// Going through an old page without a word would look like silence, so its last slot is always sent.
		if last := p.entries[len(p.entries)-1]; s.scanned < last.Slot() {
			if f.scan(s, p); s.told < last.Slot() && s.hasRoom() {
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
		if !s.hasRoom() {
			return
		}
		if s.scanned = entry.Slot(); entry.Touches(s.Topic) {
			f.send(s, entry)
		}
	}
}

func (f *feed) send(s *subscription, entry *ledger.Entry) {
	if entry != f.entry || s.Topic != f.topic || s.Changes != f.changes {
		f.flush()
	}
	f.changes, s.Changes = s.Changes, max(s.Changes, entry.Block.Header.Registry.Changes)
	f.entry, f.topic, f.to = entry, s.Topic, append(f.to, s)
	s.told, s.unacked = entry.Slot(), append(s.unacked, entry.Slot())
}

func (f *feed) flush() {
	if len(f.to) > 0 {
		p := f.prove(f.entry, f.topic, f.changes)
		for _, s := range f.to {
			f.macList = f.macs.meantFor(f.macList[:0], s.node, p.Header.View)
			p.MACs = f.macList
			if s.Lazy {
				f.cfg.SendLazy(p, s.node)
			} else {
				f.cfg.Send(p, s.node)
			}
		}
		f.metrics.slices.Add(float64(len(f.to)))
	}
	f.entry, f.to = nil, f.to[:0]
}

func (f *feed) findSlice(from wire.NodeID, ask *wire.AskSlice) {
	slot := cmp.Or(ask.Slot, f.store.state.Slot)
	if begins, ok := f.begins(ask.Topic); !ok || slot <= begins || slot > f.store.state.Slot {
		return
	}
	if ask.Slot != 0 {
		ask.Changes = wire.NoAmendments
	}
	f.store.with(from, slot, func(p *page) {
		if p != nil {
			f.cfg.Send(&wire.FoundSlice{ProvenSlice: *f.prove(p.from(slot)[0], ask.Topic, ask.Changes)}, from)
		}
	})
}

// findSlices goes back as far as the slot's page does, so that one question costs at most one read.
func (f *feed) findSlices(from wire.NodeID, ask *wire.AskSlices) {
	if begins, ok := f.begins(ask.Topic); !ok || ask.Slot <= begins || ask.Slot > f.store.state.Slot {
		return
	}
	f.store.with(from, ask.Slot, func(p *page) {
		if p == nil {
			return
		}
		found := new(wire.FoundSlices)
		for slot, size := ask.Slot, 0; slot > p.base.Slot && size < wire.FoundSlicesBytes &&
			len(found.Slices) < wire.MaxFoundSlices; {
			slice := p.from(slot)[0].Prove(ask.Topic)
			found.Slices = append(found.Slices, *slice)
			slot, size = slice.Slice.Prev, size+len(codec.Encode(slice))
		}
		f.cfg.Send(found, from)
	})
}
