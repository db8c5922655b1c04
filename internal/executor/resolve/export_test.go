package resolve

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/codec"
)

// forOneSlot names the fields that may differ between a chain and one restored from it: memory for reuse, what only one slot
// uses, statistics, and what the digest covers by itself. Any field that is not listed has to be the same.
var forOneSlot = map[reflect.Type][]string{
	reflect.TypeFor[Chain](): {
		"cfg", "ids", "keys", "uncovered", "sealer", "hashing", "out", "call", "trialFuel", "outcomeBytes", "spare", "spareForecasts",
		"slabs", "predictor", "prefetchedTo", "guessing", "counts", "giveUp", "guard", "counterparts", "unretired", "lastBatch", "strayed",
		"items", "senders", "forecasts", // which comparable lists in no order
	},
	reflect.TypeFor[migration](): {"left"},
	reflect.TypeFor[item]():      {"call", "phase", "announcedIn", "room", "logHash", "narrowed", "legAt", "timerAt"},
	reflect.TypeFor[sender]():    {"hash"},
	reflect.TypeFor[calendar]():  {"spare"},
	reflect.TypeFor[day]():       {"items"},
	reflect.TypeFor[effect]():    {"values"},
	reflect.TypeFor[touch]():     {"cell"},
	reflect.TypeFor[cell]():      {"hash", "final", "loaded", "size", "sized", "loose"},
}

// CheckRestorable restores a chain from its snapshot, and names the first thing that the two know differently. A
// difference that no digest shows could make replicas split later.
func (c *Chain) CheckRestorable(final Store) error {
	restored, err := Restore(c.cfg, c.slot, c.Snapshot(), c.IDs())
	if err != nil {
		return err
	}
	if err := errors.Join(restored.restackOn(final), c.restackOn(final)); err != nil {
		return err
	}
	if err := c.checkKeptValues(final); err != nil {
		return err
	}
	if path := differ(reflect.ValueOf(c.comparable()), reflect.ValueOf(restored.comparable())); path != "" {
		return fmt.Errorf("slot %d: a restored chain differs in %s", c.slot, path)
	}
	return nil
}

// checkKeptValues compares what cells remember of final state with the store.
func (c *Chain) checkKeptValues(final Store) error {
	for k := range c.keys.cells.all() {
		value, err := final.Read(k.key)
		if err == nil && ((k.loaded && !bytes.Equal(k.final, value)) || (!k.loaded && k.sized && int(k.size) != len(value))) {
			return fmt.Errorf("slot %d: the cell of %q is out of date", c.slot, k.key)
		}
	}
	return nil
}

type comparableChain struct {
	chain        Chain
	items        map[uint64]item
	cells        map[string]cell
	counterparts map[int]calendar
	legs, timers []*item
	senders      map[app.Account]sender
	forecasts    map[string]forecasts
	unused       []sender // those for reuse, and nobody, if they are not empty
}

// comparable leaves out the differences that mean nothing.
func (c *Chain) comparable() comparableChain {
	all := comparableChain{
		chain: *c, items: map[uint64]item{}, cells: map[string]cell{}, counterparts: map[int]calendar{}, legs: c.legs.all(), timers: c.timers.all(),
		senders: map[app.Account]sender{}, forecasts: map[string]forecasts{},
	}
	for s := range c.senders.all() {
		copied := *s // a leg that has missed its turn is only taken out when it is met
		copied.unforecast = slices.DeleteFunc(slices.Clone(s.unforecast), func(e lineEntry) bool { return c.missedItsTurn(e.item) })
		all.senders[s.account] = copied
	}
	for _, s := range append(slices.Clone(c.senders.spare), &c.senders.nobody) {
		if differ(reflect.ValueOf(*s), reflect.ValueOf(sender{account: s.account})) != "" {
			all.unused = append(all.unused, *s)
		}
	}
	for f := range c.forecasts.all() {
		all.forecasts[string(f.sender.account[:])+f.key] = *f
	}
	all.chain.inTheWay = slices.DeleteFunc(slices.Clone(c.inTheWay), func(e lineEntry) bool { return c.turnToWithdraw(e.item) == 0 })
	for it := range c.items.all() {
		copied := *it
		copied.listed = it.listed && (it.forecasting != noForecast || !c.missedItsTurn(it))
		all.items[it.position] = copied
	}
	for k := range c.keys.cells.all() {
		copied := *k
		if len(k.holders) == 0 {
			copied.mode = 0
		}
		if k.changers == 0 {
			copied.top = nil
		}
		if k.held || k.users > 0 {
			all.cells[k.key] = copied
		}
	}
	for chain, legs := range c.counterparts {
		if legs.count > 0 {
			all.counterparts[chain] = legs
		}
	}
	return all
}

// differ returns the path to a difference, or nothing. Pointers to items are compared by position, and those to senders by account.
func differ(a, b reflect.Value) string {
	switch a.Kind() {
	case reflect.Pointer, reflect.Interface:
		if a.IsNil() || b.IsNil() {
			return differ(reflect.ValueOf(a.IsNil()), reflect.ValueOf(b.IsNil()))
		} else if a.Type() == reflect.TypeFor[*item]() || a.Type() == reflect.TypeFor[*sender]() {
			return differ(a.Elem().Field(0), b.Elem().Field(0))
		}
		return differ(a.Elem(), b.Elem())
	case reflect.Struct:
		skipped := forOneSlot[a.Type()]
		for i := range a.NumField() {
			if path := differField(a, b, i, skipped); path != "" {
				return path
			}
		}
	case reflect.Slice, reflect.Array, reflect.Map:
		return differElements(a, b)
	default:
		if !a.Equal(b) {
			return fmt.Sprintf(": %v, and %v", a, b)
		}
	}
	return ""
}

func differField(a, b reflect.Value, i int, skipped []string) string {
	if len(skipped) > 0 && slices.Contains(skipped, a.Type().Field(i).Name) {
		return ""
	}
	if path := differ(a.Field(i), b.Field(i)); path != "" {
		return "." + a.Type().Field(i).Name + path
	}
	return ""
}

func differElements(a, b reflect.Value) string {
	switch {
	case a.Len() != b.Len():
		return fmt.Sprintf(": %d entries, and %d", a.Len(), b.Len())
	case a.Kind() == reflect.Array && a.Comparable() && a.Equal(b):
	case a.Kind() == reflect.Slice && a.Type().Elem().Kind() == reflect.Uint8:
		return differ(reflect.ValueOf(string(a.Bytes())), reflect.ValueOf(string(b.Bytes())))
	case a.Kind() == reflect.Map:
		for entries := a.MapRange(); entries.Next(); {
			other := b.MapIndex(entries.Key())
			if !other.IsValid() {
				return fmt.Sprintf(": only one has %v", entries.Key())
			}
			if path := differ(entries.Value(), other); path != "" {
				return fmt.Sprintf("[%v]%s", entries.Key(), path)
			}
		}
	default:
		for i := range a.Len() {
			if path := differ(a.Index(i), b.Index(i)); path != "" {
				return fmt.Sprintf("[%d]%s", i, path)
			}
		}
	}
	return ""
}

// CheckRunsChangeNothing runs every unresolved call on each basis, first one at a time and then all at once. It fails if the
// records differ, or if the chain has changed. The race detector sees any other write.
func (c *Chain) CheckRunsChangeNothing(final State) error {
	record := func(it *item, sees basis) string {
		run := call{scratch: new(scratch)}
		run.run(c, final, it, nil, terms{setting: c.setting(), sees: sees})
		touches := codec.Encode(codec.Func(func(coder *codec.Coder) { codec.List(coder, &run.touches, maxStored) }))
		return fmt.Sprint(run.result.Err, string(run.result.Value), run.fuel, run.blockedOn != nil, string(touches))
	}
	summary := func() string {
		return fmt.Sprint(string(c.Snapshot()), c.Stats(), c.keys.cells.count, len(c.keys.loose), len(c.keys.spare.pool))
	}
	before, differing := summary(), atomic.Int32{}
	var runs sync.WaitGroup
	for it := range c.items.all() {
		for sees := range finalState + 1 {
			alone := record(it, sees)
			runs.Go(func() {
				if record(it, sees) != alone {
					differing.Add(1)
				}
			})
		}
	}
	runs.Wait()
	if differing.Load() > 0 || summary() != before {
		return fmt.Errorf("slot %d: a run has changed the chain", c.slot)
	}
	return nil
}
