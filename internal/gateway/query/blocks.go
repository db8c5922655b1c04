package query

import (
	"harborline.example/harborline/internal/gateway/ask"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

// No slice names the signers of a batch that was proposed on a hint. Only a later block's body does, so this file reads blocks.

const (
	// maxBlockCallers wait for blocksBytes each, and for the block that passes those.
	maxBlockCallers, blocksBytes = 32, 256 << 10
)

// Blocks are some consecutive ones, proven final.
type Blocks struct {
	History *wire.History
	Lists   []wire.SignerList // that they have
	Through wire.Slot         // the last
}

type blocks struct {
	*base
	asked   *ask.Table[wire.Slot, *blocksAsk]
	outside *ask.Budget[string]
}

type blocksAsk struct {
	callers ask.Callers[*Blocks]
	owing   wire.MemberSet // the sequencers that were asked, and have not answered
}

func newBlocks(b *base) *blocks {
	s := &blocks{base: b, outside: ask.NewBudget[string](maxBlockCallers)}
	s.asked = ask.NewTable(ask.Policy[wire.Slot, *blocksAsk]{
		Send: s.send, Pause: b.pause(bulkPause), Life: pageLife,
		GiveUp: func(_ wire.Slot, a *blocksAsk) { a.callers.Answer(nil, errNoData) },
	})
	return s
}

// Blocks returns the first ones from a slot on, or nil if the gateway has not reached it or cannot get any yet.
func (s *Service) Blocks(caller string, from wire.Slot, done func(*Blocks, *refusal.Error)) ask.Cancel {
	switch no := s.check(); {
	case no != nil:
		return refuse(s.base, done, no)
	case from == 0:
		return refuse(s.base, done, refusal.New(refusal.NotFound, "slots are numbered from 1"))
	case from > s.newest() || !s.net.Rules().Since7(): // sequencers of 0.6.0 give a gateway none
		done(nil, nil)
		return ask.NothingToCancel
	case !s.blocks.outside.Take(0, caller):
		return refuse(s.base, done, errOverloaded)
	}
	s.OwnBlocks(from, func(found *Blocks, no *refusal.Error) { // a caller that leaves keeps its room until then, or it could ask without a bound
		if s.blocks.outside.Free(0, caller); done != nil && no != nil {
			refuse(s.base, done, no)
		} else if done != nil {
			done(found, nil)
		}
	})
	return func() { done = nil }
}

// OwnBlocks is Blocks for the gateway itself.
func (s *Service) OwnBlocks(from wire.Slot, done func(*Blocks, *refusal.Error)) {
	a := s.blocks.asked.Get(from)
	if a == nil {
		a = new(blocksAsk)
		s.blocks.asked.Open(from, a, s.cfg.Now())
	}
	a.callers.Add(done, func() {})
}

func (s *blocks) send(from wire.Slot, a *blocksAsk, try int) {
	to := s.sequencer(try)
	a.owing.Add(to.Index)
	s.cfg.Send(&wire.AskHistory{From: from, Bytes: blocksBytes}, to)
}

func (s *blocks) receive(sequencer uint8, m *wire.History) {
	if len(m.Slots) == 0 {
		return
	}
	from := m.Slots[0].Block.Header.Slot
	a := s.asked.Get(from)
	if a == nil || !a.owing.Has(sequencer) {
		return
	}
	a.owing.Remove(sequencer)
	found := &Blocks{History: m}
	var err error
	s.cfg.Work(func() { found.Lists, found.Through, err = m.SignerLists(s.net, from) }, func() {
		if err == nil && s.asked.Get(from) == a {
			s.asked.Close(from)
			a.callers.Answer(found, nil)
		}
	})
}
