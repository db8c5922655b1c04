package pack

import (
	"slices"

	"harborline.example/harborline/internal/protocol/wire"
)

// Shelves has what nodes say of their stripes, which may be of packs without a certificate. The zero value has nothing.
type Shelves struct {
	holders map[wire.Pack][]wire.NodeID
	unsaid  map[uint8][]wire.NodeID // by group: who may have left some out
}

// Add takes the word of a node of a group.
func (s *Shelves) Add(node wire.NodeID, group uint8, list *wire.Debts) {
	if s.holders == nil {
		s.holders, s.unsaid = map[wire.Pack][]wire.NodeID{}, map[uint8][]wire.NodeID{}
	}
	for _, p := range list.Striped {
		if !slices.Contains(s.holders[p], node) {
			s.holders[p] = append(s.holders[p], node)
		}
	}
	if !list.AllStriped && len(list.Batches) > 0 && !slices.Contains(s.unsaid[group], node) {
		s.unsaid[group] = append(s.unsaid[group], node)
	}
}

// Weigh says whether a pack may still have a batch of which too few shards are left. Nodes name only the packs of batches that they lack,
// so each of the untold, who are silent or have their shards, may have a stripe too. So may a node that has not named all of its own.
//
// readers have stripes of a pack of the slot that may have enough of them, or may have left those out. Only a read can tell, since they may be damaged, or of a lost
// log. awaited says that the read may need the silent nodes.
func (s *Shelves) Weigh(slot wire.Slot, group uint8, untold []wire.NodeID, anySilent bool) (readers []wire.NodeID, awaited bool) {
	unsaid := slices.DeleteFunc(slices.Clone(s.unsaid[group]), func(node wire.NodeID) bool { return slices.Contains(untold, node) })
	for p, holders := range s.holders {
		most := len(holders)
		for _, node := range slices.Concat(untold, unsaid) {
			if !slices.Contains(holders, node) {
				most++
			}
		}
		if p.Coding.Group == group && p.Slots().Has(slot) && most >= int(p.Coding.Needed) {
			readers = append(readers, holders...)
		}
	}
	return slices.Concat(readers, unsaid), anySilent && len(readers) > 0
}
