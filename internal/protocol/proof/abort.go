package proof

import (
	"slices"

	"harborline.example/harborline/internal/protocol/wire"
)

// Abort is where, when and why a submission aborted.
type Abort struct {
	Place   wire.Place
	Slot    wire.Slot
	Reason  wire.Reason
	Culprit wire.ChainID
}

// Word shows that a submission did not commit on one chain, and no longer can. It says nothing of any other chain.
type Word struct {
	Chain   wire.ChainID
	Abort   *Abort // nil if the word rests on the expiry, or is Unplaced
	FromLog bool   // or else the chain's executors signed it
	// Unplaced says that the chain's first copy, if it had any, may be in a batch that was given up.
	Unplaced bool
}

// WordOf is the word in a chain's outcome, which must be an abort.
func WordOf(a *wire.Attestation, o *wire.Outcome) Word {
	return Word{Chain: a.Chain, Abort: &Abort{Place: o.Place, Slot: a.Slot, Reason: o.Reason, Culprit: o.Culprit}}
}

// AbortOf sums up the words of all a submission's chains, in its header's order. It returns nil if it simply expired.
//
// No chain is believed about another. So if they differ, the place and reason are the log's, or else those of a chain
// that blames itself, or else it is wire.Disputed. That has no place or slot if no word has one, and one is Unplaced.
func AbortOf(words []Word) *Abort {
	at := slices.IndexFunc(words, func(w Word) bool { return w.Abort != nil })
	if at < 0 && slices.ContainsFunc(words, func(w Word) bool { return w.Unplaced }) {
		return &Abort{Reason: wire.Reason{Cause: wire.Disputed}}
	} else if at < 0 {
		return nil
	}
	first := words[at].Abort
	byLog := slices.IndexFunc(words, func(w Word) bool { return w.Abort != nil && w.FromLog })
	if byLog >= 0 && words[byLog].Abort.Place != first.Place {
		return words[byLog].Abort
	}
	if !slices.ContainsFunc(words, func(w Word) bool {
		return w.Abort == nil || w.Abort.Reason != first.Reason || w.Abort.Culprit != first.Culprit
	}) {
		return first
	}
	if byLog >= 0 {
		return words[byLog].Abort
	}
	if at = slices.IndexFunc(words, func(w Word) bool { return w.Abort != nil && w.Abort.Culprit == w.Chain }); at >= 0 {
		return words[at].Abort
	}
	return &Abort{Place: first.Place, Slot: first.Slot, Reason: wire.Reason{Cause: wire.Disputed}}
}
