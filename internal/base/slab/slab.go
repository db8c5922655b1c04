// Package slab cuts many small slices out of one allocation.
//
// Nothing is ever reused, so a slice is as safe to keep or to share as one from make. It keeps its whole chunk alive,
// though, so a slab is for things that go at about the same time.
package slab

import (
	"strings"
	"unsafe"
)

const (
	// Chunks double up to chunkBytes, so a slab that is hardly used costs no more than make.
	chunkBytes = 2 << 10
	// A slice of more than largeBytes is allocated by itself, so little of a chunk is left unused.
	largeBytes = chunkBytes / 4
)

// Of hands out slices of T. The zero value is ready, and a nil one allocates each slice by itself. It is not safe for
// concurrent use.
type Of[T any] struct {
	free  []T
	chunk int // the length of the last one
}

// Make returns n zero values with no spare capacity, or nil for none.
func (s *Of[T]) Make(n int) []T {
	var zero T
	size := max(int(unsafe.Sizeof(zero)), 1)
	switch {
	case n == 0:
		return nil
	case s == nil || n*size > largeBytes:
		return make([]T, n)
	case n > len(s.free):
		s.chunk = max(n, min(2*s.chunk, chunkBytes/size))
		s.free = make([]T, s.chunk)
	}
	made := s.free[:n:n]
	s.free = s.free[n:]
	return made
}

// Clone returns a copy of list, or nil if it is empty.
func (s *Of[T]) Clone(list []T) []T {
	if len(list)*int(unsafe.Sizeof(list[0])) > largeBytes {
		return append([]T(nil), list...)[:len(list):len(list)] // which need not clear the memory first
	}
	made := s.Make(len(list))
	copy(made, list)
	return made
}

// Strings hands out short strings. The zero value is ready, and it must not be copied once it is used.
type Strings struct{ chunk strings.Builder }

// Of returns text as a string.
func (s *Strings) Of(text []byte) string {
	if len(text) > s.chunk.Cap()-s.chunk.Len() {
		size := max(len(text), min(2*s.chunk.Cap(), chunkBytes))
		s.chunk.Reset()
		s.chunk.Grow(size)
	}
	start := s.chunk.Len()
	s.chunk.Write(text)
	return s.chunk.String()[start:]
}
