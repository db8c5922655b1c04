package consensus

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// A member that is both lagViews and lagTime behind takes all slots as history. Sending it the present too would double what
	// its line must carry, since it cannot keep that for long. Trains alone can bring so many views within a second.
	lagViews, lagTime = 256, 1500 * time.Millisecond
	// lagLife covers a round of its questions to all peers.
	lagLife = 3 * time.Second
)

// laggards is until when each member is left out of proposals and votes. That rests on its own word, so a liar leaves out
// only itself. To the member it is a loss of messages, and it ends with its next question from nearby, or its next vote.
type laggards struct {
	until, behindSince [wire.MaxMembers]time.Time
	// old was final at least lagTime ago, and recent at markedAt.
	old, recent wire.View
	markedAt    time.Time
}

func (l *laggards) committed(view wire.View, now time.Time) {
	if now.Sub(l.markedAt).Abs() >= lagTime {
		l.old, l.recent, l.markedAt = l.recent, view, now
	}
}

// noteLag takes the first view that a member lacks, and reports whether it is a laggard.
func (e *Engine) noteLag(member uint8, lacks wire.View) bool {
	lags := lacks.Epoch() == e.epoch() && lacks+lagViews < e.Final().View && lacks < e.laggards.old
	lags = e.laggards.gainsNothing(member, lacks.Epoch() == e.epoch() && lacks+viewsAhead < e.Final().View, e.cfg.Now()) || lags
	if e.laggards.until[member] = (time.Time{}); lags {
		e.laggards.until[member] = e.cfg.Now().Add(lagLife)
	}
	return lags
}

// gainsNothing reports whether a member has been too far behind to vote for lagTime, though it was sent the present. Its line cannot carry
// both then. That holds only for lagLife at a time, since history alone may never bring a far or slow member near enough.
func (l *laggards) gainsNothing(member uint8, behind bool, now time.Time) bool {
	since := &l.behindSince[member]
	if !behind {
		*since = time.Time{}
		return false
	} else if now.Sub(*since).Abs() > lagTime+lagLife {
		*since = now
	}
	return now.Sub(*since) > lagTime
}

// Audience is the members that are sent proposals, votes and their MACs.
func (e *Engine) Audience() []wire.NodeID {
	now := e.cfg.Now()
	lags := func(id wire.NodeID) bool { return now.Before(e.laggards.until[id.Index]) }
	if !slices.ContainsFunc(e.committee.Nodes, lags) {
		return e.committee.Nodes
	}
	return slices.DeleteFunc(slices.Clone(e.committee.Nodes), lags)
}
