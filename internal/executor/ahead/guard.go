package ahead

import (
	"encoding/binary"
	"errors"

	"harborline.example/harborline/internal/base/kv"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
)

// The mark is a slot and its complement. Anything else, such as zeros or a torn write, marks nothing.
const (
	markName  = "running-ahead"
	markBytes = 16
)

// cautionSlots is how far past a marked slot only final blocks are followed: about a minute under load. Whoever forged
// that slot could otherwise end the process again as soon as it is back.
const cautionSlots = 4096

var errStuck = errors.New("the slot did not end")

// Guard keeps a proposed call that never returns, or that ends the process, from doing so again. Go cannot end a call,
// so a watchdog restarts the executor. A mark on the disk tells the next process which slot was running.
type Guard struct {
	cfg      node.Config
	slate    *kv.Slate // nil until there is room for it, and nothing runs ahead meanwhile
	opening  bool
	watchdog node.Watchdog
	until    wire.Slot // no slot runs ahead before this one is final
	mark     [markBytes]byte
	signed   *signedBlocks
}

// OpenGuard reads the disk, so it belongs in a Work.
func OpenGuard(cfg node.Config) (*Guard, error) {
	g := &Guard{cfg: cfg, watchdog: cfg.Watchdog}
	if g.watchdog == nil {
		g.watchdog = func(step func()) { step() }
	}
	var err error
	if g.signed, err = openSignedBlocks(cfg); err != nil {
		return nil, err
	}
	if g.slate, g.until, err = openMark(cfg); err != nil && !disklog.IsFull(err) {
		return nil, errors.Join(err, g.Close())
	}
	return g, nil
}

func openMark(cfg node.Config) (slate *kv.Slate, until wire.Slot, err error) {
	slate, mark, err := kv.OpenSlate(cfg.FS, cfg.FS.PathJoin(cfg.Dir, markName), markBytes)
	if err != nil {
		return nil, 0, err
	}
	if slot := binary.BigEndian.Uint64(mark); slot == ^binary.BigEndian.Uint64(mark[8:]) {
		until = wire.Slot(slot) + cautionSlots
	}
	return slate, until, nil
}

// Chores tries again to create a mark that found no room.
func (g *Guard) Chores() {
	if g.slate != nil || g.opening {
		return
	}
	var slate *kv.Slate
	var until wire.Slot
	var err error
	g.opening = true
	g.cfg.Work(func() { slate, until, err = openMark(g.cfg) }, func() {
		if g.slate, g.until, g.opening = slate, until, false; err != nil && !disklog.IsShortage(err) {
			g.cfg.Stop(err)
		}
	})
}

func (g *Guard) allows(final wire.Slot) bool { return g.slate != nil && final >= g.until }

// run runs a proposed slot's step while the mark names it.
func (g *Guard) run(slot wire.Slot, step func() error) error {
	if err := g.write(uint64(slot), ^uint64(slot)); err != nil {
		return err
	}
	err := errStuck
	g.watchdog(func() { err = errors.Join(step(), g.write(0, 0)) })
	return err
}

func (g *Guard) write(slot, check uint64) error {
	binary.BigEndian.PutUint64(g.mark[:], slot)
	binary.BigEndian.PutUint64(g.mark[8:], check)
	return g.slate.Write(g.mark[:])
}

// Close closes the files.
func (g *Guard) Close() (err error) {
	if g.slate != nil {
		err = g.slate.Close()
	}
	return errors.Join(err, g.signed.notes.Close())
}
