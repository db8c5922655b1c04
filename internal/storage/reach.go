package storage

import "harborline.example/harborline/internal/protocol/wire"

// Sequencers on old disks learn only from storage that the log has gone further. The overview leaves out slots without
// batches, and the index is flushed seldom. So once a second a node finds out the newest slot, and its round writes that to reachFile.

const reachFile = "slot-reached"

// reached is the newest slot that the node knows to have been final, also from before its start.
func (n *Node) reached() wire.Slot { return max(n.newest(), n.reach) }

// seekReach comes one tick before a calm node's round.
func (n *Node) seekReach() {
	if (n.ticks+2)%ticksPerSecond == 0 && n.standing.placed && n.heads[0] == n.heads[1] {
		n.follower.Wake(n.follower.Head() + 1)
	}
}
