package sequencer

import (
	"errors"
	"fmt"
	"slices"

	"harborline.example/harborline/internal/ledger"
	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/wire"
)

const (
	// cachedPages keeps about ten seconds of slots at full pace, when nobody reads older ones.
	cachedPages = 16
	// maxUnwrittenPages is how far a stuck disk may fall behind before the node stops.
	maxUnwrittenPages = 256
	// maxReads is how many pages are read at once.
	maxReads = 2
	// maxWaitsPerNode bounds one node's requests that wait for a page. Further ones are dropped.
	maxWaitsPerNode = 64
)

// store is every slot so far: the newest in memory, and all full pages on disk.
type store struct {
	cfg     node.Config
	metrics *metrics
	file    *pageFile
	// onWritten hears the last view that is safe on disk, and onDamage of a page that cannot be read.
	onWritten func(wire.View)
	onDamage  func(pageNumber)

	last  *ledger.Entry // nil at genesis
	state *ledger.State

	open      *page
	unwritten []*page // full, in the order of writing
	writing   bool
	cache     []*page // the most recently used last

	reads   []*read // the running ones first
	running int
	waits   map[wire.NodeID]int
}

type read struct {
	number  pageNumber
	waiters []func(*page)
}

// openStore continues after the last page that can be read. Later ones come back from the journal or from peers.
func openStore(cfg node.Config, m *metrics) (*store, error) {
	file, pages, err := openPageFile(cfg)
	if err != nil {
		return nil, err
	}
	s := &store{cfg: cfg, metrics: m, file: file, state: ledger.Genesis(cfg.Network), waits: map[wire.NodeID]int{}}
	for ; pages > 0 && s.last == nil; pages-- {
		switch p, err := file.read(pages - 1); {
		case err == nil:
			s.last, s.state, s.cache = p.entries[pageSlots-1], p.state, []*page{p}
		case !errors.Is(err, errPageDamaged):
			return nil, errors.Join(err, file.close())
		}
	}
	for i := 0; s.last != nil && i < pageSlots; i++ { // in case the registry's file was lost
		if err := learn(cfg.Network, s.cache[0].entries[i], s.state); err != nil {
			return nil, errors.Join(err, file.close())
		}
	}
	s.open = newPage(s.state)
	return s, nil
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

// put writes a full page, new or repaired.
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
	pages := slices.Clone(s.unwritten)
	var err error
	s.cfg.Work(func() { err = s.file.write(pages) }, func() {
		if err != nil {
			s.cfg.Stop(fmt.Errorf("writing slots: %w", err))
			return
		}
		s.writing, s.unwritten = false, slices.Delete(s.unwritten, 0, len(pages))
		for _, p := range pages {
			s.remember(p)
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

// with calls use with the page of a slot up to the last, now or once it is read. The page is nil if it is damaged,
// or if too many of the asker's requests wait.
func (s *store) with(asker wire.NodeID, slot wire.Slot, use func(*page)) {
	p := s.held(slot)
	if p == nil && s.waits[asker] == maxWaitsPerNode {
		s.metrics.refused.WithLabelValues("too many reads").Inc()
	} else if p == nil {
		s.await(asker, pageOf(slot), use)
		return
	}
	use(p)
}

func (s *store) await(asker wire.NodeID, number pageNumber, use func(*page)) {
	at := slices.IndexFunc(s.reads, func(r *read) bool { return r.number == number })
	if at < 0 {
		at, s.reads = len(s.reads), append(s.reads, &read{number: number})
	}
	s.waits[asker]++
	s.reads[at].waiters = append(s.reads[at].waiters, func(p *page) {
		s.waits[asker]--
		use(p)
	})
	s.startReads()
}

func (s *store) startReads() {
	for ; s.running < min(maxReads, len(s.reads)); s.running++ {
		r := s.reads[s.running]
		var p *page
		var err error
		s.cfg.Work(func() { p, err = s.file.read(r.number) }, func() { s.finishRead(r, p, err) })
	}
}

func (s *store) finishRead(r *read, p *page, err error) {
	s.running--
	s.reads = slices.DeleteFunc(s.reads, func(other *read) bool { return other == r })
	s.metrics.pageReads.Inc()
	switch {
	case err == nil:
		s.remember(p)
	case errors.Is(err, errPageDamaged):
		s.onDamage(r.number)
	default:
		s.cfg.Stop(fmt.Errorf("reading slots: %w", err))
		return
	}
	for _, use := range r.waiters {
		use(p)
	}
	s.startReads()
}
