package state

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync/atomic"

	"harborline.example/harborline/internal/base/parallel"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/proof"
)

const (
	pathBytes, leafBytes, bucketLeaves, fanOut = proof.PathBytes, proof.LeafBytes, proof.BucketLeaves, proof.FanOut
	// A fork is its children's hashes and then their refs. No bucket has the length of the first or of both.
	forkHashBytes = fanOut * sha256.Size
	forkBytes     = forkHashBytes + fanOut*4
)

// leaf stands for one key: its path, and the SHA-256 of its value.
type leaf [leafBytes]byte

func leafOf(key, value []byte) leaf { return newLeaf(pathOf(key), sha256.Sum256(value)) }

func newLeaf(p path, value sig.Hash) (l leaf) {
	*(*path)(l[:]), *(*sig.Hash)(l[pathBytes:]) = p, value
	return l
}

var noValue = sha256.Sum256(nil)

func (l *leaf) path() [pathBytes]byte { return [pathBytes]byte(l[:]) }
func (l *leaf) deletes() bool         { return [sha256.Size]byte(l[pathBytes:]) == noValue }

// digit picks the child at a depth.
func (l *leaf) digit(depth int) int { return (*path)(l[:]).digit(depth) }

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
	n.setRef(digit, s.at)
}

func (n node) setRef(digit int, at ref) {
	binary.LittleEndian.PutUint32(n[forkHashBytes+4*digit:], uint32(at))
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
	nodes    *nodeStore
	updaters [fanOut * fanOut]updater           // for the subtrees that change in parallel; the first also serves the whole tree
	changed  []leaf                             // for reuse
	pieces   [applyLeaves / pieceLeaves]Changes // where each piece of those begins

	files  *Files                 // have the subtrees that are unloaded
	newest *atomic.Pointer[Files] // those of the State, if that has a folder
}

// Build returns the tree of a table.
func Build(table *Table) *Tree {
	leaves, t := make([]leaf, table.Len()), new(Tree)
	var parts [1 << shardBits][]leaf
	for shard, rest := 0, leaves; shard < len(parts); shard++ {
		parts[shard], rest = rest[:0], rest[table.shards[shard].used:]
	}
	parallel.For(len(parts), func(shard int) {
		for _, c := range table.shards[shard].cells {
			if c.ref != 0 {
				r := table.records.at(c.ref)
				parts[shard] = append(parts[shard], leafOf(r.key(), r.value()))
			}
		}
	})
	t.root = t.crewFor(len(leaves)).build(leaves, 0)
	return t
}

// Root commits to every key and value.
func (t *Tree) Root() sig.Hash { return t.root.hash }

const (
	// applyLeaves is the most changes that share one pass.
	applyLeaves = 1 << 14
	// parallelLeaves is how many changes take long enough, about 2 ms, to be worth other threads.
	parallelLeaves = 1024
	// pieceLeaves is the fewest that a thread takes.
	pieceLeaves = parallelLeaves / fanOut
)

// Apply makes changes, which must not give a key two values. It hashes each node above them once. It blocks, and can fail, only if the
// state is on disk. The tree is then of no further use.
func (t *Tree) Apply(changes Changes) (err error) {
	if t.newest != nil && t.newest.Load() != t.files {
		t.follow(t.newest.Load())
	}
	for err == nil {
		if changes = t.takeLeaves(changes); len(t.changed) == 0 {
			break
		}
		err = t.flush()
	}
	return err
}

// takeLeaves hashes the first changes, and returns the others.
func (t *Tree) takeLeaves(changes Changes) Changes {
	count := 0
	for ; count < applyLeaves; count++ {
		_, _, rest, ok := changes.next()
		if !ok {
			break
		}
		if count%pieceLeaves == 0 {
			t.pieces[count/pieceLeaves] = changes
		}
		changes = rest
	}
	if t.changed = slices.Grow(t.changed[:0], count)[:count]; count < parallelLeaves {
		hashLeaves(t.changed, t.pieces[0])
	} else {
		parallel.For((count-1)/pieceLeaves+1, func(i int) {
			rest := t.changed[i*pieceLeaves:]
			hashLeaves(rest[:min(len(rest), pieceLeaves)], t.pieces[i])
		})
	}
	clear(t.pieces[:(count+pieceLeaves-1)/pieceLeaves])
	return changes
}

func hashLeaves(into []leaf, changes Changes) {
	for i := range into {
		key, value, rest, _ := changes.next()
		into[i], changes = leafOf(key, value), rest
	}
}

func (t *Tree) flush() (err error) {
	u := t.updater(0)
	if t.root.at == unloaded {
		t.root.at = u.load(prefix{}, t.root.hash)
	}
	t.root = t.crewFor(len(t.changed)).update(t.root.at, t.changed, 0)
	for i := range t.updaters {
		err = cmp.Or(err, t.updaters[i].err)
	}
	return err
}

// crew is the updaters of one subtree, of which there are a power of fanOut.
type crew []updater

func (t *Tree) crewFor(leaves int) crew {
	size := 1
	if leaves >= len(t.updaters)*pieceLeaves {
		size = len(t.updaters)
	} else if leaves >= parallelLeaves {
		size = fanOut
	}
	for i := range size {
		t.updater(i)
	}
	return t.updaters[:size]
}

// setChildren gives each child of a fork that has leaves to a part of the crew.
func (c crew) setChildren(fork node, leaves []leaf, depth int, child func(part crew, digit int, leaves []leaf) subtree) {
	parts, size := split(leaves, depth), len(c)/fanOut
	parallel.For(fanOut, func(digit int) {
		if len(parts[digit]) > 0 {
			part := c[digit*size:][:size]
			for i := range part {
				part[i].refresh()
			}
			fork.setChild(digit, child(part, digit, parts[digit]))
		}
	})
	c[0].refresh()
}

func (c crew) update(at ref, changed []leaf, depth int) subtree {
	u := &c[0]
	n := u.node(at)
	if len(c) == 1 || !n.isFork() {
		return u.update(at, changed, depth, false)
	}
	c.setChildren(n, changed, depth, func(part crew, digit int, changed []leaf) subtree {
		return part.update(part[0].child(n, digit, &changed[0], depth), changed, depth+1)
	})
	if u.fitsInBucket(n, &changed[0], depth) {
		return u.collapse(at, depth)
	}
	return subtree{at, n.hash()}
}

func (c crew) build(leaves []leaf, depth int) subtree {
	if len(c) == 1 || len(leaves) <= bucketLeaves {
		return c[0].build(leaves, depth)
	}
	at := c[0].add(make([]byte, forkBytes))
	n := c[0].node(at)
	c.setChildren(n, leaves, depth, func(part crew, _ int, leaves []leaf) subtree { return part.build(leaves, depth+1) })
	return subtree{at, n.hash()}
}

// updater returns one that sees all the nodes so far. No updater may be running.
func (t *Tree) updater(i int) *updater {
	u := &t.updaters[i]
	if t.nodes == nil {
		t.nodes = new(nodeStore)
	}
	u.store, u.pages, u.files = t.nodes, t.nodes.pages, t.files
	return u
}
