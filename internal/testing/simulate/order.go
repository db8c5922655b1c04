package simulate

import (
	"encoding/json"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/quirk"
	"harborline.example/harborline/internal/protocol/wire"
)

// This file holds a chain to "a sender's calls on one chain keep their order if they depend on each other". It goes by
// what the calls' steps say, and knows nothing of the executor's holds.

// access is how a call uses a key.
type access uint8

const (
	readsKey access = 1 << iota
	countsOnKey
	writesKey
)

type stateKey struct {
	table string
	key   uint8
}

// firstCopy is a call's first copy in a batch.
type firstCopy struct {
	id    wire.ID
	place wire.Place
}

// ranked is a call, and where the log has it among all that its chain got.
type ranked struct {
	*submission
	rank int
	// inOrder says that the rules promised its order when it got its place, as they do from version 3 on.
	inOrder bool
	uses    map[stateKey]access
}

// senders has what a twin needs to judge the order of commits.
type senders struct {
	ranks       map[firstCopy]ranked
	commits     map[sig.PublicKey][]ranked
	ended       []ended   // of those with a position
	contendedAt wire.Slot // the last slot in which the chain was contended, under rules that let transactions pass legs
}

func (t *twin) rank(id wire.ID, place wire.Place) {
	if at := (firstCopy{id, place}); t.senders.ranks[at].submission == nil && t.traffic.byID[id] != nil && t.carried[id] == nil {
		t.senders.ranks[at] = ranked{
			submission: t.traffic.byID[id], rank: len(t.senders.ranks), inOrder: t.state.Registry().Rules().Since3(),
		}
	}
}

// checkOrder holds each commit of a slot against the earlier commits of its signer.
func (t *twin) checkOrder(out *resolve.Output) {
	t.checkSending(out)
	if r := t.state.Registry(); r.ChainAt(t.chain, out.Slot).Contended && quirk.Of(quirk.Under(min(r.RulesAt(out.Slot), thisRelease))).PassedLegs {
		t.senders.contendedAt = out.Slot
	}
	for _, o := range out.Outcomes {
		call := t.senders.ranks[firstCopy{o.ID, o.Place}]
		if call.submission == nil || o.Reason.Cause != wire.Committed {
			continue
		}
		leg := call.Legs[call.Header.LegOn(t.chain)]
		call.uses = usesOf(leg.Calls())
		for _, ahead := range t.senders.commits[leg.ActsFor()] {
			if !call.inOrder || !dependent(call.uses, ahead.uses) {
				continue
			}
			mayPass := t.senders.contendedAt >= o.Place.Slot && len(call.Legs) > 1 && len(ahead.Legs) == 1
			t.holds(sendersOrder, ahead.rank < call.rank || mayPass,
				"on chain %d submission %d committed before %d of the same signer, which was ordered first, at %v",
				t.chain, ahead.plan.Number, call.plan.Number, o.Place)
		}
		t.senders.commits[leg.ActsFor()] = append(t.senders.commits[leg.ActsFor()], call)
	}
}

// usesOf lists the keys of a call that has committed, and so has taken all its steps.
func usesOf(calls []wire.LegCall) map[stateKey]access {
	var steps []step
	for _, call := range calls {
		var own []step
		_ = json.Unmarshal(call.Args, &own) // a change of keys has none
		steps = append(steps, own...)
	}
	uses := map[stateKey]access{}
	for _, s := range steps {
		switch s.Op {
		case opAdd, opTake:
			uses[stateKey{"counter", s.Key}] |= countsOnKey
		case opCount, opSet:
			uses[stateKey{"counter", s.Key}] |= readsKey
		case opPeek:
			uses[stateKey{"register", s.Key}] |= readsKey
		case opStir:
			uses[stateKey{"register", s.Key}] |= writesKey
		case opStamp, opHoard:
			uses[stateKey{string(s.Op), s.Key}] |= writesKey
		default:
		}
	}
	return uses
}

// dependent reports whether one call writes or counts on a key that the other reads or writes.
func dependent(a, b map[stateKey]access) bool {
	for key, use := range a {
		if both := use | b[key]; b[key] != 0 && both != readsKey && both != countsOnKey {
			return true
		}
	}
	return false
}
