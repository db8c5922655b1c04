package check

import (
	"slices"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/bench/record"
)

// Hand is what one sheet says of the chains that one generator replays.
type Hand struct {
	Histories map[wire.ChainID]*History
	// Complete is a slot up to which the same generator's later sheets add no call.
	Complete wire.Slot
	Partial  bool // as in a record
}

// History is what clients were told of one chain.
type History struct {
	Calls   []Call
	Queries []Query
}

// Call is a committed leg, or a tight one that found too little in its account.
type Call struct {
	Number        uint64 // of the submission
	Ordered, Slot wire.Slot
	Effect        record.Fingerprint
	Index         uint32
	Failed        bool
}

// Query is a final answer. That to a read names its question by number, which takes far less room.
type Query struct {
	Slot     wire.Slot
	Result   record.Fingerprint
	Read     uint64
	Question uint32
	Probe    *wire.Question // set if the audit asked
}

// Deal sorts a sheet by chain, and deals the chains to the generators in turn.
func Deal(sheet *record.Record, generators int) []Hand {
	hands, complete := make([]Hand, generators), wire.Slot(0)
	for i := range hands {
		hands[i].Histories = map[wire.ChainID]*History{}
	}
	of := func(chain uint16) *History {
		histories, id := hands[int(chain)%generators].Histories, wire.ChainID(chain)
		if histories[id] == nil {
			histories[id] = new(History)
		}
		return histories[id]
	}
	for i := range sheet.Submissions {
		s := &sheet.Submissions[i]
		a := sheet.Resolved(s)
		if a == nil {
			continue
		}
		for o := range sheet.Outcomes.In(a.Outcomes) {
			if a.Ended < sheet.Until { // What is sent after a slot was told comes after that slot.
				complete = max(complete, o.Slot)
			}
			failed := s.Tight && o.Chain == s.Culprit && o.Cause == wire.Failed && s.Expects(o)
			if (o.Cause == wire.Committed || failed) && slices.Contains(s.Chains.List(), o.Chain) {
				h := of(o.Chain)
				h.Calls = append(h.Calls, Call{Number: s.Number, Ordered: o.Place.Slot, Slot: o.Slot, Index: o.Index, Effect: o.Effect, Failed: failed})
			}
		}
	}
	ask := func(answer *record.Answer, q Query) {
		if !answer.Provisional {
			q.Slot, q.Result = answer.Slot, answer.Result
			h := of(answer.Chain)
			h.Queries = append(h.Queries, q)
		}
	}
	for _, read := range sheet.Reads {
		for q := range read.Answers.Count {
			ask(sheet.Answers.At(read.Answers.First+q), Query{Read: read.Number, Question: q})
		}
	}
	if sheet.Audit != nil {
		for _, probe := range sheet.Audit.Probes {
			ask(&probe.Answer, Query{Probe: &probe.Question})
		}
	}
	for i := range hands {
		hands[i].Complete, hands[i].Partial = complete, sheet.Partial
	}
	return hands
}
