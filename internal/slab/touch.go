package slab

import "unsafe"

const lineBytes = 64

// Touch reads each cache line of a list. Go has no prefetch, but the processor waits for many reads at once if nothing depends on them.
// The caller must return the sum of the results from a function that is not inlined, or the compiler would drop the reads.
func Touch[T any](list []T) (read byte) {
	size := len(list) * int(unsafe.Sizeof(list[0]))
	if size == 0 {
		return 0
	}
	bytes := unsafe.Slice((*byte)(unsafe.Pointer(&list[0])), size)
	for i := 0; i < size; i += lineBytes {
		read += bytes[i]
	}
	return read + bytes[size-1]
}

// TouchOne is Touch for a single value.
func TouchOne[T any](value *T) byte { return Touch(unsafe.Slice(value, 1)) }
