package sequencer

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// The cache holds up to cachedPages while old slots are being read, and then shrinks to recentPages: two seconds
	// at full pace. Pages are most of what a collection has to scan.
	cachedPages, recentPages = 16, 2
	// maxUnwrittenPages is how far a stuck disk may fall behind before the node stops.
	maxUnwrittenPages = 256
	// maxReads pages are read at once from the disk, and maxArchiveReads from the archive.
	maxReads, maxArchiveReads = 2, 16
	// aheadPages are read from the archive along with the one that a reader of the whole log has come to.
	aheadPages = 5
	// maxWaitsPerNode bounds one node's requests that wait for a page. Further ones are dropped.
	maxWaitsPerNode = 64
)

// store is every slot so far, apart from those in the gap: the newest in memory, and all full pages on disk.
type store struct {
	cfg     node.Config
	metrics *metrics
	file    *pageFile
	// onWritten hears the last view that is safe on disk, onDamage of a page that cannot be read, and onLeap of a new last slot.
	onLeap    func()
	onWritten func(wire.View)
	onDamage  func(pageNumber)
	onSynced  func([]*page) // hears of pages while all of the log is durable

	last  *ledger.Entry // nil at genesis
	state *ledger.State

	open      *page
	unwritten []*page         // full, in the order of writing
	writing   bool            // also until the log has taken up its archive
	inherited disklog.Stretch // the segments of the seat's earlier disks
	stall     disklog.Stall
	full      bool             // the last write found no room
	pages     pageNumber       // how many are written
	listed    pageNumber       // how many the index had at the start, which is more if the last could not be read
	newest    disklog.Position // of the last of those, which a start reads
	cache     []*page          // the most recently used last
	remnants  map[pageNumber]*page
	// lacking are the pages that were found damaged, and have been neither read nor written since.
	lacking       map[pageNumber]bool
	lacksArchived bool // one was in the archive, since none last lacked

	disk, archive queue
	search        search
	retrying      bool
	failure       error // of the read whose waiters are being called
}

// queue is the reads from one place. The archive has its own, so that no reader of the disk waits for it.
type queue struct {
	from    disklog.Reader
	limit   int
	reads   []*read // the running ones first
	running int
	waits   map[wire.NodeID]int
}

type read struct {
	number  pageNumber
	waiters []waiter
}

type waiter struct {
	asker  wire.NodeID
	use    func(*page)
	onward bool // it will want the next pages too
}

// openStore continues after the last page that can be read. Later ones come back from the journal, from peers, or
// from the disk once that gives them.
func openStore(cfg node.Config, m *metrics, registry *registryFile, kept pageNumber) (*store, error) {
	file, pages, err := openPageFile(cfg, registry, kept)
	if err != nil {
		return nil, err
	}
	s := &store{cfg: cfg, metrics: m, file: file, listed: pages, state: ledger.Genesis(cfg.Network)}
	s.search.store, s.lacking = s, map[pageNumber]bool{}
	s.disk = queue{from: file.log.Reader, limit: maxReads, waits: map[wire.NodeID]int{}}
	s.archive = queue{from: file.log.WithArchive(), limit: maxArchiveReads, waits: map[wire.NodeID]int{}}
	if err = s.resume(pages); err == nil {
		s.remnants, err = readRemnants(cfg)
	}
	if err != nil {
		return nil, errors.Join(err, file.close())
	}
	s.open = newPage(s.state)
	return s, nil
}

// resume goes back to the last page that can be read. If the registry's file is behind, that page has an amendment
// which the later ones need, so it then goes forward again.
func (s *store) resume(pages pageNumber) error {
	number, unlearnt := pages, false
	for ; number > 0 && s.last == nil; number-- {
		if gap := s.file.gap.get(); gap.has(number - 1) {
			number = gap.from + 1
		} else if err := s.resumeAfter(number - 1); errors.Is(err, errPageDamaged) {
			if number == pages && !errors.Is(err, errPageLost) {
				s.cfg.Log.Warn("the newest stored slots cannot be read; trying again, and asking peers", "error", err)
			}
			unlearnt = unlearnt || errors.Is(err, ledger.ErrRegistry)
		} else if err != nil {
			return err
		}
	}
	for number = s.pages; unlearnt && number < pages && !s.file.gap.get().has(number); number++ {
		if err := s.resumeAfter(number); err != nil && !errors.Is(err, errPageDamaged) {
			return err
		}
	}
	return nil
}

func (s *store) resumeAfter(number pageNumber) error {
	p, err := s.file.read(s.archive.from, number)
	for i := 0; err == nil && i < pageSlots; i++ {
		err = learn(s.cfg.Network, p.entries[i], p.state)
	}
	if err != nil {
		return err
	}
	s.last, s.state, s.cache, s.pages = p.entries[pageSlots-1], p.state, []*page{p}, number+1
	s.newest, err = s.file.position(number)
	return err
}

// stalled reports whether a page has been waiting for the disk for too long.
func (s *store) stalled() bool { return s.stall.Stalled(s.cfg) }

// damaged has a page that cannot be read got again, from peers or from the node's own segments.
func (s *store) damaged(number pageNumber) {
	s.lacking[number] = true
	s.metrics.damagedPages.Set(float64(len(s.lacking)))
	s.search.start(number)
	s.onDamage(number)
}

// sound follows the reading or writing of a page.
func (s *store) sound(number pageNumber) {
	delete(s.lacking, number)
	s.lacksArchived = s.lacksArchived && len(s.lacking) > 0
	s.metrics.damagedPages.Set(float64(len(s.lacking)))
}

// retry reads the first page that is lacking, which either finds it sound or has it repaired.
func (s *store) retry() {
	if len(s.lacking) == 0 || s.retrying {
		return
	}
	number := slices.Min(slices.Collect(maps.Keys(s.lacking)))
	if !slices.ContainsFunc(s.unwritten, func(p *page) bool { return p.number() == number }) {
		s.retrying = true
		s.await(&s.disk, number, waiter{asker: s.cfg.Self, use: func(*page) { s.retrying = false }})
	}
}

func (s *store) close() error { return s.file.close() }

func (s *store) append(entry *ledger.Entry, after *ledger.State) {
	s.last, s.state = entry, after
	s.open.entries, s.open.state = append(s.open.entries, entry), after
	if s.open.full() {
		s.put(s.open)
		s.open = newPage(after)
	}
}

// leap writes a page that lies ahead of the last slot. The store goes on from there once it is on disk.
func (s *store) leap(p *page) {
	if p.number() > s.open.number() {
		p.skips = gap{from: s.pages, to: p.number()}
		if open := *s.open; len(open.entries) > 0 && s.file.givenUp(open.number()) {
			p.remnant, s.remnants[open.number()] = &open, &open
		}
		s.put(p)
	}
}

func (s *store) leaping() bool {
	return slices.ContainsFunc(s.unwritten, func(p *page) bool { return !p.skips.empty() })
}

// gapPages is how many pages the store lacks before those that it has.
func (s *store) gapPages() pageNumber {
	gap := s.file.gap.get()
	return min(gap.to, s.pages) - min(gap.from, s.pages)
}

// put writes a full page.
func (s *store) put(p *page) {
	if s.unwritten = append(s.unwritten, p); len(s.unwritten) > maxUnwrittenPages {
		s.cfg.Stop(errDiskStuck)
	}
	s.write()
}

func (s *store) write() {
	s.metrics.unwrittenPages.Set(float64(len(s.unwritten)))
	if s.writing || len(s.unwritten) == 0 {
		return
	}
	s.writing = true
	s.stall.Begin(s.cfg)
	pages, gap := slices.Clone(s.unwritten), s.file.gap.get()
	for _, p := range pages {
		p.skips.inherited = s.inherited // which a leap may have come before
	}
	var positions []disklog.Position
	var err error
	s.cfg.LongWork(func() { positions, err = s.file.write(pages) }, func() {
		if s.full = disklog.IsFull(err); disklog.IsShortage(err) {
			s.cfg.After(disklog.RetryFullEvery, func() {
				s.writing = false
				s.write()
			})
			return
		} else if err != nil {
			s.cfg.Stop(fmt.Errorf("writing slots: %w", err))
			return
		}
		s.stall.End()
		s.writing, s.unwritten = false, slices.Delete(s.unwritten, 0, len(pages))
		s.onSynced(pages)
		for i, p := range pages {
			if p.number()+1 >= s.pages {
				s.pages, s.newest = p.number()+1, positions[i]
			}
			if p.state.Slot > s.state.Slot {
				s.last, s.state, s.open = p.entries[pageSlots-1], p.state, newPage(p.state)
				s.onLeap()
			}
			if !gap.has(p.number()) {
				s.cache = slices.Delete(s.cache, 0, min(max(len(s.cache)+1-recentPages, 0), 2))
				s.remember(p)
			}
			s.sound(p.number())
			s.onWritten(p.state.View)
		}
		s.write()
	})
}

func (s *store) remember(p *page) {
	if s.cache = append(s.cache, p); len(s.cache) > cachedPages {
		s.cache = slices.Delete(s.cache, 0, 1)
	}
}

// held returns the page of a slot up to the last, if it is in memory.
func (s *store) held(slot wire.Slot) *page {
	if slot > s.open.base.Slot {
		return s.open
	}
	if p := s.remnants[pageOf(slot)]; p != nil && slot <= p.state.Slot {
		return p
	}
	match := func(p *page) bool { return p.number() == pageOf(slot) }
	if at := slices.IndexFunc(s.unwritten, match); at >= 0 {
		return s.unwritten[at]
	}
	at := slices.IndexFunc(s.cache, match)
	if at < 0 {
		return nil
	}
	p := s.cache[at]
	s.cache = append(slices.Delete(s.cache, at, at+1), p)
	return p
}

// with calls use with the page of a slot up to the last, now or once it is read. The page is nil if it is damaged
// or in the gap, if the archive or the read fails for now, or if too many of the asker's requests wait.
func (s *store) with(asker wire.NodeID, slot wire.Slot, use func(*page)) {
	s.get(slot, waiter{asker: asker, use: use})
}

// baseOf is with for the state before a page.
func (s *store) baseOf(number pageNumber, use func(*ledger.State)) {
	if number == 0 {
		use(ledger.Genesis(s.cfg.Network))
		return
	}
	s.with(s.cfg.Self, number.before(), func(previous *page) {
		if previous == nil {
			use(nil)
		} else {
			use(previous.state)
		}
	})
}

// onward is with for an asker that goes through the log.
func (s *store) onward(asker wire.NodeID, slot wire.Slot, use func(*page)) {
	s.get(slot, waiter{asker, use, true})
}

func (s *store) get(slot wire.Slot, w waiter) {
	if p := s.held(slot); p != nil {
		w.use(p)
	} else if s.file.gap.get().has(pageOf(slot)) {
		w.use(nil)
	} else {
		s.await(&s.disk, pageOf(slot), w)
	}
}

func (s *store) recall(number pageNumber, w waiter) {
	s.await(&s.archive, number, w)
	for next := number + 1; w.onward && next <= number+aheadPages && next < s.pages; next++ {
		reading := slices.ContainsFunc(s.archive.reads, func(r *read) bool { return r.number == next })
		if !reading && s.held(next.before()+1) == nil {
			s.await(&s.archive, next, waiter{asker: w.asker, use: func(*page) {}})
		}
	}
}

func (s *store) await(q *queue, number pageNumber, w waiter) {
	if q.waits[w.asker] == maxWaitsPerNode {
		s.metrics.refused.WithLabelValues("too many reads").Inc()
		w.use(nil)
		return
	}
	at := slices.IndexFunc(q.reads, func(r *read) bool { return r.number == number })
	if at < 0 {
		at, q.reads = len(q.reads), append(q.reads, &read{number: number})
	}
	q.waits[w.asker]++
	q.reads[at].waiters = append(q.reads[at].waiters, w)
	s.startReads(q)
}

func (s *store) startReads(q *queue) {
	for ; q.running < min(q.limit, len(q.reads)); q.running++ {
		r := q.reads[q.running]
		var p *page
		var err error
		s.cfg.LongWork(func() { p, err = s.file.read(q.from, r.number) }, func() { s.finishRead(q, r, p, err) })
	}
}

func (s *store) finishRead(q *queue, r *read, p *page, err error) {
	q.running--
	q.reads = slices.DeleteFunc(q.reads, func(other *read) bool { return other == r })
	archived := errors.Is(err, disklog.ErrArchived)
	switch {
	case err == nil:
		s.metrics.pageReads.Inc()
		s.remember(p)
		s.sound(r.number)
	case errors.Is(err, errPageDamaged) && s.file.givenUp(r.number):
	case errors.Is(err, errPageDamaged):
		s.lacksArchived = s.lacksArchived || q == &s.archive
		s.damaged(r.number)
	case errors.Is(err, errInGap): // a second leap has widened it
		s.sound(r.number)
	case !archived && q == &s.disk && !disklog.IsShortage(err): // nothing that an archive does stops the node
		s.cfg.Stop(fmt.Errorf("reading slots: %w", err))
		return
	}
	s.failure = err
	for _, w := range r.waiters {
		if q.waits[w.asker]--; archived {
			s.recall(r.number, w)
		} else {
			w.use(p)
		}
	}
	s.failure = nil
	s.startReads(q)
}
