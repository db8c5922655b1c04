package client

import (
	"sync"
	"time"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/wire"
)

// NotBeforeMargin is how far this machine's clock may be ahead of the log, unnoticed, without delaying a submission.
const NotBeforeMargin = 2 * time.Second

// These say, by network id, how the log's clock stands to this machine's. They belong to no Client, since Build takes none.
var (
	clockLeads sync.Map // how far this machine's clock was last seen ahead of the log
	logsAhead  sync.Map // a sighting, if the log was last seen ahead of this machine's clock
)

// sighting is a final slot's time, and when that was seen.
type sighting struct{ slot, seen time.Time }

// noteLogTime takes a reading of the log's clock. It needs no proof, since it can only make NotBefore earlier.
func noteLogTime(n *Network, t wire.Time) { clockLeads.Store(n.ID, max(time.Since(t.Std()), 0)) }

// noteFinalTime takes the time of a slot that is proven final. On its word alone, a gateway could get itself a submission
// that is valid at a later time of its choosing.
func noteFinalTime(n *Network, t wire.Time) {
	if noteLogTime(n, t); inFuture(t) {
		logsAhead.Store(n.ID, sighting{t.Std(), time.Now()})
	} else {
		logsAhead.Delete(n.ID)
	}
}

func inFuture(t wire.Time) bool { return time.Until(t.Std()) > NotBeforeMargin }

// Now is the time from which to count an expiry. It is this machine's, unless a client has seen the network's log ahead of
// that, because this clock is behind or the sequencers' clocks have been ahead.
func Now(n *Network) time.Time {
	now := time.Now()
	if value, ok := logsAhead.Load(n.ID); ok {
		s := value.(sighting)
		if logTime := s.slot.Add(wire.Slewed(now.Sub(s.seen))); logTime.After(now) {
			return logTime
		}
	}
	return now
}

func defaultNotBefore(n *Network) wire.Time {
	seen, _ := clockLeads.Load(n.ID)
	lead, _ := seen.(time.Duration)
	return wire.TimeOf(time.Now()).Add(-min(lead, n.Params.Lifetime()) - NotBeforeMargin)
}

// maxLead is how far this machine's clock may be ahead of the log. Past it, a submission could commit and its outcome
// then be too old to verify, so nothing is sent.
const maxLead = proof.MaxAge - NotBeforeMargin

// checkLead holds this machine's clock against a gateway's greeting, carried on by a clock that nobody sets.
func (s sighting) checkLead(now clocks, ignored time.Duration) *Error {
	if lead := now.wall.Sub(s.slot.Add(now.awake.Sub(s.seen))); !s.slot.IsZero() && lead-ignored > maxLead {
		return newError(CodeUnverified, "this computer's clock is %v ahead of the network's, so no answer could be verified: "+
			"set the clock", lead.Round(time.Second))
	}
	return nil
}

// sightingOf reads a stream's first final header. It needs no proof, since a gateway can only shut itself out with it.
func sightingOf(finalHeader []byte) sighting {
	var final wire.FinalHeader
	if codec.Decode(finalHeader, &final) != nil {
		return sighting{}
	}
	return sighting{final.Header.Time.Std(), time.Now()}
}
