package state

import (
	"crypto/sha256"
	"errors"
	"slices"
)

// These bound the work for one proof, to about what the root of one large slot takes.
const maxUndoneKeys, maxUndoneBytes = 8192, 8 << 20

// ErrTooOld says that too many keys have changed since a slot, for a proof to be made of it.
var ErrTooOld = errors.New("too much has changed since that slot")

// Undo returns the changes that take the state after a later slot back to this view. They are right if At still gives the view's slot
// afterwards.
func (v View) Undo(later uint64) (changes Changes, _ error) {
	v.state.writing.RLock()
	undos := slices.Clone(v.laterUndos())
	v.state.writing.RUnlock()
	var newestFirst []Changes
	cells := 0
	for _, u := range slices.Backward(undos) {
		if u.slot <= later {
			newestFirst, cells = append(newestFirst, u.before), cells+len(u.cells)
		}
	}
	if cells > 16*maxUndoneKeys { // even merging them would take too long
		return nil, ErrTooOld
	}
	count := 0
	for key, value := range Merge(newestFirst) {
		if count++; count > maxUndoneKeys || len(changes) > maxUndoneBytes {
			return nil, ErrTooOld
		}
		changes = changes.Add(key, value)
	}
	return changes, nil
}

// Prove returns a key's path, as in a proof.KeyPath, in the tree as it would be after some changes. It leaves the tree as it is.
func (t *Tree) Prove(key []byte, changes Changes) (siblings, bucket []byte, _ error) {
	p := prover{nodes: t.updater(0), files: t.files, to: pathOf(key)}
	var changed []leaf
	for key, value := range changes.All() {
		changed = append(changed, leafOf(key, value))
	}
	if p.top(t.root, prefix{}, changed); p.err != nil {
		return nil, nil, p.err
	}
	depth := 0
	for ; len(p.path[depth]) == forkHashBytes; depth++ {
		at := p.to.digit(depth) * sha256.Size
		siblings = append(append(siblings, p.path[depth][:at]...), p.path[depth][at+sha256.Size:]...)
	}
	return siblings, p.path[depth], nil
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
