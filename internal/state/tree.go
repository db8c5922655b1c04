package state

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"slices"

	"harborline.example/harborline/internal/sig"
)

// Path is where a key sits in the tree: the first 160 bits of its SHA-256. That length lets a leaf be hashed in one
// block of SHA-256.
type Path [20]byte

// The first byte of what is hashed, which sets these apart from package merkle's nodes and from tagged digests.
const (
	leafPrefix = 2
	forkPrefix = 3
)

func pathOf(key []byte) Path {
	sum := sha256.Sum256(key)
	return Path(sum[:len(Path{})])
}

func (p *Path) bit(i uint8) uint8 { return p[i/8] >> (7 - i%8) & 1 }

// firstDifference takes two different paths.
func firstDifference(a, b *Path) uint8 {
	i := 0
	for a[i] == b[i] {
		i++
	}
	return uint8(8*i + bits.LeadingZeros8(a[i]^b[i]))
}

// Leaf stands for one key.
type Leaf struct {
	Path  Path
	Value sig.Hash // SHA-256 of the value
}

func leafOf(key, value []byte) Leaf { return Leaf{pathOf(key), sha256.Sum256(value)} }

func (l *Leaf) hash() sig.Hash {
	buf := [1 + len(Path{}) + sha256.Size]byte{leafPrefix}
	copy(buf[1:], l.Path[:])
	copy(buf[1+len(Path{}):], l.Value[:])
	return sha256.Sum256(buf[:])
}

func hashFork(bit uint8, children *[2]sig.Hash) sig.Hash {
	buf := [2 + 2*sha256.Size]byte{forkPrefix, bit}
	copy(buf[2:], children[0][:])
	copy(buf[2+sha256.Size:], children[1][:])
	return sha256.Sum256(buf[:])
}

// fork splits the leaves below it by the first bit in which their paths differ.
type fork struct {
	children [2]link
	bit      uint8
	stale    bool // hash is out of date, and then so are those of all forks above
	hash     sig.Hash
}

// link is an index into the forks, or with leafLink into the leaves. Zero is the empty tree.
type link uint32

const leafLink link = 1 << 31

// Tree is a binary Merkle trie over the hashes of keys, without single-child nodes. It takes 96 bytes a key. The
// zero value is empty, and has the zero root.
type Tree struct {
	root    link
	forks   pool[fork]
	leaves  pool[Leaf]
	touched byte // keeps the compiler from dropping prefetch's reads
}

// Build returns the tree of a table.
func Build(table *Table) *Tree {
	t := new(Tree)
	order := make([]uint64, 0, table.Len())
	for key, value := range table.All() {
		leaf := leafOf(key, value)
		order = append(order, uint64(binary.BigEndian.Uint32(leaf.Path[:]))<<32|uint64(t.leaves.add(leaf)))
	}
	slices.Sort(order) // neighbours share their way down, which then stays in the cache
	for _, o := range order {
		t.insert(link(o))
	}
	t.Root()
	return t
}

// Apply makes changes. Root then hashes each fork above them once.
func (t *Tree) Apply(changes Changes) {
	group := make([]Leaf, 0, groupSize)
	for key, value := range changes.All() {
		if group = append(group, leafOf(key, value)); len(group) == groupSize {
			t.applyGroup(group)
			group = group[:0]
		}
	}
	t.applyGroup(group)
}

const groupSize = 32

var noValue sig.Hash = sha256.Sum256(nil)

func (t *Tree) applyGroup(group []Leaf) {
	t.prefetch(group)
	for _, leaf := range group {
		if leaf.Value == noValue {
			t.remove(leaf.Path)
		} else {
			t.insert(t.leaves.add(leaf))
		}
	}
}

// prefetch reads the nodes on and beside the paths of a group, a level at a time. Most of a large tree is out of
// the cache, and this way the processor waits for many of its nodes at once.
func (t *Tree) prefetch(group []Leaf) {
	var at, beside [groupSize]link
	for i := range group {
		at[i] = t.root
	}
	var sum byte
	for moved := true; moved; {
		moved = false
		for i := range group {
			sum += t.touch(at[i]) + t.touch(beside[i])
		}
		for i := range group {
			if at[i] != 0 && at[i]&leafLink == 0 {
				f := t.forks.at(at[i])
				side := group[i].Path.bit(f.bit)
				at[i], beside[i], moved = f.children[side], f.children[1-side], true
			}
		}
	}
	t.touched = sum
}

// touch reads both ends of a node.
func (t *Tree) touch(l link) byte {
	switch {
	case l == 0:
		return 0
	case l&leafLink != 0:
		leaf := t.leaves.at(l &^ leafLink)
		return leaf.Path[0] + leaf.Value[sha256.Size-1]
	default:
		f := t.forks.at(l)
		return byte(f.children[0]) + f.hash[sha256.Size-1]
	}
}

// Root commits to every key and value.
func (t *Tree) Root() sig.Hash { return t.hash(t.root) }

func (t *Tree) hash(l link) sig.Hash {
	if l == 0 {
		return sig.Hash{}
	}
	if l&leafLink != 0 {
		return t.leaves.at(l &^ leafLink).hash()
	}
	f := t.forks.at(l)
	if f.stale {
		f.hash, f.stale = hashFork(f.bit, &[2]sig.Hash{t.hash(f.children[0]), t.hash(f.children[1])}), false
	}
	return f.hash
}

// descend follows a path through the forks that test a bit before stop, and marks them stale. It returns the link
// at which it stopped, and the one before.
func (t *Tree) descend(path *Path, stop uint8) (at, above *link) {
	for at = &t.root; *at&leafLink == 0; {
		f := t.forks.at(*at)
		if f.bit >= stop {
			break
		}
		f.stale = true
		at, above = &f.children[path.bit(f.bit)], at
	}
	return at, above
}

const pathBits = uint8(8 * len(Path{}))

// insert links a new leaf, in place of the one with its path if there is one.
func (t *Tree) insert(index link) {
	if t.root == 0 {
		t.root = index | leafLink
		return
	}
	leaf := t.leaves.at(index)
	at, _ := t.descend(&leaf.Path, pathBits)
	nearest := t.leaves.at(*at &^ leafLink)
	if nearest.Path == leaf.Path {
		nearest.Value = leaf.Value
		t.leaves.release(index)
		return
	}
	f := fork{bit: firstDifference(&leaf.Path, &nearest.Path), stale: true}
	at, _ = t.descend(&leaf.Path, f.bit)
	side := leaf.Path.bit(f.bit)
	f.children[side], f.children[1-side] = index|leafLink, *at
	*at = t.forks.add(f)
}

func (t *Tree) remove(path Path) {
	if t.root == 0 {
		return
	}
	at, above := t.descend(&path, pathBits)
	if t.leaves.at(*at&^leafLink).Path != path {
		return
	}
	t.leaves.release(*at &^ leafLink)
	if above == nil {
		t.root = 0
		return
	}
	f := t.forks.at(*above)
	t.forks.release(*above)
	*above = f.children[1-path.bit(f.bit)]
}

const poolPage = 1024

// pool numbers its items from 1. They never move.
type pool[T any] struct {
	pages []*[poolPage]T
	last  link
	free  []link
}

func (p *pool[T]) at(i link) *T { return &p.pages[i/poolPage][i%poolPage] }

func (p *pool[T]) release(i link) { p.free = append(p.free, i) }

func (p *pool[T]) add(item T) (i link) {
	if n := len(p.free); n > 0 {
		i, p.free = p.free[n-1], p.free[:n-1]
	} else {
		p.last++
		if i = p.last; int(i/poolPage) == len(p.pages) {
			p.pages = append(p.pages, new([poolPage]T))
		}
	}
	*p.at(i) = item
	return i
}
