package proof

import (
	"slices"

	"harborline.example/harborline/internal/protocol/wire"
)

const sectionsAtOnce = 512

// FitAtOnce returns how many of the first batches a search reads in one step.
func FitAtOnce(batches []Batch) int { return Fit(batches, sectionsAtOnce, 2<<20) }

// Fit returns how many of the first batches stay within a count, and within so many bytes of sections. The first always does.
func Fit(batches []Batch, count, bytes int) int {
	for i, b := range batches {
		if bytes -= b.Bytes(); i > 0 && (i == count || bytes < 0) {
			return i
		}
	}
	return len(batches)
}

// run reads all that the proof needs, and concludes. It gives the ending of the chain's first copy, whichever the proof
// names. No other chain's word spares the search, since it may lie with the gateway. If the log fails, another run goes on from there.
func (q *Inquest) run(log Log) (Word, error) {
	q.searches = true
	if err := q.readAll(log); err != nil {
		return Word{}, err
	}
	var section []byte
	if q.atCopy != nil && !q.atCopy.GivenUp(q.n) {
		sections, err := log.Sections(q.proof.Chain, []Batch{*q.atCopy})
		if err != nil {
			return Word{}, err
		}
		section = sections[0]
	}
	word, err := q.Conclude(section)
	for err == nil && len(q.earlier) > 0 {
		err = q.searchOldest(log)
	}
	if q.first != nil {
		word = q.WordAt(*q.first)
	}
	return word, err
}

// ReadAhead asks a log for what the proof of a copy's abort will need of the slots up to that copy, but for no more sections than one
// step of the search takes. It concludes nothing.
func ReadAhead(n *wire.Network, s Subject, chain wire.ChainID, at wire.Place, log Log) {
	q := &Inquest{n: n, subject: s, proof: wire.LogProof{Chain: chain, Copy: at}, next: at.Slot, searches: true}
	if q.readAll(log) == nil && q.atCopy != nil {
		all := slices.DeleteFunc(append([]Batch{*q.atCopy}, q.earlier...), func(b Batch) bool { return b.GivenUp(n) })
		_, _ = log.Sections(chain, all[:FitAtOnce(all)]) // the proof asks again
	}
}

// searchOldest takes some of the oldest batches out of earlier, or all if one of them has a copy or was given up.
func (q *Inquest) searchOldest(log Log) error {
	oldest := slices.Clone(q.earlier[max(len(q.earlier)-sectionsAtOnce, 0):])
	slices.Reverse(oldest)
	oldest = oldest[:FitAtOnce(oldest)]
	if lost := slices.IndexFunc(oldest, func(b Batch) bool { return b.GivenUp(q.n) }); lost == 0 {
		q.first, q.earlier = &oldest[0], nil
		return nil
	} else if lost > 0 {
		oldest = oldest[:lost]
	}
	sections, err := log.Sections(q.proof.Chain, oldest)
	if err != nil {
		return err
	}
	for i, b := range oldest {
		if HasCopy(q.n, q.subject, q.proof.Chain, &b.Slice.Header, sections[i]) {
			q.first, q.earlier = &b, nil
			return nil
		}
	}
	q.earlier = q.earlier[:len(q.earlier)-len(oldest)]
	return nil
}
