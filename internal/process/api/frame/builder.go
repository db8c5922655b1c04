package frame

import (
	"cmp"
	"slices"

	"harborline.example/harborline/internal/base/merkle"
	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

// Builder makes a Reply that says once what its submissions share. The zero value is ready.
type Builder struct {
	Reply

	groups  map[*wire.SignedAttestation]uint32
	timings map[Timing]uint32
	words   []outcomeRef
}

// outcomeRef is an outcome of one of the endings.
type outcomeRef struct {
	group  uint32
	ending int
	proven *wire.ProvenOutcome
	leg    int // its position in the ending's Outcomes
}

// Save adds a saved submission.
func (b *Builder) Save(tag uint64, place wire.Place) {
	if len(b.Saved) == 0 || b.Saved[len(b.Saved)-1].Place != place {
		b.Saved = append(b.Saved, Saved{Place: place})
	}
	last := &b.Saved[len(b.Saved)-1]
	last.Tags = append(last.Tags, tag)
}

// Refuse adds a refused request.
func (b *Builder) Refuse(tag uint64, r *refusal.Error) {
	// Refusals of a few kinds may alternate, as when two chains are overloaded.
	const lookBack = 8
	for i := len(b.Refused) - 1; i >= max(len(b.Refused)-lookBack, 0); i-- {
		if same := &b.Refused[i]; same.Refusal == Refusal(*r) {
			same.Tags = append(same.Tags, tag)
			return
		}
	}
	b.Refused = append(b.Refused, Refused{Refusal(*r), []uint64{tag}})
}

// Conclude adds an ending with no outcomes yet, and returns it for its other words.
func (b *Builder) Conclude(tag uint64, t Timing) *Ending {
	if b.timings == nil {
		b.timings, b.groups = map[Timing]uint32{}, map[*wire.SignedAttestation]uint32{}
	}
	at, known := b.timings[t]
	if !known {
		at = uint32(len(b.Timings))
		b.timings[t], b.Timings = at, append(b.Timings, t)
	}
	b.Endings = append(b.Endings, Ending{Tag: tag, Timing: at})
	return &b.Endings[len(b.Endings)-1]
}

// Prove adds an outcome to the last ending. Its proof must be sound, and it must not change before Finish.
func (b *Builder) Prove(a *wire.SignedAttestation, p *wire.ProvenOutcome) {
	group, known := b.groups[a]
	if !known {
		group = uint32(len(b.Groups))
		b.groups[a], b.Groups = group, append(b.Groups, proof.Group{Attestation: *a})
	}
	w := outcomeRef{group: group, ending: len(b.Endings) - 1, proven: p}
	if len(b.words) > 0 && b.words[len(b.words)-1].ending == w.ending {
		w.leg = b.words[len(b.words)-1].leg + 1
	}
	b.words = append(b.words, w)
}

// Finish fills the groups, and returns the reply. It is valid until Reset.
func (b *Builder) Finish() *Reply {
	refs := make([]OutcomeRef, len(b.words))
	for i, w := range b.words {
		b.Endings[w.ending].Outcomes = refs[i-w.leg : i+1]
	}
	slices.SortFunc(b.words, func(x, y outcomeRef) int {
		return cmp.Or(cmp.Compare(x.group, y.group), cmp.Compare(x.proven.Index, y.proven.Index))
	})
	outcomes, paths := make([]proof.Indexed, 0, len(b.words)), make([]merkle.Path, 0, len(b.words))
	for i, w := range b.words {
		if len(paths) == 0 || paths[len(paths)-1].Index != w.proven.Index { // two tags may have the same submission
			outcomes = append(outcomes, proof.Indexed{Index: w.proven.Index, Outcome: w.proven.Outcome})
			paths = append(paths, merkle.Path{Index: w.proven.Index, Proof: w.proven.Proof})
		}
		b.Endings[w.ending].Outcomes[w.leg] = OutcomeRef{w.group, uint32(len(paths) - 1)}
		if i+1 == len(b.words) || b.words[i+1].group != w.group {
			g := &b.Groups[w.group]
			g.Outcomes, g.Proof = outcomes, merkle.Merge(paths, g.Attestation.Statement.Count)
			outcomes, paths = outcomes[len(outcomes):], paths[:0]
		}
	}
	return &b.Reply
}

// Reset empties the builder, and keeps some of its memory.
func (b *Builder) Reset() {
	clear(b.groups)
	clear(b.timings)
	clear(b.words)
	clear(b.Groups)
	clear(b.Endings)
	b.words = b.words[:0]
	b.Reply = Reply{Groups: b.Groups[:0], Timings: b.Timings[:0], Endings: b.Endings[:0]}
}
