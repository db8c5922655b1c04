package history

import (
	"cmp"
	"iter"
	"slices"

	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
)

const (
	// maxRequests are on their way to the archive at once. A page of an account's outcomes may need one for each.
	maxRequests = 192
	// maxWantedBytes bounds what one read of history asks for at a time.
	maxWantedBytes = 4 << 20
	// usualBlockBytes are read of a block whose end the index does not show.
	usualBlockBytes = 2 * blockBytes
)

// Recalled is the archived blocks that one question has needed so far. A view that has it never waits for the archive. It
// fails with disklog.ErrArchived, and notes here all that the question is likely to need, which a Recaller then reads side by
// side. The question is then tried again.
type Recalled struct {
	blocks map[disklog.Position]recalledBlock
	bytes  int // that were asked for
	wanted []disklog.Record
}

// Wants reports whether the last try has failed for want of blocks.
func (r *Recalled) Wants() bool { return len(r.wanted) > 0 }

func (r *Recalled) add(block disklog.Record) {
	r.wanted, r.bytes = append(r.wanted, block), r.bytes+int(block.To-block.From)
}

type recalledBlock struct {
	data   []byte
	damage error
}

// Recaller reads a store's archived blocks. It is a part of a core.
type Recaller struct {
	records *disklog.Recaller[disklog.Record, []byte]
}

// NewRecaller returns one for the store.
func (s *Store) NewRecaller(cfg node.Config) Recaller {
	return Recaller{disklog.NewRecaller(cfg, s.log, maxRequests, s.log.OpenRecord)}
}

// Recall adds the blocks that a view has wanted. It then calls done, perhaps at once, with an error if the archive has failed.
func (r Recaller) Recall(into *Recalled, done func(error)) {
	if into.blocks == nil {
		into.blocks = map[disklog.Position]recalledBlock{}
	}
	wanted, missing := into.wanted, 0
	var failure error
	into.wanted = nil
	slices.SortFunc(wanted, func(a, b disklog.Record) int { return cmp.Compare(a.From, b.From) })
	for _, block := range slices.Compact(wanted) {
		if data, ok := r.records.Kept(block); ok {
			into.blocks[block.From] = recalledBlock{data: data}
			continue
		}
		missing++
		r.records.Recall(block, func(data []byte, err error) {
			if err == nil || disklog.IsDamage(err) {
				into.blocks[block.From] = recalledBlock{data, err}
			} else {
				failure = err
			}
			if missing--; missing == 0 {
				done(failure)
			}
		})
	}
	if missing == 0 {
		done(nil)
	}
	r.records.Start()
}

// want notes the archived ones of some blocks, until it has so many, or so many bytes. The first is always taken. So that few tries
// are needed, each may want as much as all before it.
func (v *View) want(blocks iter.Seq[disklog.Record], count, bytes int) {
	r := v.recalled
	if r == nil {
		return
	}
	count, bytes = max(count, len(r.blocks)), min(max(bytes, r.bytes), maxWantedBytes)
	var last disklog.Position
	for block := range blocks {
		if size := int(block.To - block.From); block.From != last {
			if bytes -= size; v.lacks(block.From) {
				r.add(block)
			}
		}
		if last, count = block.From, count-1; count <= 0 || bytes <= 0 {
			return
		}
	}
}

// lacks reports whether a block has yet to be recalled.
func (v *View) lacks(at disklog.Position) bool {
	if v.recalled == nil {
		return false
	}
	_, has := v.recalled.blocks[at]
	return !has && v.store.log.Archived(at.Segment())
}

// blockOf returns where the block with a page lies. It ends no later than the next begins.
func (x index) blockOf(page key) (block disklog.Record, found bool) {
	for e := range x.blocksFrom(page) {
		if found {
			return blockBefore(block.From, e.at), true
		}
		block, found = blockBefore(e.at, 0), true
	}
	return block, found
}

// blockBefore takes the position of the block with the next pages, which may lie anywhere.
func blockBefore(at, next disklog.Position) disklog.Record {
	if next <= at || next-at > maxWantedBytes {
		next = at + usualBlockBytes
	}
	return disklog.Record{From: at, To: next}
}

// extents yields where some blocks lie.
func (x index) extents(blocks iter.Seq[entry]) iter.Seq[disklog.Record] {
	return func(yield func(disklog.Record) bool) {
		for e := range blocks {
			block, _ := x.blockOf(e.key)
			if block.From != e.at { // a page that was stored twice
				block = blockBefore(e.at, 0)
			}
			if !yield(block) {
				return
			}
		}
	}
}
