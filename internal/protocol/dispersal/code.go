// Package dispersal turns sections into shards, and shards back into sections.
//
// A section is padded with zeros, cut into Needed equal data shards, and extended to Shards shards by a
// systematic Reed-Solomon code over GF(2^8). Its root is the Merkle root over the shards' digests, each of which
// also covers the section's length.
//
// A gateway may commit to shards that are no codeword, or hide bytes in the padding, and no storage node can tell
// from its own shard. So a section is valid only if coding its bytes again gives its root. If any bytes pass that
// check, every Needed committed shards decode to them; if none do, every choice fails it. All readers therefore
// get the same bytes or the same "invalid", whichever shards they saw, and also if they got the bytes whole.
//
// The functions are pure and safe for concurrent use. They take a coding that a Network gave.
package dispersal

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
	"sync"

	"github.com/klauspost/reedsolomon"

	"harborline.example/harborline/internal/base/loan"
	"harborline.example/harborline/internal/base/merkle"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	shardTag, dataTag = "harborline/shard/1\x00", "harborline/data/1\x00"
	// maxCachedShards is the largest coding whose inverted matrices are cached: there is one for each choice of
	// shards, which makes 495 for 4 of 12, and 8,008 for 6 of 16.
	maxCachedShards = 16
	// vectorBytes is the step of the library's fast loop. A remainder costs it more than a whole small section does.
	vectorBytes = 64
)

var (
	encoders sync.Map // wire.Coding to reedsolomon.Encoder
	coders   = sync.Pool{New: func() any { return new(coder) }}
)

func encoder(coding wire.Coding) reedsolomon.Encoder {
	cached, ok := encoders.Load(coding)
	if !ok {
		created, err := reedsolomon.New(int(coding.Needed), int(coding.Shards-coding.Needed),
			reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(coding.Shards <= maxCachedShards))
		must(err)
		cached, _ = encoders.LoadOrStore(coding, created)
	}
	return cached.(reedsolomon.Encoder)
}

// must takes errors that only a wrong coding or wrong shard sizes can cause, which callers have ruled out.
func must(err error) {
	if err != nil {
		panic(fmt.Sprintf("erasure coding: %v", err))
	}
}

// ShardBytes is the size of each shard of a section.
func ShardBytes(coding wire.Coding, length uint32) int {
	return (int(length) + int(coding.Needed) - 1) / int(coding.Needed)
}

func leaf(length uint32, shard []byte) (sum sig.Hash) {
	var prefix [len(shardTag) + 4]byte
	binary.BigEndian.PutUint32(prefix[copy(prefix[:], shardTag):], length)
	h := sha256.New()
	h.Write(prefix[:])
	h.Write(shard)
	h.Sum(sum[:0])
	return sum
}

// codeword is all the shards of a section.
type codeword struct {
	shards [][]byte
	tree   merkle.Tree
}

func (c codeword) shard(index int) wire.Shard {
	return wire.Shard{Data: c.shards[index], Proof: c.tree.Proof(index)}
}

// kept copies what the node at an index keeps.
func (c codeword) kept(coding wire.Coding, node uint8) []wire.IndexedShard {
	kept := make([]wire.IndexedShard, Kept(coding))
	for nth := range kept {
		index := KeptIndex(coding, node, nth)
		kept[nth] = wire.IndexedShard{Index: index, Shard: c.shard(int(index))}
		kept[nth].Data = slices.Clone(kept[nth].Data)
	}
	return kept
}

// coder is the memory for coding one section after another.
type coder struct {
	spare  []byte
	shards [][]byte
	leaves []sig.Hash
	trees  merkle.Builder
}

func (c *coder) release() {
	clear(c.shards)
	loan.End(c.spare)
	coders.Put(c)
}

func wholeVectors(size int) int { return (size + vectorBytes - 1) / vectorBytes * vectorBytes }

// encode codes a non-empty section. The shards alias it and *spare, which is grown to fit. The rest of the result is
// valid until the next call.
func (c *coder) encode(coding wire.Coding, section []byte, spare *[]byte) codeword {
	c.cut(coding, section, spare)
	must(encoder(coding).Encode(c.shards))
	c.hash(coding, uint32(len(section)), coding.Shards)
	return codeword{c.shards, c.trees.Build(c.leaves)}
}

// cut makes the data shards, and room for the others.
//
// The library is given shards of whole vectors, so each data shard runs on into the next. That does no harm: each
// byte of parity depends only on the bytes at its own offset, and hash cuts the surplus off.
func (c *coder) cut(coding wire.Coding, section []byte, spare *[]byte) {
	needed, size := int(coding.Needed), ShardBytes(coding, uint32(len(section)))
	stride := wholeVectors(size)
	inPlace := max(len(section)-(stride-size), 0) / size // the other data shards are copied, and padded
	copied := (needed-inPlace)*size + stride - size
	need := copied + (int(coding.Shards)-needed)*stride
	*spare = slices.Grow((*spare)[:0], need)[:need]
	rest, parity := (*spare)[:copied], (*spare)[copied:]
	clear(rest[copy(rest, section[inPlace*size:]):])
	c.shards, c.leaves = c.shards[:0], c.leaves[:0]
	for i := range int(coding.Shards) {
		switch {
		case i < inPlace:
			c.shards = append(c.shards, section[i*size:][:stride])
		case i < needed:
			c.shards = append(c.shards, rest[(i-inPlace)*size:][:stride])
		default:
			c.shards = append(c.shards, parity[(i-needed)*stride:][:stride])
		}
	}
}

// hash gives the first count shards their leaves.
func (c *coder) hash(coding wire.Coding, length uint32, count uint8) {
	size := ShardBytes(coding, length)
	for i, shard := range c.shards[:count] {
		c.shards[i] = shard[:size:size]
		c.leaves = append(c.leaves, leaf(length, c.shards[i]))
	}
}

// dataDigest follows hash.
func (c *coder) dataDigest(coding wire.Coding) sig.Hash {
	data := append(append(make([]byte, 0, 256), dataTag...), coding.Shards)
	for i := range coding.Needed {
		data = append(data, c.leaves[i][:]...)
	}
	return sha256.Sum256(data)
}

// SectionRoot codes a section and returns its root, which covers its length too. Bytes whose root is that of a
// certified SectionRef are that section, and it is valid. No section is empty: empty bytes give the zero hash,
// which no certified section has.
func SectionRoot(coding wire.Coding, section []byte) sig.Hash { return Digests(coding, section).Root }

// Digests returns a section's SectionRoot and its DataDigest, for the cost of the first.
func Digests(coding wire.Coding, section []byte) wire.SectionDigests {
	if len(section) == 0 {
		return wire.SectionDigests{}
	}
	c := coders.Get().(*coder)
	defer c.release()
	root := c.encode(coding, section, &c.spare).tree.Root()
	return wire.SectionDigests{Root: root, Data: c.dataDigest(coding)}
}

// DataDigest commits to a non-empty section's bytes and to its coding, which together give its root. It hashes only the
// data shards, so it serves whoever has a trusted word for that root.
func DataDigest(coding wire.Coding, section []byte) sig.Hash {
	c := coders.Get().(*coder)
	defer c.release()
	c.cut(coding, section, &c.spare)
	c.hash(coding, uint32(len(section)), coding.Needed)
	return c.dataDigest(coding)
}

// Section is one chain's part of a batch.
type Section struct {
	Chain wire.ChainID
	Data  []byte
	// Spare is optional memory for the shards that are not in Data. Seal allocates if it is too small.
	Spare []byte
	Root  sig.Hash // set by Seal
}

// SpareBytes is the Spare that a section of up to this length needs.
func SpareBytes(coding wire.Coding, length int) int {
	stride := wholeVectors(ShardBytes(coding, uint32(length)))
	return (int(coding.Shards-coding.Needed)+1)*stride + (int(coding.Needed)+1)*max(vectorBytes, int(coding.Needed))
}

// Seal codes a batch. It fills in header.Sections, and returns a Store for each storage node, by index. The
// header must have its other fields set. The sections must be non-empty and by ascending chain, and the stores
// alias their bytes.
func Seal(header *wire.BatchHeader, sections []Section) []wire.Store {
	header.Sections = make([]wire.SectionRef, len(sections))
	stores := make([]wire.Store, header.Coding.Shards)
	each := Kept(header.Coding) * len(sections)
	shards := make([]wire.Shard, len(stores)*each)
	for node := range stores {
		stores[node] = wire.Store{Header: *header, Shards: shards[node*each:][:each:each]}
	}
	proofs := make([]sig.Hash, 0, len(stores)*len(sections)*bits.Len8(header.Coding.Shards-1))
	c := coders.Get().(*coder)
	defer c.release()
	for i, section := range sections {
		word := c.encode(header.Coding, section.Data, &section.Spare)
		sections[i].Root = word.tree.Root()
		header.Sections[i] = wire.SectionRef{Chain: section.Chain, Length: uint32(len(section.Data)), Root: sections[i].Root}
		for node := range stores {
			start := len(proofs)
			proofs = word.tree.AppendProof(proofs, node)
			stores[node].Shards[i] = wire.Shard{Data: word.shards[node], Proof: slices.Clip(proofs[start:])}
		}
	}
	for node := range stores {
		copy(stores[node].Shards[len(sections):], stores[KeptIndex(header.Coding, uint8(node), 1)].Shards)
	}
	return stores
}

// CheckShard reports whether a shard is the one that a section's root commits to at an index.
func CheckShard(coding wire.Coding, ref wire.SectionRef, index uint8, shard wire.Shard) bool {
	return len(shard.Data) == ShardBytes(coding, ref.Length) &&
		merkle.Verify(ref.Root, leaf(ref.Length, shard.Data), int(index), int(coding.Shards), shard.Proof)
}
