package proof

import (
	"errors"
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/wire"
)

// Piece takes a follower through the slot Until, and the first NextPage pages of the next.
type Piece struct {
	Until    wire.Slot
	NextPage uint32
	// Signed is the wire.SignedSpan that proves Data. Both are empty if a filter keeps nothing of these slots.
	Signed []byte
	// Data is the span's, or with a filter its wire.Matches.
	Data []byte
}

// WantedSpan is what a follower needs next.
type WantedSpan struct {
	Chain  wire.ChainID
	Filter *wire.Filter
	From   wire.Position // it has had all before this
	Page   uint32        // and so many pages of that slot
}

// Span returns the outcomes of a piece that a follower has not had. With a filter, that there are no others is the gateway's word.
func (j *Judge) Span(want WantedSpan, p *Piece) ([]wire.Listed, error) {
	told := wire.Span{From: want.From.Slot, FromPage: want.Page, Until: p.Until, NextPage: p.NextPage}
	switch {
	case p.Until > j.Slot:
		return nil, ErrNotFinal
	case !told.Advances():
		return nil, errors.New("the span ends no later than the last one")
	case len(p.Signed)+len(p.Data) == 0 && !want.Filter.KeepsAll():
		return nil, nil
	}
	var signed wire.SignedSpan
	if err := codec.Decode(p.Signed, &signed); err != nil {
		return nil, err
	}
	s := &signed.Statement
	if s.Chain != want.Chain || s.Until != p.Until || s.NextPage != p.NextPage {
		return nil, errors.New("the span is of another chain, or of other slots")
	}
	list, err := outcomesOf(s, want, p.Data)
	if err = errors.Join(err, j.Check(&signed)[0]); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(list, func(l wire.Listed) bool { return l.Compare(want.From) < 0 }), nil
}

func outcomesOf(s *wire.Span, want WantedSpan, data []byte) ([]wire.Listed, error) {
	if !want.Filter.KeepsAll() {
		var matches wire.Matches
		if err := codec.Decode(data, &matches); err != nil {
			return nil, err
		}
		return matches.Verify(s, want.Filter)
	}
	if !s.Continues(want.From.Slot, want.Page) {
		return nil, errors.New("the span does not start where the last one ended")
	}
	if s.Outcomes != wire.SpanDigest(data) {
		return nil, errors.New("the outcomes are not those of the span")
	}
	pages, err := wire.SplitSpan(data)
	return s.List(pages), err
}
