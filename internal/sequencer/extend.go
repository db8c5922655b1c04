package sequencer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/wire"
)

// Extend gives the data of a sequencer that is not running the slots that its archive has past their end, and returns
// the number of those segments. They come to the disk.
func Extend(cfg node.Config) (int, error) { return ExtendNoting(cfg, nil) }

// ExtendNoting is Extend that names the segments that the archive has lost, whole or in part.
func ExtendNoting(cfg node.Config, hole func(segment string)) (int, error) {
	if err := ensureJournal(cfg); err != nil {
		return 0, err
	}
	unordered := false
	count, err := disklog.Extend(cfg, slotsDir, disklog.Extension{Fetch: true, Hole: hole, Unordered: func() { unordered = true }})
	if count == 0 {
		return 0, err
	}
	f, _, err := openPageFile(cfg, nil, noPage)
	if err != nil {
		return 0, err
	}
	kept, err := f.sortOut(cfg, unordered)
	if err = errors.Join(err, f.close()); err != nil {
		return 0, err
	}
	return count, cutIndex(cfg.FS, cfg.FS.PathJoin(cfg.Dir, slotsDir, indexName), kept)
}

// link is enough of a block's hash to tell two logs apart.
type link [8]byte

type pageCopy struct {
	number    pageNumber
	at        disklog.Position
	base, end link
}

// pageCopies are sorted by number, and then by position.
type pageCopies []pageCopy

// sortOut makes one log of the pages on the disk, and returns where the index must be cut. They lie in any order, since the
// seat's disks have leapt, backfilled and repaired. Those may also have inherited a second log with the same keys. The
// later log is kept, unless the disks are unordered.
func (f *pageFile) sortOut(cfg node.Config, unordered bool) (kept pageNumber, _ error) {
	all, err := f.copies()
	if err != nil {
		return noPage, err
	}
	a, b, forked := all.fork()
	if !forked {
		return noPage, f.noteGap(all)
	}
	twoLogs := func(and string) error {
		return fmt.Errorf("the archive has two logs with the same keys, as segments %d and %d show, and %s: "+
			"use another seat's archive, or a copy of this one without the wrong log's files", a.at.Segment(), b.at.Segment(), and)
	}
	log := all.lastWritten()
	if first := log[0].number; unordered {
		return noPage, twoLogs("nothing says which is the later one")
	} else if first > all[0].number {
		return noPage, twoLogs(fmt.Sprint("the later one lacks slot ", first.before()))
	}
	return log[len(log)-1].number + 1, f.keepOnly(cfg, log)
}

// copies leaves out those that a recovery has given up. It fails if the node could not start from them.
func (f *pageFile) copies() (all pageCopies, tooNew error) {
	err := eachPage(f.log.Reader, disklog.Stretch{To: f.log.End()}, func(number pageNumber, at disklog.Position, records [][]byte) bool {
		if tooNew = f.refuseNewerRules(records[1:]); tooNew != nil {
			return false
		}
		var base ledger.State
		var last wire.FinalBlock
		if codec.Decode(records[0], &base) == nil && codec.Decode(records[pageSlots], storedSlot(&last)) == nil && !f.lost(records[pageSlots]) {
			end := last.Block.Header.Hash()
			all = append(all, pageCopy{number, at, link(base.Hash[:]), link(end[:])})
		}
		return true
	})
	slices.SortFunc(all, func(a, b pageCopy) int { return cmp.Or(cmp.Compare(a.number, b.number), cmp.Compare(a.at, b.at)) })
	return all, errors.Join(err, tooNew)
}

// refuseNewerRules looks for a switch to rules that this program does not know. It may be unable to decode the slots after that.
func (f *pageFile) refuseNewerRules(slots [][]byte) error {
	for _, record := range slots {
		var slot wire.FinalBlock
		if codec.Decode(record, storedSlot(&slot)) != nil {
			return nil
		}
		for _, signed := range slot.Block.Body.Changes {
			if rules := signed.Change.Rules; rules > f.n.Program().Knows && !f.lost(record) {
				return fmt.Errorf("the archived log switches to version %d of the rules in slot %d, and %w", rules, slot.Block.Header.Slot, wire.ErrNewerRules)
			}
		}
	}
	return nil
}

// fork finds two that cannot be of one log.
func (all pageCopies) fork() (a, b pageCopy, found bool) {
	for i := 1; i < len(all) && !found; i++ {
		a, b = all[i-1], all[i]
		found = (b.number == a.number && b.end != a.end) || (b.number == a.number+1 && b.base != a.end)
	}
	return a, b, found
}

// lastWritten returns the unbroken run of pages that has the last one in the segments.
func (all pageCopies) lastWritten() (log pageCopies) {
	c := slices.MaxFunc(all, func(a, b pageCopy) int { return cmp.Compare(a.at, b.at) })
	moveTo := func(number pageNumber, fits func(pageCopy) bool) bool {
		for i := sort.Search(len(all), func(i int) bool { return all[i].number > number }) - 1; i >= 0 && all[i].number == number; i-- {
			if fits(all[i]) {
				c = all[i]
				return true
			}
		}
		return false
	}
	for more := true; more; {
		more = moveTo(c.number+1, func(next pageCopy) bool { return next.base == c.end })
	}
	for more := true; more; {
		log = append(log, c)
		more = moveTo(c.number-1, func(previous pageCopy) bool { return previous.end == c.base })
	}
	slices.Reverse(log)
	return log
}

// keepOnly enters a log's pages, and keeps the others from ever being entered: a start reads on from the last page, which is
// therefore written again, and a search passes over inherited segments.
func (f *pageFile) keepOnly(cfg node.Config, log pageCopies) error {
	last := &log[len(log)-1]
	records, err := f.log.ReadGroup(last.at, 1+pageSlots)
	if err == nil {
		err = markInherited(cfg, f.log.End())
	}
	if err == nil {
		last.at, err = f.log.Append(records...)
	}
	for i := 0; err == nil && i < len(log); i++ {
		err = f.enter(log[i].number, log[i].at)
	}
	return errors.Join(err, f.log.Sync(), f.index.SyncData())
}

// noteGap shows the backfill the copies of the pages in a backup's gap. If there is none, it makes a gap of the last pages that the
// index lacks, as the leap did that passed over them.
func (f *pageFile) noteGap(all pageCopies) error {
	g := f.gap.get()
	for _, c := range all {
		if g.has(c.number) && c.number >= g.next() {
			if err := f.enter(c.number, c.at); err != nil {
				return err
			}
		}
	}
	if !g.empty() || len(all) == 0 {
		return f.index.SyncData()
	}
	entries, err := f.positions(0, int(all[len(all)-1].number))
	if err != nil {
		return err
	}
	for g.to = pageNumber(len(entries)); g.to > 0 && entries[g.to-1] != 0; {
		g.to--
	}
	for g.from = g.to; g.from > 0 && entries[g.from-1] == 0; {
		g.from--
	}
	return f.gap.widen(g)
}
