package api

import (
	"harborline.example/harborline/internal/process/api/access"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// clientBytes is twice what an idle client takes at most, which allows for the kernel and for garbage. Clients get half of
	// the memory.
	clientBytes = 64 << 10
	// The node keeps ownDescriptors for its files and health checks, linksPerPeer for each other node, and one in spareShare of
	// all for striped links and for handshakes, but at least one for each node.
	ownDescriptors, linksPerPeer, spareShare = 96, 3, 16
	// One in turnedAwayShare is for connections that are told that there is no room, up to mostTurnedAway.
	turnedAwayShare, mostTurnedAway = 64, 1024
	// leastClients lets an operator ask a gateway whose limit is far too low.
	leastClients = 4
)

// roomFor returns the room for clients that a process has with so many bytes of memory, and so many descriptors.
func roomFor(n *wire.Network, memory uint64, descriptors int) access.Room {
	turnedAway := min(max(descriptors/turnedAwayShare, 1), mostTurnedAway)
	peers := n.Sequencers().Size() + n.Storage().Size()
	for chain := wire.ChainID(1); n.HasChain(chain); chain++ {
		peers += n.Executors(chain).Size()
	}
	free := descriptors - ownDescriptors - linksPerPeer*peers - max(descriptors/spareShare, peers) - turnedAway
	room := access.Room{Connections: max(free, leastClients), Bound: "its limit on open files", TurnedAway: turnedAway}
	if fit := memory / 2 / clientBytes; fit < uint64(room.Connections) {
		room.Connections, room.Bound = int(fit), "its memory"
	}
	return room
}
