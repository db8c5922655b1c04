package storage

import (
	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/disklog"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
)

// Sequencers on old disks learn only from storage that the log has gone further. The overview leaves out slots without
// batches, and the index is flushed seldom. So once a second a node finds out the newest slot, and its round writes that to reachFile.

const reachFile = "slot-reached"

func reachRecord(era *sig.Hash, slot *wire.Slot) codec.Func {
	return func(c *codec.Coder) {
		c.Version(1)
		era.Code(c)
		codec.Uint(c, slot)
	}
}

// reached is the newest slot that the node knows to have been final, also from before its start.
func (n *Node) reached() wire.Slot { return max(n.newest(), n.reach) }

// recallReach does without a damaged file, since the other nodes have theirs.
func (n *Node) recallReach() {
	var era sig.Hash
	var slot wire.Slot
	data, err := disklog.ReadFile(n.cfg.FS, n.cfg.FS.PathJoin(n.cfg.Dir, reachFile))
	if err == nil && codec.Decode(data, reachRecord(&era, &slot)) == nil && era == n.cfg.Network.Era() {
		n.reach = slot
	}
}

// seekReach comes one tick before a calm node's round.
func (n *Node) seekReach() {
	if (n.ticks+2)%ticksPerSecond == 0 && n.standing.placed && n.heads[0] == n.heads[1] {
		n.follower.Wake(n.follower.Head() + 1)
	}
}

// writeReach is a part of a round's Work. After a failure the next round tries again; the node's log and index report a disk that fails.
func (n *Node) writeReach(r *round) {
	if r.reach == 0 {
		return
	}
	record := codec.Encode(reachRecord(new(n.cfg.Network.Era()), &r.reach))
	if disklog.WriteFile(n.cfg.FS, n.cfg.FS.PathJoin(n.cfg.Dir, reachFile), record) != nil {
		r.reach = 0
	}
}
