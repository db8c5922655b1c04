package simulate

import (
	"slices"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/dispersal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/bench/record"
)

// This file holds a chain to "a call does not run if it reaches the log after one that its client sent later". The order of
// sending is that of the plans' numbers, so the check does not rest on what the signed bytes say.

// One seed in lanesEvery has clients that sign the order of sending. They keep no lines, so many of their calls are overtaken.
const lanesEvery = 4

// signLeg signs at a position if the seed has lanes, and the rules allow them. Each user has two clients, with a lane each.
func (s *source) signLeg(leg *wire.Leg, key *sig.Key, of *submission) {
	if s.result.Seed%lanesEvery == 1 && s.Network.Rules().Since4() {
		leg.Lane, leg.Number = 1+of.client(), uint32(of.plan.Number)
		inLane := func(other wire.Leg) bool { return other.Signer == leg.Signer && other.Lane == leg.Lane }
		mayOutlast := func(earlier *submission) bool {
			return earlier.Header.Expiry > wire.KeptUntil(&of.Header) && slices.ContainsFunc(earlier.Legs, inLane) && !earlier.hasEnded()
		}
		if slices.ContainsFunc(s.submissions, mayOutlast) { // as in package client
			leg.Number |= wire.LastingBit
		}
	}
	leg.Signature = key.Sign(wire.InLane(of.id, leg.Lane, leg.Number))
}

// hasEnded reports whether its client has been told an outcome or its expiry.
func (s *submission) hasEnded() bool {
	return slices.ContainsFunc(s.calls, func(c *call) bool { return c.over && (c.Fate == record.Final || c.Fate == record.Expired) })
}

func (s *submission) client() uint64 { return min(s.plan.Number%5, 1) }

// sender is one client of one signer.
type sender struct {
	signer sig.PublicKey
	client uint64
}

// ended is a call that has its outcome.
type ended struct {
	ranked
	committed bool
}

// overtakes reports whether one of a sender's calls was sent after another, and ordered before it.
func (r ranked) overtakes(other ranked) bool {
	return r.plan.Number > other.plan.Number && r.rank < other.rank
}

func (t *twin) senderOf(s *submission) sender {
	return sender{s.Legs[s.Header.LegOn(t.chain)].Signer, s.client()}
}

// checkSending holds each outcome of a slot against the others of its sender.
func (t *twin) checkSending(out *resolve.Output) {
	for _, o := range out.Outcomes {
		call := ended{t.senders.ranks[firstCopy{o.ID, o.Place}], o.Reason.Cause == wire.Committed}
		if call.submission == nil || call.Legs[0].Lane == 0 {
			continue
		}
		from := t.senderOf(call.submission)
		for _, other := range t.senders.ended {
			if t.senderOf(other.submission) == from {
				t.checkPair(call, other)
				t.checkPair(other, call)
			}
		}
		t.senders.ended = append(t.senders.ended, call)
		if o.Reason.Cause == wire.Overtaken && o.Culprit == t.chain {
			t.holds(orderOfSending, t.wasOvertaken(call.ranked),
				"chain %d aborts submission %d as overtaken, but no later one of its sender was ordered first", t.chain, call.plan.Number)
		}
	}
}

func (t *twin) checkPair(call, other ended) {
	t.holds(orderOfSending, !call.committed || !other.overtakes(call.ranked),
		"on chain %d submission %d committed, though its sender's later %d was ordered first", t.chain, call.plan.Number, other.plan.Number)
}

func (t *twin) wasOvertaken(call ranked) bool {
	for _, other := range t.senders.ranks {
		if other.overtakes(call) && t.senderOf(other.submission) == t.senderOf(call.submission) {
			return true
		}
	}
	return false
}

// reorder keeps a submission back, and later orders all that it has kept in one batch, in any order.
func (c *crook) reorder(s *submission) {
	c.kept = append(c.kept, s)
	c.later(func() {
		if len(c.kept) == 0 {
			return
		}
		var list []dispersal.Section
		for _, chain := range c.traffic.chains() {
			list = append(list, dispersal.Section{Chain: chain})
		}
		for _, s := range shuffled(c.run, c.kept) {
			s.replayed, s.sound = true, s.Header.Chains()
			for i, leg := range s.Header.Legs {
				list[leg.Chain-1].Data = s.AppendEntry(list[leg.Chain-1].Data, i)
			}
		}
		c.kept = nil
		c.order("reorders", slices.DeleteFunc(list, func(s dispersal.Section) bool { return s.Data == nil }), nil)
	})
}
