package follower

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// pageSlots are asked for at once, which is fewer than a sequencer lets one node wait for.
	pageSlots = 48
	// The next sequencer is asked too after leastPagePatience, which doubles until the page has come: its read from the
	// archive may take any time.
	leastPagePatience, maxPagePatience = 2 * time.Second, 16 * time.Second
)

// Pager is the part of a core that reads old slots of one topic beside its Follower, as fast as its caller asks. It
// gives every non-empty slice once and in order, with its proof checked. The node must know the registry of those
// slots, and pass on their wire.FoundSlice messages.
type Pager struct {
	cfg         node.Config
	topic       wire.ChainID
	head, until wire.Slot
	source      int
	// leap is how far ahead a single slot is asked for, whose Prev may show that all before it are empty.
	leap wire.Slot

	first    wire.Slot
	asked    []*wire.ProvenSlice // from first on; nil while no answer is awaited
	sources  []wire.NodeID       // that have been asked for those
	patience time.Duration
	timer    node.Timer
	deliver  func([]*wire.ProvenSlice)
}

// NewPager reads the slots past after, up to until.
func NewPager(cfg node.Config, topic wire.ChainID, after, until wire.Slot) *Pager {
	if topic != wire.Overview {
		after = max(after, cfg.Network.Registered(topic))
	}
	return &Pager{
		cfg: cfg, topic: topic, head: after, until: until,
		source: cfg.Rand().IntN(cfg.Network.Sequencers().Size()), patience: leastPagePatience,
	}
}

// Head is the slot up to which all has been delivered.
func (p *Pager) Head() wire.Slot { return p.head }

// Until is the last slot that it reads.
func (p *Pager) Until() wire.Slot { return p.until }

// Awaits reports whether it has asked a node for a slice.
func (p *Pager) Awaits(from wire.NodeID, s *wire.ProvenSlice) bool {
	return slices.Contains(p.sources, from) && s.Topic == p.topic && s.Header.Slot-p.first < wire.Slot(len(p.asked))
}

// Next tries the sequencers until it has moved Head on, and then delivers the non-empty slices that it passed. Head
// must be before the last slot.
func (p *Pager) Next(deliver func([]*wire.ProvenSlice)) {
	p.first, p.deliver = min(p.head+max(p.leap, 1), p.until), deliver
	if p.asked = make([]*wire.ProvenSlice, min(pageSlots, p.until-p.first+1)); p.leap > 0 {
		p.asked = p.asked[:1]
	}
	p.sources = nil
	p.ask()
}

// Cancel reports whether an answer was awaited. Nothing is delivered then.
func (p *Pager) Cancel() bool {
	if p.asked == nil {
		return false
	}
	p.asked = nil
	p.timer.Cancel()
	return true
}

func (p *Pager) ask() {
	source := p.cfg.Network.Sequencers().Nodes[p.source]
	if !slices.Contains(p.sources, source) {
		p.sources = append(p.sources, source)
	}
	for i, got := range p.asked {
		if got == nil {
			p.cfg.Send(&wire.AskSlice{Topic: p.topic, Slot: p.first + wire.Slot(i), Changes: wire.NoAmendments}, source)
		}
	}
	p.timer = p.cfg.After(p.patience, func() {
		p.patience = min(2*p.patience, maxPagePatience)
		p.move()
		p.ask()
	})
}

func (p *Pager) move() { p.source = (p.source + 1) % p.cfg.Network.Sequencers().Size() }

// Receive takes a slice from any node.
func (p *Pager) Receive(from wire.NodeID, s *wire.ProvenSlice) {
	if !p.Awaits(from, s) {
		return
	}
	if p.asked[s.Header.Slot-p.first] = s; slices.Contains(p.asked, nil) {
		return
	}
	page, network, sound := p.asked, p.cfg.Network.Clone(), false
	p.Cancel()
	p.cfg.Work(func() { sound = provenTogether(network, page) }, func() {
		switch {
		case !sound:
			p.move()
			p.Next(p.deliver)
		case page[0].Slice.Prev > p.head: // the leap was too far
			if p.leap /= 2; p.leap <= pageSlots {
				p.leap = 0
			}
			p.Next(p.deliver)
		default:
			p.source, p.patience = int(from.Index), leastPagePatience // it has the neighbouring slots in memory
			p.head = page[len(page)-1].Header.Slot
			if page = slices.DeleteFunc(page, func(s *wire.ProvenSlice) bool { return s.Slice.Empty() }); len(page) == 0 {
				p.leap = min(2*max(p.leap, pageSlots), p.until-p.head)
			}
			p.deliver(page)
		}
	})
}

// provenTogether checks the signatures of the last slot, which vouches for its ancestors.
func provenTogether(n *wire.Network, page []*wire.ProvenSlice) bool {
	last := len(page) - 1
	for i, s := range page[:last] {
		if !s.InHeader() || s.Header.Hash() != page[i+1].Header.Parent {
			return false
		}
	}
	return page[last].Verify(n) == nil
}
