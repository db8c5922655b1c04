package api

import (
	"math"
	"syscall"

	"harborline.example/harborline/internal/api/access"
	"harborline.example/harborline/internal/wire"
)

const (
	// clientBytes is twice what an idle client takes at most, which allows for the kernel and for garbage. Clients get half of
	// the memory.
	clientBytes = 64 << 10
	// The node keeps ownDescriptors for its files and health checks, linksPerPeer for each other node, and one in spareShare of
	// all for striped links and for handshakes.
	ownDescriptors, linksPerPeer, spareShare = 64, 3, 16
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
	free := descriptors - ownDescriptors - linksPerPeer*peers - descriptors/spareShare - turnedAway
	room := access.Room{Connections: max(free, leastClients), Bound: "its limit on open files", TurnedAway: turnedAway}
	if fit := memory / 2 / clientBytes; fit < uint64(room.Connections) {
		room.Connections, room.Bound = int(fit), "its memory"
	}
	return room
}

// descriptorLimit is how many files the process may have open. Go has raised that as far as it can.
func descriptorLimit() (int, error) {
	var limit syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	return int(min(limit.Cur, math.MaxInt32)), err
}
