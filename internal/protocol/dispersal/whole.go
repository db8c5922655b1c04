package dispersal

import (
	"cmp"
	"fmt"
	"slices"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// The proofs of a small section's shards are larger than the section, and only an invalid section needs them. So a small one may go to
// storage whole. Each node then codes it, sees that it is valid, and keeps a bare shard: one without a proof. Two shards
// are never bare, since a reader takes such a one only from the node that it was made for.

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
			shards := stores[node].Shards
			if shards[i] = (wire.Shard{Data: sections[i].Data}); len(shards) > len(sections) {
				shards[len(sections)+i] = wire.Shard{}
			}
		}
		excess -= proofBytes
	}
}

// CheckStore holds a Store for the storage node at an index to its header, and the header to the registry. It returns what the node
// keeps of each section, one after the other.
func CheckStore(n *wire.Network, index uint8, store *wire.Store) (own []wire.IndexedShard, _ error) {
	if err := store.Header.Check(n); err != nil {
		return nil, err
	}
	own = make([]wire.IndexedShard, 0, len(store.Shards))
	for i, ref := range store.Header.Sections {
		var sound bool
		if own, sound = AppendOwn(own, store, i, index); !sound {
			return nil, fmt.Errorf("the shards for chain %d are not those that the header commits to", ref.Chain)
		}
	}
	return own, nil
}

// AppendOwn checks what a Store has of one section, and appends what the node at an index keeps.
func AppendOwn(own []wire.IndexedShard, store *wire.Store, section int, index uint8) (_ []wire.IndexedShard, sound bool) {
	coding, refs := store.Header.Coding, store.Header.Sections
	if len(store.Shards) != Kept(coding)*len(refs) || index >= coding.Shards {
		return nil, false
	}
	ref := refs[section]
	if sent := store.Shards[section]; IsBare(coding, ref, sent) {
		return appendCoded(own, coding, ref, index, sent.Data)
	}
	for nth := range Kept(coding) {
		shard := wire.IndexedShard{Index: KeptIndex(coding, index, nth), Shard: store.Shards[nth*len(refs)+section]}
		if own = append(own, shard); !CheckShard(coding, ref, shard.Index, shard.Shard) {
			return nil, false
		}
	}
	return own, true
}

// appendCoded is AppendOwn for a section that has come whole.
func appendCoded(own []wire.IndexedShard, coding wire.Coding, ref wire.SectionRef, index uint8, section []byte) (_ []wire.IndexedShard, sound bool) {
	if len(section) != int(ref.Length) || ref.Length == 0 {
		return nil, false
	}
	c := coders.Get().(*coder)
	defer c.release()
	word := c.encode(coding, section, &c.spare)
	if Kept(coding) > 1 {
		own = append(own, word.kept(coding, index)...)
	} else {
		own = append(own, wire.IndexedShard{Index: index, Shard: wire.Shard{Data: slices.Clone(word.shards[index])}})
	}
	return own, word.tree.Root() == ref.Root
}
