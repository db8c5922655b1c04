package pack

import (
	"slices"

	"harborline.example/harborline/internal/protocol/wire"
)

// Shelves has the nodes that say they have a stripe of each pack, which may be one without a certificate.
type Shelves map[wire.Pack][]wire.NodeID

// Add takes a node's word.
func (s Shelves) Add(node wire.NodeID, packs []wire.Pack) {
	for _, p := range packs {
		if !slices.Contains(s[p], node) {
			s[p] = append(s[p], node)
		}
	}
}

// Weigh says whether a pack may still have a batch of which too few shards are left. Nodes name only the packs of batches that they lack,
// so each of the untold, who are silent or have their shards, may have a stripe too.
//
// readers have stripes of a pack of the slot that may have enough of them. Only a read can tell, since they may be damaged, or of a lost
// log. awaited says that the read may need the silent nodes.
func (s Shelves) Weigh(slot wire.Slot, group uint8, untold []wire.NodeID, anySilent bool) (readers []wire.NodeID, awaited bool) {
	for p, holders := range s {
		most := len(holders)
		for _, node := range untold {
			if !slices.Contains(holders, node) {
				most++
			}
		}
		if p.Coding.Group == group && p.Slots().Has(slot) && most >= int(p.Coding.Needed) {
			readers = append(readers, holders...)
		}
	}
	return readers, anySilent && len(readers) > 0
}
