package ledger

import "harborline.example/harborline/internal/parallel"

const (
	// pieceBytes of a block are worth another thread: hashing their slices takes some 200 µs.
	pieceBytes = 16 << 10
	// A block of largeBlockBytes or more asks for largeBlockProcs. The collector then also has one of its own.
	largeBlockBytes, largeBlockProcs = 64 << 10, 4
)

// Spread does so many independent items of the work on a block, and those of a large one on several processors. The first
// items start first, so they should be the longest.
func Spread(blockBytes, items int, do func(item int)) {
	if blockBytes >= largeBlockBytes {
		parallel.Demand(largeBlockProcs)
	}
	pieces := min(1+blockBytes/pieceBytes, items)
	parallel.For(pieces, func(piece int) {
		for i := piece; i < items; i += pieces {
			do(i)
		}
	})
}
