package gateway

import (
	"slices"

	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/wire"
)

// sliceWant is a past slice that is being asked for. Its owner limits how many there are, and for how long.
type sliceWant struct {
	ask   wire.AskSlice
	done  func(*wire.ProvenSlice, *refusal.Error)
	retry node.Timer
}

// Slice waits, however long it takes, for a topic's slice of a final slot.
func (g *Gateway) Slice(topic wire.ChainID, slot wire.Slot, done func(*wire.ProvenSlice, *refusal.Error)) Cancel {
	if g.follower == nil {
		done(nil, errStarting)
		return nothingToCancel
	}
	w := &sliceWant{ask: wire.AskSlice{Topic: topic, Slot: slot}, done: done}
	g.wanted = append(g.wanted, w)
	g.askSlice(w, 0)
	return func() { g.dropWant(w) }
}

// askSlice tries the sequencers in turn, starting with the one that we follow.
func (g *Gateway) askSlice(w *sliceWant, tries int) {
	sequencers := g.net.Sequencers().Nodes
	g.cfg.Send(&w.ask, sequencers[(int(g.follower.Source().Index)+tries)%len(sequencers)])
	pause := g.batcher.toOrder.patience(tries, leastResendPause, mostResendPause)
	w.retry = g.cfg.After(pause, func() { g.askSlice(w, tries+1) })
}

func (g *Gateway) foundSlice(p *wire.ProvenSlice) {
	var waiting []*sliceWant
	for _, w := range g.wanted {
		if w.ask.Topic == p.Topic && w.ask.Slot == p.Header.Slot {
			waiting = append(waiting, w)
		}
	}
	if len(waiting) == 0 || p.Verify(g.net) != nil {
		return
	}
	for _, w := range waiting {
		g.dropWant(w)
		w.done(p, nil)
	}
}

func (g *Gateway) dropWant(w *sliceWant) {
	w.retry.Cancel()
	g.wanted = slices.DeleteFunc(g.wanted, func(other *sliceWant) bool { return other == w })
}
