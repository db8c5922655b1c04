package sequencer

import (
	"cmp"
	"time"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// The bytes of history that are asked for at once.
	leastPortion, firstPortion, maxHistoryBytes = 8 << 10, 256 << 10, 4 << 20
	// portionTime is about how long an answer may take, apart from the round trip, for the next to be larger.
	portionTime = 250 * time.Millisecond
	// longestWait is all that a slow answer can make a node wait for the next peer.
	longestWait = 2 * time.Second
)

// portions asks for history in amounts that the line to this node can carry.
//
// One request is out. It is given three times as long as the last answer took, and is then made again of another peer,
// for half as much. So however slow the line is, the copies on their way are together no larger than the first answer.
type portions struct {
	most    int           // bytes in one request
	bytes   int           // zero before the first request
	took    time.Duration // by the last answer
	from    wire.Slot     // that the last request was for
	peer    wire.NodeID   // that it was made of
	out     bool          // it has had no answer
	askedAt [wire.MaxMembers]time.Time
	// The first request for that slot:
	firstAt    time.Time
	firstBytes int
}

// due reports whether a request may be made. least is how long any answer may take.
func (p *portions) due(now time.Time, least time.Duration) bool {
	return !p.out || now.Sub(p.askedAt[p.peer.Index]) >= max(least, min(3*p.took, longestWait))
}

func (p *portions) ask(cfg *node.Config, from wire.Slot, peer wire.NodeID) {
	if p.bytes = cmp.Or(p.bytes, firstPortion); p.out && from == p.from {
		p.bytes = max(p.bytes/2, leastPortion)
	} else {
		p.firstAt, p.firstBytes = cfg.Now(), p.bytes
	}
	p.from, p.peer, p.out, p.askedAt[peer.Index] = from, peer, true, cfg.Now()
	cfg.Send(&wire.AskHistory{From: from, Bytes: uint32(p.bytes)}, peer)
}

// answered takes an answer with slots that the node lacked, however late, and reports whether the peer owed one.
func (p *portions) answered(cfg *node.Config, peer wire.NodeID) bool {
	if p.askedAt[peer.Index].IsZero() {
		return false
	}
	p.took, p.out, p.askedAt[peer.Index] = cfg.Now().Sub(p.askedAt[peer.Index]), false, time.Time{}
	prompt := portionTime + cfg.RoundTrip(peer)
	if cfg.Now().Sub(p.firstAt) < prompt { // the requests since were halved for nothing
		p.bytes = min(max(2*p.bytes, p.firstBytes), p.most)
	} else if p.took < prompt {
		p.bytes = min(2*p.bytes, p.most)
	} else if p.took > 2*prompt {
		p.bytes = max(p.bytes/2, leastPortion)
	}
	return true
}

// lacked takes an empty answer.
func (p *portions) lacked(peer wire.NodeID) { p.out = p.out && peer != p.peer }

// owes reports whether a peer's last request has brought no slots.
func (p *portions) owes(peer wire.NodeID) bool { return !p.askedAt[peer.Index].IsZero() }
