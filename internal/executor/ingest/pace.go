package ingest

import (
	"time"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// A slot is no backlog until it is backlogAge old.
	backlogAge = 500 * time.Millisecond
	// In each paceStep the window takes as much of a backlog as the log has made in some multiple of that time. The multiple
	// starts at leastSpeed, grows while the machine has time to spare, and starts anew once it is crowded.
	paceStep                    = 100 * time.Millisecond
	leastSpeed, speedUp         = 2.0, 1.3
	mostSpeed           float64 = 1 << 16
)

// pace holds back a replica that catches up while its peers serve the chain. Nobody waits for it, and those that return together, as
// from a zone's outage, would otherwise take the processors and the storage nodes from those that serve.
//
// Only the log says that the peers serve: it has admitted their reports since this process began, and still does. Without that,
// as after a crash of all, nothing is held back.
type pace struct {
	cfg     node.Config
	started time.Time

	// Of the delivered slices:
	reported       wire.Slot // the chain's newest report that was admitted since the start is of this slot
	heard, ordered wire.Slot // those that have that report, and the newest batch

	speed   float64
	through time.Time // the present step takes the slots up to this time
	next    time.Time // when it ends
}

func (p *pace) delivered(proven *wire.ProvenSlice, happened time.Time) {
	slice := &proven.Slice
	if len(slice.Batches) > 0 {
		p.ordered = proven.Header.Slot
	}
	for i := range slice.Reports {
		if r := &slice.Reports[i]; r.MadeBy(p.cfg.Self.Chain) && happened.After(p.started) {
			p.reported, p.heard = r.Slot, proven.Header.Slot
		}
	}
}

// applies reports whether a slot is part of a backlog that nobody waits for. An observer's readers wait for all of its slots.
func (p *pace) applies(s *slot, now time.Time) bool {
	served := s.Slot <= p.reported && p.ordered <= p.heard+p.cfg.Network.Params.ReportMargin()
	return served && now.Sub(s.happened) > backlogAge && !p.cfg.Observes()
}

// holds reports whether a slot must wait for the next step. A clock that was set back ends the wait.
func (p *pace) holds(s *slot, now time.Time) bool {
	return p.applies(s, now) && s.happened.After(p.through) && now.Before(p.next) && p.next.Sub(now) <= paceStep
}

// take is told of each slot that enters the window.
func (p *pace) take(s *slot, now time.Time) {
	switch {
	case !p.applies(s, now):
		p.speed = 0
	case s.happened.After(p.through):
		if p.speed == 0 || p.cfg.Crowded() {
			p.speed = leastSpeed
		} else if p.cfg.Slack() {
			p.speed = min(p.speed*speedUp, mostSpeed)
		}
		p.through, p.next = s.happened.Add(time.Duration(p.speed*float64(paceStep))), now.Add(paceStep)
	}
}
