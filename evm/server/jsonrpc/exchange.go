package jsonrpc

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// exchange is one request, which may be a batch, until its answer has been written.
type exchange struct {
	*Server
	caller Caller
	socket *socket // nil over HTTP
	batch  bool
	// caughtUp is only for the calls that do not wait, which are made one after another.
	caughtUp bool

	heldCalls int
	heldLarge atomic.Int64
	// several calls share the room of one answer, and are refused once one has found too little.
	several bool
	room    atomic.Int64
	full    atomic.Bool
	begun   []func() // streams, which must follow the answer
	pages   Pages    // for the gap in the answer, or nil
}

func (x *exchange) release() {
	x.calls.Free(x.caller, x.heldCalls)
	if held := x.heldLarge.Load(); held > 0 {
		x.large.Free(x.caller, int(held))
	}
}

// read takes room from the budget before it fills it.
func (x *exchange) read(r io.Reader) ([]byte, error) {
	var request bytes.Buffer
	request.Grow(2 * bytes.MinRead)
	for room := smallBytes; ; {
		if _, err := io.CopyN(&request, r, int64(room)); errors.Is(err, io.EOF) {
			return request.Bytes(), nil
		} else if err != nil {
			return nil, err
		}
		if room = min(request.Len(), MaxRequestBytes+1-request.Len()); room == 0 {
			return nil, Errorf(CodeLimit, "a request has at most %d bytes", MaxRequestBytes)
		} else if err := x.holdLarge(room); err != nil {
			return nil, err
		}
	}
}

// admit takes room for so many calls.
func (x *exchange) admit(calls int) bool {
	if !x.calls.Take(x.caller, calls*smallBytes) {
		return false
	}
	x.heldCalls = calls * smallBytes
	return true
}

// answer returns nil if the request has only notifications.
func (x *exchange) answer(ctx context.Context, request []byte) []byte {
	request = bytes.TrimLeft(request, "\ufeff \t\r\n")
	if err := x.holdValues(bytes.Count(request, []byte(","))); err != nil {
		return failure(idOf(request), err)
	}
	calls, batch := []json.RawMessage{request}, bytes.HasPrefix(request, []byte("["))
	if x.batch = batch; batch {
		var err error
		if calls, err = splitBatch(request); err != nil {
			return failure(nil, err)
		}
	}
	admitted := x.admit(len(calls))
	if x.several = len(calls) > 1; x.several {
		x.room.Store(int64(UsualAnswerBytes - len(calls)*bytesPerCall))
		ctx = context.WithValue(ctx, roomKey{}, &x.room)
	}
	answers, deadline := make([][]byte, len(calls)), time.Now().Add(callTime)
	var waiting sync.WaitGroup
	for i, text := range calls {
		switch c, err := x.parse(text); {
		case err != nil:
			if answers[i] = c.answer(nil, err); !x.takeRoom(len(answers[i])) {
				answers[i] = c.answer(nil, errBatchFull)
			}
		case !admitted:
			answers[i] = c.answer(nil, ErrBusy)
		case c.method.class.waits() && batch:
			waiting.Go(func() { answers[i] = x.answerCall(ctx, c, deadline) })
		default:
			answers[i] = x.answerCall(ctx, c, deadline)
		}
	}
	if waiting.Wait(); !batch {
		return answers[0]
	}
	return joinBatch(answers)
}

func (x *exchange) holdValues(count int) error {
	if count > maxValues {
		return Errorf(CodeLimit, "a request has at most %d values", maxValues)
	} else if count > smallValues {
		return x.holdLarge(count * bytesPerValue)
	}
	return nil
}

func (x *exchange) answerCall(ctx context.Context, c *call, deadline time.Time) []byte {
	began, waits := time.Now(), c.method.class.waits()
	if waits {
		deadline = began.Add(waitingTime)
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	if waits {
		return x.conclude(ctx, c, began, x.await(ctx, c))
	}
	if c.method.catchesUp != nil && !x.caughtUp && c.method.catchesUp(c.Params) {
		x.catchUp(ctx)
	}
	return x.conclude(ctx, c, began, func() (any, error) {
		if x.Refusal != nil {
			if err := x.Refusal(); err != nil {
				return nil, err
			}
		}
		return c.method.call(ctx, c.Params)
	})
}

// catchUp takes no turn, so it holds up no other request.
func (x *exchange) catchUp(ctx context.Context) {
	if !x.caughtUp {
		x.CatchUp(ctx)
		x.caughtUp = true
	}
}

// await makes a call that waits for the network, for which it needs no turn.
func (x *exchange) await(ctx context.Context, c *call) Result {
	var value any
	if err := Guarded(func() (err error) {
		value, err = c.method.call(ctx, c.Params)
		return err
	}); err != nil {
		return Failure(err)
	}
	later, deferred := value.(Later)
	if !deferred {
		return func() (any, error) { return value, nil }
	}
	replied := make(chan Result, 1)
	if err := Guarded(func() error { later(x.caller, func(r Result) { replied <- r }); return nil }); err != nil {
		return Failure(err)
	}
	select {
	case result := <-replied:
		return result
	case <-ctx.Done():
		return Failure(ctx.Err())
	}
}

// conclude gives the answer with a call's result.
func (x *exchange) conclude(ctx context.Context, c *call, began time.Time, result Result) (answer []byte) {
	var failed error
	var again bool
	refused := x.inTurn(ctx, c.method.class, func() (noRoom error) {
		if x.full.Load() && !c.method.class.waits() { // so a batch whose answer is too large does no more work
			return errBatchFull
		}
		var text []byte
		var pages Pages
		settle := func(bool) {}
		defer func() { settle(failed == nil && noRoom == nil) }()
		failed = Guarded(func() error {
			value, err := result()
			if t, is := value.(Tentative); is {
				value, settle = t.Value, t.Settle
			}
			if err != nil {
				return err
			} else if pages, _ = value.(Pages); pages != nil && x.several {
				pages = nil
				x.full.Store(true)
				return errBatchFull
			} else if pages != nil {
				text = slices.Concat([]byte("["), gap, []byte("]"))
				return nil
			}
			text, err = x.encode(c, value)
			return err
		})
		if failed != nil && x.ctx.Err() != nil { // Close may be the only cause
			failed = errCutShort
		}
		if again = x.Lacks != nil && !c.method.class.waits() && !x.caughtUp && x.Lacks(text, failed); again {
			return nil
		}
		answer = c.answer(text, failed)
		if err := x.holdAnswer(len(answer)); err != nil || pages == nil || answer == nil {
			return err
		}
		if noRoom = x.holdLarge(MaxPageBytes); noRoom == nil { // now, since to wait for it later could deadlock a socket
			x.pages = pages
		}
		return noRoom
	})
	if again {
		x.catchUp(ctx)
		return x.conclude(ctx, c, began, result)
	}
	if x.Observe != nil {
		x.Observe(c.Method, time.Since(began), cmp.Or(refused, failed))
	}
	if refused != nil {
		return c.answer(nil, refused)
	}
	return answer
}

func (x *exchange) inTurn(ctx context.Context, class Class, work func() error) error {
	if class == Costly {
		return x.costly.Run(ctx, work)
	} else if class.waits() { // it has been carried out, so it must not be told that the server was busy
		return x.awaited.Run(context.WithoutCancel(ctx), work)
	} else if x.batch {
		return x.batched.Run(ctx, work)
	}
	return x.quick.Run(ctx, work)
}

func (x *exchange) encode(c *call, result any) ([]byte, error) {
	result, err := x.onSocket(c.Method, result)
	if err != nil {
		return nil, err
	}
	return json.Marshal(result)
}

// holdAnswer counts a call's answer against the limit of the whole, and against the budget.
func (x *exchange) holdAnswer(size int) error {
	if !x.takeRoom(size) {
		return errBatchFull
	} else if size > MaxAnswerBytes {
		return ErrTooLarge
	}
	return x.holdLarge(size)
}

func (x *exchange) takeRoom(size int) bool {
	more := int64(size + len("[,]") - bytesPerCall)
	if !x.several || more <= 0 || x.room.Add(-more) >= 0 {
		return true
	}
	x.room.Add(more)
	x.full.Store(true)
	return false
}

type roomKey struct{}

// RoomOf is how many bytes a result should have at most, if its method can leave the rest for a later call. In a batch that is half of
// what is left, so that the calls after it have room too.
func RoomOf(ctx context.Context) int {
	if room, shared := ctx.Value(roomKey{}).(*atomic.Int64); shared {
		return int(room.Load()) / 2
	}
	return UsualAnswerBytes - bytesPerCall
}

func (x *exchange) holdLarge(size int) error {
	if size <= smallBytes {
		return nil
	} else if !x.large.Take(x.caller, size) {
		return ErrBusy
	}
	x.heldLarge.Add(int64(size))
	return nil
}
