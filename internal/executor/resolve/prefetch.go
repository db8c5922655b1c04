package resolve

import (
	"strings"
	"unsafe"

	"harborline.example/harborline/internal/executor/resolve/idset"
	"harborline.example/harborline/internal/protocol/wire"
)

// prefetchEntries is how many calls are prefetched for at once.
const prefetchEntries = idset.MaxPrefetch

// prefetch has the processor wait for the memory of several entries at once, and not for each in turn.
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
	if len(c.stack) > 0 { // or else most calls use one item after another
		prefetchSpare(c.spare[max(len(c.spare)-len(entries), 0):])
	}
}

// touch reads each cache line of an item. Like the functions below, it returns a sum of what it read, or the compiler would drop the reads.
func (it *item) touch() (read byte) {
	return touchAll(unsafe.Slice(it, 1))
}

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

//go:noinline
func prefetchSpare(items []*item) (read byte) {
	for _, it := range items {
		read += it.touch()
	}
	for _, it := range items {
		if room := it.room.bytes; len(room) > 0 {
			read += room[0] + room[len(room)-1]
		}
		touches := it.effect.touches[:cap(it.effect.touches)]
		for i := range touches {
			read += byte(touches[i].mode)
		}
	}
	return read
}

//go:noinline
func prefetchEffects(items []*item) (read byte) {
	for _, it := range items {
		read += it.touch()
	}
	for _, it := range items {
		for i := range it.effect.touches {
			read += byte(it.effect.touches[i].mode)
		}
	}
	for _, it := range items {
		for i := range it.effect.touches {
			k := it.effect.touches[i].cell
			read += byte(int(k.hash) + k.users + len(k.top))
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
