package consensus

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/wire"
)

const (
	// A member that is far behind takes all slots as history. Sending it the present too would double what its line must
	// carry, since it cannot keep that for long. The present must find the line nearly empty, or the queue there never ends.
	// But history brings a member no nearer than some round trips, so a far one gets the present sooner.
	leastLagViews, mostLagViews = 3 * viewsAhead, 256
	lagTrips                    = 8
	// lagLife covers a round of its questions to all peers.
	lagLife = 3 * time.Second
)

// laggards is until when each member is left out of proposals and votes. That rests on its own word, so a liar leaves out
// only itself. To the member it is a loss of messages, and it ends with its next question from nearby, or its next vote.
type laggards [wire.MaxMembers]time.Time

// noteLag takes the first view that a member lacks, and reports whether it is a laggard.
func (e *Engine) noteLag(member uint8, lacks wire.View) bool {
	lags := lacks.Epoch() == e.epoch() && lacks+e.lagViews(member) < e.Final().View
	if e.laggards[member] = (time.Time{}); lags {
		e.laggards[member] = e.cfg.Now().Add(lagLife)
	}
	return lags
}

// lagViews is how far behind a member may be without being a laggard.
func (e *Engine) lagViews(member uint8) wire.View {
	way := lagTrips * e.cfg.RoundTrip(e.committee.Nodes[member]) / max(e.pace.beat(), time.Microsecond)
	return min(leastLagViews+wire.View(way), mostLagViews)
}

// audience is the members that are sent proposals and votes.
func (e *Engine) audience() []wire.NodeID {
	now := e.cfg.Now()
	lags := func(id wire.NodeID) bool { return now.Before(e.laggards[id.Index]) }
	if !slices.ContainsFunc(e.committee.Nodes, lags) {
		return e.committee.Nodes
	}
	return slices.DeleteFunc(slices.Clone(e.committee.Nodes), lags)
}
