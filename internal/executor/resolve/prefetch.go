package resolve

import (
	"hash/maphash"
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
		c.prefetchSenders(signers[:len(entries)])
		c.prefetchIndexed(ids[:len(entries)])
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

//go:noinline
func (c *Chain) prefetchSenders(signers []*app.Account) (read byte) {
	var hashes [prefetchEntries]uint64
	for i, signer := range signers {
		hashes[i] = c.senders.hash(signer)
	}
	read = c.senders.prefetch(hashes[:len(signers)])
	for _, s := range c.senders.spare.next(len(signers) / 2) {
		read += touchOne(s)
	}
	var found [prefetchEntries]*sender
	known := found[:0]
	for _, hash := range hashes[:len(signers)] {
		if s := c.senders.likely(hash); s != nil {
			known = append(known, s)
		}
	}
	return read + prefetchEarlier(known)
}

// prefetchEarlier reads the calls that the next call of each sender will meet.
//
//go:noinline
func prefetchEarlier(senders []*sender) (read byte) {
	var room [2 * prefetchEntries]*item
	earlier := room[:0]
	for _, s := range senders {
		if waiting := s.waiting; len(waiting) > 0 {
			earlier = append(earlier, waiting[len(waiting)-1].item)
		} else if len(s.unforecast) > 0 {
			earlier = append(earlier, s.unforecast[0].item)
		}
		if legs := s.uncertain[ofLegs]; len(legs) > 0 {
			earlier = append(earlier, legs[len(legs)-1].item)
		}
	}
	for _, it := range earlier {
		read += it.touch()
	}
	for _, it := range earlier {
		if read += touchAll(it.passed); it.stage == parked && it.forecasting == noForecast {
			read += touchCall(it.call) + touchAll(it.room.bytes) + touchAll(it.messages)
		}
	}
	return read
}

// prefetchIndexed reads the items with some ids, or their places in the index.
func (c *Chain) prefetchIndexed(ids []*wire.ID) {
	var hashes [prefetchEntries]uint64
	for i, id := range ids {
		hashes[i] = c.hashOf(id)
	}
	c.items.prefetch(hashes[:len(ids)])
}

// prefetch reads the slots of some hashes, and then the values that those are likely to find.
//
//go:noinline
func (x *index[T]) prefetch(hashes []uint64) (read byte) {
	for _, hash := range hashes {
		read += byte(x.slot(hash).hash)
	}
	for _, hash := range hashes {
		if value := x.likely(hash); value != nil {
			read += touchOne(value)
		}
	}
	return read
}

// prefetchLegs reads the legs that some verdicts speak of.
func (c *Chain) prefetchLegs(verdicts []wire.Verdict) {
	if len(verdicts) < 2 {
		return
	}
	var ids [prefetchEntries]*wire.ID
	for i := range verdicts {
		ids[i] = &verdicts[i].ID
	}
	c.prefetchIndexed(ids[:len(verdicts)])
}

// prefetchTurns reads what the first few calls that are ready will run with, unless that has been done for the first. One that
// stands in its sender's line will wake the next, and that the next again.
func (c *Chain) prefetchTurns(final Store, turns []turn) {
	first := turns[len(turns)-1].item
	if first.prefetchedIn == c.slot || (len(turns) < 2 && !first.inLine) {
		return
	}
	var items [prefetchEntries]*item
	var signers [prefetchEntries]*app.Account
	count := 0
	take := func(it *item) { items[count], signers[count], count = it, &it.signer, count+1 }
	if first.inLine {
		take(first)
		later := first.sender.waiting.after(first)
		for _, e := range later[:min(len(later), len(items)/2)] {
			take(e.item)
		}
	}
	for i := len(turns) - 1; i >= 0 && count < len(items) && !first.inLine; i-- {
		take(turns[i].item)
	}
	prefetchWaiting(items[:count])
	for _, it := range items[:count] {
		it.prefetchedIn = c.slot
	}
	if first.inLine {
		count = 1
	}
	c.prefetchKeys(final, signers[:count])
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
	var senders [prefetchEntries]*sender
	for i, it := range items {
		senders[i] = it.sender
		for j := range it.forecast[:min(len(it.forecast), 2*usualTouches)] {
			read += touchText(it.forecast[j].key)
		}
	}
	return read + prefetchEarlier(senders[:len(items)])
}

// prefetchKeys reads the keys that some signers' calls are likely to use, and cells for those that have none.
func (c *Chain) prefetchKeys(final Store, signers []*app.Account) {
	c.predictor.prefetch(final, &c.keys, signers)
	prefetchCells(c.keys.spare.next(2 * len(signers)))
}

//go:noinline
func prefetchCells(cells []*cell) (read byte) {
	for _, k := range cells {
		read += k.touch()
	}
	return read
}

// coldCells is from how many on a slot's cells have left the cache by its end.
const coldCells = 256

// prefetchDrops reads some cells, and their slots in the index.
//
//go:noinline
func (t *keyTable) prefetchDrops(cells []*cell) (read byte) { //nolint:unparam // the sum keeps the reads
	read = prefetchCells(cells)
	for _, k := range cells {
		if !k.held && k.users == 0 {
			read += byte(t.cells.slot(k.hash).hash)
		} else if len(k.final) > 0 {
			read += k.final[0]
		}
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
func prefetchCopied(items []*item) (read byte) { //nolint:unparam // the sum keeps the reads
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
	if c.prefetchedTo = items[len(items)-1].stackedAt; len(items) < 2 {
		return
	}
	prefetchEffects(items)
	var ids [prefetchEntries]*wire.ID
	for i, it := range items {
		ids[i] = &it.id
	}
	c.prefetchIndexed(ids[:len(items)])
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

// predictor predicts the keys that a call will use: those with its signer in them, which recent calls have often used.
type predictor struct {
	forms   [3]keyForm
	unheard int // runs since it has last learnt from one
	keys    [prefetchEntries][]byte
}

// keyForm is what comes before and after the signer in a key.
type keyForm struct {
	prefix, suffix string
	share          uint16 // of recent runs that used it, in wholeShare
}

const (
	// learnEvery is of how many runs one is learnt from.
	learnEvery = 8
	// A run counts for a shareStep of a wholeShare. Below likelyShare, prefetching a key costs more than it saves.
	wholeShare, shareStep, likelyShare = 1 << 10, 1 << 6, 1 << 8
)

func (g *predictor) learn(it *item, touches []touch) {
	if g.unheard++; g.unheard < learnEvery || len(touches) == 0 {
		return
	}
	g.unheard = 0
	for i := range g.forms {
		g.forms[i].share -= g.forms[i].share / (wholeShare / shareStep)
	}
	for i := range touches[:min(len(touches), maxScanned)] {
		if prefix, suffix, own := strings.Cut(touches[i].key, string(it.signer[:])); own {
			g.note(prefix, suffix)
		}
	}
}

// note counts a form, in place of the rarest one if it is new and that is rare.
func (g *predictor) note(prefix, suffix string) {
	rarest := &g.forms[0]
	for i := range g.forms {
		if f := &g.forms[i]; f.prefix == prefix && f.suffix == suffix {
			f.share += shareStep
			return
		} else if f.share < rarest.share {
			rarest = f
		}
	}
	if rarest.share < shareStep {
		*rarest = keyForm{prefix, suffix, shareStep}
	}
}

func (g *predictor) prefetch(final Store, cells *keyTable, signers []*app.Account) {
	p, ok := final.(Prefetcher)
	for i := 0; ok && i < len(g.forms); i++ {
		f := &g.forms[i]
		if f.share < likelyShare {
			continue
		}
		var hashes [prefetchEntries]uint64
		for j, signer := range signers {
			g.keys[j] = append(append(append(g.keys[j][:0], f.prefix...), signer[:]...), f.suffix...)
		}
		for j := range signers {
			hashes[j] = maphash.Bytes(cells.seed, g.keys[j])
		}
		p.Prefetch(g.keys[:len(signers)])
		prefetchCellsOf(&cells.cells, hashes[:len(signers)])
	}
}

//go:noinline
func prefetchCellsOf(cells *index[cell], hashes []uint64) (read byte) {
	for _, hash := range hashes {
		read += byte(cells.slot(hash).hash)
	}
	for _, hash := range hashes {
		if k := cells.likely(hash); k != nil {
			read += k.touch() + touchText(k.key)
		}
	}
	return read
}
