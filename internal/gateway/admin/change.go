package admin

import (
	"time"

	"harborline.example/harborline/internal/core/fitness"
	"harborline.example/harborline/internal/gateway/ask"
	"harborline.example/harborline/internal/gateway/view"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// maxChanges bounds the callers waiting for a change of one chain's entry, and those waiting for any other change.
	// So no owner can keep out a change that only the admins make.
	maxChanges = 64
	// changePause is how often such a change is looked for in the registry, and sent again.
	changePause = 100 * time.Millisecond
)

// change is a call of Change.
type change struct {
	*wire.SignedChange
	done     func(wire.Slot, *refusal.Error)
	free     func()        // gives back its caller's room
	sent     bool          // to the sequencers, so only the log's rules can still refuse it
	barred   bool          // it waits for a barrier
	fitness  fitness.Guard // or nil
	versions *versionCheck // if it is an upgrade
}

// Change takes a change that has passed Verify to the log, and answers with the slot that admitted it. A refusal
// says that no later slot can admit it with these approvals, or else that this call has not sent it on.
func (s *Service) Change(caller string, signed *wire.SignedChange, done func(wire.Slot, *refusal.Error)) ask.Cancel {
	var chain wire.ChainID
	if signed.Change.OfChain() {
		chain, _ = s.cfg.Network.ChainNamed(signed.Change.Chain.Name)
	}
	switch {
	case !s.view.Joined:
		done(0, view.ErrBehind)
	case !s.changers.Take(chain, caller):
		done(0, errOverloaded)
	default:
		request := s.cfg.Rand().Uint64()
		c := &change{SignedChange: signed, done: done, free: func() { s.changers.Free(chain, caller) }}
		s.changes.Open(request, c, s.cfg.Now())
		s.whenCurrent(request, c, func() { s.beginChecks(request, c) })
		return func() { s.closeChange(request) }
	}
	return ask.NothingToCancel
}

// whenCurrent goes on with a change once the gateway has every slot that is final now. One that is cut off would judge
// by an old registry, take nodes that are as far behind for fit, and take all others for down.
func (s *Service) whenCurrent(request uint64, c *change, next func()) {
	c.barred = true
	s.log.Barrier(func(passed bool) {
		switch {
		case s.changes.Get(request) == nil:
		case passed:
			c.barred = false
			next()
		default:
			s.endChange(request, c, view.ErrBehind)
		}
	})
}

func (s *Service) beginChecks(request uint64, c *change) {
	question := wire.AskFitness{Request: request, Slot: s.view.Header.Slot}
	if seat := c.Change.Seat; seat != nil {
		poll := fitness.NewPoll(s.cfg, seat.ID(), question)
		c.fitness = &seatFitness{Service: s, seat: seat, poll: poll, asked: question.Slot, read: question.Slot}
	} else if groups := c.Change.Groups; groups != nil {
		c.fitness = fitness.NewGroupPoll(s.cfg, groups.Use, question)
	}
	c.versions = newVersionCheck(s.cfg, request, &c.Change)
	s.changes.Restart(request, s.cfg.Now())
}

func (s *Service) tryChange(request uint64, c *change, _ int) {
	n, newest := s.cfg.Network, &s.view.Header
	if n.Admitted(&c.Change) != 0 {
		s.endChange(request, c, nil)
		return
	}
	if c.barred {
		return
	}
	refuse := func(err error) { s.endChange(request, c, refusal.New(refusal.ChangeRefused, "%v", err)) }
	err := n.Allows(c.SignedChange, newest.Slot+1, newest.Time)
	if err == nil {
		err = checkDealing(n, &c.Change)
	}
	if err != nil {
		refuse(err)
		return
	}
	ready := true
	switch {
	case c.sent:
	case c.fitness != nil:
		ready, err = c.fitness.Check()
	case c.versions != nil:
		ready, err = c.versions.check()
	}
	if err != nil { // the nodes' silence may be this gateway's deafness
		s.whenCurrent(request, c, func() { refuse(err) })
	} else if ready {
		c.sent = true
		s.cfg.Send(c.SignedChange, n.Sequencers().Nodes...)
	}
}

// endChange gives the refusal, unless the log has admitted the change.
func (s *Service) endChange(request uint64, c *change, no *refusal.Error) {
	s.closeChange(request)
	if slot := s.cfg.Network.Admitted(&c.Change); slot != 0 {
		c.done(slot, nil)
	} else {
		c.done(0, no)
	}
}

func (s *Service) closeChange(request uint64) {
	if c := s.changes.Get(request); c != nil {
		s.changes.Close(request)
		c.free()
	}
}
