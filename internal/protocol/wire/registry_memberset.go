package wire

import (
	"iter"
	"math/bits"

	"harborline.example/harborline/internal/base/codec"
)

// MemberSet is a set of a committee's members, by index. The zero value is empty.
type MemberSet [(MaxMembers + 63) / 64]uint64

// Has reports whether a member is in the set.
func (s *MemberSet) Has(index uint8) bool { return s[index/64]&(1<<(index%64)) != 0 }

// Add reports whether the member is new.
func (s *MemberSet) Add(index uint8) bool {
	had := s.Has(index)
	s[index/64] |= 1 << (index % 64)
	return !had
}

// Remove takes a member out.
func (s *MemberSet) Remove(index uint8) { s[index/64] &^= 1 << (index % 64) }

// Count is the number of members.
func (s *MemberSet) Count() (n int) {
	for _, word := range s {
		n += bits.OnesCount64(word)
	}
	return n
}

// All lists the members in order.
func (s MemberSet) All() iter.Seq[uint8] {
	return func(yield func(uint8) bool) {
		for i, word := range s {
			for ; word != 0; word &= word - 1 {
				if !yield(uint8(64*i + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

// Code implements codec.Value.
func (s *MemberSet) Code(c *codec.Coder) {
	for i := range s {
		codec.Uint(c, &s[i])
	}
}
