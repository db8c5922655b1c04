package state

import (
	"slices"
	"sync"
)

// nodeStore holds a tree's nodes. None is large, and none ever moves.
type nodeStore struct {
	mu    sync.Mutex
	arena arena
	pages [][]byte // the arena's, at their full length; only appended to
}

// updater changes a subtree. Those of separate subtrees may run in parallel.
type updater struct {
	store    *nodeStore
	pages    [][]byte // the store's, as of the last node that this updater added
	removals int
	merged   []leaf // for reuse
	touched  byte   // keeps the compiler from dropping prefetch's reads

	files   *Files
	reader  reader
	loading node  // for reuse
	err     error // of the first load that failed

	_ [lineBytes]byte // keeps the next updater out of this one's cache lines
}

func (u *updater) record(at ref) record { return u.pages[at.page()][at.offset():] }

func (u *updater) node(at ref) node {
	if at == 0 || at == unloaded {
		return nil
	}
	return u.record(at).value()
}

func (u *updater) add(n node) ref {
	s, class := u.store, classFor(nil, n)
	s.mu.Lock()
	at := s.arena.allocate(class)
	if at.page() == len(s.pages) {
		page := s.arena.pages[at.page()]
		s.pages = append(s.pages, page[:cap(page)])
	}
	u.pages = s.pages
	s.mu.Unlock()
	u.record(at).fill(class, nil, n)
	return at
}

// refresh shows an updater the nodes that others have added.
func (u *updater) refresh() {
	u.store.mu.Lock()
	defer u.store.mu.Unlock()
	u.pages = u.store.pages
}

func (u *updater) release(at ref) {
	u.store.mu.Lock()
	defer u.store.mu.Unlock()
	u.store.arena.release(at)
}

const (
	prefetchLeaves = 48
	lineBytes      = 64
)

// prefetch reads the nodes on the paths of a group, a level at a time. Most of a large tree is out of the cache,
// and this way the processor waits for many of its nodes at once.
func (u *updater) prefetch(top ref, group []leaf, depth int) {
	var at [prefetchLeaves]ref
	for i := range group {
		at[i] = top
	}
	for moved := top != 0; moved; depth++ {
		moved = false
		for _, r := range at[:len(group)] {
			if r != 0 && r != unloaded {
				u.touched += u.record(r)[0]
			}
		}
		for _, r := range at[:len(group)] {
			u.touch(u.node(r))
		}
		for i := range group {
			n := u.node(at[i])
			if at[i] = 0; n.isFork() {
				at[i], moved = n.child(group[i].digit(depth)), true
			}
		}
	}
}

func (u *updater) touch(n node) {
	var sum byte
	for i := len(n) - 1; i > 0; i -= lineBytes {
		sum += n[i]
	}
	u.touched += sum
}

// update prefetches once it is down to a few changes, so that their nodes are still in the nearest cache when it gets there.
func (u *updater) update(at ref, changed []leaf, depth int, prefetched bool) subtree {
	if !prefetched && len(changed) <= prefetchLeaves {
		u.prefetch(at, changed, depth)
		prefetched = true
	}
	n, removals := u.node(at), u.removals
	if !n.isFork() {
		return u.updateBucket(at, changed, depth)
	}
	if len(changed) == 1 {
		digit := changed[0].digit(depth)
		n.setChild(digit, u.updateChild(n, digit, changed, depth, prefetched))
	} else {
		for digit, part := range split(changed, depth) {
			if len(part) > 0 {
				n.setChild(digit, u.updateChild(n, digit, part, depth, prefetched))
			}
		}
	}
	if u.removals != removals && u.fitsInBucket(n, &changed[0], depth) {
		return u.collapse(at, depth)
	}
	return subtree{at, n.hash()}
}

func (u *updater) updateChild(fork node, digit int, changed []leaf, depth int, prefetched bool) subtree {
	return u.update(u.child(fork, digit, &changed[0], depth), changed, depth+1, prefetched)
}

// updateBucket overwrites leaves in place, and builds the subtree anew only if some come or go.
func (u *updater) updateBucket(at ref, changed []leaf, depth int) subtree {
	n, removals := u.node(at), u.removals
	u.merged = u.merged[:0]
	for i := range changed {
		switch l := &changed[i]; {
		case n.find(l) != nil:
			if *n.find(l) = *l; l.deletes() {
				u.removals++
			}
		case !l.deletes():
			u.merged = append(u.merged, *l)
		}
	}
	if at != 0 && len(u.merged) == 0 && u.removals == removals {
		return subtree{at, n.hash()}
	}
	u.merged = slices.DeleteFunc(n.appendLeaves(u.merged), func(l leaf) bool { return l.deletes() })
	if slices.SortFunc(u.merged, byPath); at != 0 {
		u.release(at)
	}
	return u.build(slices.Compact(u.merged), depth)
}

// fitsInBucket is for a fork at a depth on a leaf's path. It loads children only if it cannot tell without them.
func (u *updater) fitsInBucket(fork node, l *leaf, depth int) bool {
	for digit := range fanOut {
		if u.node(fork.child(digit)).isFork() {
			return false
		}
	}
	size := 0
	for digit := range fanOut {
		child := u.node(u.child(fork, digit, l, depth))
		if size += len(child); child.isFork() || size > bucketLeaves*leafBytes {
			return false
		}
	}
	return true
}

func (u *updater) collapse(at ref, depth int) subtree {
	u.merged = u.merged[:0]
	for digit := range fanOut {
		if child := u.node(at).child(digit); child != 0 {
			u.merged = u.node(child).appendLeaves(u.merged)
			u.release(child)
		}
	}
	u.release(at)
	return u.build(u.merged, depth)
}

// build makes the subtree of leaves with distinct paths.
func (u *updater) build(leaves []leaf, depth int) subtree {
	if len(leaves) == 0 {
		return subtree{}
	}
	if len(leaves) > bucketLeaves {
		at := u.add(make([]byte, forkBytes))
		n := u.node(at)
		for digit, part := range split(leaves, depth) {
			n.setChild(digit, u.build(part, depth+1))
		}
		return subtree{at, n.hash()}
	}
	slices.SortFunc(leaves, byPath)
	bucket := make(node, 0, bucketLeaves*leafBytes)
	for i := range leaves {
		bucket = append(bucket, leaves[i][:]...)
	}
	return subtree{u.add(bucket), bucket.hash()}
}
