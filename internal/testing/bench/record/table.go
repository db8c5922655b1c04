package record

import "sync/atomic"

const (
	chunkRows = 1 << 16
	maxChunks = 1 << 16 // so that every row has a 32-bit number
)

// Table is a list that many goroutines extend at once. Rows never move, so growing copies nothing.
type Table[T any] struct {
	rows   atomic.Uint32
	chunks [maxChunks]atomic.Pointer[[chunkRows]T]
}

// Span is a run of rows in a Table.
type Span struct{ First, Count uint32 }

// Add appends rows.
func (t *Table[T]) Add(rows ...T) Span {
	count := uint32(len(rows))
	span := Span{First: t.rows.Add(count) - count, Count: count}
	for i, row := range rows {
		at := span.First + uint32(i)
		if chunk := &t.chunks[at/chunkRows]; chunk.Load() == nil {
			chunk.CompareAndSwap(nil, new([chunkRows]T))
		}
		*t.At(at) = row
	}
	return span
}

// At returns a row that Add has returned.
func (t *Table[T]) At(i uint32) *T { return &t.chunks[i/chunkRows].Load()[i%chunkRows] }

// In iterates over a span.
func (t *Table[T]) In(span Span) func(yield func(*T) bool) {
	return func(yield func(*T) bool) {
		for i := range span.Count {
			if !yield(t.At(span.First + i)) {
				return
			}
		}
	}
}

// All iterates over every row. No Add may run meanwhile.
func (t *Table[T]) All() func(yield func(*T) bool) { return t.In(Span{Count: t.rows.Load()}) }
