package state

import (
	"encoding/binary"
	"iter"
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
		seen := NewTable()
		for i := len(slots) - 1; i >= 0; i-- {
			for key, value := range slots[i].All() {
				count := seen.Len()
				if seen.Set(key, []byte{1}); seen.Len() > count && !yield(key, value) {
					return
				}
			}
		}
	}
}
