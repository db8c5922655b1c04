package replica

import (
	"sort"

	"harborline.example/harborline/internal/proof"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/state"
	"harborline.example/harborline/internal/wire"
)

// rootParts are what a root has besides the tree, from a slot on.
type rootParts struct {
	slot       wire.Slot
	rest, link sig.Hash
}

func (c *Commitment) remember(rest sig.Hash) {
	c.parts = append(c.parts[max(len(c.parts)-state.ViewSlots, 0):], rootParts{c.slot, rest, c.Link})
}

// Prove returns a key's path after a recent slot that has its root, and the size of the later changes that it had to undo. It
// may run beside all else, and holds up the next root meanwhile. The path is right if the state still has that slot afterwards.
// Its errors are state.ErrTooOld and resolve.ErrUnreadable.
func (r *Replica) Prove(slot wire.Slot, key []byte) (_ *proof.KeyPath, undone state.Size, _ error) {
	c := r.Commitment
	c.mu.Lock()
	defer c.mu.Unlock()
	view, kept := r.State.At(uint64(slot))
	count := sort.Search(len(c.parts), func(i int) bool { return c.parts[i].slot > slot })
	if !kept || count == 0 {
		return nil, undone, state.ErrTooOld
	}
	undo, err := view.Undo(uint64(c.slot))
	if err != nil {
		return nil, undone, err
	}
	path := &proof.KeyPath{Rest: c.parts[count-1].rest, Link: c.parts[count-1].link}
	if path.Siblings, path.Bucket, err = c.tree.Prove(key, undo); err != nil {
		return nil, undone, unreadable(slot, err)
	}
	for range undo.All() {
		undone.Keys++
	}
	undone.Bytes = len(undo)
	return path, undone, nil
}
