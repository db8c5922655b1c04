package gateway

import (
	"time"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/gateway/view"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

// askClocksEvery is the least time between two questions for storage's clocks.
const askClocksEvery = 250 * time.Millisecond

var errLogSlow = refusal.New(refusal.Unavailable, "the log's time is over 3 s behind the clocks").After(time.Second)

// logTime closes the gateway while new slots are dated long ago, as they are if a quorum of sequencers needs a slow clock. Calls would
// run at that old time, past their expiries and their applications' deadlines.
//
// A slot is judged as it arrives, so a log that stands or idles is not slow. The gateway's own clock may be the wrong one, so it only
// raises the doubt. A quorum of its storage group must have read a time that is as far past the slot, before the slot came.
type logTime struct {
	clocks map[wire.NodeID]wire.Time // of storage, since the doubt began; nil without one
	asked  time.Time
	slow   bool
}

// observe takes the time of each slot that is delivered.
func (l *logTime) observe(cfg *node.Config, slot wire.Time) {
	now := cfg.Now()
	if !view.Stale(slot, now) {
		*l = logTime{}
		return
	}
	storage, agreeing := cfg.Network.Group(cfg.Network.CodingFor(cfg.Self.Index).Group), 0
	for _, id := range storage.Nodes {
		if clock, heard := l.clocks[id]; heard && view.Stale(slot, clock.Std()) {
			agreeing++
		}
	}
	if l.slow = agreeing >= storage.Quorum; l.clocks == nil {
		l.clocks = map[wire.NodeID]wire.Time{}
	}
	if now.Sub(l.asked).Abs() >= askClocksEvery {
		l.asked = now
		cfg.Send(&wire.AskHead{}, storage.Nodes...)
	}
}

func (l *logTime) hear(from wire.NodeID, m *wire.Head) {
	if l.clocks != nil && from.Role == wire.RoleStorage {
		l.clocks[from] = m.Clock
	}
}
