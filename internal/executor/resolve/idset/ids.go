package idset

import (
	"bytes"
	"hash/maphash"
	"math/bits"

	"harborline.example/harborline/internal/protocol/wire"
)

// Len counts the entries that are remembered: the ids, or the marks if those are more.
func (s *Set) Len() int { return max(s.ids, s.marks) }

// LenPast is Len for what expires in a later second than a time.
func (s *Set) LenPast(t wire.Time) int {
	var ids, marks int
	first, _ := s.search(SecondOf(t) + 1)
	for _, b := range s.buckets[first:] {
		ids, marks = ids+b.ids.count(), marks+b.marks.count()
	}
	return max(ids, marks)
}

// Has reports whether an id is used up. An id's header fixes its expiry.
func (s *Set) Has(id wire.ID, expiry wire.Time) bool {
	at, found := s.search(SecondOf(expiry))
	return found && s.buckets[at].has(s.seed, id[:RecordBytes])
}

func (b *bucket) has(seed maphash.Seed, id []byte) bool {
	return b != nil && ((b.idTable != nil && *b.idCell(seed, id) != 0) || b.parent.has(seed, id))
}

// Add uses an id up, and reports whether it is new.
func (s *Set) Add(id wire.ID, expiry wire.Time) bool {
	return s.addID(s.bucket(SecondOf(expiry)), id[:RecordBytes])
}

func (s *Set) addID(b *bucket, id []byte) bool {
	s.expect(b, IDs)
	if b.idTable == nil {
		b.indexIDs(s.seed, 0)
	}
	cell := b.idCell(s.seed, id)
	if *cell != 0 || b.parent.has(s.seed, id) {
		return false
	}
	s.append(b, &b.ids, id)
	s.ids++
	*cell = uint32(b.ids.len())
	if b.ids.len() > len(b.idTable)/4*3 {
		b.indexIDs(s.seed, b.ids.len())
	}
	return true
}

// indexIDs makes a new table, with room for so many ids.
func (b *bucket) indexIDs(seed maphash.Seed, room int) {
	b.idTable = make([]uint32, 1<<bits.Len(uint(max(room, 8)*4/3)))
	for i := range b.ids.len() {
		*b.idCell(seed, b.ids.at(i)) = uint32(i + 1)
	}
}

// idCell is where the table has an id, or the empty cell where it would go.
func (b *bucket) idCell(seed maphash.Seed, id []byte) *uint32 {
	for i := maphash.Bytes(seed, id); ; i++ {
		if cell := &b.idTable[i&uint64(len(b.idTable)-1)]; *cell == 0 || bytes.Equal(b.ids.at(int(*cell-1)), id) {
			return cell
		}
	}
}

// MaxPrefetch is how many ids or lanes can be prefetched at once.
const MaxPrefetch = 16

// PrefetchIDs has the processor wait for the memory of several ids at once, and not for each in turn. It helps for those that
// expire in the same second as expiry. It returns a sum of what it read, or the compiler would drop the reads.
//
//go:noinline
func (s *Set) PrefetchIDs(ids []*wire.ID, expiry wire.Time) (read byte) {
	at, found := s.search(SecondOf(expiry))
	if !found || s.buckets[at].idTable == nil {
		return 0
	}
	b := s.buckets[at]
	var homes [MaxPrefetch]uint64
	for i, id := range ids {
		homes[i] = maphash.Bytes(s.seed, id[:RecordBytes]) & uint64(len(b.idTable)-1)
	}
	for _, home := range homes[:len(ids)] {
		if other := b.idTable[home]; other != 0 {
			read += b.ids.at(int(other - 1))[0]
		}
	}
	return read
}
