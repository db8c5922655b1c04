package run

import (
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/executor/resolve/versioned"
	"harborline.example/harborline/internal/protocol/pass"
	"harborline.example/harborline/internal/protocol/wire"
)

// chargesOf returns what the legs that a slot has just placed take from their passes. A copy takes nothing, since anyone can send one.
// Before version 5 of the rules a gateway may not know wire.SpentPasses.
func chargesOf(cfg *node.Config, ran *versioned.Chain, in *resolve.Input, out *resolve.Output) (charges []pass.Charge) {
	n := cfg.Network
	chain := n.Chain(cfg.Self.Chain)
	if len(chain.Options.Sponsors) == 0 || !n.RulesAt(in.Slot).Since5() {
		return nil
	}
	copies := map[wire.ID]int{}
	for _, c := range out.Copies {
		copies[c.ID]++
	}
	var encoded []byte
	for _, batch := range slices.Backward(in.Batches) {
		for _, e := range slices.Backward(batch.Entries) {
			if copies[e.ID] > 0 {
				copies[e.ID]--
			} else if pass.Needed(chain, &e.Leg) && e.Header.Live(out.Time, n.Params) && ran.Live().Remembers(e.ID, e.Header.Expiry) {
				encoded = codec.Append(codec.Append(encoded[:0], &e.Header), &e.Leg)
				if pass.Check(chain, &e.Leg, len(encoded), 0) == nil {
					charges = append(charges, pass.ChargeOf(n, cfg.Self.Chain, chain.Name, 0, &e.Leg, len(encoded)))
				}
			}
		}
	}
	return charges
}

// TellSpentPasses counts a slot's legs against their passes, and tells the gateways of those that are used up.
func TellSpentPasses(cfg *node.Config, tally *pass.Tally, s *Slot) {
	var spent []wire.SpentPass
	gateways := cfg.Network.Gateways()
	for i := range s.charges {
		if p, usedUp := tally.Add(&s.charges[i], s.Time, gateways.Size()); usedUp && s.Fresh {
			spent = append(spent, p)
		}
	}
	s.charges = nil
	for part := range slices.Chunk(spent, wire.MaxSpentPasses) {
		cfg.Send(&wire.SpentPasses{Passes: part}, gateways.Nodes...)
	}
}
