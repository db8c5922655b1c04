package packing

import (
	"slices"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// The newest parts are kept up to keptPartBytes, each counting for partBytes more. A page of history then reads each frame once.
	keptPartBytes, partBytes = 32 << 20, 1 << 10
	loadsAtOnce              = 32
	// Each goes keptPartTicks after it was loaded, or an audit could pass batches that are on no disk.
	keptPartTicks = 4 * ticksPerSecond
)

// part is a pack's index or one of its frames, decoded. It never changes once it is loaded.
type part struct {
	index    *pack.Index
	places   map[sig.Hash]wire.Place          // of the batches in a frame of blocks
	packs    map[wire.Slot][]wire.OrderedPack // that those have ordered
	sections map[wire.Place]*pack.Section
	bytes    int
	loadedAt int // the tick

	waiting []partUser // nil once it is loaded
	short   *shortfall // of the most hopeless row that has failed
}

// partUser gets nil for a part that cannot be read, and then a shortfall if that is for want of chunks.
type partUser func(*part, *shortfall)

type partKey struct {
	pack   wire.Pack
	offset uint64
}

type parts struct {
	byKey   map[partKey]*part
	kept    []partKey // oldest first
	bytes   int
	ticks   int
	loading int
	queue   []func()
}

// failedParts are those that one request has found unreadable. Each try may wait for dead members, so it makes no second.
type failedParts map[partKey]*shortfall

// loadAt is load for the frame that has a stream's place. The part is empty if the pack has no such stream.
func (c *Core) loadAt(p *wire.Pack, chain wire.ChainID, place wire.Place, failed failedParts, use partUser) {
	c.load(p, nil, failed, func(index *part, short *shortfall) {
		if index == nil {
			use(nil, short)
		} else if frames := index.index.From(chain, place); len(frames) == 0 {
			use(new(part), nil)
		} else {
			c.load(p, &frames[0], failed, use)
		}
	})
}

// load gives done a frame, or the index if the frame is nil. It does so at once if that is kept.
func (c *Core) load(p *wire.Pack, f *pack.Frame, failed failedParts, done partUser) {
	all, extent := &c.reads.parts, pack.IndexExtent(p)
	if f != nil {
		extent = f.Extent()
	}
	key := partKey{*p, extent.Offset}
	if short, known := failed[key]; known {
		done(nil, short)
		return
	}
	use := func(t *part, short *shortfall) {
		if t == nil {
			failed[key] = short
		}
		done(t, short)
	}
	if t := all.byKey[key]; t != nil && t.waiting == nil {
		use(t, nil)
		return
	} else if t != nil {
		t.waiting = append(t.waiting, use)
		return
	}
	t := &part{waiting: []partUser{use}}
	all.byKey[key] = t
	all.queue = append(all.queue, func() {
		fetchExtent(p, extent, c.gathererOf(t), func(chunks [][]byte) {
			err := errNoChunk
			c.cfg.Work(func() {
				if chunks != nil {
					err = t.decode(p, f, extent.Cut(p, chunks))
				}
			}, func() { all.end(key, t, err == nil) })
		})
	})
	all.start()
}

func (all *parts) start() {
	for all.loading < loadsAtOnce && len(all.queue) > 0 {
		next := all.queue[0]
		all.queue[0], all.queue, all.loading = nil, all.queue[1:], all.loading+1
		next()
	}
}

func (all *parts) end(key partKey, t *part, loaded bool) {
	waiting, short := t.waiting, t.short
	if t.waiting = nil; loaded {
		all.kept, all.bytes, t.loadedAt = append(all.kept, key), all.bytes+t.bytes+partBytes, all.ticks
	} else {
		t = nil
		delete(all.byKey, key)
	}
	all.trim()
	all.loading--
	for _, use := range waiting {
		use(t, short)
	}
	all.start()
}

func (all *parts) trim() {
	for len(all.kept) > 0 && (all.bytes > keptPartBytes || all.ticks-all.byKey[all.kept[0]].loadedAt > keptPartTicks) {
		all.bytes -= all.byKey[all.kept[0]].bytes + partBytes
		delete(all.byKey, all.kept[0])
		all.kept = all.kept[1:]
	}
}

func (all *parts) tick() {
	all.ticks++
	all.trim()
}

// gathererOf is gather for a part.
func (c *Core) gathererOf(t *part) gatherer {
	return func(p *wire.Pack, row int, wanted []uint8, done func([]pack.Checked)) {
		var g *gathering
		g = c.gather(p, row, wanted, func(chunks []pack.Checked) {
			if g.short != nil && (t.short == nil || len(g.short.unheard) < len(t.short.unheard)) {
				t.short = g.short
			}
			done(chunks)
		})
	}
}

// gatherer gets the chunks of some stripes in one row, or else nil.
type gatherer func(p *wire.Pack, row int, stripes []uint8, done func([]pack.Checked))

// fetchExtent runs done as a later event, with the data of the extent's chunks in order, or with nil.
func fetchExtent(p *wire.Pack, extent pack.Extent, gather gatherer, done func([][]byte)) {
	addresses := extent.Chunks(p)
	got, open := make([][]byte, len(addresses)), 0
	for first := 0; first < len(addresses); open++ {
		row, into := addresses[first].Row, got[first:]
		var stripes []uint8
		for ; first < len(addresses) && addresses[first].Row == row; first++ {
			stripes = append(stripes, addresses[first].Stripe)
		}
		gather(p, row, stripes, func(chunks []pack.Checked) {
			for i := range chunks {
				into[i] = chunks[i].Data
			}
			if open--; open > 0 {
				return
			} else if slices.ContainsFunc(got, func(data []byte) bool { return data == nil }) {
				got = nil
			}
			done(got)
		})
	}
}

// readDraft gets an extent from a draft, and decodes it in a Work.
func (c *Core) readDraft(o *offer, extent pack.Extent, decode func(stored []byte) error, done func(error)) {
	fetchExtent(&o.pack, extent, func(_ *wire.Pack, row int, stripes []uint8, done func([]pack.Checked)) {
		c.rowsOfDraft(o, stripes).get(row, done)
	}, func(chunks [][]byte) {
		err := errNoChunk
		c.cfg.LongWork(func() {
			if chunks != nil {
				err = decode(extent.Cut(&o.pack, chunks))
			}
		}, func() { done(err) })
	})
}
