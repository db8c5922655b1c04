package storage

import (
	"errors"

	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// maxRecalls requests are on their way to the archive at once.
	maxRecalls = 16
	// Past these limits on waiting requests, archived sections are answered as busy.
	maxRecalling          = 1024
	maxRecallingPerSender = 256
	// maxQueuedPieces does the same, and bounds the work of choosing a range.
	maxQueuedPieces = 8192
)

// recalls reads pieces from the archive.
type recalls struct {
	*disklog.Recaller[pieceAt, piece]
	waiting map[wire.NodeID]int
	total   int
}

// pieceAt is where an archived piece lies.
type pieceAt struct {
	archived
	offset, size int
}

// Stretch implements disklog.Part.
func (p pieceAt) Stretch() disklog.Stretch {
	return disklog.Stretch{From: p.at.Next(p.offset), To: p.at.Next(p.offset + p.size)}
}

func (n *Node) newRecalls() recalls {
	return recalls{waiting: map[wire.NodeID]int{}, Recaller: disklog.NewRecaller(n.cfg, n.log, maxRecalls, openPiece)}
}

func openPiece(p pieceAt, data []byte) (piece, error) {
	shards, err := decodePiece(p.root, data)
	if err != nil {
		return nil, errors.Join(disklog.ErrCorrupt, err)
	}
	return shards, nil
}

func (c *recalls) hasRoom(sender wire.NodeID) bool {
	return c.total < maxRecalling && c.waiting[sender] < maxRecallingPerSender && c.Queued() < maxQueuedPieces
}

func (c *recalls) count(sender wire.NodeID, requests int) {
	c.total, c.waiting[sender] = c.total+requests, c.waiting[sender]+requests
}

// recallPages queues a read again once its pages have told where its batches are. The sections of a page that fails stay busy.
func (n *Node) recallPages(r *read) {
	pages := n.pages.recaller
	mayWait, missing := n.recalls.hasRoom(r.from) && pages != nil && pages.Queued() < maxQueuedPieces, 1
	arrived := func() {
		if missing--; missing == 0 {
			n.recalls.count(r.from, -1)
			r.paged, r.located = nil, true
			n.queueRead(r)
		}
	}
	n.recalls.count(r.from, 1)
	defer arrived()
	for _, want := range r.paged {
		name := r.ask.Sections[want.section]
		take := func(p *page) {
			r.known[want.section], r.answers[want.section].Cause = p.locate(name.Slot, name.Batch), 0
		}
		if r.answers[want.section].Cause = wire.StorageBusy; !mayWait {
			continue
		}
		if p, ok := pages.Kept(want.pageAt); ok {
			take(p)
			continue
		}
		missing++
		pages.Recall(want.pageAt, func(p *page, err error) {
			if err == nil {
				take(p)
			} else {
				n.noteUnread(archived{slot: name.Slot}, err)
			}
			arrived()
		})
	}
	if mayWait {
		pages.Start()
	}
}

// noteUnread takes the error of a read from the archive.
func (n *Node) noteUnread(a archived, err error) {
	if k := &n.books; disklog.IsDamage(err) && len(k.unread) < maxDamages {
		k.unread = append(k.unread, a)
		n.metrics.unreadPieces.Inc()
	}
}

// recall completes a read whose pieces are partly in the archive. Those that fail stay busy.
func (n *Node) recall(r *read) {
	c := &n.recalls
	mayWait, missing, shed := c.hasRoom(r.from), 0, false
	for _, want := range r.archived {
		if shards, ok := c.Kept(want.pieceAt); ok {
			r.answers[want.section] = wire.ShardAnswer{Shards: shards}
			continue
		}
		if !mayWait {
			shed = true
			continue
		}
		missing++
		c.Recall(want.pieceAt, func(shards piece, err error) {
			if err == nil {
				r.answers[want.section] = wire.ShardAnswer{Shards: shards}
			} else {
				n.noteUnread(want.archived, err)
			}
			if missing--; missing == 0 {
				c.count(r.from, -1)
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
	c.count(r.from, 1)
	c.Start()
}
