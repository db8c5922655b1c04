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
)

// part is a pack's index or one of its frames, decoded. It never changes once it is loaded.
type part struct {
	index    *pack.Index
	places   map[sig.Hash]wire.Place // of the batches in a frame of blocks
	sections map[wire.Place]*pack.Section
	bytes    int

	waiting []func(*part) // nil once it is loaded
}

type partKey struct {
	pack   wire.Pack
	offset uint64
}

type parts struct {
	byKey   map[partKey]*part
	kept    []partKey // oldest first
	bytes   int
	loading int
	queue   []func()
}

// load gives use a frame, or the index if the frame is nil. It does so at once if that is kept, and with nil if it cannot be read.
func (c *Core) load(p *wire.Pack, f *pack.Frame, use func(*part)) {
	all, extent := &c.reads.parts, pack.IndexExtent(p)
	if f != nil {
		extent = f.Extent()
	}
	key := partKey{*p, extent.Offset}
	if t := all.byKey[key]; t != nil && t.waiting == nil {
		use(t)
		return
	} else if t != nil {
		t.waiting = append(t.waiting, use)
		return
	}
	t := &part{waiting: []func(*part){use}}
	all.byKey[key] = t
	all.queue = append(all.queue, func() {
		c.fetchExtent(p, extent, func(chunks [][]byte) {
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
	waiting := t.waiting
	if t.waiting = nil; loaded {
		all.kept, all.bytes = append(all.kept, key), all.bytes+t.bytes+partBytes
	} else {
		t = nil
		delete(all.byKey, key)
	}
	for all.bytes > keptPartBytes {
		all.bytes -= all.byKey[all.kept[0]].bytes + partBytes
		delete(all.byKey, all.kept[0])
		all.kept = all.kept[1:]
	}
	all.loading--
	for _, use := range waiting {
		use(t)
	}
	all.start()
}

// fetchExtent runs done as a later event, with the data of the extent's chunks in order, or with nil.
func (c *Core) fetchExtent(p *wire.Pack, extent pack.Extent, done func([][]byte)) {
	addresses := extent.Chunks(p)
	got, open := make([][]byte, len(addresses)), 0
	for first := 0; first < len(addresses); open++ {
		row, into := addresses[first].Row, got[first:]
		var stripes []uint8
		for ; first < len(addresses) && addresses[first].Row == row; first++ {
			stripes = append(stripes, addresses[first].Stripe)
		}
		c.gather(p, row, stripes, func(chunks []pack.Chunk) {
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
