package node

import (
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

// The first busiestChains of the registry are taken to have the most traffic, as clients also assume.
const busiestChains = 3

// Pairing is whether a node links to a peer, and how. This file alone decides that, for real links and simulated ones.
type Pairing struct {
	// Allowed says that the two have business with each other. No other pair gets a link.
	Allowed bool
	// PromptAtStart and LazyAtStart say which links are dialled at the start. The others are dialled for their first message.
	PromptAtStart, LazyAtStart bool
	// FeedsInZone says that one feeds the other if they share a zone. Nodes that name theirs dial such a link at the start to find out,
	// and then the lazy one too, so that the first load meets no crowd of handshakes.
	FeedsInZone bool
	// StripedAtStart says that a far link gets its extra connections before it has traffic, for a load that comes all at once.
	// These links are few, and every slot or most calls wait for them.
	StripedAtStart bool
	// AlwaysLazy says that all of the peer's messages are lazy. Executors answer each slot in a crowd.
	AlwaysLazy bool
	// AnyOrder says that a striped link need not keep the order of small messages. Sequencers write so often that a loss
	// on both copies' connections would often hold up their votes.
	AnyOrder bool
	// OnlyAsks says that the peer has no business here but its own requests and reports.
	OnlyAsks bool
	// PaysForOverruns says that the peer runs anybody's program, and is read later if its messages take long.
	PaysForOverruns bool
}

// PairingOf returns how self treats its links to a peer.
func PairingOf(self, peer wire.NodeID) Pairing {
	const gateway, storage, sequencer, executor = wire.RoleGateway, wire.RoleStorage, wire.RoleSequencer, wire.RoleExecutor
	are := func(own, other wire.Role) bool { return self.Role == own && peer.Role == other }
	between := func(a, b wire.Role) bool { return are(a, b) || are(b, a) }
	allowed := self.Role != peer.Role || (self != peer && self.Chain == peer.Chain && self.Role != gateway)
	return Pairing{
		Allowed: allowed,
		// An executor turns to storage only for a section that was not pushed to it.
		PromptAtStart:   allowed && !between(executor, storage),
		LazyAtStart:     between(gateway, executor) || between(gateway, sequencer) || (allowed && (are(executor, executor) || are(storage, storage))),
		FeedsInZone:     between(executor, storage),
		StripedAtStart:  are(gateway, storage) || (are(gateway, executor) && peer.Chain <= busiestChains) || are(sequencer, sequencer),
		AlwaysLazy:      are(gateway, executor) || are(sequencer, executor),
		AnyOrder:        are(sequencer, sequencer),
		OnlyAsks:        are(sequencer, executor) || are(storage, executor),
		PaysForOverruns: peer.Role == executor && self.Role != executor,
	}
}

// NeededWhenFar returns the nodes that self dials once it finds a peer to be far. An executor with a far sequencer dials
// storage, since the three round trips of a handshake would hold up its chain just when a region is lost.
func NeededWhenFar(n *wire.Network, self, peer wire.Role) []wire.NodeID {
	if self == wire.RoleExecutor && peer == wire.RoleSequencer {
		return n.Storage().Nodes
	}
	return nil
}

// LazyDelay is the longest that a lazy message waits for a role's next turn. An executor has use for one only when a
// slot comes, which wakes it anyway, and a storage node is in no hurry for slots. The other roles hear from many
// peers at almost the same moment.
func LazyDelay(receiver wire.Role) time.Duration {
	if receiver == wire.RoleExecutor || receiver == wire.RoleStorage {
		return 100 * time.Millisecond
	}
	return time.Millisecond
}
