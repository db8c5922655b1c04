package state

import (
	"crypto/sha256"
	"errors"
	"slices"
)

// These bound the work for one proof, to about what the root of one large slot takes.
const maxSeenKeys, maxUndoneKeys, maxUndoneBytes = 1 << 17, 8192, 8 << 20

// ErrTooOld says that too many keys have changed since a slot, for a proof to be made of it.
var ErrTooOld = errors.New("too much has changed since that slot")

// topDepth is how many levels of forks a Top has.
const topDepth = 2

// Top is the hashes in the forks under a tree's root. With those of its slot, a proof undoes only a sixteenth of the later changes. It is
// zero for a tree that lacks any of those forks in memory.
type Top [fanOut][forkHashBytes]byte

// Top is that of the tree as it is now.
func (t *Tree) Top() (top Top) {
	u := t.updater(0)
	root := u.node(t.root.at)
	for digit := range top {
		if !root.isFork() || !u.node(root.child(digit)).isFork() {
			return Top{}
		}
		top[digit] = [forkHashBytes]byte(u.node(root.child(digit)))
	}
	return top
}

// Undoing is the work of a proof: how many changes it has looked at, and those that it has undone.
type Undoing struct {
	Seen   int
	Undone Size
}

// undo returns the changes that take a subtree from a later slot back to this view.
func (v View) undo(later uint64, part prefix) (changes Changes, work Undoing, _ error) {
	v.state.writing.RLock()
	undos, forgotten := slices.Clone(v.laterUndos()), v.slot < v.state.oldest.Load()
	v.state.writing.RUnlock()
	if forgotten { // At still gives a view that is held
		return nil, work, ErrTooOld
	}
	undos = slices.DeleteFunc(undos, func(u undo) bool { return u.slot > later })
	cells := 0
	for i := range undos {
		cells += len(undos[i].cells)
	}
	if cells > maxSeenKeys {
		return nil, work, ErrTooOld
	}
	undone := map[path]bool{}
	for i := range undos {
		for key, value := range undos[i].before.All() {
			work.Seen++
			if at := pathOf(key); part.has(&at) && !undone[at] {
				undone[at], changes = true, changes.Add(key, value)
			}
			if work.Undone = (Size{len(undone), len(changes)}); len(undone) > maxUndoneKeys || len(changes) > maxUndoneBytes {
				return nil, Undoing{Seen: work.Seen}, ErrTooOld
			}
		}
	}
	return changes, work, nil
}

// Prove returns a key's path, as in a proof.KeyPath, in the tree of a view, which had a Top. This tree is that of a later slot, and stays
// as it is. The path is right if At still gives the view's slot afterwards.
func (t *Tree) Prove(key []byte, then View, top *Top, later uint64) (siblings, bucket []byte, work Undoing, err error) {
	p := prover{nodes: t.updater(0), files: t.files, to: pathOf(key)}
	from, part := t.root, prefix{}
	if *top != (Top{}) && t.Top() != (Top{}) {
		part = p.to.prefix(topDepth)
		for digit := range top {
			hash := sha256.Sum256(top[digit][:])
			p.path[0] = append(p.path[0], hash[:]...)
		}
		p.path[1] = top[p.to.digit(0)][:]
		for depth := range topDepth {
			from = p.nodes.node(from.at).subtree(p.to.digit(depth))
		}
	}
	changes, work, err := then.undo(later, part)
	if err != nil {
		return nil, nil, work, err
	}
	var changed []leaf
	for key, value := range changes.All() {
		changed = append(changed, leafOf(key, value))
	}
	if p.top(from, part, changed); p.err != nil {
		return nil, nil, work, p.err
	}
	depth := 0
	for ; len(p.path[depth]) == forkHashBytes; depth++ {
		at := p.to.digit(depth) * sha256.Size
		siblings = append(append(siblings, p.path[depth][:at]...), p.path[depth][at+sha256.Size:]...)
	}
	return siblings, p.path[depth], work, nil
}

// prover's nodes are as they are hashed.
type prover struct {
	nodes  *updater
	files  *Files
	reader reader
	err    error
	to     path
	path   [maxDepth + 1]node // by depth
}

func (p *prover) stored(s subtree, at prefix) (n node) {
	if s.at != unloaded {
		return p.nodes.node(s.at)
	} else if p.err == nil {
		n, p.err = p.files.checkedNode(nil, &p.reader, at, s.hash)
	}
	return n
}

// top returns the top node that a subtree would have with changes, and notes it if it is on the path.
func (p *prover) top(s subtree, at prefix, changed []leaf) (n node) {
	if old := p.stored(s, at); old.isFork() {
		n = p.fork(old, at, changed)
	} else if leaves := withChanges(old, changed); len(leaves) > bucketLeaves {
		n = p.fork(make(node, forkBytes), at, leaves)
	} else {
		for i := range leaves {
			n = append(n, leaves[i][:]...)
		}
	}
	if at.has(&p.to) {
		p.path[at.depth] = n
	}
	return n
}

func withChanges(bucket node, changed []leaf) []leaf {
	leaves := bucket.appendLeaves(slices.Clone(changed))
	slices.SortStableFunc(leaves, byPath)
	leaves = slices.CompactFunc(leaves, func(a, b leaf) bool { return a.path() == b.path() })
	return slices.DeleteFunc(leaves, func(l leaf) bool { return l.deletes() })
}

// fork is top for a fork, which can become a bucket.
func (p *prover) fork(old node, at prefix, changed []leaf) node {
	n, parts := slices.Clone(old), split(changed, at.depth)
	var children [fanOut]node
	var known [fanOut]bool
	for digit, part := range parts {
		if known[digit] = len(part) > 0 || at.child(digit).has(&p.to); known[digit] {
			children[digit] = p.top(old.subtree(digit), at.child(digit), part)
			if n.setChild(digit, subtree{}); len(children[digit]) > 0 {
				n.setChild(digit, subtree{hash: children[digit].hash()})
			}
		}
	}
	isFork := func(child node) bool { return len(child) == forkHashBytes }
	if !slices.ContainsFunc(changed, func(l leaf) bool { return l.deletes() }) || slices.ContainsFunc(children[:], isFork) {
		return n[:forkHashBytes]
	}
	for digit := range children {
		if !known[digit] {
			children[digit] = p.top(old.subtree(digit), at.child(digit), nil)
		}
	}
	if bucket := slices.Concat(children[:]...); !slices.ContainsFunc(children[:], isFork) && len(bucket) <= bucketLeaves*leafBytes {
		return bucket
	}
	return n[:forkHashBytes]
}
