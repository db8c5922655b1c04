package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"harborline.example/harborline/internal/protocol/wire"
)

// ErrStale says that a signed plan no longer fits what has survived.
var ErrStale = errors.New("the plan is out of date")

// askAgain is how often a sequencer is asked that does not agree, since it may be busy with another's question.
const askAgain = 3

// Pause has the sequencers stop voting, so that a running log gets an end that can be signed.
func (s *Survey) Pause(nodes Nodes, order *wire.Pause) error {
	if err := order.Verify(s.Network); err != nil {
		return err
	}
	asked := s.running(wire.RoleSequencer)
	refusals, err := s.insist(nodes, asked, &wire.AskPause{Pause: *order}, func(answer wire.Message) string {
		if paused, ok := answer.(*wire.Paused); ok {
			return paused.Refusal
		}
		return noAnswer
	})
	if c := s.Network.Sequencers(); err == nil && len(asked)-len(refusals) <= c.Absent {
		err = fmt.Errorf("too few sequencers have paused:\n%w", errors.Join(refusals...))
	}
	return err
}

const noAnswer = "it does not answer"

// insist puts a question to sequencers, and returns the objections of those that keep making one.
func (s *Survey) insist(nodes Nodes, asked []Node, question wire.Message, objection func(wire.Message) string) ([]error, error) {
	for try := 1; ; try++ {
		var refusals []error
		var left []Node
		for i, answer := range nodes.Ask(asked, question) {
			if why := objection(answer); why != "" {
				left, refusals = append(left, asked[i]), append(refusals, fmt.Errorf("%s: %s", s.Network.Name(asked[i].ID), why))
			}
		}
		if asked = left; len(left) == 0 || try == askAgain {
			return refusals, nodes.Wait(0)
		}
		if err := nodes.Wait(lookEvery); err != nil {
			return nil, err
		}
	}
}

// Fits returns an ErrStale unless a recovery is as good as one that was planned now.
func (s *Survey) Fits(r *wire.Recovery) error {
	end, last := s.End, r.Era.Kept.Last()
	kept, err := s.Network.CheckKept(&r.Era.Kept, r.Before)
	switch {
	case err != nil:
		return err
	case r.Era.Rank(s.Network).Compare(s.Network.EraRank()) <= 0:
		return fmt.Errorf("%w: a later era has begun", ErrStale)
	case s.Runs:
		return fmt.Errorf("%w: the log is running again", ErrStale)
	case end == nil:
		return ErrNoLog
	case end.Last().Hash() != last.Hash() && !slices.ContainsFunc(s.Cuts, func(c Cut) bool { return c.Last().Hash() == last.Hash() }):
		return fmt.Errorf("%w: it keeps the log up to slot %d, and the sequencers that answer now have it up to slot %d",
			ErrStale, last.Slot, end.Last().Slot)
	case r.Era.Lossless && !s.lossless(end):
		return fmt.Errorf("%w: the nodes that answer now cannot confirm that it loses nothing", ErrStale)
	case len(s.shortages(kept, &r.Era)) > 0:
		return fmt.Errorf("%w: too few of the nodes that it keeps answer now", ErrStale)
	}
	if err := cmp.Or(s.checkRetired(&Plan{Recovery: r, Kept: kept}), s.checkRecord(r)); err != nil {
		return fmt.Errorf("%w: %w", ErrStale, err)
	}
	return nil
}

// checkRecord holds the fields that a survey fills in to this one. No later era can take a time back.
func (s *Survey) checkRecord(r *wire.Recovery) error {
	again, err := s.Network.PlanRecovery(r.Era, r.Before)
	if err != nil {
		return err
	}
	lost, _ := s.lostUntil(0) // which fails only for a given time
	switch {
	case again.Era.Name(s.Network) != r.Era.Name(s.Network):
		return errors.New("it does not follow from the eras that the nodes know")
	case DatedAfter(s.Network, &r.Era, s.Now().Add(clockSlack)), r.Era.LostUntil > max(lost.Add(clockSlack), s.Network.LostUntil()):
		return errors.New("by the nodes' clocks, its date or the end of the lost log is in the future")
	}
	return nil
}

// DatedAfter reports whether an era's date is later than a time, and than the present era requires.
func DatedAfter(n *wire.Network, era *wire.Era, t wire.Time) bool {
	return era.Time > max(t, n.EraRank().Time+1)
}

// Begin has the sequencers renounce their era for one that the admins have signed. It then gives the registry of the new
// era to save, and last to every node. It returns that registry, and the objections of the sequencers that did not sign.
func (s *Survey) Begin(nodes Nodes, r *wire.Recovery, save func(*wire.Network)) (next *wire.Network, objections []error, _ error) {
	kept, err := r.Check(s.Network)
	if err == nil {
		err = s.Fits(r)
	}
	if err != nil {
		return nil, nil, err
	}
	asked := slices.DeleteFunc(s.running(wire.RoleSequencer), func(node Node) bool { return kept.Member(node.ID).Key != node.Key })
	objections, err = s.insist(nodes, asked, &wire.AskRenounce{Recovery: *r}, func(answer wire.Message) string {
		if renounced, ok := answer.(*wire.Renounced); !ok {
			return noAnswer
		} else if renounced.Refusal != "" {
			return renounced.Refusal
		} else if err := r.AddRenunciation(s.Network, renounced.Endorsement); err != nil {
			return err.Error()
		}
		return ""
	})
	if err != nil {
		return nil, nil, err
	}
	if (!r.Era.Unwitnessed && len(r.Renunciations) <= kept.Sequencers().Absent) || len(objections) > kept.Sequencers().Absent {
		return nil, nil, fmt.Errorf("%w: too few sequencers agree to it:\n%w", ErrStale, errors.Join(objections...))
	}
	next = s.Network.Clone()
	if err := next.Learn(r.Registry()); err != nil {
		return nil, nil, err
	}
	save(next)
	var answering []Node
	for _, role := range []wire.Role{wire.RoleSequencer, wire.RoleGateway, wire.RoleStorage, wire.RoleExecutor} {
		answering = append(answering, s.running(role)...)
	}
	nodes.Introduce(answering, next)
	return next, objections, nodes.Wait(0)
}
