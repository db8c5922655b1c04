package sequencer

import (
	"errors"
	"maps"
	"slices"
	"sort"

	"harborline.example/harborline/internal/base/spans"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/wire"
)

// A node cannot tell a page that nobody has from one whose holders are away. So only its operator can give pages up
// (node.Config.LostSlots). The node then does not look for them, and deletes no copy that it has.

// missingTicks is how long a page is looked for before the log names it.
const missingTicks = 10

// passedMark is a file that says that pages have left the gap without a copy. Each start then looks for those that are no
// longer given up, and is not ready before it has them.
const passedMark = "passed-lost-slots"

// pastLost returns the first page from this one on that is not given up.
func (f *pageFile) pastLost(number pageNumber) pageNumber {
	for _, lost := range f.lostSlots {
		if lost.Has(number.before() + 1) {
			return pageOf(lost.Until) + 1
		}
	}
	return number
}

func (f *pageFile) givenUp(number pageNumber) bool { return f.pastLost(number) != number }

// beforeLost ends a run of pages, of which the first is not given up, at the first that is.
func (f *pageFile) beforeLost(from, to pageNumber) pageNumber {
	kept := spans.Set[wire.Slot]{spans.Of(from.before(), to.before())}.Without(f.lostSlots...)
	return pageOf(kept[0].Until) + 1
}

// passOverLost takes a step past the pages that are given up, at which the backfill stands.
func (f *pageFile) passOverLost(g gap) error {
	if g.checked > 0 { // no page will follow the last of those, so a peer has to supply it
		return f.gap.change(func(now *gap) { now.checked -= min(now.checked, 1) })
	}
	if err := disklog.WriteFile(f.gap.cfg.FS, f.gap.cfg.FS.PathJoin(f.gap.cfg.Dir, passedMark), nil); err != nil {
		return err
	}
	until := min(f.pastLost(g.from), g.to, g.from+scrubEntries)
	// Their entries are hints, which must not be believed once they are outside the gap.
	if _, err := f.index.WriteAt(make([]byte, (until-g.from)*indexEntryBytes), int64(g.from)*indexEntryBytes); err != nil {
		return err
	}
	if err := f.index.SyncData(); err != nil {
		return err
	}
	return f.gap.change(func(now *gap) { now.from = max(now.from, until) })
}

// losses tells the operator which pages the node cannot get, and finds the state after those that are given up.
type losses struct {
	*history
	bases   map[pageNumber]*ledger.State // of pages that follow lost ones; nil until a peer has proven it
	proving [wire.MaxMembers]bool

	missing pageNumber // the first that the node lacks
	ticks   int        // since that has changed
}

// baseOf is store.baseOf, also after a page that is given up. Its caller tries again.
func (l *losses) baseOf(number pageNumber, use func(*ledger.State)) {
	if number == 0 || !l.store.file.givenUp(number-1) {
		l.store.baseOf(number, use)
		return
	}
	base := l.bases[number]
	if l.bases[number] = base; base == nil {
		n := l.cfg.Network
		l.cfg.Send(&wire.AskBase{After: number.before(), Until: (number + 1).before(), Changes: n.Registry().Changes}, n.Sequencers().Nodes...)
	}
	use(base)
}

func (l *losses) receive(from wire.NodeID, m *wire.Base) {
	number := pageOf(m.First.Block.Header.Slot)
	if known, wanted := l.bases[number]; !wanted || known != nil || l.proving[from.Index] {
		return
	}
	l.proving[from.Index] = true
	n, base := l.cfg.Network.Clone(), new(ledger.State)
	var err error
	l.cfg.LongWork(func() { err = verifyBase(n, m, base) }, func() {
		if l.proving[from.Index] = false; err == nil && n.Era() == l.cfg.Network.Era() && base.Slot == number.before() {
			l.bases[number] = base
		} else {
			l.metrics.refused.WithLabelValues("forged base").Inc()
		}
	})
}

func (l *losses) tick() {
	g, end := l.store.file.gap.get(), l.store.pages
	first := slices.Min(slices.AppendSeq([]pageNumber{noPage}, maps.Keys(l.store.lacking)))
	if l.store.gapPages() > 0 {
		first = min(first, g.next())
	}
	if l.ticks++; first != l.missing {
		l.missing, l.ticks = first, 0
	}
	switch {
	case first == noPage || l.ticks != missingTicks:
	case g.has(first):
		l.warn(g.from, g.to)
	default:
		l.cfg.LongWork(func() { end = l.store.file.endOfDamage(first, end) }, func() { l.warn(first, end) })
	}
}

func (l *losses) warn(from, to pageNumber) {
	l.cfg.Log.Warn(`no peer has supplied these old slots; still trying. If none has them, see "Lost slots" in docs/operate/recovery.md`,
		"first", from.before()+1, "last", to.before())
}

// endOfDamage returns where a run of damaged pages ends. It reads only a few, so it can overlook sound ones within the run.
func (f *pageFile) endOfDamage(first, end pageNumber) pageNumber {
	past := func(count int) bool {
		number := first + pageNumber(count)
		_, _, err := f.records(f.log.WithArchive(), number, 1+pageSlots)
		return number >= end || !errors.Is(err, errPageDamaged)
	}
	most := 1
	for !past(most) {
		most *= 2
	}
	return first + pageNumber(sort.Search(most, func(count int) bool { return count > most/2 && past(count) }))
}
