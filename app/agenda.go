package app

import (
	"crypto/sha256"
	"iter"
	"math"
	"reflect"
	"slices"

	"harborline.example/harborline/internal/protocol/wire"
)

// Agenda is the index of a chain's appointments. Only the executor reads and writes it, on final state, so that calls which schedule
// share no key.
//
// Each Scheduler's appointments are a queue by time, and schedulers take turns, so that one's backlog delays no other.
type Agenda struct {
	Host Host
	Now  wire.Time
}

// queued is an Appointment in its scheduler's queue.
type queued struct {
	By   Scheduler
	At   wire.Time
	Name [sha256.Size]byte
}

// standing is a scheduler's place among the others.
type standing struct {
	Backlog bool      // it has had a turn, and has further calls that are due
	Since   wire.Time // when it had that turn; otherwise when its first call is due
	By      Scheduler
}

var (
	queuedCoder, standingCoder = newTypeCoder[queued](), newTypeCoder[standing]()

	queues    = index{newKeyspace[uint64]("queues"), orderOf(reflect.TypeFor[queued]())}
	standings = index{newKeyspace[uint64]("standings"), orderOf(reflect.TypeFor[standing]())}
)

func intact[T any](value T, err error) T {
	if err != nil {
		panic("app: the index of scheduled calls is damaged: " + err.Error())
	}
	return value
}

// Follow takes a change of the value at an AppointmentKey.
func (a Agenda) Follow(key string, before, after []byte) {
	ctx, name := a.context(), [sha256.Size]byte([]byte(key[MaxKeyBytes:]))
	if before != nil {
		old := DecodeAppointment(before)
		queues.remove(ctx, queuedCoder.append(nil, queued{old.By, old.turn(), name}))
		a.place(ctx, old.By, old.At <= a.Now)
	}
	if after != nil {
		next := DecodeAppointment(after)
		queues.add(ctx, queuedCoder.append(nil, queued{next.By, next.turn(), name}))
		a.place(ctx, next.By, false)
	}
}

// place follows a change of a scheduler's queue.
func (a Agenda) place(ctx *Context, by Scheduler, hadTurn bool) {
	key := "standing/" + string(by[:])
	old, next := ctx.get(key), []byte(nil)
	switch first, has := queueOf(ctx, by)(); {
	case !has:
	case first.At <= a.Now && hadTurn:
		next = standingCoder.append(nil, standing{true, a.Now, by})
	case first.At <= a.Now && old != nil && intact(standingCoder.decode(old)).Backlog:
		next = old
	default:
		next = standingCoder.append(nil, standing{false, a.dueSince(first), by})
	}
	if slices.Equal(old, next) {
		return
	}
	if old != nil {
		standings.remove(ctx, old)
	}
	if next != nil {
		standings.add(ctx, next)
	}
	ctx.set(key, next)
}

// dueSince keeps a scheduler that asks for a past time from going ahead of the others.
func (a Agenda) dueSince(q queued) wire.Time {
	if q.At < a.Now {
		if stored := a.Host.Get(AppointmentKey(q.Name)); stored != nil {
			if first := DecodeAppointment(stored); first.turn() == q.At {
				return first.At
			}
		}
	}
	return q.At
}

// Next returns when the next call is due. If one is due already, that may be any time up to now.
func (a Agenda) Next() (_ wire.Time, has bool) {
	for _, backlog := range []bool{true, false} {
		if first, has := lineOf(a.context(), backlog, math.MaxUint64, 1)(); has {
			return first.Since, true
		}
	}
	return 0, false
}

// Due yields the names of the appointments that are due, in the order in which a slot starts them. The agenda must not change meanwhile.
//
// Schedulers come from three lines in turn: those that have been due the longest, those with a backlog, and those that have just come due.
// Keys are free, so without the last a crowd of accounts could delay all later calls. A slot may have room for only one
// call, so slots begin with each line in turn too.
func (a Agenda) Due(slot wire.Slot) iter.Seq[[sha256.Size]byte] {
	return func(yield func([sha256.Size]byte) bool) {
		ctx, begun := a.context(), map[Scheduler]bool{}
		lines := []source[standing]{lineOf(ctx, false, a.Now, 1), lineOf(ctx, true, a.Now, 1), lineOf(ctx, false, a.Now, -1)}
		first := slot % wire.Slot(len(lines))
		var rest []source[queued]
		for s := range inTurns(slices.Concat(lines[first:], lines[:first])) {
			if begun[s.By] {
				continue
			}
			queue := queueOf(ctx, s.By).while(func(q queued) bool { return q.At <= a.Now })
			if q, has := queue(); has && !yield(q.Name) {
				return
			}
			begun[s.By], rest = true, append(rest, queue)
		}
		for q := range inTurns(rest) {
			if !yield(q.Name) {
				return
			}
		}
	}
}

// source returns one item after another, until it has none.
type source[T any] func() (_ T, has bool)

func (w source[T]) while(holds func(T) bool) source[T] {
	return func() (T, bool) {
		item, has := w()
		return item, has && holds(item)
	}
}

func inTurns[T any](sources []source[T]) iter.Seq[T] {
	return func(yield func(T) bool) {
		for ; len(sources) > 0; sources = sources[1:] {
			if item, has := sources[0](); has && !yield(item) {
				return
			} else if has {
				sources = append(sources, sources[0])
			}
		}
	}
}

func walkFrom[T any](ctx *Context, x *index, decode func([]byte) (T, error), start []byte, direction int) source[T] {
	s := scanner{x, &ctx.View, direction, []bound{{start, true}}}
	var leaf []indexItem
	return func() (item T, _ bool) {
		if len(leaf) == 0 {
			if leaf = s.first(rootNode); len(leaf) == 0 {
				return item, false
			}
			s.starts = []bound{{key: leaf[len(leaf)-1].key}}
		}
		item, leaf = intact(decode(leaf[0].key)), leaf[1:]
		return item, true
	}
}

func queueOf(ctx *Context, by Scheduler) source[queued] {
	return walkFrom(ctx, &queues, queuedCoder.decode, queuedCoder.append(nil, queued{By: by}), 1).while(func(q queued) bool { return q.By == by })
}

// lineOf walks over the schedulers with or without a backlog, as far as they have stood since a time or longer.
func lineOf(ctx *Context, backlog bool, since wire.Time, direction int) source[standing] {
	start := standing{Backlog: backlog}
	if direction < 0 {
		start.Since, start.By = since, Scheduler(slices.Repeat([]byte{math.MaxUint8}, len(start.By)))
	}
	return walkFrom(ctx, &standings, standingCoder.decode, standingCoder.append(nil, start), direction).
		while(func(s standing) bool { return s.Backlog == backlog && s.Since <= since })
}

func (a Agenda) context() *Context {
	return newContext(agendaHost{a.Host}, Invocation{}, math.MaxInt64)
}

type agendaHost struct{ Host }

func (h agendaHost) Get(key string) []byte        { return h.Host.Get(agendaPrefix + key) }
func (h agendaHost) Set(key string, value []byte) { h.Host.Set(agendaPrefix+key, value) }
