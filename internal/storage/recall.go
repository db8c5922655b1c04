package storage

import (
	"cmp"
	"slices"

	"harborline.example/harborline/internal/disklog"
	"harborline.example/harborline/internal/wire"
)

const (
	// maxRecalls ranges are read from the archive at once. Pieces share a range if they lie less than recallGap
	// apart, up to recallBytes in all.
	maxRecalls  = 16
	recallGap   = 128 << 10
	recallBytes = 2 << 20
	// Past these limits on waiting requests, archived sections are answered as busy.
	maxRecalling          = 1024
	maxRecallingPerSender = 256
	// maxQueuedPieces does the same, and bounds the work of choosing a range.
	maxQueuedPieces = 8192
	// recalledBytes of pieces are kept for recalledTicks. A reader gives up on a slow answer and asks again, and then
	// finds them. Any later answer has to show that the archive still has them.
	recalledTicks    = 2 * ticksPerSecond
	recalledBytes    = 16 << 20
	recalledOverhead = 256
)

// recalls reads pieces from the archive. It has a queue and Works of its own, so reads from the disk never wait
// for it.
type recalls struct {
	pieces  map[pieceAt]*recalled
	kept    []*recalled // those that were read, oldest first
	bytes   int
	queue   []*recalled // oldest first
	running int
	waiting map[wire.NodeID]int
	total   int
}

// pieceAt is where an archived piece lies.
type pieceAt struct {
	archived
	offset, size int
}

func (p pieceAt) start() disklog.Position { return p.at + disklog.Position(p.offset) }
func (p pieceAt) end() disklog.Position   { return p.start() + disklog.Position(p.size) }

type recalled struct {
	pieceAt
	taken   bool  // from the queue
	shards  piece // nil until it is read
	age     int   // in ticks since then
	waiters []func(piece)
}

// recall completes a read whose pieces are partly in the archive. Those that fail stay busy.
func (n *Node) recall(r *read) {
	c := &n.recalls
	mayWait := c.total < maxRecalling && c.waiting[r.from] < maxRecallingPerSender && len(c.queue) < maxQueuedPieces
	missing, shed := 0, false
	for _, want := range r.archived {
		p := c.pieces[want.pieceAt]
		if p != nil && p.shards != nil {
			r.answers[want.section] = wire.ShardAnswer{Shards: p.shards}
			continue
		}
		if !mayWait {
			shed = true
			continue
		}
		if p == nil {
			p = &recalled{pieceAt: want.pieceAt}
			c.pieces[p.pieceAt], c.queue = p, append(c.queue, p)
		}
		missing++
		p.waiters = append(p.waiters, func(shards piece) {
			if shards != nil {
				r.answers[want.section] = wire.ShardAnswer{Shards: shards}
			}
			if missing--; missing == 0 {
				c.total, c.waiting[r.from] = c.total-1, c.waiting[r.from]-1
				n.reply(r)
			}
		})
	}
	if shed {
		n.metrics.shedReads.Inc()
	}
	if missing == 0 {
		n.reply(r)
		return
	}
	c.total, c.waiting[r.from] = c.total+1, c.waiting[r.from]+1
	n.startRecalls()
}

// nextRange takes the oldest piece from the queue, and with it those of any request that follow closely in the log.
// The slower the archive, the longer the queue, and the more each read brings.
func (c *recalls) nextRange() (group []*recalled) {
	first := c.queue[0]
	for _, p := range c.queue {
		if p == first || (p.start() >= first.end() && p.end() <= first.start()+recallBytes) {
			group = append(group, p)
		}
	}
	slices.SortFunc(group, func(a, b *recalled) int { return cmp.Compare(a.start(), b.start()) })
	count := 1
	for count < len(group) && group[count].start() < group[count-1].end()+recallGap {
		count++
	}
	for _, p := range group[:count] {
		p.taken = true
	}
	c.queue = slices.DeleteFunc(c.queue, func(p *recalled) bool { return p.taken })
	return group[:count]
}

func (n *Node) startRecalls() {
	for c := &n.recalls; c.running < maxRecalls && len(c.queue) > 0; c.running++ {
		group := c.nextRange()
		var found []piece
		var err error
		n.cfg.Work(func() { found, err = readRange(n.log.WithArchive(), group) }, func() {
			c.running--
			n.finishRecall(group, found, err)
			n.startRecalls()
		})
	}
}

// readRange leaves out the pieces that fail their checksums.
func readRange(log disklog.Reader, group []*recalled) ([]piece, error) {
	first, found := group[0].pieceAt, make([]piece, len(group))
	data := make([]byte, group[len(group)-1].end()-first.start())
	if err := log.ReadPart(first.at, first.offset, data); err != nil {
		return found, err
	}
	for i, p := range group {
		if shards, err := decodePiece(p.root, slices.Clone(data[p.start()-first.start():][:p.size])); err == nil {
			found[i] = shards
		}
	}
	return found, nil
}

func (n *Node) finishRecall(group []*recalled, found []piece, err error) {
	c, k := &n.recalls, &n.books
	down := err != nil && !disklog.IsDamage(err)
	for i, p := range group {
		if found[i] == nil && !down && len(k.unread) < maxDamages {
			k.unread = append(k.unread, p.archived)
			n.metrics.unreadPieces.Inc()
		}
		c.settle(p, found[i])
	}
	if down { // each of the queued would wait as long to learn the same
		for _, p := range c.queue {
			c.settle(p, nil)
		}
		c.queue = nil
	}
}

func (c *recalls) settle(p *recalled, shards piece) {
	for _, waiter := range p.waiters {
		waiter(shards)
	}
	if p.shards, p.waiters = shards, nil; shards == nil {
		delete(c.pieces, p.pieceAt)
		return
	}
	c.kept, c.bytes = append(c.kept, p), c.bytes+p.size+recalledOverhead
	c.trim()
}

func (c *recalls) tick() {
	for _, p := range c.kept {
		p.age++
	}
	c.trim()
}

func (c *recalls) trim() {
	for len(c.kept) > 0 && (c.bytes > recalledBytes || c.kept[0].age > recalledTicks) {
		oldest := c.kept[0]
		c.kept[0], c.kept, c.bytes = nil, c.kept[1:], c.bytes-oldest.size-recalledOverhead
		delete(c.pieces, oldest.pieceAt)
	}
}
