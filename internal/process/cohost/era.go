package cohost

import (
	"slices"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
)

// absent is what is known of the seats that do not run. All seats enter an era together, so these count in that decision too.
type absent struct {
	unread  []wire.ChainID // have data that no seat has loaded
	reached wire.Time      // by those that have stopped
	told    bool
}

// note takes a seat that has stopped.
func (a *absent) note(s *seat) {
	if log := s.known.log; log != nil {
		a.reached = max(a.reached, log.Time)
		a.unread = slices.DeleteFunc(a.unread, func(chain wire.ChainID) bool { return chain == s.self.Chain })
	}
}

// Expect says that a chain has data here. It belongs in the node's first event.
func (c *Core) Expect(chain wire.ChainID) { c.absent.unread = append(c.absent.unread, chain) }

// Loading implements node.Loader.
func (c *Core) Loading() bool {
	for _, chain := range c.absent.unread {
		if _, seated := c.cfg.Network.SeatIn(chain, c.cfg.Key.Public()); seated && (c.byChain[chain] == nil || c.byChain[chain].closing) {
			if !c.absent.told {
				c.cfg.Log.Warn("a new era waits until this chain's executor has started", "chain", c.cfg.Network.Chain(chain).Name)
			}
			c.absent.told = true
			return true
		}
	}
	return slices.ContainsFunc(c.seats, func(s *seat) bool {
		if !s.away && !s.closing {
			s.known = s.look()
		}
		return !s.closing && s.known.loading
	})
}

// Respond implements node.Respondent. The node has come as far as its furthest seat.
func (c *Core) Respond(question wire.Message, answer func(wire.Message)) {
	if ask, ok := question.(*wire.AskSavedState); ok {
		if s := c.byChain[ask.Chain]; s != nil && !s.closing && !s.known.loading && !s.asked {
			s.ask(ask, answer)
			return
		}
	}
	ask, ok := question.(*wire.AskLogState)
	if !ok {
		answer(nil)
		return
	}
	state := &wire.LogState{Era: c.cfg.Network.Era(), Clock: wire.TimeOf(c.cfg.Now()), Time: c.absent.reached}
	for _, s := range c.seats {
		if !s.away && !s.closing {
			s.known = s.look()
		}
		own := s.known.log
		if ask.Slot != 0 {
			own = s.known.work
		}
		if own != nil && len(state.Seats) < wire.MaxSharedSeats {
			state.Slot, state.Time = max(state.Slot, own.Slot), max(state.Time, own.Time)
			state.Finalization = wire.LaterDecision(state.Finalization, own.Finalization)
			state.Seats = append(state.Seats,
				wire.SeatLogState{Chain: s.self.Chain, Slot: own.Slot, Time: own.Time, Complete: own.Complete, Owed: own.Owed})
		}
	}
	answer(state)
}

// ask passes a stranger's question to the seat's core. One at a time waits, since the seat may hang.
func (s *seat) ask(question wire.Message, answer func(wire.Message)) {
	s.asked = true
	s.post(func() {
		node.Respond(s.core, s.network, question, func(m wire.Message) {
			s.starts = append(s.starts, func() {
				s.asked = false
				answer(m)
			})
		})
	})
}
