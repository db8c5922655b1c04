package wire

import "errors"

// SignerLists returns those in an answer's blocks, which must run from a slot on, and the last block's slot. The proof of that block is enough,
// since each names the one before.
func (h *History) SignerLists(n *Network, from Slot) (lists []SignerList, through Slot, _ error) {
	if len(h.Slots) == 0 {
		return nil, 0, errors.New("there are no blocks")
	}
	for i := range h.Slots {
		b := &h.Slots[i].Block
		if b.Header.Slot != from+Slot(i) || b.Body.Digest() != b.Header.Body || (i > 0 && b.Header.Parent != h.Slots[i-1].Block.Header.Hash()) {
			return nil, 0, errors.New("the blocks do not follow each other from the slot that was asked for")
		}
		lists = append(lists, b.Body.SignerLists...)
	}
	last := &h.Slots[len(h.Slots)-1]
	if err := last.Finality.Verify(n, &last.Block.Header); err != nil {
		return nil, 0, err
	}
	return lists, last.Block.Header.Slot, nil
}
