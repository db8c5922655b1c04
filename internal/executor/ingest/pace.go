package ingest

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// A slot is no backlog until it is backlogAge old.
	backlogAge = 500 * time.Millisecond
	// After a pause of the log, up to mostTogether old slots become final at once, with the reports that were made ahead. They are
	// as new to the peers.
	mostTogether = 16
	// In each paceStep the window takes as much of a backlog as the log has made in some multiple of that time. The multiple
	// starts at leastSpeed, grows while the machine has time to spare, and starts anew once it is crowded.
	paceStep                    = 100 * time.Millisecond
	leastSpeed, speedUp         = 3.0, 1.3
	mostSpeed           float64 = 1 << 16
	// A section that has to be fetched counts fetchCost times, since it costs the storage nodes more than it costs here. At the least
	// speed, a replica then still gains on the log.
	fetchCost = 2.4
	// Those that were cut off together first reopen their links, which takes the room for half a second. So on a machine without time
	// to spare, the second step comes after a rest. That is at most mostRest, and one part in restShare of the backlog.
	mostRest, restShare = 1500 * time.Millisecond, 4
)

// pace holds back a replica that catches up while its peers serve the chain. Nobody waits for it, and those that return together, as
// from a zone's outage, would otherwise take the processors and the storage nodes from those that serve.
//
// Only the log says that the peers serve: it has admitted their reports since this process began, and still does. Without that,
// as after a crash of all, nothing is held back. The slices of a long backlog show only the past, so the pace also ends while the
// log's newest slot flags the chain.
type pace struct {
	cfg     node.Config
	started time.Time

	// Of the delivered slices:
	reported       wire.Slot // the chain's newest report that was admitted since the start is of this slot
	heard, ordered wire.Slot // those that have that report, and the newest batch

	// Of the newest header that a probe has brought:
	newest  wire.Slot
	flagged bool

	behind  bool // it has begun on this backlog
	speed   float64
	taken   time.Time // of the last slot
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

func (p *pace) probed(h *wire.BlockHeader) {
	if h.Slot > p.newest {
		p.newest, p.flagged = h.Slot, slices.Contains(h.Lagging, p.cfg.Self.Chain)
	}
}

// applies reports whether a slot is part of a backlog that nobody waits for. An observer's readers wait for all of its slots.
func (p *pace) applies(s *slot, now time.Time) bool {
	served := s.Slot <= p.reported && s.Slot+mostTogether < p.heard && p.ordered <= p.heard+p.cfg.Network.Params.ReportMargin()
	needed := p.flagged && p.newest > p.heard
	return served && !needed && now.Sub(s.happened) > backlogAge && !p.cfg.Observes()
}

// holds reports whether a slot must wait for the next step. A clock that was set back ends the wait.
func (p *pace) holds(s *slot, now time.Time) bool {
	return p.applies(s, now) && s.happened.After(p.through) && now.Before(p.next) && p.next.Sub(now) <= mostRest
}

// take is told of each slot that enters the window, and what share of its bytes no push has brought.
func (p *pace) take(s *slot, lacking float64, now time.Time) {
	since := min(s.happened.Sub(p.taken), paceStep)
	p.taken = s.happened
	switch {
	case !p.applies(s, now):
		p.speed, p.behind = 0, p.behind && now.Sub(s.happened) > backlogAge
		return
	case !p.behind && s.happened.After(p.started) && !p.cfg.Spare():
		most := min(now.Sub(s.happened)/restShare, mostRest)
		p.speed, p.through, p.next = leastSpeed, s.happened, now.Add(most-time.Duration(p.cfg.Rand().Int64N(int64(most*2/3))))
	case s.happened.After(p.through):
		if p.speed == 0 || p.cfg.Crowded() {
			p.speed = leastSpeed
		} else if p.cfg.Spare() {
			p.speed = min(p.speed*speedUp, mostSpeed)
		}
		p.through, p.next = s.happened.Add(time.Duration(p.speed*float64(paceStep))), now.Add(paceStep)
	}
	p.behind, p.through = true, p.through.Add(-time.Duration(lacking*(fetchCost-1)*float64(since)))
}
