package sequencer

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/base/spans"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	slotsDir    = "slots"
	pageSlots   = ledger.PageSlots
	slotVersion = 1
)

var (
	errPageDamaged = errors.New("a page of slots is damaged")
	errPageLost    = fmt.Errorf("%w: a recovery has given up its last slot", errPageDamaged)
)

type pageNumber uint64

func pageOf(slot wire.Slot) pageNumber { return pageNumber((slot - 1) / pageSlots) }

// before is the last slot ahead of the page.
func (n pageNumber) before() wire.Slot { return wire.Slot(n) * pageSlots }

// page is a run of slots with the ledger's state before and after it. Once full, it never changes.
type page struct {
	base, state *ledger.State
	entries     []*ledger.Entry
	skips       gap   // what lies between the stored pages and this one, if the node leaps to it
	remnant     *page // what the node leaves behind by that leap, if no peer may have it
	backfilled  bool  // it follows the gap's checked pages
}

func newPage(base *ledger.State) *page { return &page{base: base, state: base} }

func (p *page) number() pageNumber { return pageOf(p.base.Slot + 1) }

func (p *page) full() bool { return len(p.entries) == pageSlots }

// from returns the entries from a slot of this page on.
func (p *page) from(slot wire.Slot) []*ledger.Entry { return p.entries[slot-p.base.Slot-1:] }

func (p *page) finalBlocks() []wire.FinalBlock {
	slots := make([]wire.FinalBlock, len(p.entries))
	for i, entry := range p.entries {
		slots[i] = entry.FinalBlock
	}
	return slots
}

// lastBatch looks back from a slot of this page.
func (p *page) lastBatch(chain wire.ChainID, upTo wire.Slot) *wire.LastBatch {
	for slot := upTo; slot > p.base.Slot; slot-- {
		for _, b := range p.from(slot)[0].Block.Body.Batches {
			if slices.ContainsFunc(b.Header.Sections, func(s wire.SectionRef) bool { return s.Chain == chain }) {
				return &wire.LastBatch{Slot: slot, Found: true}
			}
		}
	}
	return &wire.LastBatch{Slot: p.base.LastSlice(chain)}
}

// replay adds the next slot.
func (p *page) replay(n *wire.Network, f *wire.FinalBlock) error {
	entry, state, err := ledger.Apply(n, p.state, &f.Block)
	if err == nil {
		entry.Finality = f.Finality
		p.entries, p.state = append(p.entries, entry), state
	}
	return err
}

// pageFile is the pages on disk, and is safe for one writer beside many readers.
//
// A page is a record with its base state, then one for each slot. Slices and proofs are derived again on reading.
type pageFile struct {
	n        *wire.Network
	log      *disklog.Log
	index    vfs.File
	registry *registryFile
	gap      gapFile

	lostSlots spans.Set[wire.Slot]
}

func storedSlot(f *wire.FinalBlock) codec.Func {
	return func(c *codec.Coder) {
		c.Version(slotVersion)
		f.Code(c)
	}
}

// openPageFile cuts the index to the kept pages, and returns how many it then lists.
func openPageFile(cfg node.Config, registry *registryFile, kept pageNumber) (*pageFile, pageNumber, error) {
	dir := cfg.FS.PathJoin(cfg.Dir, slotsDir)
	indexPath := cfg.FS.PathJoin(dir, indexName)
	log, err := disklog.OpenArchived(cfg, slotsDir, disklog.Options{NoGuessing: true, Copied: true, Renumbering: func() error {
		return errors.Join(cfg.FS.RemoveAll(indexPath), durable.SyncDir(cfg.FS, dir))
	}})
	if err != nil {
		return nil, 0, err
	}
	if err := cutIndex(cfg.FS, indexPath, kept); err != nil {
		return nil, 0, errors.Join(err, log.Close())
	}
	index, err := cfg.FS.OpenReadWrite(indexPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, 0, errors.Join(err, log.Close())
	}
	f := &pageFile{n: cfg.Network, log: log, index: index, registry: registry, lostSlots: cfg.LostSlots}
	pages, err := f.indexed()
	if err == nil {
		err = f.gap.load(cfg, pages)
	}
	if err == nil {
		pages, err = f.reindexEnd()
	}
	if err = errors.Join(err, index.Sync(), durable.SyncDir(cfg.FS, dir)); err != nil {
		return nil, 0, errors.Join(err, f.close())
	}
	return f, pages, nil
}

func (f *pageFile) close() error { return errors.Join(f.log.Close(), f.index.Close()) }

// write stores full pages durably. A page that is written again replaces its earlier copy.
func (f *pageFile) write(pages []*page) (positions []disklog.Position, err error) {
	positions = make([]disklog.Position, len(pages))
	for i, p := range pages {
		if err := f.registry.save(f.n); err != nil {
			return nil, err
		}
		if p.remnant != nil {
			if err := writeRemnant(f.gap.cfg, p.remnant); err != nil {
				return nil, err
			}
		}
		if !p.skips.empty() {
			if err := f.gap.widen(p.skips); err != nil {
				return nil, err
			}
		}
		records := [][]byte{codec.Encode(p.base)}
		for _, entry := range p.entries {
			records = append(records, codec.Append(make([]byte, 0, entry.Bytes()), storedSlot(&entry.FinalBlock)))
		}
		if positions[i], err = f.log.Append(records...); err != nil {
			return nil, err
		}
	}
	if err := f.log.Sync(); err != nil {
		return nil, err
	}
	for i, p := range pages {
		if err := f.enter(p.number(), positions[i]); err != nil {
			return nil, err
		}
	}
	if err := f.index.SyncData(); err != nil {
		return nil, err
	}
	return positions, f.gap.change(func(g *gap) {
		for _, p := range pages {
			g.noteWritten(p)
		}
	})
}

// read returns a page. The error wraps errPageDamaged if a peer's copy would mend it.
func (f *pageFile) read(from disklog.Reader, number pageNumber) (*page, error) {
	base, records, err := f.records(from, number, 1+pageSlots)
	if err != nil {
		return nil, err
	}
	return f.decode(base, records)
}

func (f *pageFile) decode(base *ledger.State, records [][]byte) (*page, error) {
	slots, err := decodeSlots(records[1:])
	if err != nil {
		return nil, err
	}
	p := newPage(base)
	for _, slot := range slots {
		if err := p.replay(f.n, &slot); errors.Is(err, ledger.ErrRegistry) {
			return nil, fmt.Errorf("%w: %w", errPageDamaged, err)
		} else if err != nil {
			return nil, fmt.Errorf("the stored slot %d breaks the rules: %w", slot.Block.Header.Slot, err)
		}
	}
	return p, nil
}

// slots returns those of a page, unchecked, even if it ends with lost slots.
func (f *pageFile) slots(number pageNumber) ([]wire.FinalBlock, error) {
	_, records, err := f.records(f.log.WithArchive(), number, 1+pageSlots)
	if err != nil && !errors.Is(err, errPageLost) {
		return nil, err
	}
	return decodeSlots(records[1:])
}

func decodeSlots(records [][]byte) ([]wire.FinalBlock, error) {
	slots := make([]wire.FinalBlock, len(records))
	for i, record := range records {
		if err := codec.Decode(record, storedSlot(&slots[i])); err != nil {
			return nil, err
		}
	}
	return slots, nil
}

// records returns a page's base state and its first records, also with errPageLost. Its errors are as those of read.
func (f *pageFile) records(from disklog.Reader, number pageNumber, count int) (*ledger.State, [][]byte, error) {
	if f.gap.get().has(number) {
		return nil, nil, errInGap
	}
	return f.copyOf(from, number, count)
}

// copyOf is records, also for a page in the gap.
func (f *pageFile) copyOf(from disklog.Reader, number pageNumber, count int) (*ledger.State, [][]byte, error) {
	at, err := f.position(number)
	if err != nil {
		return nil, nil, err
	}
	records, err := from.ReadGroup(at, count)
	if disklog.IsDamage(err) {
		err = fmt.Errorf("%w: %w", errPageDamaged, err)
	}
	if err != nil {
		return nil, nil, err
	}
	base := new(ledger.State)
	if codec.Decode(records[0], base) != nil || base.Slot != number.before() {
		return nil, nil, fmt.Errorf("%w: the index misplaces page %d", errPageDamaged, number)
	}
	if count > pageSlots && f.lost(records[pageSlots]) {
		return base, records, errPageLost
	}
	return base, records, nil
}

// lost reports whether the last record of a page is of a slot that a recovery has given up. Such pages stay in their
// segments, and so reach the archive too.
func (f *pageFile) lost(record []byte) bool {
	var slot wire.FinalBlock
	return f.n.Era() != f.n.ID && codec.Decode(record, storedSlot(&slot)) == nil &&
		slot.Finality.Verify(f.n, &slot.Block.Header) != nil
}
