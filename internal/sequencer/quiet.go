package sequencer

import (
	"sort"

	"harborline.example/harborline/internal/protocol/wire"
)

// maxSearches run at once. A follower that gets none reads on page by page, and asks again.
const maxSearches = 8

// quiet lets the follower of a quiet chain pass over the pages that have nothing for it. Each page starts with
// every topic's last slice, so a search takes a few small reads.
type quiet struct {
	byTopic  map[wire.ChainID]*silence
	searches int
}

// silence is the latest search's result: the topic has no slice past one slot, up to another.
type silence struct {
	after, until wire.Slot
	searching    bool
}

// skip returns the last slot up to which a topic is known to have no slice past the one given.
func (q *quiet) skip(topic wire.ChainID, slot wire.Slot) wire.Slot {
	if s := q.byTopic[topic]; s != nil && s.after <= slot {
		return max(slot, s.until)
	}
	return slot
}

// search looks for the next page with a slice for a topic. No follower waits for it, since the archive may be slow.
func (f *feed) search(topic wire.ChainID, after wire.Slot) {
	q := &f.quiet
	if q.byTopic[topic] == nil {
		q.byTopic[topic] = new(silence)
	}
	s, file, end := q.byTopic[topic], f.store.file, f.store.pages
	if s.searching || q.searches == maxSearches || q.skip(topic, after) > after {
		return
	}
	s.searching, q.searches = true, q.searches+1
	var found pageNumber
	f.cfg.Work(func() { found = file.nextTouched(topic, after, end) }, func() {
		*s, q.searches = silence{after: after, until: found.before()}, q.searches-1
	})
}

// nextTouched returns a page before which a topic has no slice past a slot: the last such page below end, unless
// one cannot be read. Its steps double, so that a short silence costs little. It tries the disk first, so a
// silence that reaches the disk needs nothing of the archive.
func (f *pageFile) nextTouched(topic wire.ChainID, after wire.Slot, end pageNumber) pageNumber {
	silentBefore := func(number pageNumber) bool {
		if number >= end {
			return false
		}
		base, _, err := f.records(f.log.WithArchive(), number, 1)
		return err == nil && base.LastSlice(topic) <= after
	}
	known, step := pageOf(after+1), pageNumber(1)
	known = max(known, f.silentOnDisk(topic, after, end))
	for ; silentBefore(known + step); step *= 2 {
		known += step
	}
	start := known
	sort.Search(int(step-1), func(i int) bool {
		number := start + 1 + pageNumber(i)
		if !silentBefore(number) {
			return true
		}
		known = number
		return false
	})
	return known
}

// silentOnDisk returns a page on the disk before which a topic has no slice past a slot, or zero if it finds none.
func (f *pageFile) silentOnDisk(topic wire.ChainID, after wire.Slot, end pageNumber) (silent pageNumber) {
	// Pages go from archived over silent to touched, so a bisection meets a silent one if there is any.
	first := pageOf(after+1) + 1
	sort.Search(int(end-min(first, end)), func(i int) bool {
		number := first + pageNumber(i)
		base, _, err := f.records(f.log.Reader, number, 1)
		if err == nil && base.LastSlice(topic) <= after {
			silent = number
		}
		return err == nil && silent != number
	})
	return silent
}
