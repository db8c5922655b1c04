package app

import (
	"harborline.example/harborline/internal/protocol/quirk"
	"harborline.example/harborline/internal/protocol/wire"
)

// legacyEvents is how many a call could emit in release 0.1.0.
const legacyEvents = 16

// Emit announces an event, as JSON, if the call commits. A call may emit 128 events of 1 KiB each, and 32 KiB in all.
//
// The call's outcome appears in the history of its signer, and of each Account that stands anywhere in an event.
func (c *Context) Emit(name string, value any) {
	if c.genesis && !quirk.Of(c).UnheardEventsCount {
		return
	}
	data, err := c.announce(value)
	if err != nil {
		c.stop(refusal(err))
	}
	c.emitted += len(data)
	switch large := len(name) > wire.MaxNameBytes || len(data) > wire.MaxEventBytes; {
	case (large || len(c.events) == legacyEvents) && quirk.Of(c).FewEvents:
		c.stop(ErrTooLarge.Withf("a call may emit %d events of %d bytes", legacyEvents, wire.MaxEventBytes))
	case large || len(c.events) == wire.MaxEvents || c.emitted > wire.MaxAllEventBytes:
		c.stop(ErrTooLarge.Withf("a call may emit %d events of %d bytes each, and %d bytes in all",
			wire.MaxEvents, wire.MaxEventBytes, wire.MaxAllEventBytes))
	}
	if len(c.events) == cap(c.events) {
		c.events = append(c.memory.events.Make(max(2*len(c.events), 1))[:0], c.events...)
	}
	c.events = append(c.events, Event{Name: clip(name, wire.MaxNameBytes), Data: data})
}

// EmitUnlessZero is Emit for the event of a payment. A payment of nothing needs no funds, so with an event anyone could fill any
// account's history.
func (c *Context) EmitUnlessZero(amount Amount, name string, value any) {
	if amount.Max() > 0 && (amount.open == nil || amount.open.value > 0) {
		if amount.open != nil {
			c.open.used(amount.open)
		}
		c.Emit(name, value)
	}
}
