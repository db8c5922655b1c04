package resolve

import (
	"strings"
	"unsafe"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/resolve/idset"
	"harborline.example/harborline/internal/protocol/wire"
)

// prefetchEntries is how many calls are prefetched for at once.
const prefetchEntries = idset.MaxPrefetch

// prefetch has the processor wait for the memory of several entries at once, and not for each in turn. It fills in their lanes.
func (c *Chain) prefetch(final Store, entries []Entry, lanes []idset.Lane) {
	several := len(entries) > 1
	if several {
		prefetchInput(entries)
	}
	for i := range entries {
		if leg := &entries[i].Leg; leg.Lane != 0 {
			lanes[i] = idset.LaneOf(leg.Signer, leg.Lane)
		} else if !c.quirks().NoOwnLanes {
			lanes[i] = idset.LaneOf(leg.Signer, wire.OwnLane(entries[i].ID))
		}
	}
	if !several {
		return
	}
	var ids [prefetchEntries]*wire.ID
	var signers [prefetchEntries]*app.Account
	for i := range entries {
		ids[i], signers[i] = &entries[i].ID, &entries[i].Leg.Signer
	}
	c.ids.PrefetchIDs(ids[:len(entries)], entries[0].Header.Expiry)
	c.ids.PrefetchLanes(lanes)
	c.prefetchKeys(final, signers[:len(entries)])
	if c.items.count > prefetchEntries { // or else most calls use one item after another
		prefetchSpare(c.spare.next(len(entries)))
	}
}

// prefetchInput reads what another thread has decoded.
//
//go:noinline
func prefetchInput(entries []Entry) (read byte) {
	for i := range entries {
		read += touchOne(entries[i].Entry) + touchCall(entries[i].Call)
	}
	for i := range entries {
		e := entries[i].Entry
		read += touchAll(e.Leg.Args) + touchAll(e.Header.Legs) + touchAll(e.Header.Messages)
	}
	return read
}

func touchCall(call app.Runnable) byte {
	if call == nil {
		return 0
	}
	return byte(call.Bytes())
}

// prefetchTurns reads what the first few calls that are ready will run with, unless that has been done for the first.
func (c *Chain) prefetchTurns(final Store, turns []turn) {
	var items [prefetchEntries]*item
	var signers [prefetchEntries]*app.Account
	count := 0
	for i := len(turns) - 1; i >= 0 && count < len(items) && !turns[i].prefetched; i-- {
		turns[i].prefetched, items[count], signers[count] = true, turns[i].item, &turns[i].item.signer
		count++
	}
	if count > 1 {
		prefetchWaiting(items[:count])
		c.prefetchKeys(final, signers[:count])
	}
}

//go:noinline
func prefetchWaiting(items []*item) (read byte) {
	for _, it := range items {
		read += it.touch()
	}
	for _, it := range items {
		read += touchOne(it.sender) + touchCall(it.call) + touchAll(it.room.bytes) + touchAll(it.messages) + touchAll(it.chains) +
			touchAll(it.forecast) + touchAll(it.passed) + touchAll(it.effect.touches[:min(cap(it.effect.touches), usualTouches)])
	}
	return read
}

// prefetchKeys reads the keys that some signers' calls are likely to use, and cells for those that have none.
func (c *Chain) prefetchKeys(final Store, signers []*app.Account) {
	c.predictor.prefetch(final, signers)
	prefetchCells(c.keys.spare.next(2 * len(signers)))
}

//go:noinline
func prefetchCells(cells []*cell) (read byte) {
	for _, k := range cells {
		read += k.touch()
	}
	return read
}

// touch reads the lines of a cell that an undisputed use needs.
func (k *cell) touch() byte { return byte(int(k.hash) + int(k.users)) }

// touch reads each cache line of an item. Like the functions below, it returns a sum of what it read, or the compiler would drop the reads.
func (it *item) touch() byte { return touchOne(it) }

func touchOne[T any](value *T) byte { return touchAll(unsafe.Slice(value, 1)) }

// touchAll reads each cache line of a list, up to where the processor has begun to fetch ahead by itself.
func touchAll[T any](list []T) (read byte) {
	const lineBytes, mostBytes = 64, 1024
	if len(list) == 0 {
		return 0
	}
	bytes := unsafe.Slice((*byte)(unsafe.Pointer(&list[0])), min(len(list)*int(unsafe.Sizeof(list[0])), mostBytes))
	for i := 0; i < len(bytes); i += lineBytes {
		read += bytes[i]
	}
	return read + bytes[len(bytes)-1]
}

func touchText(text string) byte {
	if text == "" {
		return 0
	}
	return text[0] + text[len(text)-1]
}

// prefetchContents reads what the items' hashes cover, one depth of pointers after another.
//
//go:noinline
func prefetchContents(items []*item) (read byte) { //nolint:unparam // the sum keeps the reads
	for _, it := range items {
		read += it.touch()
	}
	for _, it := range items {
		if read += touchAll(it.effect.touches); it.stage != done {
			read += touchAll(it.room.bytes) + touchAll(it.messages) + touchAll(it.header) + touchAll(it.chains) + touchAll(it.effect.result) +
				touchAll(it.effect.events) + touchAll(it.forecast) + touchAll(it.passed)
		}
	}
	for _, it := range items {
		if it.stage == done {
			continue
		}
		for i := range it.effect.touches {
			read += touchText(it.effect.touches[i].key) + touchAll(it.effect.touches[i].value)
		}
		for i := range it.effect.events {
			read += touchAll(it.effect.events[i].Data)
		}
		for i := range it.forecast {
			read += touchText(it.forecast[i].key)
		}
	}
	return read
}

// prefetchCopied reads what copyDirty does.
//
//go:noinline
func prefetchCopied(items []*item) (read byte) {
	for _, it := range items {
		read += byte(it.stage)
	}
	for _, it := range items {
		if it.stage != done {
			read += it.touch()
		}
	}
	for _, it := range items {
		if it.stage != done {
			read += touchAll(it.effect.touches) + touchAll(it.forecast) + touchAll(it.passed) + touchAll(it.messages)
		}
	}
	return read
}

// usualTouches is how many most calls have at most.
const usualTouches = 6

//go:noinline
func prefetchSpare(items []*item) (read byte) {
	for _, it := range items {
		read += it.touch()
	}
	for _, it := range items {
		read += touchAll(it.room.bytes) + touchAll(it.effect.touches[:min(cap(it.effect.touches), usualTouches)])
	}
	return read
}

// prefetchStack reads what it takes to make the first few stacked items final.
func (c *Chain) prefetchStack() {
	items := c.stack[:min(len(c.stack), prefetchEntries)]
	if len(items) > 1 {
		prefetchEffects(items)
	}
	c.prefetchedTo = items[len(items)-1].stackedAt
}

//go:noinline
func prefetchEffects(items []*item) (read byte) {
	for _, it := range items {
		read += it.touch()
	}
	for _, it := range items {
		read += touchAll(it.effect.touches) + touchAll(it.effect.events) + touchOne(it.sender) + touchAll(it.passed)
	}
	for _, it := range items {
		for i := range it.effect.touches {
			read += it.effect.touches[i].cell.touch()
		}
	}
	return read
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

func (g *predictor) prefetch(final Store, signers []*app.Account) {
	p, ok := final.(Prefetcher)
	if !ok || g.prefix == "" {
		return
	}
	for i, signer := range signers {
		g.keys[i] = append(append(g.keys[i][:0], g.prefix...), signer[:]...)
	}
	p.Prefetch(g.keys[:len(signers)])
}
