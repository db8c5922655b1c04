package app

import (
	"bytes"
	"crypto/sha256"
	"time"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/quirk"
	"harborline.example/harborline/internal/protocol/wire"
)

// Limits of a scheduled call. The limit on state bounds their number.
const (
	MaxScheduledArgsBytes = 4 << 10
	// FuelPerSchedule is what Schedule and Unschedule burn for the chain's own index, besides the fuel of a write.
	FuelPerSchedule = 32 * FuelPerAccess
)

// Scheduled declares a call that the chain makes by itself, at a time that Context.Schedule has set. No submission can make it.
//
// It is a transaction, with an outcome and events in the chain's history. Its Signer is an account that has no key and no funds. If it
// fails it has no effect, and is not made again.
func Scheduled[A any](a *Application, name, doc string, run func(*Context, A) error) {
	declare(a.noteRunning(run), a.scheduled, &a.description.Scheduled, name, doc, func(ctx *Context, args A) (None, error) {
		return None{}, run(ctx, args)
	})
}

// LetSessionsSchedule says that some scheduled calls, and all that they lead to, spend nothing for the account that schedules them.
// The close of an auction is such a call, and so is a liquidation.
func (a *Application) LetSessionsSchedule(methods ...string) {
	for _, method := range methods {
		if a.scheduled[method] == nil {
			panic("app: LetSessionsSchedule comes after app.Scheduled has declared " + method)
		}
		a.uncapped[method] = true
	}
}

// Schedule has the chain make a call that Scheduled has declared, once, when its time has reached at. The name is the caller's own, and
// replaces any call that waits under it. Like a write, this takes effect only if the running call commits, and holds only that name.
//
// Once the chain's time has passed at, the call can be neither replaced nor taken back. Others may run before it, so they should
// look at Time.
//
// The call runs where no session's limits reach. So a session must count what it will pay, as for PlaceErrand, unless
// LetSessionsSchedule has named it.
func (c *Context) Schedule(name string, at time.Time, method string, args any) error {
	data, err := c.scheduledArgs(at, method, args)
	if err != nil {
		return c.fail(err)
	}
	if c.session && (c.program == nil || !c.program.uncapped[method]) && !c.useCount() {
		return c.fail(ErrNotAuthorized.Withf("a session cannot schedule %+.20q, since its call does not count that against the session's limits", method))
	}
	a := Appointment{By: SchedulerOf(c.signer), Method: method, Args: data}
	a.At, a.Asked = c.timesFor(at)
	c.setScheduled(name, codec.Encode(&a))
	return nil
}

// scheduledArgs returns the stored arguments of a call, if that can be scheduled.
func (c *Context) scheduledArgs(at time.Time, method string, args any) ([]byte, *Error) {
	data, err := c.encodeScheduled(args)
	program := c.program
	if c.migrating != nil && !quirk.Of(c).UncheckedSchedules {
		program = c.migrating
	}
	switch {
	case err != nil:
		return nil, refusal(err)
	case c.genesis && c.time == 0:
		return nil, ErrFailed.Withf("the genesis has no time, so only a call or a migration can schedule")
	case len(data) > MaxScheduledArgsBytes:
		return nil, ErrTooLarge.Withf("a scheduled call's arguments may have %d bytes", MaxScheduledArgsBytes)
	case at.After(c.Time().AddDate(100, 0, 0)):
		return nil, ErrBadArguments.Withf("a call can be scheduled at most 100 years ahead")
	case len(method) > wire.MaxNameBytes || (program != nil && program.scheduled[method] == nil):
		return nil, ErrUnknownMethod.Withf("app.Scheduled has declared no call %+.20q", method)
	}
	if program != nil {
		if d := program.under[c.rules-1].decodeCall(ScheduledMethod(method), data, MaxDecodedBytes); d.err != nil {
			return nil, d.err
		}
	}
	return data, nil
}

// timesFor returns an Appointment's At and Asked.
func (c *Context) timesFor(wanted time.Time) (at, asked wire.Time) {
	switch now := c.Time(); {
	case !wanted.Before(now):
		return wire.TimeOf(wanted), 0
	case quirk.Of(c).UnorderedPastCalls:
		return wire.TimeOf(now), 0
	case wanted.Unix() <= 0:
		return wire.TimeOf(now), 1
	default:
		return wire.TimeOf(now), wire.TimeOf(wanted)
	}
}

// Unschedule takes back the call that waits under a name, if there is one.
func (c *Context) Unschedule(name string) { c.setScheduled(name, nil) }

// setScheduled moves an overdue call, which waits for its turn, to a name of its own. Those of one name differ in their times.
func (c *Context) setScheduled(name string, value []byte) {
	key := AppointmentKey(sha256.Sum256([]byte(name)))
	if old := c.host.Get(key); old != nil && DecodeAppointment(old).At < wire.TimeOf(c.Time()) {
		c.setScheduled(key+string(old), bytes.Clone(old))
	}
	c.setAppointment(key, len(name), value)
}

func (c *Context) setAppointment(key string, nameBytes int, value []byte) {
	if c.bounded && !c.memory.reach.add(key) {
		c.stop(errManyStateKeys)
	}
	c.burn(FuelPerSchedule + nameBytes + FuelPerByteSaved*len(value))
	c.host.Set(key, value)
}
