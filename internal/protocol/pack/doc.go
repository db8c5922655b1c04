// Package pack codes a range of the log again, for keeping. It has the format and its checks.
// Package storage/packing has the protocol around it.
//
// A pack has one stream of records for the blocks, and one for each chain's sections. Streams are cut into frames, each of which
// is compressed by itself. The body is the frames in the order in which they filled, and then their index:
//
//	body:   | frame | frame |  ...  | frame | index |
//	row 0:  | chunk 0 | ... | chunk Needed-1 |  and parity chunks up to Shards-1
//	row 1:  the body's next Needed chunks, and so on. Only the last row has shorter chunks, and pads them with zeros.
//
// Stripe i is chunk i of every row. Each stripe has a Merkle tree over its chunks, and the pack's root is that of a tree over
// the stripes' roots. So whoever has a wire.Pack from the log can check any chunk alone, whoever stored it: see CheckChunk.
//
// Nobody has to compress alike. One node builds a pack, and others verify it, which only decompresses. A pack that passes is a
// codeword, and has exactly the log's blocks and sections. Honest nodes give receipts only for a pack that more nodes have
// verified than may lie, so any Needed stripes of a certified pack give every reader the ordered bytes.
//
// A seat that joins later keeps one more parity stripe, which the root does not cover: see added.go.
//
// Nothing here has a clock, socket or goroutine. A Builder or a Verifier serves one caller at a time.
package pack

import "errors"

var (
	// ErrFalseChunk says that a chunk is not the one that the pack's root commits to. Its holder is at fault.
	ErrFalseChunk = errors.New("the chunk does not match the pack's root")
	// ErrUnsound says that the root commits to something other than the log's history. The builder is at fault.
	ErrUnsound = errors.New("the pack is unsound")
	// ErrNotInPack says that the pack has no such block or section.
	ErrNotInPack = errors.New("not in the pack")
)
