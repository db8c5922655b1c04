package storage

import (
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/protocol/wire"
)

// slotRecord is all of a small file that has one slot of an era.
func slotRecord(era *sig.Hash, slot *wire.Slot) codec.Func {
	return func(c *codec.Coder) {
		c.Version(1)
		era.Code(c)
		codec.Uint(c, slot)
	}
}

// readSlot returns zero for a file of another era. It does without a damaged one too, since the other nodes have theirs.
func (n *Node) readSlot(file string) (slot wire.Slot) {
	var era sig.Hash
	data, err := disklog.ReadFile(n.cfg.FS, n.cfg.FS.PathJoin(n.cfg.Dir, file))
	if err != nil || codec.Decode(data, slotRecord(&era, &slot)) != nil || era != n.cfg.Network.Era() {
		return 0
	}
	return slot
}

// writeSlot is a part of a round's Work, and does nothing with a zero slot. It returns what it has written, or zero. The next round
// then tries again; the node's log and index report a disk that fails.
func (n *Node) writeSlot(file string, slot wire.Slot) wire.Slot {
	if slot == 0 {
		return 0
	}
	record := codec.Encode(slotRecord(new(n.cfg.Network.Era()), &slot))
	if disklog.WriteFile(n.cfg.FS, n.cfg.FS.PathJoin(n.cfg.Dir, file), record) != nil {
		return 0
	}
	return slot
}
