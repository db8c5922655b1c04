package query

import (
	"time"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
)

// askAgainAfter is how long sequencers have to answer.
const askAgainAfter = patience / 8

// dates fetches slots' times from the sequencers, for the few reads whose stated time the executor cannot confirm.
// It asks for one slot at a time for each gateway, so one that states false times holds up only its own reads.
type dates struct {
	cfg       node.Config
	byGateway map[uint8]date
}

type date struct {
	slot     wire.Slot
	time     wire.Time
	askAgain time.Time // zero once the time is known
}

func newDates(cfg node.Config) dates { return dates{cfg, map[uint8]date{}} }

// of returns the time of a read's slot, or else when to call again.
func (d *dates) of(r *read, now time.Time) (_ wire.Time, again time.Time) {
	last := d.byGateway[r.gateway]
	switch {
	case r.Slot == 0: // the genesis has no header
		return 0, time.Time{}
	case now.Before(last.askAgain):
		return 0, last.askAgain
	case last.slot == r.Slot && last.askAgain.IsZero():
		return last.time, time.Time{}
	}
	again = now.Add(askAgainAfter)
	d.byGateway[r.gateway] = date{slot: r.Slot, askAgain: again}
	ask := &wire.AskSlice{Topic: d.cfg.Self.Chain, Slot: r.Slot, Changes: wire.NoAmendments}
	d.cfg.Send(ask, d.cfg.Network.Sequencers().Nodes...)
	return 0, again
}

// take reports whether a slice's slot was asked for.
func (d *dates) take(p *wire.ProvenSlice) (asked bool) {
	verified := false
	for gateway, wanted := range d.byGateway {
		asked = asked || wanted.slot == p.Header.Slot
		if wanted.slot != p.Header.Slot || wanted.askAgain.IsZero() {
			continue
		}
		if verified = verified || p.Verify(d.cfg.Network) == nil; !verified {
			break
		}
		d.byGateway[gateway] = date{slot: wanted.slot, time: p.Header.Time}
	}
	return asked
}
