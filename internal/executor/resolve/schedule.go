package resolve

import (
	"time"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/wire"
)

// A call schedules another by writing an app.Appointment under a name. As that write becomes final, the chain enters it in its
// app.Agenda. Once the chain's time has reached it, it leaves the state, and becomes a transaction ahead of the slot's entries.
//
// Only a slice that is not empty tells the time. So a chain with appointments sets an alarm, for the slot in which the first would
// be due at the slowest pace of slots. If nothing has come by then it sends a report, which comes back in a slice with the time.

const (
	// A slot starts scheduled calls until they have burnt so much, or are wire.MaxScheduledPerSlot.
	scheduledFuelPerSlot = app.MaxFuel / 4
	// maxHeldAppointments bounds how many due ones a slot passes over, and so what open bundles can make each slot cost.
	maxHeldAppointments = 16384

	// longestAlarm bounds how late a call is on an idle chain after the log has stood still.
	longestAlarm = 2 * time.Minute
	// retryAfter is when a scheduled call that the chain had no room for is made again.
	retryAfter = 2 * time.Second
)

// rescheduling is a change of an appointment that the agenda does not show yet.
type rescheduling struct {
	key           string
	before, after []byte
}

func (it *item) isScheduled() bool { return it.place.Batch == wire.ScheduledBatch }

// agendaHost is the app.Host of the agenda, whose keys no call can hold.
type agendaHost struct{ keys *keyTable }

func (h agendaHost) Get(key string) []byte                     { return h.keys.read(h.keys.get(key)) }
func (h agendaHost) Set(key string, value []byte)              { h.keys.write(h.keys.get(key), value) }
func (h agendaHost) Change(key string, delta int64) *app.Error { return Change(h, key, delta) }

// agenda returns it up to date.
func (c *Chain) agenda() app.Agenda {
	agenda := app.Agenda{Host: agendaHost{&c.keys}, Now: c.time}
	for _, r := range c.keys.rescheduled {
		agenda.Follow(r.key, r.before, r.after)
	}
	if c.keys.rescheduled = nil; c.alarm == 0 {
		c.alarm = c.slot // until setAlarm
	}
	return agenda
}

// hasAppointments may also hold in the slot that ends the last one.
func (c *Chain) hasAppointments() bool { return c.alarm != 0 || len(c.keys.rescheduled) > 0 }

func (c *Chain) keepsAppointments() bool {
	return !c.migration.active() && !c.cfg.Suspended && (!c.forfeits() || c.heedsErrandsInForfeit())
}

// startScheduled passes over an appointment that unresolved work may yet replace or take back.
func (c *Chain) startScheduled() {
	if !c.hasAppointments() || !c.keepsAppointments() {
		return
	}
	started, passed, fuelBefore := uint32(0), 0, c.out.Fuel
	maxCalls, maxFuel := c.roomForScheduled()
	for name := range c.agenda().Due(c.slot) { // which changes only in the next call of agenda
		if started == maxCalls || passed == maxHeldAppointments || c.out.Fuel-fuelBefore > maxFuel {
			return
		}
		k := c.keys.get(app.AppointmentKey(name))
		if k.held || k.users > 0 {
			passed++
			continue
		}
		appointment, due := c.dueAt(k)
		if !due || c.putsLapseOff(k, appointment) {
			passed++
			continue
		}
		c.keys.write(k, nil)
		c.guessing.note(touch{key: k.key, written: true})
		c.startAppointment(appointment, started)
		started++
	}
}

// roomForScheduled paces a backlog, which no gateway can hold back. A chain that falls behind the log reports late. So the slots since
// its oldest unconfirmed report share the room of two. For costly calls that is not enough, so the room also halves with each
// twentieth of ReportAge after the first, down to one call in 16 slots.
func (c *Chain) roomForScheduled() (calls uint32, fuel int) {
	if len(c.unconfirmed) == 0 || c.quirks().UnpacedBacklog {
		return wire.MaxScheduledPerSlot, scheduledFuelPerSlot
	}
	const maxHalvings = 12
	age, step := c.slot-c.unconfirmed[0].Slot, max(c.cfg.Params.ReportAge/20, 2)
	halvings := min(max(age/step, 1)-1, maxHalvings)
	upTo := func(slot wire.Slot) wire.Slot { return slot * wire.MaxScheduledPerSlot >> halvings }
	shared := max(2*wire.MaxScheduledPerSlot/age, 1)
	return uint32(min(shared, upTo(c.slot+1)-upTo(c.slot))), scheduledFuelPerSlot >> halvings
}

// dueAt reads an appointment that the agenda has as due. An earlier scheduled call of this slot may have moved or replaced it.
func (c *Chain) dueAt(k *cell) (a app.Appointment, due bool) {
	stored := c.keys.read(k)
	if stored == nil {
		return a, false
	}
	a = app.DecodeAppointment(stored)
	return a, a.At <= c.time || c.quirks().StaleAgenda
}

func (c *Chain) startAppointment(a app.Appointment, number uint32) {
	c.position++
	it := c.spare.take()
	it.position, it.place, it.method, it.args = c.position, wire.Place{Slot: c.slot, Batch: wire.ScheduledBatch}, a.Method, a.Args
	it.id, it.earliest = wire.ScheduledID(c.cfg.Chain, c.slot, number), a.Earliest
	it.signer = a.By.Signer(it.id) // so each stands in a line of its own
	it.sender = c.senders.find(&it.signer)
	if c.try(it); !it.kept {
		c.recycle(it)
	}
}

// retryScheduled follows the abort of a scheduled call that its application has not refused.
func (c *Chain) retryScheduled(it *item) {
	again := app.Appointment{By: app.SchedulerOf(it.signer), At: c.time.Add(retryAfter), Earliest: it.earliest, Method: it.method, Args: it.args}
	key := app.UnnamedAppointmentKey(it.id)
	if c.quirks().NameableRetries {
		key = app.AppointmentKey(it.id)
	}
	c.keys.write(c.keys.get(key), codec.Encode(&again))
}

// setAlarm ends a slot. It reports whether the chain has to ask for the time.
func (c *Chain) setAlarm() (asks bool) {
	if !c.hasAppointments() {
		return false
	}
	first, has := c.agenda().Next()
	if !has {
		c.alarm = 0
		return false
	}
	wait := retryAfter
	if c.keepsAppointments() {
		wait = first.Std().Sub(c.time.Std())
	}
	switch {
	case wait <= 0:
		c.alarm = c.slot + 1
		return true // a report also brings the next slot at once
	case c.toldTime:
		c.alarm = c.slot + wire.Slot((min(wait, longestAlarm)-1)/c.slowestPace()+1)
	case c.alarm <= c.slot || len(c.ended) > 0, c.hasWorked() && !c.quirks().LateAlarms: // that may have brought an earlier appointment
		c.alarm = c.slot + c.cfg.Params.ReportAge // in case the report misses the log
		return true
	}
	return false
}

// slowestPace is the longest time between two slots of a log that moves.
func (c *Chain) slowestPace() time.Duration {
	if c.quirks().LateAlarms {
		return wire.IdleInterval
	}
	return max(wire.IdleInterval, wire.MaxStretch*c.cfg.Params.SlotInterval())
}

// OnlyAlarm reports whether NextTimer is just for a scheduled call, or for a heartbeat that the log does not wait for. Neither is a
// reason to hurry the slots, or to expect a slice soon.
func (c *Chain) OnlyAlarm() bool { return c.NextTimer() != 0 && c.nextDeadline(c.lastBatch) == 0 }
