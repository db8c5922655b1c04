package follower

import (
	"slices"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// Old slices come without MACs, and a quorum's signatures for each would be most of what it costs to catch up. But a final block's
// ancestors are final. So the old slices of one turn are gathered, and of consecutive ones only the last has its signatures checked.
// As with MACs, the others' signatures may then be false, so this is not for a follower that passes them on.

type gathered struct {
	from   wire.NodeID
	slices []*wire.ProvenSlice
	final  map[sig.Hash]bool // blocks, while those slices are being taken
}

// gathers reports whether it has kept a slice until the turn's other messages have come.
func (f *Follower) gathers(from wire.NodeID, p *wire.ProvenSlice) bool {
	g, n := &f.gathered, f.cfg.Network
	old := len(p.MACs) == 0 && f.cfg.Now().Sub(p.Header.Time.Std()) > behindAfter
	if !old || f.opts.Signed || f.cfg.Commons != nil || from != f.Source() || p.Header.Slot <= f.head ||
		p.Header.Registry.Changes > n.Registry().Changes || len(g.slices) >= wire.FollowWindow || (len(g.slices) > 0 && from != g.from) {
		return false
	}
	if g.from, g.slices = from, append(g.slices, p); len(g.slices) == 1 {
		f.cfg.After(0, f.takeGathered)
	}
	return true
}

func (f *Follower) takeGathered() {
	g := &f.gathered
	waiting := g.slices
	if g.slices = nil; len(waiting) > 1 {
		g.final = f.finalAmong(waiting)
	}
	for _, p := range waiting {
		f.take(g.from, p)
	}
	g.final = nil
}

// finalAmong gives up at the first false proof. Taking that slice then leaves its sender.
func (f *Follower) finalAmong(waiting []*wire.ProvenSlice) map[sig.Hash]bool {
	final := map[sig.Hash]bool{}
	for _, p := range slices.Backward(waiting) {
		if block := p.Header.Hash(); !final[block] {
			if p.Verify(f.cfg.Network) != nil {
				break
			}
			ballot, linked := finalizes(p)
			if final[block] = true; linked && p.Header.Slot > f.cfg.Network.EraBegan() { // as in provesItself
				final[ballot.Block] = true
			}
		}
		final[p.Header.Parent] = true
	}
	return final
}
