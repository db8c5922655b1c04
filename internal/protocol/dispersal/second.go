package dispersal

import "harborline.example/harborline/internal/protocol/wire"

// In a group of 3f + 1, a certificate with f liars has just the honest signers that rebuild its batch, so one more lost disk would
// lose it. In the small groups of that kind each node therefore keeps a second shard, which is the next node's. Any f
// nodes then have the f + 1 that are needed.

// Kept is how many shards of a section each node keeps. Earlier releases always kept one.
func Kept(coding wire.Coding) int {
	if coding.Shards == 4 || coding.Shards == 7 {
		return 2
	}
	return 1
}

// KeptIndex is the index of a node's first or second shard.
func KeptIndex(coding wire.Coding, node uint8, nth int) uint8 {
	return uint8((int(node) + nth) % int(coding.Shards))
}

// AppendHeld appends a node's shards of a section, without their proofs. data gives the one at an index of that node's Store.
func AppendHeld(shards []wire.IndexedShard, h *wire.BatchHeader, section int, node uint8, data func(int) []byte) []wire.IndexedShard {
	for nth := range Kept(h.Coding) {
		shards = append(shards, wire.IndexedShard{Index: KeptIndex(h.Coding, node, nth), Shard: wire.Shard{Data: data(nth*len(h.Sections) + section)}})
	}
	return shards
}
