package recovery

import (
	"errors"
	"io"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// The peers are asked for a checkpoint's first piece every searchEvery. The one that answers has pieceTimeout for each
	// further piece.
	searchEvery, pieceTimeout = 500 * time.Millisecond, 10 * time.Second
	// The log is told of a wait after warnAfter, and then every warnEvery.
	warnAfter, warnEvery = 10 * time.Second, time.Minute
)

// Courier gets the file of a checkpoint that the log names from a peer, and serves such files to peers. It needs no state
// of the chain, and trusts no peer: the log has the file's hash.
//
// It takes a whole file from one peer, so that it knows whom to pass over if the hash is wrong.
type Courier struct {
	cfg     node.Config
	shelf   shelf
	serving map[wire.NodeID]bool // a piece is being read for it

	wanted  *wire.Checkpoint
	arrived func()
	asked   *wire.AskCheckpointPiece // nil unless a piece is awaited
	source  wire.NodeID              // of the pieces after the first
	failed  wire.MemberSet           // peers that are passed over while another answers
	warnAt  time.Time
}

// NewCourier returns one that only serves.
func NewCourier(cfg node.Config) *Courier {
	return &Courier{cfg: cfg, shelf: shelfOf(cfg), serving: map[wire.NodeID]bool{}}
}

// Fetch runs arrived once the shelf has a checkpoint's file. It never gives up.
func (c *Courier) Fetch(wanted *wire.Checkpoint, arrived func()) {
	c.wanted, c.arrived, c.warnAt = wanted, arrived, c.cfg.Now().Add(warnAfter)
	c.search()
}

// Receive takes any message of one of the chain's executors.
func (c *Courier) Receive(from wire.NodeID, m wire.Message) {
	switch m := m.(type) {
	case *wire.AskCheckpointPiece:
		c.serve(from, m)
	case *wire.CheckpointPiece:
		c.take(from, m)
	}
}

func (c *Courier) search() {
	if now := c.cfg.Now(); now.After(c.warnAt) {
		c.warnAt = now.Add(warnEvery)
		c.cfg.Log.Warn("waiting for the checkpoint that the chain goes on from; start a peer that has this file, or copy it and restart",
			"file", c.path())
	}
	peers := slices.DeleteFunc(slices.Clone(committee(c.cfg).Nodes), func(id wire.NodeID) bool { return c.failed.Has(id.Index) })
	c.ask(0, searchEvery, func() {
		c.failed = wire.MemberSet{}
		c.search()
	}, peers...)
}

func (c *Courier) path() string { return c.shelf.named(c.wanted.Slot, c.wanted.File) }

func (c *Courier) ask(offset uint64, patience time.Duration, unanswered func(), peers ...wire.NodeID) {
	asked := &wire.AskCheckpointPiece{Slot: c.wanted.Slot, File: c.wanted.File, Offset: offset}
	c.asked = asked
	c.cfg.Send(asked, peers...)
	c.cfg.After(patience, func() {
		if c.asked == asked {
			unanswered()
		}
	})
}

func (c *Courier) fail(why error) {
	c.cfg.Log.Warn("the checkpoint could not be had from a peer, and is asked for again", "peer", c.source.Index, "error", why)
	c.failed.Add(c.source.Index)
	c.search()
}

func (c *Courier) take(from wire.NodeID, m *wire.CheckpointPiece) {
	if c.asked == nil || m.AskCheckpointPiece != *c.asked || c.failed.Has(from.Index) || (m.Offset > 0 && from != c.source) ||
		uint64(len(m.Data)) != min(wire.CheckpointPieceBytes, c.wanted.Bytes-m.Offset) {
		return
	}
	c.asked, c.source = nil, from
	end := m.Offset + uint64(len(m.Data))
	var err error
	c.cfg.Work(func() { err = c.store(m, end == c.wanted.Bytes) }, func() {
		switch {
		case err != nil:
			c.fail(err)
		case end < c.wanted.Bytes:
			c.ask(end, pieceTimeout, func() { c.fail(errors.New("it has stopped answering")) }, from)
		default:
			c.arrived()
		}
	})
}

// store belongs in a Work.
func (c *Courier) store(m *wire.CheckpointPiece, last bool) error {
	if m.Offset == 0 {
		if err := c.shelf.makeDir(); err != nil {
			return err
		}
	}
	draft := c.path() + ".draft"
	file, err := c.shelf.fs.OpenReadWrite(draft, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(m.Data, int64(m.Offset)); err == nil && last {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil || !last {
		return err
	}
	if !c.shelf.holds(draft, c.wanted) {
		return errors.New("its file is not the one that the log names")
	}
	return durable.Rename(c.shelf.fs, draft, c.path())
}

func (c *Courier) serve(to wire.NodeID, m *wire.AskCheckpointPiece) {
	if c.serving[to] || m.Offset > math.MaxInt64 {
		return
	}
	c.serving[to] = true
	piece := &wire.CheckpointPiece{AskCheckpointPiece: *m}
	var err error
	c.cfg.Work(func() {
		err = c.shelf.read(c.shelf.named(m.Slot, m.File), func(file vfs.File) (err error) {
			piece.Data, err = io.ReadAll(io.NewSectionReader(file, int64(m.Offset), wire.CheckpointPieceBytes))
			return err
		})
	}, func() {
		if c.serving[to] = false; err == nil {
			c.cfg.Send(piece, to)
		}
	})
}
