package state

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sort"

	"harborline.example/harborline/internal/base/sig"
)

const (
	packedForkBytes = 1 + forkBytes
	// A value of over inlineBytes is long. It lies after its bucket's head, so that its neighbours can be read without it.
	inlineBytes = 512
)

// packed is a subtree with its keys and values, as a file has it. No byte depends on where it lies, so a subtree that has not
// changed is copied as it is. It is empty if it has no keys, and otherwise a fork or a bucket:
//
//	| 0 | the children's hashes: 32 each | their lengths: 4 each | the children |
//	| how many keys: 1 | for each, by path: its length, the key, the value's length, the value | the long values |
//
// A bucket's lengths are varints, and in its head a long value is represented by its SHA-256.
type packed []byte

func (p packed) isFork() bool { return len(p) >= packedForkBytes && p[0] == 0 }

func (p packed) hashes() []byte { return p[1 : 1+forkHashBytes] }

// child returns one of a fork's, and where in the fork it begins.
func (p packed) child(digit int) (_ packed, offset int) {
	end := packedForkBytes
	for i := 0; i <= digit; i++ {
		offset = end
		end += int(min(uint64(binary.LittleEndian.Uint32(p[1+forkHashBytes+4*i:])), uint64(len(p)-end)))
	}
	return p[offset:end], offset
}

// stored is a key as a bucket's head has it.
type stored struct {
	key    []byte
	inline []byte // the value, or the SHA-256 of a long one
	// length is that of the value, and offset where in the bucket a long one begins.
	length, offset int
}

func (s *stored) long() bool { return s.length > inlineBytes }

func (s *stored) leaf() leaf {
	if s.long() {
		return newLeaf(pathOf(s.key), sig.Hash(s.inline))
	}
	return leafOf(s.key, s.inline)
}

// head returns a bucket's keys, up to the first that is malformed, and where the long values begin.
func (p packed) head(room *[bucketLeaves]stored) (keys []stored, end int) {
	if len(p) == 0 {
		return nil, 0
	}
	keys, rest := room[:0], Changes(p[1:])
	for range min(p[0], bucketLeaves) {
		key, afterKey, ok := rest.field(MaxKeyBytes)
		length, n := binary.Uvarint(afterKey)
		size := length
		if length > inlineBytes {
			size = sha256.Size
		}
		if !ok || n <= 0 || length > MaxValueBytes || size > uint64(len(afterKey)-n) {
			break
		}
		keys, rest = append(keys, stored{key: key, inline: afterKey[n:][:size], length: int(length)}), afterKey[n:][size:]
	}
	end = len(p) - len(rest)
	offset := end
	for i := range keys {
		if keys[i].long() {
			keys[i].offset, offset = offset, offset+keys[i].length
		}
	}
	return keys, end
}

// each visits the keys and values by ascending path.
func (p packed) each(visit func(key, value []byte)) {
	if p.isFork() {
		for digit := range fanOut {
			child, _ := p.child(digit)
			child.each(visit)
		}
		return
	}
	var room [bucketLeaves]stored
	keys, _ := p.head(&room)
	for _, s := range keys {
		if !s.long() {
			visit(s.key, s.inline)
		} else if s.offset+s.length <= len(p) {
			visit(s.key, p[s.offset:][:s.length])
		}
	}
}

func (p packed) appendEntries(list []entry) []entry {
	p.each(func(key, value []byte) { list = append(list, entryOf(key, value)) })
	return list
}

// under returns the part with a prefix of a subtree at some depth.
func (p packed) under(part prefix, depth int) packed {
	for ; depth < part.depth && p.isFork(); depth++ {
		p, _ = p.child(part.first.digit(depth))
	}
	if depth == part.depth {
		return p
	}
	var b packer
	b.build(slices.DeleteFunc(p.appendEntries(nil), func(e entry) bool { return !part.has(&e.path) }), part.depth)
	return b.out
}

// fitsInBucket is for a fork.
func (p packed) fitsInBucket() bool {
	count := 0
	for digit := range fanOut {
		if child, _ := p.child(digit); child.isFork() {
			return false
		} else if len(child) > 0 {
			count += int(child[0])
		}
	}
	return count <= bucketLeaves
}

// entry is a key on its way into a file. An empty value deletes it.
type entry struct {
	path       path
	age        uint32 // of two entries for one key, the one with the lower age counts
	key, value []byte
}

func entryOf(key, value []byte) entry { return entry{path: pathOf(key), key: key, value: value} }

// roomFor leaves some to spare if it has to grow a list, since the next file's may be a little longer.
func roomFor(list []entry, count int) []entry {
	if cap(list)-len(list) >= count {
		return list
	}
	return slices.Grow(list, count+count/16)
}

func (e entry) deletes() bool { return len(e.value) == 0 }

// sortEntries orders entries that share their first digits by path, and keeps one for each key.
func sortEntries(list []entry, depth int) []entry {
	sortFrom(list, depth/4)
	return slices.CompactFunc(list, func(a, b entry) bool { return a.path == b.path })
}

// sortFrom is a radix sort in place, since paths are spread evenly. It begins with a byte of the path.
func sortFrom(list []entry, at int) {
	const fewEntries = 48
	if len(list) <= fewEntries || at == pathBytes {
		for i := 1; i < len(list); i++ {
			for j := i; j > 0 && list[j].before(&list[j-1]); j-- {
				list[j], list[j-1] = list[j-1], list[j]
			}
		}
		return
	}
	var next, ends [256]int
	for i := range list {
		ends[list[i].path[at]]++
	}
	for b := 1; b < len(ends); b++ {
		next[b], ends[b] = ends[b-1], ends[b-1]+ends[b]
	}
	start := 0
	for b, end := range ends {
		for next[b] < end {
			to := &next[list[next[b]].path[at]]
			list[next[b]], list[*to] = list[*to], list[next[b]]
			*to++
		}
		sortFrom(list[start:end], at+1)
		start = end
	}
}

func (e *entry) before(other *entry) bool {
	order := e.path.compare(&other.path)
	return order < 0 || (order == 0 && e.age < other.age)
}

// partition returns each child's part of sorted entries.
func partition(list []entry, depth int) (parts [fanOut][]entry) {
	for digit := range parts {
		count := sort.Search(len(list), func(i int) bool { return list[i].path.digit(depth) > digit })
		parts[digit], list = list[:count], list[count:]
	}
	return parts
}

// Size is how many keys there are, and their length with the values.
type Size struct{ Keys, Bytes int }

// count adds a key, or with a sign of -1 takes it away. An empty value counts for nothing.
func (s *Size) count(sign int, key, value []byte) {
	if len(value) > 0 {
		s.Keys, s.Bytes = s.Keys+sign, s.Bytes+sign*(len(key)+len(value))
	}
}

func (s Size) plus(other Size) Size { return Size{s.Keys + other.Keys, s.Bytes + other.Bytes} }

func sizeOf(list []entry) (s Size) {
	for i := range list {
		s.count(1, list[i].key, list[i].value)
	}
	return s
}

// packer appends subtrees to out. Its methods take sorted entries, and return the subtree's hash.
type packer struct {
	out    packed
	draft  bool    // its subtrees are only to be read by key, and have no hashes
	grown  Size    // by all merges
	merged []entry // for reuse
}

// merge packs a subtree with changes.
func (b *packer) merge(old packed, changes []entry, depth int) sig.Hash {
	if len(old) == 0 {
		b.grown = b.grown.plus(sizeOf(changes))
		return b.build(slices.DeleteFunc(changes, entry.deletes), depth)
	}
	if !old.isFork() {
		b.merged = old.appendEntries(b.merged[:0])
		for i := range b.merged {
			b.merged[i].age = ^uint32(0)
			b.grown.count(-1, b.merged[i].key, b.merged[i].value)
		}
		b.merged = sortEntries(append(b.merged, changes...), depth)
		return b.merge(nil, b.merged, depth)
	}
	start, parts := len(b.out), partition(changes, depth)
	hash := b.fork(func(digit int) sig.Hash {
		child, _ := old.child(digit)
		if len(parts[digit]) > 0 {
			return b.merge(child, parts[digit], depth+1)
		}
		b.out = append(b.out, child...)
		return sig.Hash(old.hashes()[digit*sha256.Size:])
	})
	if fork := b.out[start:]; fork.fitsInBucket() {
		b.out = b.out[:start]
		return b.build(slices.Clone(fork).appendEntries(nil), depth)
	}
	return hash
}

// build packs entries that all have values.
func (b *packer) build(list []entry, depth int) sig.Hash {
	if len(list) == 0 {
		return sig.Hash{}
	}
	if len(list) <= bucketLeaves {
		return b.bucket(list)
	}
	parts := partition(list, depth)
	return b.fork(func(digit int) sig.Hash { return b.build(parts[digit], depth+1) })
}

func (b *packer) fork(child func(digit int) sig.Hash) sig.Hash {
	start := len(b.out)
	b.out = append(b.out, make([]byte, packedForkBytes)...)
	for digit := range fanOut {
		from := len(b.out)
		hash := child(digit)
		node(b.out[start+1:]).setChild(digit, subtree{ref(len(b.out) - from), hash})
	}
	if b.draft {
		return sig.Hash{}
	}
	return sha256.Sum256(b.out[start:].hashes())
}

func (b *packer) bucket(list []entry) sig.Hash {
	leaves := make(node, 0, bucketLeaves*leafBytes)
	out := append(b.out, byte(len(list)))
	for i := range list {
		e := &list[i]
		var sum sig.Hash
		if !b.draft || len(e.value) > inlineBytes {
			sum = sha256.Sum256(e.value)
		}
		leaves = append(append(leaves, e.path[:]...), sum[:]...)
		out = append(binary.AppendUvarint(out, uint64(len(e.key))), e.key...)
		if out = binary.AppendUvarint(out, uint64(len(e.value))); len(e.value) > inlineBytes {
			out = append(out, sum[:]...)
		} else {
			out = append(out, e.value...)
		}
	}
	for i := range list {
		if len(list[i].value) > inlineBytes {
			out = append(out, list[i].value...)
		}
	}
	if b.out = out; b.draft {
		return sig.Hash{}
	}
	return leaves.hash()
}
