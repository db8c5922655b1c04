package dispersal

import (
	"bytes"
	"math/bits"
	"slices"

	"harborline.example/harborline/internal/protocol/wire"
)

// Rebuilt is what some shards show of a section.
type Rebuilt struct {
	// Settled says that the shards were enough to decide.
	Settled bool
	// Data is the section. It is nil in a settled section that is invalid, which counts as empty.
	Data []byte
	// Sound lists, unless there is Data, the distinct shards that match the root. Those of an invalid section
	// prove it so to anyone.
	Sound []wire.IndexedShard
	// Bare lists the positions, among the shards given, of those without proofs that may yet help to settle the section.
	Bare []int
	// Forged lists the positions, among the shards given, of those that were found not to match the root.
	Forged []int
}

// Rebuild decodes a section from shards that may be forged or repeated, and makes the recoding check.
func Rebuild(coding wire.Coding, ref wire.SectionRef, shards []wire.IndexedShard) Rebuilt {
	return rebuild(coding, ref, shards, func(codeword) {})
}

// RebuildShard is Rebuild for a storage node. It also returns what the node at an index should hold of a settled
// section: its shards, or the proof that the section is invalid.
func RebuildShard(
	coding wire.Coding, ref wire.SectionRef, shards []wire.IndexedShard, index uint8,
) (r Rebuilt, hold []wire.IndexedShard) {
	r = rebuild(coding, ref, shards, func(word codeword) { hold = word.kept(coding, index) })
	if r.Settled && r.Data == nil {
		hold = r.Sound
	}
	return r, hold
}

// rebuild first tries the shards unchecked: if the recoding check passes, their proofs have nothing to add.
func rebuild(coding wire.Coding, ref wire.SectionRef, shards []wire.IndexedShard, valid func(codeword)) (r Rebuilt) {
	if r.Data = decode(coding, ref, shards, valid); r.Data != nil {
		r.Settled = true
		return r
	}
	var taken wire.MemberSet
	for i, s := range shards {
		switch {
		case IsBare(coding, ref, s.Shard) && s.Index < coding.Shards && len(s.Data) == ShardBytes(coding, ref.Length):
			r.Bare = append(r.Bare, i)
		case !CheckShard(coding, ref, s.Index, s.Shard):
			r.Forged = append(r.Forged, i)
		case taken.Add(s.Index):
			r.Sound = append(r.Sound, s)
		}
	}
	if r.Settled = len(r.Sound) >= int(coding.Needed); r.Settled {
		r.Sound, r.Bare = r.Sound[:coding.Needed], nil
		r.Data = decode(coding, ref, r.Sound, valid)
	} else if r.Bare = slices.DeleteFunc(r.Bare, func(i int) bool { return !taken.Add(shards[i].Index) }); len(r.Bare) > 0 {
		r.tryBare(coding, ref, shards, valid)
	}
	if r.Data != nil {
		r.Settled, r.Sound, r.Bare = true, nil, nil
	}
	return r
}

// tryBare completes the sound shards with each choice of the bare ones. Only a choice that passes shows which of those are forged.
func (r *Rebuilt) tryBare(coding wire.Coding, ref wire.SectionRef, shards []wire.IndexedShard, valid func(codeword)) {
	chosen := slices.Clone(r.Sound)
	for choice := uint(1); choice < 1<<len(r.Bare) && r.Data == nil; choice++ {
		if len(r.Sound)+bits.OnesCount(choice) != int(coding.Needed) {
			continue
		}
		chosen = chosen[:len(r.Sound)]
		for rest := choice; rest != 0; rest &= rest - 1 {
			chosen = append(chosen, shards[r.Bare[bits.TrailingZeros(rest)]])
		}
		r.Data = decode(coding, ref, chosen, func(word codeword) {
			valid(word)
			for _, i := range r.Bare {
				if !bytes.Equal(shards[i].Data, word.shards[shards[i].Index]) {
					r.Forged = append(r.Forged, i)
				}
			}
		})
	}
}

// Guess returns the bytes that the first Needed distinct shards give, or nil if there are fewer. Nothing is checked, so only a hint may
// come of it. It uses the room of scratch if that is enough.
func Guess(scratch []byte, coding wire.Coding, length uint32, shards []wire.IndexedShard) []byte {
	size, needed := ShardBytes(coding, length), int(coding.Needed)
	known, count := make([][]byte, coding.Shards), 0
	for _, s := range shards {
		if count < needed && s.Index < coding.Shards && len(s.Data) == size && known[s.Index] == nil {
			known[s.Index] = s.Data
			count++
		}
	}
	if count < needed || size == 0 {
		return nil
	}
	padded := slices.Grow(scratch[:0], needed*size)[:needed*size]
	for i := range needed {
		room := padded[i*size:][:size:size]
		known[i] = room[:copy(room, known[i])] // an empty one is missing, and is decoded in place
	}
	must(encoder(coding).ReconstructData(known))
	return padded[:length]
}

// decode is Guess for bytes that pass the recoding check. It then lends valid their codeword.
func decode(coding wire.Coding, ref wire.SectionRef, shards []wire.IndexedShard, valid func(codeword)) []byte {
	section := slices.Clip(Guess(nil, coding, ref.Length, shards))
	if section == nil {
		return nil
	}
	c := coders.Get().(*coder)
	defer c.release()
	word := c.encode(coding, section, &c.spare)
	if word.tree.Root() != ref.Root {
		return nil
	}
	valid(word)
	return section
}
