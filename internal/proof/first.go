package proof

import (
	"slices"

	"harborline.example/harborline/internal/wire"
)

// FitAtOnce returns how many of the first batches a search reads in one step.
func FitAtOnce(batches []Batch) int { return Fit(batches, 512, 2<<20) }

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
// names. signed has the aborts of the bundle's other chains.
//
// An honest gateway names the first copy, and an honest chain signs no later one. So if they agree, both would have to lie, and
// only the earlier places that a verdict names are read. Otherwise all the chain's earlier sections are.
func (q *Inquest) run(log Log, signed []Leg) (Word, error) {
	agreed := q.proof.Copy.Slot != 0 && slices.ContainsFunc(signed, func(l Leg) bool { return l.Outcome.Place == q.proof.Copy })
	q.doubts = func(place wire.Place) bool {
		return !agreed || slices.ContainsFunc(q.votes, func(v vote) bool { return v.Place == place })
	}
	if err := q.readAll(log); err != nil {
		return Word{}, err
	}
	var section []byte
	if q.atCopy != nil {
		sections, err := log.Sections(q.proof.Chain, []Batch{*q.atCopy})
		if err != nil {
			return Word{}, err
		}
		section = sections[0]
	}
	word, err := q.Conclude(section)
	if err != nil {
		return word, err
	}
	first, err := q.earlierCopy(log)
	if first != nil {
		word.Abort = q.AbortAt(*first)
	}
	return word, err
}

// earlierCopy returns the first copy at a doubted place, or nil.
func (q *Inquest) earlierCopy(log Log) (*Batch, error) {
	slices.Reverse(q.earlier)
	for rest := q.earlier; len(rest) > 0; {
		oldest := rest[:FitAtOnce(rest)]
		sections, err := log.Sections(q.proof.Chain, oldest)
		if err != nil {
			return nil, err
		}
		for i, b := range oldest {
			if HasCopy(q.n, q.subject, q.proof.Chain, &b.Slice.Header, sections[i]) {
				return &b, nil
			}
		}
		rest = rest[len(oldest):]
	}
	return nil, nil
}
