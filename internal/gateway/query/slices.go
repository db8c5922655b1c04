package query

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/base/metric"
	"harborline.example/harborline/internal/base/timing"
	"harborline.example/harborline/internal/gateway/ask"
	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// pagesAtOnce are asked for. The others wait their turn, so a long read cannot keep a short one waiting.
	pagesAtOnce = 8
	// maxPageCallers bounds the callers of Slices that wait.
	maxPageCallers = 1024
	// pageLife allows for a slow line that carries all those pages at once.
	pageLife = 15 * time.Second
)

// pastSlices reads single slices from the sequencers. Its callers limit how many they want, and for how long.
type pastSlices struct {
	*base
	asked     *ask.Table[wire.AskSlice, *ask.Callers[*wire.ProvenSlice]]
	offered   map[sliceAnswer]*wire.ProvenSlice
	unchecked []sliceAnswer // of which the first is being checked
}

func newPastSlices(b *base) *pastSlices {
	offered := map[sliceAnswer]*wire.ProvenSlice{}
	return &pastSlices{base: b, offered: offered, asked: ask.NewTable(ask.Policy[wire.AskSlice, *ask.Callers[*wire.ProvenSlice]]{
		Send:  func(m wire.AskSlice, _ *ask.Callers[*wire.ProvenSlice], try int) { b.cfg.Send(&m, b.sequencer(try)) },
		Pause: b.pause(sequencerPause),
	})}
}

// Slice waits, however long it takes, for a topic's slice of a final slot that is not given up.
func (s *Service) Slice(topic wire.ChainID, slot wire.Slot, done func(*wire.ProvenSlice, *refusal.Error)) ask.Cancel {
	if no := s.check(); no != nil {
		return refuse(s.base, done, no)
	}
	return s.slices.get(topic, slot, done)
}

func (s *pastSlices) get(topic wire.ChainID, slot wire.Slot, done func(*wire.ProvenSlice, *refusal.Error)) ask.Cancel {
	key := wire.AskSlice{Topic: topic, Slot: slot}
	callers := s.asked.Get(key)
	if callers == nil {
		callers = new(ask.Callers[*wire.ProvenSlice])
		s.asked.Open(key, callers, s.cfg.Now())
	}
	return callers.Add(done, func() {
		if callers.Len() == 0 {
			s.asked.Close(key)
		}
	})
}

// sliceAnswer is a sequencer's answer to a question.
type sliceAnswer struct {
	wire.AskSlice
	from uint8
}

func (s *pastSlices) receive(from uint8, p *wire.ProvenSlice) {
	o := sliceAnswer{wire.AskSlice{Topic: p.Topic, Slot: p.Header.Slot}, from}
	if s.asked.Get(o.AskSlice) == nil || s.offered[o] != nil {
		return
	}
	s.offered[o] = p
	if s.unchecked = append(s.unchecked, o); len(s.unchecked) == 1 {
		s.checkNext()
	}
}

// checkNext checks one slice at a time, beside the events, so that no number of them delays a submission.
func (s *pastSlices) checkNext() {
	for len(s.unchecked) > 0 && s.asked.Get(s.unchecked[0].AskSlice) == nil {
		s.dropFirst()
	}
	if len(s.unchecked) == 0 {
		return
	}
	key, p, valid := s.unchecked[0].AskSlice, s.offered[s.unchecked[0]], false
	s.cfg.Work(func() { valid = p.Verify(s.net) == nil }, func() {
		if callers := s.asked.Get(key); callers != nil && valid {
			s.asked.Close(key)
			callers.Answer(p, nil)
		}
		s.dropFirst()
		s.checkNext()
	})
}

func (s *pastSlices) dropFirst() {
	delete(s.offered, s.unchecked[0])
	s.unchecked = s.unchecked[1:]
}

// pages reads chains' past slices from the sequencers, many at a time.
type pages struct {
	*base
	read prometheus.Counter

	kept    proof.Pages
	callers map[wire.AskSlices][]pageCaller
	// Pages that have not been asked for yet. Those that the gateway itself needs go first.
	own, others []wire.AskSlices
	asked       *ask.Table[wire.AskSlices, owing]
	took        timing.Estimate     // by a sequencer
	outside     *ask.Budget[string] // callers of Slices
}

type pageCaller func(*proof.Page, *refusal.Error)

// owing has the sequencers that owe an answer, and when each was first asked.
type owing map[uint8]time.Time

func newPages(b *base, family metric.Family) *pages {
	s := &pages{base: b, callers: map[wire.AskSlices][]pageCaller{}, outside: ask.NewBudget[string](maxPageCallers)}
	s.read = family.Counter("inquest_slices", "Slices read to prove the ending of bundles with a chain that gives no word.")
	s.asked = ask.NewTable(ask.Policy[wire.AskSlices, owing]{
		Send: s.send, GiveUp: s.giveUp, Life: pageLife,
		Pause: func(try int) time.Duration { return s.took.Timeout(pagePause.Above(2*b.view.RoundTrip), try) },
	})
	return s
}

// Slices returns a page of a chain's slices that covers a final slot.
func (s *Service) Slices(
	caller string, chain wire.ChainID, slot wire.Slot, done func(*wire.FoundSlices, *refusal.Error),
) ask.Cancel {
	switch no := s.check(chain); {
	case no != nil:
		return refuse(s.base, done, no)
	case slot <= s.net.Registered(chain):
		return refuse(s.base, done, refusal.New(refusal.NotFound, "the chain has no slice of slot %d", slot))
	case slot > s.newest():
		return refuse(s.base, done, s.notReached(slot))
	case !s.pages.outside.Take(0, caller):
		return refuse(s.base, done, errOverloaded)
	}
	s.pages.await(&s.pages.others, chain, slot, func(page *proof.Page, no *refusal.Error) {
		switch s.pages.outside.Free(0, caller); {
		case done == nil:
		case no != nil:
			refuse(s.base, done, no)
		default:
			done(page.Found, nil)
		}
	})
	return func() { done = nil }
}

// get calls done with a page that covers a slot, or with nil if no sequencer gives one.
func (s *pages) get(chain wire.ChainID, slot wire.Slot, done func(*proof.Page)) {
	s.await(&s.own, chain, slot, func(page *proof.Page, _ *refusal.Error) { done(page) })
}

func (s *pages) await(queue *[]wire.AskSlices, chain wire.ChainID, slot wire.Slot, done pageCaller) {
	if page := s.kept.Find(chain, slot); page != nil {
		done(page, nil)
		return
	}
	key := wire.AskSlices{Topic: chain, Slot: slot}
	s.callers[key] = append(s.callers[key], done)
	if s.asked.Get(key) == nil && !slices.Contains(*queue, key) {
		*queue = append(*queue, key)
		s.advance()
	}
}

func (s *pages) advance() {
	for len(s.own)+len(s.others) > 0 && s.asked.Len() < pagesAtOnce {
		queue := &s.own
		if len(s.own) == 0 {
			queue = &s.others
		}
		key := (*queue)[0]
		*queue = slices.Delete(*queue, 0, 1)
		if page := s.kept.Find(key.Topic, key.Slot); page != nil {
			s.finish(key, page, nil)
		} else if s.asked.Get(key) == nil && len(s.callers[key]) > 0 { // it may have been in both queues
			s.asked.Open(key, owing{}, s.cfg.Now())
		}
	}
}

func (s *pages) send(key wire.AskSlices, asked owing, try int) {
	to := s.sequencer(try)
	if _, owes := asked[to.Index]; !owes {
		asked[to.Index] = s.cfg.Now()
	}
	s.cfg.Send(&key, to)
}

func (s *pages) giveUp(key wire.AskSlices, _ owing) { s.fail(key, errNoData) }

func (s *pages) fail(key wire.AskSlices, no *refusal.Error) {
	s.finish(key, nil, no)
	s.advance()
}

func (s *pages) receive(from uint8, found *wire.FoundSlices) {
	if len(found.Slices) == 0 {
		return
	}
	key := wire.AskSlices{Topic: found.Slices[0].Topic, Slot: found.Slices[0].Header.Slot}
	asked := s.asked.Get(key)
	since, owes := asked[from]
	if !owes {
		return
	}
	delete(asked, from)
	var page *proof.Page
	s.cfg.Work(func() { page, _ = proof.VerifyPage(s.net, key.Topic, key.Slot, found) }, func() {
		if page != nil && s.asked.Get(key) != nil {
			s.read.Add(float64(len(found.Slices)))
			s.took.Observe(min(s.cfg.Now().Sub(since), pagePause.Most))
			s.kept.Add(page)
			s.finish(key, page, nil)
			s.advance()
		}
	})
}

func (s *pages) finish(key wire.AskSlices, page *proof.Page, no *refusal.Error) {
	callers := s.callers[key]
	delete(s.callers, key)
	s.asked.Close(key)
	for _, done := range callers {
		done(page, no)
	}
}
