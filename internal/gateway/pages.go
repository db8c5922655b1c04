package gateway

import (
	"slices"

	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/proof"
	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/wire"
)

const (
	// pagesAtOnce are asked for. The others wait their turn, so a long read cannot keep a short one waiting.
	pagesAtOnce = 8
	// maxPageCallers bounds the callers of Slices that wait.
	maxPageCallers = 1024
)

// pageWant is a page that somebody waits for.
type pageWant struct {
	ask     wire.AskSlices
	callers []func(*proof.Page)
	asked   map[uint8]bool // the sequencers that owe an answer
	retry   node.Timer
}

// pages reads chains' past slices from the sequencers.
type pages struct {
	cfg     node.Config
	nearest func() uint8 // the sequencer to ask first
	read    func(slices float64)

	kept    proof.Pages
	wants   map[wire.AskSlices]*pageWant
	waiting []*pageWant // not asked for yet
	callers int         // of Slices
}

// Slices returns a page of a chain's slices that covers a final slot.
func (g *Gateway) Slices(chain wire.ChainID, slot wire.Slot, done func(*wire.FoundSlices, *refusal.Error)) Cancel {
	no := g.checkChain(chain)
	switch {
	case no != nil:
	case g.follower == nil:
		no = errStarting
	case slot <= g.net.Registered(chain):
		no = refusal.New(refusal.NotFound, "the chain has no slice of slot %d", slot)
	case slot > g.newest.Slot:
		no = g.notReached(slot)
	case g.pages.callers >= maxPageCallers:
		no = errOverloaded
	}
	if no != nil {
		g.metrics.refused(no)
		done(nil, no)
		return nothingToCancel
	}
	g.pages.callers++
	g.pages.get(chain, slot, func(page *proof.Page) {
		switch g.pages.callers--; {
		case done == nil:
		case page == nil:
			done(nil, errNoData)
		default:
			done(page.Found, nil)
		}
	})
	return func() { done = nil }
}

// get calls done with a page that covers a slot, or with nil if no sequencer gives one.
func (s *pages) get(chain wire.ChainID, slot wire.Slot, done func(*proof.Page)) {
	if page := s.kept.Find(chain, slot); page != nil {
		done(page)
		return
	}
	ask := wire.AskSlices{Topic: chain, Slot: slot}
	w := s.wants[ask]
	if w == nil {
		w = &pageWant{ask: ask, asked: map[uint8]bool{}}
		s.wants[ask], s.waiting = w, append(s.waiting, w)
	}
	w.callers = append(w.callers, done)
	s.advance()
}

func (s *pages) advance() {
	for len(s.waiting) > 0 && len(s.wants)-len(s.waiting) < pagesAtOnce {
		w := s.waiting[0]
		s.waiting = slices.Delete(s.waiting, 0, 1)
		if page := s.kept.Find(w.ask.Topic, w.ask.Slot); page != nil {
			s.finish(w, page)
		} else {
			s.ask(w, 0)
		}
	}
}

// ask tries each sequencer twice, with a pause that grows.
func (s *pages) ask(w *pageWant, tries int) {
	sequencers := s.cfg.Network.Sequencers().Nodes
	if tries == 2*len(sequencers) {
		s.finish(w, nil)
		s.advance()
		return
	}
	to := sequencers[(int(s.nearest())+tries)%len(sequencers)]
	w.asked[to.Index] = true
	s.cfg.Send(&w.ask, to)
	w.retry = s.cfg.After(min(leastResendPause<<min(tries, 8), mostResendPause), func() { s.ask(w, tries+1) })
}

func (s *pages) receive(from uint8, found *wire.FoundSlices) {
	if len(found.Slices) == 0 {
		return
	}
	w := s.wants[wire.AskSlices{Topic: found.Slices[0].Topic, Slot: found.Slices[0].Header.Slot}]
	if w == nil || !w.asked[from] {
		return
	}
	delete(w.asked, from)
	var page *proof.Page
	s.cfg.Work(func() { page, _ = proof.VerifyPage(s.cfg.Network, w.ask.Topic, w.ask.Slot, found) }, func() {
		if page != nil && s.wants[w.ask] == w {
			w.retry.Cancel()
			s.read(float64(len(found.Slices)))
			s.kept.Add(page)
			s.finish(w, page)
			s.advance()
		}
	})
}

func (s *pages) finish(w *pageWant, page *proof.Page) {
	delete(s.wants, w.ask)
	for _, done := range w.callers {
		done(page)
	}
}
