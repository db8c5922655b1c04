package app

import "harborline.example/harborline/internal/protocol/wire"

// openRun is what one run of a leg has done with its bundle's open amounts.
//
// A Host knows only plain numbers. So a counter that is changed by an unknown amount is kept at the least that it could
// be, and after each change is raised to the most and lowered again. The Host thereby checks and reserves both extremes.
type openRun struct {
	ctx        *Context
	declared   wire.OpenAmounts
	values     [wire.MaxAmounts]*openValue // nil for one that this leg has yet to set
	counters   map[string]*openCounter
	announcing bool // an event or the result is being written
	partial    bool // the run's effect depends on a value that it did not know
}

// openCounter is the unknown part of a run's change to a counter.
type openCounter struct {
	times  map[*openValue]int64 // how often each was added, less how often it was taken
	spread int64                // from the least that the counter could be to the most
}

// newOpenRun takes the values by the amounts' positions, or none.
func newOpenRun(ctx *Context, declared wire.OpenAmounts, values []uint64, readable bool) *openRun {
	run := &openRun{ctx: ctx, declared: declared}
	for i, a := range declared {
		if a.Setter != ctx.chain {
			run.values[i] = &openValue{run: run, name: a.Name, min: a.Min, max: a.Max, value: a.Max, readable: readable}
			if values != nil {
				run.values[i].value = values[i]
			}
		}
	}
	return run
}

func (r *openRun) used(v *openValue) { r.partial = r.partial || !v.readable }

func (c *Context) moveUnknown(key string, a Amount, sign int64, outOfRange *Error) *Error {
	if a.open.max > MaxCounter {
		return outOfRange
	}
	c.open.used(a.open)
	counter := c.open.counter(key)
	width, least := int64(a.open.max-a.open.min), sign*int64(a.open.min)
	// The least has each added amount at its min, and each taken one at its max.
	if times := counter.times[a.open]; min(times, times+sign) < 0 {
		least = sign * int64(a.open.max)
	}
	if counter.times[a.open]*sign < 0 { // it undoes an earlier change
		width = -width
	}
	if width > MaxCounter-counter.spread {
		return outOfRange
	}
	if err := c.host.Change(key, least); err != nil {
		return err
	}
	counter.times[a.open] += sign
	counter.spread += width
	return c.reserveMost(key)
}

func (r *openRun) counter(key string) *openCounter {
	if r.counters == nil {
		r.counters = map[string]*openCounter{}
	}
	if r.counters[key] == nil {
		r.counters[key] = &openCounter{times: map[*openValue]int64{}}
	}
	return r.counters[key]
}

// spread is zero unless the run has changed a counter by an unknown amount.
func (r *openRun) spread(key string) int64 {
	if r == nil || r.counters[key] == nil {
		return 0
	}
	return r.counters[key].spread
}

// reserveMost follows each change of a counter.
func (c *Context) reserveMost(key string) *Error {
	if spread := c.open.spread(key); spread > 0 {
		for _, delta := range [...]int64{spread, -spread} {
			if err := c.host.Change(key, delta); err != nil {
				return err
			}
		}
	}
	return nil
}

// raiseCounters ends a dry run with each counter at the most that it could be, since a real leg needs room in the state for that.
func (r *openRun) raiseCounters(host Host) {
	for key, counter := range r.counters { // their order does not matter
		_ = host.Change(key, counter.spread) // reserveMost has found room
	}
}

// announce writes an event or a result, which may have unknown amounts in it.
func (c *Context) announce(value any) ([]byte, error) {
	if c.open != nil {
		c.open.announcing = true
		defer func() { c.open.announcing = false }()
	}
	return c.encodeJSON(value)
}

// finish completes the result of a run that has succeeded so far.
func (r *openRun) finish(result Result) Result {
	for i, a := range r.declared {
		if r.values[i] == nil {
			return Result{Err: ErrAmounts.Withf("the leg did not set the open amount %s", a.Name)}
		}
		if a.Setter == r.ctx.chain {
			result.Values = append(result.Values, r.values[i].value)
		}
	}
	result.Partial = r.partial
	return result
}
