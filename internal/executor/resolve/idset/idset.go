// Package idset is what a chain remembers of its entries until they expire: the ids that are used up, and the mark of each
// lane, which is the highest number that has been placed in it.
//
// A busy chain remembers millions of both. So each second of expiry has a bucket, whose records are only appended, hashed as
// they come, and dropped together. A checkpoint then stores only the new records, and a fork copies none.
//
// All versions of the rules share this package. The root of a set without marks is in old slots' roots, and must never change.
package idset

import (
	"cmp"
	"errors"
	"hash/maphash"
	"slices"

	"harborline.example/harborline/internal/base/merkle"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/base/slab"
	"harborline.example/harborline/internal/protocol/wire"
)

// MemoryPerEntry bounds the bytes that a large set takes for each entry that Len counts. An id without a mark takes about 25.
const MemoryPerEntry = 88

// Set holds ids and marks. It is not safe for concurrent use.
type Set struct {
	buckets []*bucket          // by ascending second
	grown   []*bucket          // since the last Flush
	newest  [Marks + 1]*bucket // by kind: that of the latest second with any
	hashes  merkle.Trie        // by second
	oldest  uint64             // earlier seconds are forgotten
	ids     int
	marks   int
	lanes   *laneIndex   // nil while there is no mark
	parent  *Set         // of a fork
	seed    maphash.Seed // of the indexes, against chosen collisions; no result depends on it
}

// bucket has all that expires in one second.
type bucket struct {
	second     uint64
	ids, marks records
	idTable    []uint32 // open addressing: an id's index plus one, or 0
	parent     *bucket  // in a fork, the bucket that has the earlier ids
}

// New returns an empty set.
func New() *Set { return &Set{seed: maphash.MakeSeed()} }

// SecondOf is the second that a time falls in.
func SecondOf(t wire.Time) uint64 { return uint64(t) / 1e6 }

func (s *Set) search(second uint64) (int, bool) {
	if last := len(s.buckets) - 1; last >= 0 { // a busy chain has a bucket for each second
		if back := s.buckets[last].second - second; back <= uint64(last) && s.buckets[last-int(back)].second == second {
			return last - int(back), true
		}
	}
	return slices.BinarySearchFunc(s.buckets, second, func(b *bucket, second uint64) int {
		return cmp.Compare(b.second, second)
	})
}

// bucket returns that of a second, and makes it if need be.
func (s *Set) bucket(second uint64) *bucket {
	at, found := s.search(second)
	if !found {
		s.buckets = slices.Insert(s.buckets, at, &bucket{second: second})
	}
	return s.buckets[at]
}

func (b *bucket) list(kind Kind) *records {
	if kind == Marks {
		return &b.marks
	}
	return &b.ids
}

// expect comes before a record is added. Steady traffic fills each second as it did the last, so the newest second starts with
// that much room. If it stays far emptier, the room is taken back, or traffic that comes and goes would double the memory.
func (s *Set) expect(b *bucket, kind Kind) {
	last := s.newest[kind]
	if last != nil && last.second >= b.second {
		return
	}
	s.newest[kind] = b
	if last == nil {
		return
	}
	count := last.list(kind).len()
	s.reserve(b, kind, count/8*9)
	if last.list(kind).isSparse() {
		s.reserve(last, kind, count)
	}
}

func (s *Set) reserve(b *bucket, kind Kind, count int) {
	b.list(kind).reserve(count)
	if kind == IDs {
		b.indexIDs(s.seed, count)
	}
}

// append adds a record to one of a bucket's lists.
func (s *Set) append(b *bucket, list *records, record []byte) {
	if !b.ids.hasNew() && !b.marks.hasNew() {
		s.grown = append(s.grown, b)
	}
	list.bytes = append(list.bytes, record...)
}

// Flush hashes the records that were added since the last time, and returns them.
func (s *Set) Flush(room *slab.Of[Chunk]) []Chunk {
	added := room.Make(2 * len(s.grown))[:0]
	for _, b := range s.grown {
		if b.ids.hasNew() {
			added = append(added, b.ids.flush(Chunk{Second: b.second}))
		}
		if b.marks.hasNew() {
			added = append(added, b.marks.flush(Chunk{Second: b.second, Kind: Marks}))
		}
		sum := b.ids.sum
		if b.marks.count() > 0 {
			sum = sig.DigestHashes("harborline/ids-and-marks/1", sum, b.marks.sum)
		}
		s.hashes.Set(b.second, sum)
	}
	clear(s.grown)
	s.grown = s.grown[:0]
	return added
}

// Root commits to all that has been flushed and is not forgotten.
func (s *Set) Root() sig.Hash { return s.hashes.Root() }

// Forget drops what expires in an earlier second than a time. All must have been flushed.
func (s *Set) Forget(now wire.Time) {
	s.oldest = SecondOf(now)
	if len(s.buckets) == 0 || s.buckets[0].second >= s.oldest {
		return
	}
	expired, _ := s.search(s.oldest)
	for _, b := range s.buckets[:expired] {
		s.ids -= b.ids.count()
		s.marks -= b.marks.count()
		s.hashes.Set(b.second, sig.Hash{})
	}
	s.buckets = slices.Delete(s.buckets, 0, expired)
	if s.ids == 0 {
		s.newest[IDs] = nil
	}
	if s.marks == 0 {
		s.newest[Marks], s.lanes = nil, nil
	}
}

// Chunks returns all records without copying them. Later changes of the set leave them as they are.
func (s *Set) Chunks() []Chunk {
	chunks := make([]Chunk, 0, len(s.buckets))
	for _, b := range s.buckets {
		chunks = b.ids.appendChunks(chunks, Chunk{Second: b.second})
		chunks = b.marks.appendChunks(chunks, Chunk{Second: b.second, Kind: Marks})
	}
	return chunks
}

// Restore rebuilds a set. The chunks of one second and kind must be in their order. They may be a liar's, so the Root has to be
// checked before the set is used.
func Restore(chunks []Chunk) (*Set, error) {
	s := New()
	for _, chunk := range chunks {
		if chunk.Kind == Marks && chunk.Second>>secondBits != 0 {
			return nil, errors.New("a lane's mark lasts past any time")
		}
		b := s.bucket(chunk.Second)
		if len(chunk.Records) == 0 || len(chunk.Records)%RecordBytes != 0 || int(chunk.Offset) != b.list(chunk.Kind).len() {
			return nil, errors.New("a chunk of remembered ids is missing, cut short or out of order")
		}
		for record := range slices.Chunk(chunk.Records, RecordBytes) {
			if chunk.Kind == Marks {
				lane := (*mark)(record).lane()
				s.addMark(b, mark(record), maphash.Bytes(s.seed, lane[:]))
			} else if !s.addID(b, record) {
				return nil, errors.New("an id is remembered twice")
			}
		}
	}
	s.Flush(nil)
	return s, nil
}

// Fork returns a set that goes on from this one, and looks up older records here. So it is valid only while this one gets
// nothing that the fork has not got before. Its Chunks lack those older records.
func (s *Set) Fork() (*Set, error) {
	fork := &Set{hashes: s.hashes.Clone(), oldest: s.oldest, ids: s.ids, marks: s.marks, parent: s, seed: s.seed}
	buckets := make([]bucket, len(s.buckets))
	for i, b := range s.buckets {
		buckets[i] = bucket{second: b.second, parent: b}
		if err := errors.Join(buckets[i].ids.inherit(&b.ids), buckets[i].marks.inherit(&b.marks)); err != nil {
			return nil, err
		}
		fork.buckets = append(fork.buckets, &buckets[i])
	}
	return fork, nil
}
