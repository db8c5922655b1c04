package indexer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/protocol/wire"
)

// followOutcomes returns nil once it has gone back, so that it starts again from there.
func (f *feed) followOutcomes(ctx context.Context) error {
	from := cmp.Or(f.stored.cursor, "1")
	spans := func(ctx context.Context) iter.Seq2[*client.Span, error] {
		return f.Observer.Follow(ctx, f.chain, from)
	}
	err := inBatches(ctx, spans, spanBytes, func(spans []*client.Span) error {
		if !namesTakebacks(f.stored.cursor) {
			if err := f.checkRedos(ctx, spans[0].From); err != nil {
				return err
			}
		}
		last := spans[len(spans)-1]
		return f.commit(ctx, last.Next, last.Until, addOutcomes(spans)...)
	})
	refusal, ok := errors.AsType[*client.Error](err)
	if !ok || refusal.Rollback == nil {
		return err
	}
	kept := []any{int64(refusal.Rollback.Kept)}
	f.Log.Warn("the chain has given up slots, so their outcomes are deleted", "after_slot", refusal.Rollback.Kept)
	return f.commit(ctx, refusal.Rollback.Cursor, refusal.Rollback.Kept,
		statement{"DELETE FROM events WHERE slot > $1", kept}, statement{"DELETE FROM outcomes WHERE slot > $1", kept})
}

func spanBytes(span *client.Span) (sum int) {
	for i := range span.Outcomes {
		o := &span.Outcomes[i]
		sum += len(o.Result) + len(o.Reason.Detail)
		for _, event := range o.Events {
			sum += len(event.Name) + len(event.Data)
		}
	}
	return sum
}

// namesTakebacks reports whether a cursor says enough for the observer to roll it back. One that an earlier release stored may not.
func namesTakebacks(cursor string) bool {
	c, _ := wire.ParseCursor(cursor) // the observer refuses a malformed one
	return c.Whole || c.Taken.From != 0
}

// checkRedos returns a rollback if the chain has run slots again, whose outcomes may now be others.
// It goes by the last redo that the position has noted.
func (f *feed) checkRedos(ctx context.Context, next client.Slot) error {
	at, err := f.Observer.Position(ctx)
	if err != nil {
		return err
	}
	known := slices.IndexFunc(at.Redos, func(r client.Redo) bool { return r.Through == f.redone })
	if known < 0 && f.redone != 0 { // a recovery has lost that one
		next = 1
	} else if known == len(at.Redos)-1 {
		return nil
	}
	f.redone = 0
	for _, redo := range at.Redos[known+1:] {
		next, f.redone = min(next, max(redo.From, 1)), redo.Through
	}
	return &client.Error{Code: client.CodeRolledBack, Rollback: &client.Rollback{Kept: next - 1, Cursor: fmt.Sprint(uint64(next))}}
}

func addOutcomes(spans []*client.Span) []statement {
	var o struct {
		slots, ordinals                               []int64
		times                                         []*time.Time
		ids, signers, methods, causes, codes, details []string
		results                                       []*string
	}
	var e struct {
		slots, ordinals, numbers []int64
		names                    []string
		data                     []*string
	}
	for _, span := range spans {
		for _, outcome := range span.Outcomes {
			slot, ordinal, when, why := int64(outcome.Slot), int64(outcome.Index), &outcome.Time, outcome.Reason
			if when.IsZero() {
				when = nil
			}
			o.slots, o.ordinals, o.times = append(o.slots, slot), append(o.ordinals, ordinal), append(o.times, when)
			o.ids, o.signers = append(o.ids, outcome.ID.String()), append(o.signers, outcome.Signer.String())
			o.methods, o.results = append(o.methods, asText(outcome.Method)), append(o.results, asJSON(outcome.Result))
			o.causes, o.codes = append(o.causes, why.Cause.String()), append(o.codes, asText(why.Name))
			o.details = append(o.details, asText(why.Detail))
			for number, event := range outcome.Events {
				e.slots, e.ordinals, e.numbers = append(e.slots, slot), append(e.ordinals, ordinal), append(e.numbers, int64(number))
				e.names, e.data = append(e.names, asText(event.Name)), append(e.data, asJSON(event.Data))
			}
		}
	}
	return []statement{{
		`INSERT INTO outcomes (slot, ordinal, time, id, signer, method, cause, code, detail, result)
		SELECT a, b, c, d, e, f, g, h, i, result::jsonb FROM unnest($1::bigint[], $2::bigint[], $3::timestamptz[], $4::text[], $5::text[],
			$6::text[], $7::text[], $8::text[], $9::text[], $10::text[]) AS given (a, b, c, d, e, f, g, h, i, result)`,
		[]any{o.slots, o.ordinals, o.times, o.ids, o.signers, o.methods, o.causes, o.codes, o.details, o.results},
	}, {
		`INSERT INTO events (slot, ordinal, number, name, data) SELECT a, b, c, d, data::jsonb
		FROM unnest($1::bigint[], $2::bigint[], $3::bigint[], $4::text[], $5::text[]) AS given (a, b, c, d, data)`,
		[]any{e.slots, e.ordinals, e.numbers, e.names, e.data},
	}}
}
