package state

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"iter"
	"math/bits"
)

// Changes lists keys with their new values, each preceded by its length as a varint. An empty value deletes, and
// a later change to a key overrides an earlier one.
type Changes []byte

// Add appends a change.
func (c Changes) Add(key, value []byte) Changes {
	c = append(binary.AppendUvarint(c, uint64(len(key))), key...)
	return append(binary.AppendUvarint(c, uint64(len(value))), value...)
}

// All yields the changes in order, up to the first that is malformed.
func (c Changes) All() iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for c := c; ; {
			key, value, rest, ok := c.next()
			if !ok || !yield(key, value) {
				return
			}
			c = rest
		}
	}
}

func (c Changes) next() (key, value []byte, rest Changes, ok bool) {
	if key, rest, ok = c.field(MaxKeyBytes); ok {
		value, rest, ok = rest.field(MaxValueBytes)
	}
	return key, value, rest, ok
}

func (c Changes) field(limit uint64) (field []byte, rest Changes, ok bool) {
	length, n := binary.Uvarint(c)
	if n <= 0 || length > min(limit, uint64(len(c)-n)) {
		return nil, nil, false
	}
	end := n + int(length)
	if length > 0 {
		field = c[n:end:end]
	}
	return field, c[end:], true
}

// Merge yields each key of several slots' changes once, with its last value. No list may give a key two values.
func Merge(slots []Changes) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		var count int
		for _, changes := range slots {
			count += changes.count()
		}
		seed, seen := maphash.MakeSeed(), make([]sighting, cellsFor(count))
		for i := len(slots) - 1; i >= 0; i-- {
			for c := slots[i]; ; {
				key, value, rest, ok := c.next()
				if !ok {
					break
				}
				s := sighting{uint32(maphash.Bytes(seed, key)), uint32(i), uint32(len(c))}
				if c = rest; s.first(seen, slots, key) && !yield(key, value) {
					return
				}
			}
		}
	}
}

// sighting is where Merge met a key: in which slot's changes, and how far from their end.
type sighting struct{ hash, slot, left uint32 }

// first adds a sighting to an open-addressed table, unless that has its key.
func (s sighting) first(seen []sighting, slots []Changes, key []byte) bool {
	at, mask := int(s.hash), len(seen)-1
	for ; seen[at&mask].left != 0; at++ {
		if other := seen[at&mask]; other.hash == s.hash {
			changes := slots[other.slot]
			if found, _, _, _ := changes[len(changes)-int(other.left):].next(); bytes.Equal(found, key) {
				return false
			}
		}
	}
	seen[at&mask] = s
	return true
}

func (c Changes) count() (count int) {
	for range c.All() {
		count++
	}
	return count
}

// cellsFor is the length of an open-addressed table for so many keys.
func cellsFor(count int) int { return 1 << bits.Len(uint(count*3/2)) }
