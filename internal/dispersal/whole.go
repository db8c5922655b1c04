package dispersal

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
)

// The proofs of a small section's shards are larger than the section, and only an invalid section needs them. So a small one may go to
// storage whole. Each node then codes it, sees that it is valid, and keeps a bare shard: one without a proof.

const (
	maxWholeBytes = 4 << 10
	// Coding a section at every node costs far more than checking proofs does. So sections go whole only while the proofs and the framing
	// of a batch's shards come to more than overheadPercent of its bytes. Storage frames each shard with about framingBytes.
	overheadPercent, framingBytes = 40, 13
)

// MayBeBare reports whether readers take a valid section's shards without proofs. They may have to try every choice of those.
func MayBeBare(coding wire.Coding, length uint32) bool {
	return length <= maxWholeBytes && coding.Needed > 1 && coding.Shards <= maxCachedShards
}

// IsBare reports whether a shard lacks its proof, and may.
func IsBare(coding wire.Coding, ref wire.SectionRef, shard wire.Shard) bool {
	return len(shard.Proof) == 0 && MayBeBare(coding, ref.Length)
}

// SendSmallWhole follows Seal, and puts the smallest sections in the place of their shards.
func SendSmallWhole(sections []Section, stores []wire.Store) {
	if len(sections) == 0 {
		return
	}
	header, proofBytes := &stores[0].Header, 0
	for node := range stores {
		proofBytes += len(stores[node].Shards[0].Proof) * len(sig.Hash{})
	}
	excess := len(sections)*(proofBytes+len(stores)*framingBytes) - int(header.Length())*overheadPercent/100
	if excess <= 0 {
		return
	}
	bySize := make([]int, len(sections))
	for i := range bySize {
		bySize[i] = i
	}
	slices.SortFunc(bySize, func(a, b int) int { return cmp.Compare(len(sections[a].Data), len(sections[b].Data)) })
	for _, i := range bySize {
		if excess <= 0 || !MayBeBare(header.Coding, header.Sections[i].Length) {
			return
		}
		for node := range stores {
			stores[node].Shards[i] = wire.Shard{Data: sections[i].Data}
		}
		excess -= proofBytes
	}
}

// CheckStore holds a Store for the storage node at an index to its header, and the header to the registry. It returns the node's
// shard of each section.
func CheckStore(n *wire.Network, index uint8, store *wire.Store) ([]wire.IndexedShard, error) {
	if err := store.Header.Check(n); err != nil {
		return nil, err
	}
	if len(store.Shards) != len(store.Header.Sections) {
		return nil, errors.New("the batch needs one shard for each section")
	}
	own := make([]wire.IndexedShard, len(store.Shards))
	for i, ref := range store.Header.Sections {
		var sound bool
		if own[i], sound = OwnShard(store.Header.Coding, ref, index, store.Shards[i]); !sound {
			return nil, fmt.Errorf("the shard for chain %d is not the one that the header commits to", ref.Chain)
		}
	}
	return own, nil
}

// OwnShard checks what a Store has of one section, and returns what the node at an index keeps.
func OwnShard(coding wire.Coding, ref wire.SectionRef, index uint8, sent wire.Shard) (_ wire.IndexedShard, sound bool) {
	own := wire.IndexedShard{Index: index, Shard: sent}
	if !IsBare(coding, ref, sent) {
		return own, CheckShard(coding, ref, index, sent)
	}
	if len(sent.Data) != int(ref.Length) || ref.Length == 0 || index >= coding.Shards {
		return own, false
	}
	c := coders.Get().(*coder)
	defer c.release()
	word := c.encode(coding, sent.Data, &c.spare)
	own.Data = slices.Clone(word.shards[index])
	return own, word.tree.Root() == ref.Root
}
