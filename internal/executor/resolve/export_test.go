package resolve

import (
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
		"cfg", "ids", "keys", "uncovered", "itemHashes", "out", "call", "trialFuel", "outcomeBytes", "spare", "spareForecasts",
		"hasher", "slabs", "predictor", "guessing", "counts", "giveUp", "guard", "counterparts", "unretired", "lastBatch",
	},
	reflect.TypeFor[migration](): {"left"},
	reflect.TypeFor[item]():      {"call", "phase", "announcedIn", "room", "logHash", "narrowed"},
	reflect.TypeFor[effect]():    {"values"},
	reflect.TypeFor[touch]():     {"cell"},
	reflect.TypeFor[cell]():      {"hash", "next", "final", "loaded", "loose"},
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
	if path := differ(reflect.ValueOf(c.comparable()), reflect.ValueOf(restored.comparable())); path != "" {
		return fmt.Errorf("slot %d: a restored chain differs in %s", c.slot, path)
	}
	return nil
}

type comparableChain struct {
	chain        Chain
	items        map[uint64]item
	cells        map[string]cell
	counterparts map[int]line
}

// comparable leaves out the differences that mean nothing.
func (c *Chain) comparable() comparableChain {
	all := comparableChain{*c, map[uint64]item{}, map[string]cell{}, map[int]line{}}
	all.chain.unforecast = lines[app.Account]{} // a leg that has missed its turn is only taken out when it is met
	for signer, legs := range c.unforecast {
		if legs = slices.DeleteFunc(slices.Clone(legs), func(e lineEntry) bool { return c.missedItsTurn(e.item) }); len(legs) > 0 {
			all.chain.unforecast[signer] = legs
		}
	}
	all.chain.inTheWay = slices.DeleteFunc(slices.Clone(c.inTheWay), func(e lineEntry) bool { return c.turnToWithdraw(e.item) == 0 })
	for _, it := range c.items {
		copied := *it
		copied.listed = it.listed && (it.forecasting != noForecast || !c.missedItsTurn(it))
		all.items[it.position] = copied
	}
	for _, k := range c.keys.buckets {
		for ; k != nil; k = k.next {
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
	}
	for chain, legs := range c.counterparts {
		if len(legs) > 0 {
			all.counterparts[chain] = legs
		}
	}
	return all
}

// differ returns the path to a difference, or nothing. Pointers to items are compared by position.
func differ(a, b reflect.Value) string {
	switch a.Kind() {
	case reflect.Pointer, reflect.Interface:
		if a.IsNil() || b.IsNil() {
			return differ(reflect.ValueOf(a.IsNil()), reflect.ValueOf(b.IsNil()))
		} else if a.Type() == reflect.TypeFor[*item]() {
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
		return fmt.Sprint(string(c.Snapshot()), c.Stats(), c.keys.count, len(c.keys.loose), c.keys.spare.count)
	}
	before, differing := summary(), atomic.Int32{}
	var runs sync.WaitGroup
	for _, it := range c.items {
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
