package wire

import "harborline.example/harborline/internal/base/sig"

// SigningID is what submissions and passes name as their network. It is the ID, except in a drill, so that nothing which is
// signed for one counts on the real network.
func (n *Network) SigningID() sig.Hash {
	if n.Genesis != nil && n.Genesis.Drill {
		return sig.DigestBytes("harborline/drill/1", n.ID[:])
	}
	return n.ID
}

// isFor also holds for a real submission in a drill, whose log begins with the real one.
func (h *Header) isFor(n *Network) bool { return h.Network == n.ID || h.Network == n.SigningID() }

// precedesDrill reports whether a drill's submission may be valid in a real slot. The real chains have passed over it there, so a
// drill's replay must too.
func (h *Header) precedesDrill(n *Network) bool {
	last, known := n.lastRealSlot()
	return !known || h.ValidFrom(n.Params) <= last.Time
}

// lastRealSlot is known once a drill has begun an era.
func (n *Network) lastRealSlot() (_ *BlockHeader, known bool) {
	for _, e := range n.lineup().eras {
		if e.Drill {
			return e.Kept.Last(), true
		}
	}
	return nil, false
}

// LacksDrillMark reports whether a drill is sent a new submission that is signed for the real network, where it would count too.
// One that a real slot may hold is not new, and its sender may ask how it ended.
func (h *Header) LacksDrillMark(n *Network) bool {
	return h.Network != n.SigningID() && !h.precedesDrill(n)
}
