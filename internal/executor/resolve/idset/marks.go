package idset

import (
	"crypto/sha256"
	"encoding/binary"
	"hash/maphash"
	"iter"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// Lane names one lane of one signer, in 95 bits. Whoever matched another's lane could only make its calls abort.
type Lane [laneBytes]byte

const laneBytes = 12

// LaneOf hashes so few bytes that they fit one block of SHA-256.
func LaneOf(signer sig.PublicKey, lane uint64) Lane {
	const tag = "harborline/l/1\x00"
	text := append(make([]byte, 0, len(tag)+len(signer)+8), tag...)
	sum := sha256.Sum256(binary.BigEndian.AppendUint64(append(text, signer[:]...), lane))
	sum[0] &^= farBit
	return Lane(sum[:])
}

// mark is the record of a number that was placed in a lane. It is near if it lasts for wire.ShortLife, and far if its entry
// expires later. A lane's marks of one sort never go into an earlier second than the last one did. So the newest is both the
// highest and the last to be forgotten, and only the newest near one and the newest far one have to be found.
type mark [RecordBytes]byte

const farBit = 1 // of the first byte

func markOf(lane Lane, number uint32, far bool) (m mark) {
	binary.BigEndian.PutUint32(m[copy(m[:], lane[:]):], number)
	if far {
		m[0] |= farBit
	}
	return m
}

// replaces reports whether two marks are of one lane and sort.
func (m *mark) replaces(other *mark) bool { return Lane(m[:]) == Lane(other[:]) }

func (m *mark) number() uint32 { return binary.BigEndian.Uint32(m[laneBytes:]) }

func (m *mark) lane() Lane {
	lane := Lane(m[:])
	lane[0] &^= farBit
	return lane
}

// Advance places a number in a lane at the time now, unless the lane has a higher mark. It reports whether it did. The number
// then keeps lower ones out until the expiry, and at least for wire.ShortLife.
func (s *Set) Advance(lane Lane, number uint32, now, expiry wire.Time) bool {
	second := SecondOf(now.Add(wire.ShortLife))
	next, hash := markOf(lane, number, SecondOf(expiry) > second), maphash.Bytes(s.seed, lane[:])
	second = max(second, SecondOf(expiry))
	for set := s; set != nil; set = set.parent {
		for cell, earlier := range set.marksLike(hash, s.oldest) {
			if earlier.lane() == lane && earlier.number() > number {
				return false
			}
			if next.replaces(earlier) {
				second = max(second, cell.second())
			}
		}
	}
	s.addMark(s.bucket(second), next, hash)
	return true
}

// HasLane reports whether a lane has any mark.
func (s *Set) HasLane(lane Lane) bool {
	hash := maphash.Bytes(s.seed, lane[:])
	for set := s; set != nil; set = set.parent {
		for _, mark := range set.marksLike(hash, s.oldest) {
			if mark.lane() == lane {
				return true
			}
		}
	}
	return false
}

// addMark appends a mark, and indexes it unless a later second has one of its lane and sort.
func (s *Set) addMark(b *bucket, m mark, hash uint64) {
	s.expect(b, Marks)
	added := cellOf(hash, b.second, b.marks.len())
	s.append(b, &b.marks, m[:])
	s.marks++
	for cell, other := range s.marksLike(hash, s.oldest) {
		if m.replaces(other) {
			if cell.second() <= b.second {
				*cell = added
			}
			return
		}
	}
	if s.lanes == nil {
		s.lanes = new(laneIndex)
	}
	s.lanes.shard(hash).insert(added, s.oldest)
}

// marksLike yields the indexed marks whose lane may have a hash, from a second on. It leaves out those of a fork's parent.
func (s *Set) marksLike(hash, oldest uint64) iter.Seq2[*laneCell, *mark] {
	return func(yield func(*laneCell, *mark) bool) {
		if s.lanes == nil || s.lanes.shard(hash).used == 0 {
			return
		}
		shard, tag := s.lanes.shard(hash), tagOf(hash)
		for i := shard.home(tag); !shard.cells[i].isEmpty(); i = shard.next(i) {
			cell := &shard.cells[i]
			if cell.tag() != tag || cell.second() < oldest {
				continue
			}
			at, _ := s.search(cell.second())
			if !yield(cell, (*mark)(s.buckets[at].marks.at(cell.index()))) {
				return
			}
		}
	}
}

// PrefetchLanes is PrefetchIDs for lanes.
//
//go:noinline
func (s *Set) PrefetchLanes(lanes []Lane) (read uint32) {
	if s.lanes == nil {
		return 0
	}
	var hashes [MaxPrefetch]uint64
	for i := range lanes {
		hashes[i] = maphash.Bytes(s.seed, lanes[i][:])
	}
	for _, hash := range hashes[:len(lanes)] {
		if shard := s.lanes.shard(hash); shard.used > 0 {
			const cellsPerLine = 5 // of the cache; a search often goes on into the next
			home := shard.home(tagOf(hash))
			read += shard.cells[home].tag() + shard.cells[min(home+cellsPerLine, len(shard.cells)-1)].tag()
		}
	}
	var marks [MaxPrefetch]*mark
	for i, hash := range hashes[:len(lanes)] {
		for _, m := range s.marksLike(hash, s.oldest) {
			marks[i] = m
		}
	}
	for _, m := range marks {
		if m != nil {
			read += m.number()
		}
	}
	return read
}
