package storage

import (
	"time"

	"harborline.example/harborline/internal/node"
)

// A batch waits for other gateways' at most one part in gatherShare of a slot interval.
const gatherShare = 8

// gathering lets a slot's batches share one sync, which is most of what a batch costs. Busy gateways each seal once
// a slot, at about the same moment, so the first batch waits a little for those of the others. It does not wait for
// a gateway that has sent nothing lately, so at low load it does not wait at all.
type gathering struct {
	arrived []time.Time // by gateway: its latest batch
	timer   node.Timer  // nil unless the writer is paused
}

// gather is called just before a gateway's batch is written.
func (n *Node) gather(gateway uint8) {
	g, now, interval := &n.gathering, n.cfg.Now(), n.cfg.Network.Params.SlotInterval()
	for len(g.arrived) <= int(gateway) {
		g.arrived = append(g.arrived, time.Time{})
	}
	g.arrived[gateway] = now
	for _, last := range g.arrived {
		if age := now.Sub(last); age > interval/2 && age < 3*interval/2 {
			if g.timer == nil {
				g.timer = n.cfg.After(interval/gatherShare, n.endGathering)
				n.writer.Pause(true)
			}
			return
		}
	}
	if g.timer != nil {
		g.timer.Cancel()
		g.timer = n.cfg.After(0, n.endGathering)
	}
}

func (n *Node) endGathering() {
	n.gathering.timer = nil
	n.writer.Pause(false)
}
