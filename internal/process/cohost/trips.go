package cohost

import (
	"time"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
)

// tripsLife is how old the round trips may be that a seat is told. Only the loop can ask the links.
const tripsLife = 100 * time.Millisecond

// trips are the round trips to the nodes that all seats ask about.
type trips struct {
	at     time.Time
	common map[wire.NodeID]time.Duration // it is replaced, and never changed
}

// seatTrips adds those to a seat's peers.
type seatTrips struct {
	trips
	peers []time.Duration
}

func (t *trips) refresh(cfg *node.Config, s *seat, now time.Time) {
	if now.Sub(t.at).Abs() >= tripsLife {
		t.at, t.common = now, map[wire.NodeID]time.Duration{}
		for _, committee := range []*wire.Committee{cfg.Network.Sequencers(), cfg.Network.Storage()} {
			for _, id := range committee.Nodes {
				t.common[id] = cfg.RoundTrip(id)
			}
		}
	}
	if own := &s.trips; !own.at.Equal(t.at) {
		own.trips, own.peers = *t, own.peers[:0]
		for _, id := range cfg.Network.Executors(s.self.Chain).Nodes {
			own.peers = append(own.peers, cfg.RoundTrip(id))
		}
	}
}

func (t *seatTrips) to(peer wire.NodeID) time.Duration {
	if peer.Role == wire.RoleExecutor && int(peer.Index) < len(t.peers) {
		return t.peers[peer.Index]
	}
	return t.common[peer]
}
