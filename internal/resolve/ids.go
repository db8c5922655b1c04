package resolve

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash"
	"hash/maphash"
	"math/bits"
	"slices"

	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/slab"
	"harborline.example/harborline/internal/wire"
)

// idBytes is how much of an id is remembered. Matching another sender's id in that much takes 2^128 tries.
const idBytes = 16

// MemoryPerID is about what a remembered id takes.
const MemoryPerID = 25

// maxChunkBytes keeps a chunk small enough for a part of a snapshot, however many ids expire in one second.
const maxChunkBytes = 1 << 20

// idSet remembers used ids until they expire. An id's header fixes its expiry, so each second of expiry has a
// bucket of its own, which is hashed as it grows and dropped whole. It has no pointers.
type idSet struct {
	buckets []*idBucket // by ascending second
	grown   []*idBucket // since the last flush
	hashes  hashTrie    // by second
	sum     sig.Hash    // room for one
	count   int
	seed    maphash.Seed // of the tables, against chosen collisions; no result depends on it
}

type idBucket struct {
	second  uint64
	ids     []byte   // in log order; only ever appended to
	table   []uint32 // open addressing: an id's index plus one, or 0
	running hash.Hash
	flushed int // bytes of ids

	// In a fork: the bucket that has the earlier ids, and how many those are.
	parent    *idBucket
	inherited int
}

func newIDSet() idSet { return idSet{seed: maphash.MakeSeed()} }

func secondOf(t wire.Time) uint64 { return uint64(t) / 1e6 }

func (s *idSet) search(second uint64) (int, bool) {
	return slices.BinarySearchFunc(s.buckets, second, func(b *idBucket, second uint64) int {
		return cmp.Compare(b.second, second)
	})
}

func (s *idSet) has(id wire.ID, expiry wire.Time) bool {
	at, found := s.search(secondOf(expiry))
	return found && s.buckets[at].has(s.seed, id[:idBytes])
}

func (b *idBucket) has(seed maphash.Seed, id []byte) bool {
	return b != nil && ((b.table != nil && *b.cell(seed, id) != 0) || b.parent.has(seed, id))
}

// add reports whether the id is new.
func (s *idSet) add(id wire.ID, expiry wire.Time) bool {
	return s.insert(s.bucket(secondOf(expiry)), id[:idBytes])
}

func (s *idSet) bucket(second uint64) *idBucket {
	if n := len(s.buckets); n > 0 && s.buckets[n-1].second == second {
		return s.buckets[n-1]
	}
	at, found := s.search(second)
	if !found {
		b, expected := &idBucket{second: second, running: sha256.New()}, 8
		if at > 0 && at == len(s.buckets) { // steady traffic fills each second as it did the last
			expected = max(expected, s.buckets[at-1].len()/8*9)
		}
		b.ids, b.table = make([]byte, 0, expected*idBytes), make([]uint32, 1<<bits.Len(uint(expected*4/3)))
		b.running.Write(binary.BigEndian.AppendUint64([]byte("harborline/ids/1\x00"), second))
		s.buckets = slices.Insert(s.buckets, at, b)
	}
	return s.buckets[at]
}

func (s *idSet) insert(b *idBucket, id []byte) bool {
	if b.table == nil { // most buckets of a fork never need one
		b.table = make([]uint32, 16)
	}
	cell := b.cell(s.seed, id)
	if *cell != 0 || b.parent.has(s.seed, id) {
		return false
	}
	if b.flushed == len(b.ids) {
		s.grown = append(s.grown, b)
	}
	b.ids = append(b.ids, id...)
	s.count++
	if *cell = uint32(b.len()); b.len() > len(b.table)/4*3 {
		b.table = make([]uint32, 2*len(b.table))
		for i := range b.len() {
			*b.cell(s.seed, b.at(i)) = uint32(i + 1)
		}
	}
	return true
}

func (b *idBucket) len() int        { return len(b.ids) / idBytes }
func (b *idBucket) at(i int) []byte { return b.ids[i*idBytes:][:idBytes] }

// cell is where the table has an id, or the empty one where it would go.
func (b *idBucket) cell(seed maphash.Seed, id []byte) *uint32 {
	for i := maphash.Bytes(seed, id); ; i++ {
		if cell := &b.table[i&uint64(len(b.table)-1)]; *cell == 0 || bytes.Equal(b.at(int(*cell-1)), id) {
			return cell
		}
	}
}

func (b *idBucket) chunkFrom(offset int) IDChunk {
	return IDChunk{Second: b.second, Offset: uint32(offset / idBytes), IDs: slices.Clip(b.ids[offset:])}
}

// flush hashes the ids that were added since the last time, and returns them.
func (s *idSet) flush(room *slab.Of[IDChunk]) []IDChunk {
	added := room.Make(len(s.grown))
	for i, b := range s.grown {
		added[i] = b.chunkFrom(b.flushed)
		b.running.Write(b.ids[b.flushed:])
		b.flushed = len(b.ids)
		s.hashes.set(b.second, sig.Hash(b.running.Sum(s.sum[:0])))
	}
	clear(s.grown)
	s.grown = s.grown[:0]
	return added
}

func (s *idSet) forget(now wire.Time) {
	if len(s.buckets) == 0 || s.buckets[0].second >= secondOf(now) {
		return
	}
	expired, _ := s.search(secondOf(now))
	for _, b := range s.buckets[:expired] {
		s.count -= b.len() + b.inherited
		s.hashes.set(b.second, sig.Hash{})
	}
	s.buckets = slices.Delete(s.buckets, 0, expired)
}

func (s *idSet) restore(chunks []IDChunk) error {
	for _, chunk := range chunks {
		b := s.bucket(chunk.Second)
		if len(chunk.IDs) == 0 || len(chunk.IDs)%idBytes != 0 || int(chunk.Offset) != b.len() {
			return errors.New("a chunk of remembered ids is missing, cut short or out of order")
		}
		for id := range slices.Chunk(chunk.IDs, idBytes) {
			if !s.insert(b, id) {
				return errors.New("an id is remembered twice")
			}
		}
	}
	s.flush(nil)
	return nil
}

// IDsPast counts the remembered ids that expire in a later second than a time.
func (c *Chain) IDsPast(t wire.Time) (count int) {
	first, _ := c.ids.search(secondOf(t) + 1)
	for _, b := range c.ids.buckets[first:] {
		count += b.len() + b.inherited
	}
	return count
}

// IDs returns all remembered ids without copying them. Later steps do not change the chunks.
func (c *Chain) IDs() []IDChunk {
	chunks := make([]IDChunk, 0, len(c.ids.buckets))
	for _, b := range c.ids.buckets {
		for offset := 0; offset < len(b.ids); offset += maxChunkBytes {
			chunk := b.chunkFrom(offset)
			chunk.IDs = slices.Clip(chunk.IDs[:min(len(chunk.IDs), maxChunkBytes)])
			chunks = append(chunks, chunk)
		}
	}
	return chunks
}
