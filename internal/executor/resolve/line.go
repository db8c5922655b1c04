package resolve

import (
	"cmp"
	"slices"

	"harborline.example/harborline/internal/protocol/wire"
)

// line is a set of items in order of position. Items mostly join at the back and leave near the front, where both are cheap.
type line []lineEntry

type lineEntry struct {
	position uint64
	item     *item
}

func (l line) find(it *item) (int, bool) {
	low, high := 0, len(l)
	if high == 0 || l[high-1].position < it.position {
		return high, false
	}
	if l[0].position >= it.position {
		return 0, l[0].item == it
	}
	for low < high {
		if middle := (low + high) / 2; l[middle].position < it.position {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low, l[low].item == it
}

func (l *line) add(it *item) {
	if at, _ := l.find(it); at < len(*l) {
		*l = slices.Insert(*l, at, lineEntry{it.position, it})
	} else {
		*l = append(*l, lineEntry{it.position, it})
	}
}

// shortLine is how many entries are moved up rather than giving away the room before them.
const shortLine = 32

func (l *line) remove(it *item) {
	at, found := l.find(it)
	switch entries := *l; {
	case !found:
	case len(entries)-at <= max(at, shortLine):
		last := len(entries) - 1
		if at < last {
			copy(entries[at:], entries[at+1:])
		}
		entries[last], *l = lineEntry{}, entries[:last]
	default:
		copy(entries[1:], entries[:at])
		entries[0] = lineEntry{}
		*l = entries[1:]
	}
}

// before returns the entries that are older than an item.
func (l line) before(it *item) line {
	at, _ := l.find(it)
	return l[:at]
}

// after returns the entries that are younger than an item.
func (l line) after(it *item) line {
	at, found := l.find(it)
	if found {
		at++
	}
	return l[at:]
}

func (l line) hasOlder(it *item) bool   { return len(l) > 0 && l[0].position < it.position }
func (l line) hasYounger(it *item) bool { return len(l) > 0 && l[len(l)-1].position > it.position }

// lines has a line for each K that has any item.
type lines[K comparable] map[K]line

func (m lines[K]) add(key K, it *item) {
	l := m[key]
	l.add(it)
	m[key] = l
}

func (m lines[K]) remove(key K, it *item) {
	l := m[key]
	l.remove(it)
	if len(l) == 0 {
		delete(m, key)
	} else {
		m[key] = l
	}
}

// calendar has thousands of items by slot, which leave in any order. Each remembers where it is, so none is searched for or moved.
type calendar struct {
	days  []day // by ascending slot; none is empty
	count int
	spare []*item // the list of the last day that ended
}

type day struct {
	slot  wire.Slot
	count int
	items []*item // nil where one has left
}

func (c *calendar) find(slot wire.Slot) (int, bool) {
	low, high := 0, len(c.days)
	for low < high {
		if middle := (low + high) / 2; c.days[middle].slot < slot {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low, low < len(c.days) && c.days[low].slot == slot
}

// countIn is add for a calendar that only counts.
func (c *calendar) countIn(slot wire.Slot) *day {
	at, found := c.find(slot)
	if !found {
		c.days, c.spare = slices.Insert(c.days, at, day{slot: slot, items: c.spare}), nil
	}
	c.days[at].count++
	c.count++
	return &c.days[at]
}

// countOut undoes countIn. It returns the slot's items, unless that was the last.
func (c *calendar) countOut(slot wire.Slot) []*item {
	at, _ := c.find(slot)
	d := &c.days[at]
	c.count--
	if d.count--; d.count > 0 {
		return d.items
	}
	clear(d.items)
	c.spare = d.items[:0]
	c.days = slices.Delete(c.days, at, at+1)
	return nil
}

// add returns where the item is, which remove needs.
func (c *calendar) add(slot wire.Slot, it *item) (at uint32) {
	d := c.countIn(slot)
	d.items = append(d.items, it)
	return uint32(len(d.items) - 1)
}

func (c *calendar) remove(slot wire.Slot, at uint32) {
	if items := c.countOut(slot); items != nil {
		items[at] = nil
	}
}

// first is the earliest slot. The calendar must not be empty.
func (c *calendar) first() wire.Slot { return c.days[0].slot }

// countUpTo counts those of a slot and all earlier ones.
func (c *calendar) countUpTo(slot wire.Slot) (count int) {
	for i := 0; i < len(c.days) && c.days[i].slot <= slot; i++ {
		count += c.days[i].count
	}
	return count
}

// upTo lists the items of a slot and all earlier ones, by slot and then by position.
func (c *calendar) upTo(slot wire.Slot) (items []*item) {
	for i := 0; i < len(c.days) && c.days[i].slot <= slot; i++ {
		from := len(items)
		for _, it := range c.days[i].items {
			if it != nil {
				items = append(items, it)
			}
		}
		slices.SortFunc(items[from:], byPosition)
	}
	return items
}

func (c *calendar) all() []*item { return c.upTo(^wire.Slot(0)) }

// contains reports whether any item passes a test.
func (c *calendar) contains(test func(*item) bool) bool {
	return slices.ContainsFunc(c.days, func(d day) bool {
		return slices.ContainsFunc(d.items, func(it *item) bool { return it != nil && test(it) })
	})
}

// turns has the items that are ready, by phase and then by position. A slot's verdicts wake hundreds in no order, so they are
// sorted only when the first is needed.
type turns struct {
	sorted []turn // the first one last
	woken  []turn // since
}

type turn struct {
	prefetched bool
	phase      phase
	lineEntry
}

func laterFirst(a, b turn) int {
	if a.phase != b.phase {
		return int(b.phase) - int(a.phase)
	}
	return cmp.Compare(b.position, a.position)
}

func (t *turns) add(it *item) {
	t.woken = append(t.woken, turn{phase: it.phase, lineEntry: lineEntry{it.position, it}})
}

// all returns the turns, the first one last. That of an item which is no longer ready is void.
func (t *turns) all() []turn {
	if len(t.woken) == 0 {
		return t.sorted
	}
	slices.SortFunc(t.woken, laterFirst)
	old, woken := len(t.sorted), len(t.woken)
	t.sorted = append(t.sorted, t.woken...)
	for woken > 0 {
		if to := old + woken - 1; old > 0 && laterFirst(t.sorted[old-1], t.woken[woken-1]) > 0 {
			t.sorted[to], old = t.sorted[old-1], old-1
		} else {
			t.sorted[to], woken = t.woken[woken-1], woken-1
		}
	}
	clear(t.woken)
	t.woken = t.woken[:0]
	return t.sorted
}

// pop takes the first of all.
func (t *turns) pop() *item {
	last := len(t.sorted) - 1
	it := t.sorted[last].item
	t.sorted[last], t.sorted = turn{}, t.sorted[:last]
	return it
}
