package resolve

import (
	"strings"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/resolve/idset"
	"harborline.example/harborline/internal/slab"
	"harborline.example/harborline/internal/wire"
)

// prefetchEntries is how many calls are prefetched for at once.
const prefetchEntries = idset.MaxPrefetch

// touchedBytes bounds what is prefetched of a call's arguments. The processor follows longer ones by itself.
const touchedBytes = 256

// prefetch has the processor wait for the memory of several entries at once, and not for each in turn. Other cores have made them.
func (c *Chain) prefetch(final Store, entries []Entry, lanes []idset.Lane) {
	if len(entries) < 2 {
		return
	}
	var ids [prefetchEntries]*wire.ID
	for i := range entries {
		ids[i] = &entries[i].ID
	}
	c.ids.PrefetchIDs(ids[:len(entries)], entries[0].Header.Expiry)
	c.ids.PrefetchLanes(lanes)
	c.predictor.prefetch(final, entries)
	prefetchCells(last(c.keys.spare.cells, 2*len(entries)))
	if len(c.stack) > 0 { // or else most calls use one item after another
		prefetchItems(last(c.spare, len(entries)))
	}
}

func last[T any](list []T, most int) []T { return list[max(len(list)-most, 0):] }

// prefetchCalls, like the functions below, returns a sum of what it read, as slab.Touch asks. Each loop follows the pointers that
// the one before has fetched.
//
//go:noinline
func prefetchCalls(entries []Entry) (read byte) {
	for i := range entries {
		read += slab.TouchOne(entries[i].Entry)
		if call, ok := entries[i].Call.(*app.Decoded); ok {
			read += slab.TouchOne(call)
		}
	}
	for i := range entries {
		e := &entries[i]
		read += slab.Touch(e.Leg.Args[:min(len(e.Leg.Args), touchedBytes)]) + slab.Touch(e.Header.Legs) + slab.Touch(e.Header.Messages)
		if call, ok := e.Call.(*app.Decoded); ok {
			read += call.Touch()
		}
	}
	return read
}

//go:noinline
func prefetchCells(cells []*cell) (read byte) {
	for _, k := range cells {
		read += slab.TouchOne(k)
	}
	return read
}

//go:noinline
func prefetchItems(items []*item) (read byte) {
	for _, it := range items {
		read += slab.TouchOne(it)
	}
	for _, it := range items {
		room, touches := it.room.bytes, it.effect.touches
		read += slab.Touch(room[:min(len(room), touchedBytes)]) + slab.Touch(touches[:min(cap(touches), maxSpareTouches)]) +
			slab.Touch(it.forecast[:min(len(it.forecast), maxSpareTouches)]) + slab.Touch(it.chains)
	}
	return read
}

//go:noinline
func prefetchEffects(items []*item) (read byte) {
	read = prefetchItems(items)
	for _, it := range items {
		for i := range it.effect.touches {
			k := it.effect.touches[i].cell
			read += byte(int(k.hash) + k.users + len(k.top))
		}
	}
	return read
}

// prefetchLine takes the first of the items that are about to be tried.
func prefetchLine(l line) {
	var items [prefetchEntries]*item
	count := min(len(l), len(items))
	for i := range count {
		items[i] = l[i].item
	}
	prefetchItems(items[:count])
}

// prefetchLegs takes up to prefetchEntries verdicts.
func (c *Chain) prefetchLegs(verdicts []wire.Verdict) {
	var room [prefetchEntries]*item
	legs := room[:0]
	for i := range verdicts {
		if it := c.items[verdicts[i].ID]; it != nil {
			legs = append(legs, it)
		}
	}
	prefetchItems(legs)
}

// predictor predicts the key that a call will read: its signer's, in the table in which the last call read its own.
type predictor struct {
	prefix string
	keys   [prefetchEntries][]byte
}

func (g *predictor) learn(it *item, touches []touch) {
	for i := range touches {
		if prefix, own := strings.CutSuffix(touches[i].key, string(it.signer[:])); own {
			g.prefix = prefix
			return
		}
	}
}

func (g *predictor) prefetch(final Store, entries []Entry) {
	p, ok := final.(Prefetcher)
	if !ok || g.prefix == "" {
		return
	}
	for i := range entries {
		g.keys[i] = append(append(g.keys[i][:0], g.prefix...), entries[i].Leg.Signer[:]...)
	}
	p.Prefetch(g.keys[:len(entries)])
}
