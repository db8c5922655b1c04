package state

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"harborline.example/harborline/internal/sig"
)

const (
	pathBytes = 20
	leafBytes = pathBytes + sha256.Size
	// bucketLeaves is the most leaves that are hashed as one list.
	bucketLeaves = 8
	fanOut       = 4
	// A fork is its children's hashes and then their refs. No bucket has the length of the first or of both.
	forkHashBytes = fanOut * sha256.Size
	forkBytes     = forkHashBytes + fanOut*4
)

// leaf stands for one key: its path, which is the first 160 bits of its SHA-256, and the SHA-256 of its value.
type leaf [leafBytes]byte

func leafOf(key, value []byte) (l leaf) {
	path := sha256.Sum256(key)
	copy(l[:], path[:pathBytes])
	*(*[sha256.Size]byte)(l[pathBytes:]) = sha256.Sum256(value)
	return l
}

var noValue = sha256.Sum256(nil)

func (l *leaf) path() [pathBytes]byte { return [pathBytes]byte(l[:]) }
func (l *leaf) deletes() bool         { return [sha256.Size]byte(l[pathBytes:]) == noValue }

// digit picks the child at a depth.
func (l *leaf) digit(depth int) int { return int(l[depth/4]>>(6-depth%4*2)) % fanOut }

func byPath(a, b leaf) int { return bytes.Compare(a[:pathBytes], b[:pathBytes]) }

// split reorders leaves by their digit at a depth, and returns each child's.
func split(leaves []leaf, depth int) [fanOut][]leaf {
	low, high := halve(leaves, depth, 2)
	a, b := halve(low, depth, 1)
	c, d := halve(high, depth, 1)
	return [...][]leaf{a, b, c, d}
}

func halve(leaves []leaf, depth, bit int) (low, high []leaf) {
	i, j := 0, len(leaves)-1
	for i <= j {
		switch {
		case leaves[i].digit(depth)&bit == 0:
			i++
		case leaves[j].digit(depth)&bit != 0:
			j--
		default:
			leaves[i], leaves[j] = leaves[j], leaves[i]
		}
	}
	return leaves[:i], leaves[i:]
}

// node is a fork, or a bucket of leaves by ascending path. It is stored as it is hashed.
type node []byte

func (n node) isFork() bool        { return len(n) == forkBytes }
func (n node) child(digit int) ref { return ref(binary.LittleEndian.Uint32(n[forkHashBytes+4*digit:])) }

func (n node) setChild(digit int, s subtree) {
	copy(n[digit*sha256.Size:], s.hash[:])
	binary.LittleEndian.PutUint32(n[forkHashBytes+4*digit:], uint32(s.at))
}

func (n node) hash() sig.Hash {
	if n.isFork() {
		n = n[:forkHashBytes]
	}
	return sha256.Sum256(n)
}

// find returns a bucket's leaf with the same path, or nil.
func (n node) find(l *leaf) *leaf {
	for ; len(n) > 0; n = n[leafBytes:] {
		if found := (*leaf)(n); found.path() == l.path() {
			return found
		}
	}
	return nil
}

func (n node) appendLeaves(list []leaf) []leaf {
	for ; len(n) > 0; n = n[leafBytes:] {
		list = append(list, leaf(n))
	}
	return list
}

// subtree is zero if it is empty.
type subtree struct {
	at   ref
	hash sig.Hash
}

// Tree is a Merkle trie over the hashes of keys. The hash of no leaves is zero. That of up to bucketLeaves is the
// SHA-256 of them in order. That of more is the SHA-256 of four hashes, one for each value of their paths' next two
// bits. It takes about 75 bytes a key, and the zero value is empty.
type Tree struct {
	root     subtree
	nodes    arena
	removals int
	touched  byte // keeps the compiler from dropping prefetch's reads

	changed, merged []leaf // for reuse
}

// Build returns the tree of a table.
func Build(table *Table) *Tree {
	leaves := make([]leaf, 0, table.Len())
	for key, value := range table.All() {
		leaves = append(leaves, leafOf(key, value))
	}
	t := new(Tree)
	t.root = t.build(leaves, 0)
	return t
}

// Root commits to every key and value.
func (t *Tree) Root() sig.Hash { return t.root.hash }

// applyLeaves is how many changes share one pass. Their nodes fit in a core's own cache.
const applyLeaves = 1024

// Apply makes changes, which must not give a key two values. It hashes each node above them once.
func (t *Tree) Apply(changes Changes) {
	for key, value := range changes.All() {
		if t.changed = append(t.changed, leafOf(key, value)); len(t.changed) == applyLeaves {
			t.flush()
		}
	}
	if len(t.changed) > 0 {
		t.flush()
	}
}

func (t *Tree) flush() {
	for group := range slices.Chunk(t.changed, prefetchLeaves) {
		t.prefetch(group)
	}
	t.root, t.changed = t.update(t.root.at, t.changed, 0), t.changed[:0]
}

const (
	prefetchLeaves = 16
	lineBytes      = 64
)

// prefetch reads the nodes on the paths of a group, a level at a time. Most of a large tree is out of the cache,
// and this way the processor waits for many of its nodes at once.
func (t *Tree) prefetch(group []leaf) {
	var at [prefetchLeaves]ref
	for i := range group {
		at[i] = t.root.at
	}
	for depth, moved := 0, t.root.at != 0; moved; depth++ {
		moved = false
		for _, r := range at[:len(group)] {
			if r != 0 { // its length is not known yet, so this takes that of a middling bucket
				space := t.nodes.at(r)
				t.touch(space[:min(len(space), 5*lineBytes)])
			}
		}
		for i := range group {
			n := t.node(at[i])
			if at[i] = 0; n.isFork() {
				at[i], moved = n.child(group[i].digit(depth)), true
			}
		}
	}
}

func (t *Tree) touch(data []byte) {
	var sum byte
	for i := 0; i < len(data); i += lineBytes {
		sum += data[i]
	}
	t.touched += sum
}

func (t *Tree) node(at ref) node {
	if at == 0 {
		return nil
	}
	return t.nodes.at(at).value()
}

func (t *Tree) update(at ref, changed []leaf, depth int) subtree {
	n, removals := t.node(at), t.removals
	if !n.isFork() {
		return t.updateBucket(at, changed, depth)
	}
	if len(changed) == 1 {
		digit := changed[0].digit(depth)
		n.setChild(digit, t.update(n.child(digit), changed, depth+1))
	} else {
		for digit, part := range split(changed, depth) {
			if len(part) > 0 {
				n.setChild(digit, t.update(n.child(digit), part, depth+1))
			}
		}
	}
	if t.removals != removals && t.fitsInBucket(n) {
		return t.collapse(at, depth)
	}
	return subtree{at, n.hash()}
}

// updateBucket overwrites leaves in place, and builds the subtree anew only if some come or go.
func (t *Tree) updateBucket(at ref, changed []leaf, depth int) subtree {
	n, removals := t.node(at), t.removals
	t.merged = t.merged[:0]
	for i := range changed {
		switch l := &changed[i]; {
		case n.find(l) != nil:
			if *n.find(l) = *l; l.deletes() {
				t.removals++
			}
		case !l.deletes():
			t.merged = append(t.merged, *l)
		}
	}
	if at != 0 && len(t.merged) == 0 && t.removals == removals {
		return subtree{at, n.hash()}
	}
	t.merged = slices.DeleteFunc(n.appendLeaves(t.merged), func(l leaf) bool { return l.deletes() })
	if slices.SortFunc(t.merged, byPath); at != 0 {
		t.nodes.release(at)
	}
	return t.build(slices.Compact(t.merged), depth)
}

func (t *Tree) fitsInBucket(fork node) bool {
	size := 0
	for digit := range fanOut {
		child := t.node(fork.child(digit))
		if size += len(child); child.isFork() || size > bucketLeaves*leafBytes {
			return false
		}
	}
	return true
}

func (t *Tree) collapse(at ref, depth int) subtree {
	t.merged = t.merged[:0]
	for digit := range fanOut {
		if child := t.node(at).child(digit); child != 0 {
			t.merged = t.node(child).appendLeaves(t.merged)
			t.nodes.release(child)
		}
	}
	t.nodes.release(at)
	return t.build(t.merged, depth)
}

// build makes the subtree of leaves with distinct paths.
func (t *Tree) build(leaves []leaf, depth int) subtree {
	if len(leaves) == 0 {
		return subtree{}
	}
	if len(leaves) > bucketLeaves {
		at := t.nodes.add(nil, make([]byte, forkBytes))
		n := t.node(at)
		for digit, part := range split(leaves, depth) {
			n.setChild(digit, t.build(part, depth+1))
		}
		return subtree{at, n.hash()}
	}
	slices.SortFunc(leaves, byPath)
	bucket := make(node, 0, bucketLeaves*leafBytes)
	for i := range leaves {
		bucket = append(bucket, leaves[i][:]...)
	}
	return subtree{t.nodes.add(nil, bucket), bucket.hash()}
}
