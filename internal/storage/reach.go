package storage

import (
	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/disklog"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
)

// Sequencers on old disks learn only from storage that the log has gone further. The overview leaves out slots without
// batches, and the index is flushed seldom. So once a second a node finds out the newest slot, and writes it to reachFile.

const reachFile = "slot-reached"

// reach is what reachFile has of the present era.
type reach struct {
	slot    wire.Slot
	writing bool
}

func reachRecord(era *sig.Hash, slot *wire.Slot) codec.Func {
	return func(c *codec.Coder) {
		c.Version(1)
		era.Code(c)
		codec.Uint(c, slot)
	}
}

// reached is the newest slot that the node knows to have been final, also from before its start.
func (n *Node) reached() wire.Slot { return max(n.newest(), n.reach.slot) }

// recallReach does without a damaged file, since the other nodes have theirs.
func (n *Node) recallReach() {
	var era sig.Hash
	var slot wire.Slot
	data, err := disklog.ReadFile(n.cfg.FS, n.cfg.FS.PathJoin(n.cfg.Dir, reachFile))
	if err == nil && codec.Decode(data, reachRecord(&era, &slot)) == nil && era == n.cfg.Network.Era() {
		n.reach.slot = slot
	}
}

// keepReach asks one tick before it writes.
func (n *Node) keepReach() {
	switch n.ticks % ticksPerSecond {
	case ticksPerSecond - 1:
		if all := n.cfg.Network.Sequencers().Nodes; n.standing.placed && n.heads[0] == n.heads[1] {
			ask := &wire.AskSlice{Topic: wire.Overview, Changes: n.cfg.Network.Registry().Changes}
			n.cfg.Send(ask, all[(n.ticks/ticksPerSecond+int(n.cfg.Self.Index))%len(all)])
		}
	case 0:
		n.writeReach()
	}
}

func (n *Node) writeReach() {
	r, era, slot := &n.reach, n.cfg.Network.Era(), n.newest()
	if r.writing || slot <= r.slot {
		return
	}
	r.writing = true
	var err error
	n.cfg.Work(func() {
		err = disklog.WriteFile(n.cfg.FS, n.cfg.FS.PathJoin(n.cfg.Dir, reachFile), codec.Encode(reachRecord(&era, &slot)))
	}, func() {
		if r.writing = false; err == nil { // the node's log and index report a disk that fails
			r.slot = slot
		}
	})
}
