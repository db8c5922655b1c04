package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"iter"
	"math"
	"time"

	"connectrpc.com/connect"

	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

// observerSilence ends a call to an observer, which says something each second.
const observerSilence = 30 * time.Second

// FromNow is the cursor from which Changes gives only what is yet to come. If the first try fails, it gives the whole state, since
// it would otherwise leave out what has changed meanwhile.
const FromNow = "now"

// StateChanges is a part of a feed of changes. Applied in order, the parts keep a copy of a chain's final state.
type StateChanges struct {
	// Restart says to forget all entries first. The changes from here to the next Cursor are the whole state.
	Restart bool
	// Lost comes with a Restart if a recovery has lost changes that the copy has. Stop showing it at once, since the whole state
	// follows only when the log runs again.
	Lost bool
	// Entries may have a key more than once.
	Entries []StateEntry
	// Cursor, unless it is empty, says that the copy is now exactly the state after Slot. Store it together with all entries since
	// the last one, and show none of those before.
	Cursor string
	Slot   Slot
	Root   Hash
}

// StateEntry is a key's new value.
type StateEntry struct {
	Key   []byte
	Value []byte // empty if it was deleted, as a counter is at zero
	// These are set for an entry of a table or of counters.
	Table              string
	KeyJSON, ValueJSON json.RawMessage
}

// Changes follows a chain's state from a cursor on, with all tables or only some. It begins with the whole state if the cursor is
// empty, if the observer no longer has the changes since, or if a recovery has lost the cursor's slot. A cursor works with any
// observer of the chain, but only with the same tables.
//
// It outlasts any outage, and ends with one error: that of ctx, or a refusal that no retry can mend.
func (o *Observer) Changes(ctx context.Context, chain, cursor string, tables ...string) iter.Seq2[*StateChanges, error] {
	return func(yield func(*StateChanges, error) bool) {
		cursor, copying := cursor, false
		var step []StateEntry // of a slot that has come in part
		open := func(ctx context.Context) (*connect.ServerStreamForClient[pb.ChangesResponse], error) {
			step = nil
			req := &pb.ChangesRequest{Chain: chain, Cursor: cursor, Tables: tables}
			if cursor == FromNow {
				cursor = ""
			}
			return o.service.Changes(ctx, req)
		}
		err := followObserver(ctx, open, func(m *pb.ChangesResponse) (bool, error) {
			if m.GetRestart() {
				cursor, copying, step = "", true, nil
			}
			for _, e := range m.GetChanges() {
				step = append(step, StateEntry{e.GetKey(), e.GetValue(), e.GetTable(), rawOrNil(e.GetKeyJson()), rawOrNil(e.GetValueJson())})
			}
			part := &StateChanges{Restart: m.GetRestart(), Lost: m.GetLost(), Entries: step, Cursor: m.GetCursor(), Slot: Slot(m.GetSlot())}
			if part.Cursor != "" {
				if err := part.Root.UnmarshalText([]byte(m.GetRoot())); err != nil {
					return false, garbled(err)
				}
				cursor, copying = part.Cursor, false
			} else if !copying {
				return true, nil
			}
			step = nil
			return yield(part, nil), nil
		})
		if err != nil {
			yield(nil, err)
		}
	}
}

func rawOrNil(text string) json.RawMessage {
	if text == "" {
		return nil
	}
	return json.RawMessage(text)
}

// Follow is a Client's. With the empty cursor it starts where the observer stood, or would have, as the loop began.
func (o *Observer) Follow(ctx context.Context, chain, cursor string) iter.Seq2[*Span, error] {
	return func(yield func(*Span, error) bool) {
		cursor := cursor
		var span *Span // of a slot that has come in part
		var start watchStart
		open := func(ctx context.Context) (*connect.ServerStreamForClient[pb.WatchResponse], error) {
			span = nil
			return o.endpoint.unary.Watch(ctx, &pb.WatchRequest{Chain: chain, Cursor: cursor, CanonicalOnly: true, BeganMsAgo: start.ask()})
		}
		err := followObserver(ctx, open, func(m *pb.WatchResponse) (bool, error) {
			if cursor == "" && start.cameLate() {
				return false, errors.New("the watch may have started late")
			} else if len(m.GetSignedSpan()) == 0 { // a heartbeat
				return true, nil
			}
			var signed wire.SignedSpan
			pages, err := wire.SplitSpan(m.GetData())
			if err = cmp.Or(err, wire.DecodeUntrusted(m.GetSignedSpan(), &signed)); err != nil {
				return false, garbled(err)
			}
			list := signed.Statement.List(pages)
			for len(list) > 0 && list[0].Slot < Slot(m.GetFromSlot()) {
				list = list[1:]
			}
			outcomes, err := o.outcomesOf(ctx, list)
			span = cmp.Or(span, &Span{Chain: chain, From: Slot(m.GetFromSlot())})
			span.Outcomes, span.Until, span.Next = append(span.Outcomes, outcomes...), Slot(m.GetUntilSlot()), m.GetNext()
			if err != nil || m.GetNextPage() > 0 {
				return true, err
			}
			whole := span
			span, cursor = nil, whole.Next
			return yield(whole, nil), nil
		})
		if err != nil {
			yield(nil, err)
		}
	}
}

// watchStart holds a watch from now to the time of its first try, until it has a cursor.
type watchStart struct {
	began, asked time.Time // asked is zero once the try has had a message
	repeated     bool
}

// ask begins a try, and returns the milliseconds since the first.
func (w *watchStart) ask() uint32 {
	w.asked = time.Now()
	w.began = cmp.Or(w.began, w.asked)
	return uint32(min(w.asked.Sub(w.began).Milliseconds(), math.MaxUint32))
}

// cameLate reports whether a try's first message took longer than a heartbeat explains, so that its request may have been held up.
// It says so only once, since the line may just be slow.
func (w *watchStart) cameLate() bool {
	late := !w.repeated && !w.asked.IsZero() && time.Since(w.asked) > 2*time.Second
	w.asked, w.repeated = time.Time{}, w.repeated || late
	return late
}

// followObserver opens a stream again and again, until take has had enough or an error is final.
func followObserver[M any](
	ctx context.Context, open func(context.Context) (*connect.ServerStreamForClient[M], error), take func(*M) (more bool, _ error),
) error {
	retries := 0
	attempt := func() error {
		ctx, hangUp := context.WithCancel(ctx)
		defer hangUp()
		silence := time.AfterFunc(observerSilence, hangUp)
		defer silence.Stop()
		stream, err := open(ctx)
		if err != nil {
			return err
		}
		defer stream.Close()
		defer hangUp()
		for ; stream.Receive(); silence.Reset(observerSilence) {
			silence.Stop()
			if more, err := take(stream.Msg()); !more || err != nil {
				return err
			}
			retries = 0
		}
		return cmp.Or(stream.Err(), errors.New("the observer has ended the call"))
	}
	for ; ; retries++ {
		err := attempt()
		if err == nil {
			return nil
		}
		if e := fromObserver(err); !e.Retryable || !outlasts(ctx, backoff(retries, min(e.RetryAfter, maxRetryAfter))) {
			return cmp.Or(ctx.Err(), error(e))
		}
	}
}
