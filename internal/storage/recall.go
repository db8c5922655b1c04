package storage

import (
	"errors"

	"harborline.example/harborline/internal/disklog"
	"harborline.example/harborline/internal/wire"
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

// recall completes a read whose pieces are partly in the archive. Those that fail stay busy.
func (n *Node) recall(r *read) {
	c := &n.recalls
	mayWait := c.total < maxRecalling && c.waiting[r.from] < maxRecallingPerSender && c.Queued() < maxQueuedPieces
	missing, shed := 0, false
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
			} else if k := &n.books; disklog.IsDamage(err) && len(k.unread) < maxDamages {
				k.unread = append(k.unread, want.archived)
				n.metrics.unreadPieces.Inc()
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
	c.Start()
}
