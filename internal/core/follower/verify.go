package follower

import (
	"slices"

	"harborline.example/harborline/internal/protocol/wire"
)

// proven reports whether a slice is its topic's in a final block.
func (f *Follower) proven(p *wire.ProvenSlice) bool {
	commons := f.cfg.Commons
	if commons == nil {
		return f.provesItself(p)
	}
	block := p.Header.Hash()
	if commons.Proven(p.Header.Slot, block) {
		return p.InHeader()
	} else if !f.provesItself(p) {
		return false
	}
	commons.NoteProven(p.Header.Slot, block)
	return true
}

// suffices reports whether a slice has all that this node needs. A proof cannot show that a brief has come without some sections.
func (f *Follower) suffices(p *wire.ProvenSlice) bool {
	if f.cfg.Self.Role != wire.RoleStorage {
		return true
	}
	group, _ := f.cfg.Network.Position(f.cfg.Self.Index)
	return wire.HasSectionsOf(p, group)
}

// verified is the last finalization that has held. The slots of a train share theirs.
type verified struct {
	ballot wire.Ballot
	votes  []wire.Endorsement
}

func (f *Follower) provesItself(p *wire.ProvenSlice) bool {
	sequencers, err := f.cfg.Network.SequencersOf(&p.Header)
	ballot, linked := finalizes(p)
	linked = linked && err == nil // a finalization that held for an ancestor may reach into a lost log, or past its signers' epoch
	// The votes must be the same too, since they may be passed on.
	known := linked && ballot == f.verified.ballot && slices.Equal(p.Finality.Votes, f.verified.votes)
	if (known || (linked && !f.opts.Signed && (f.gathered.final[ballot.Block] || f.vouched(p, sequencers, ballot)))) && p.InHeader() {
		f.verified = verified{ballot, p.Finality.Votes}
		return true
	} else if p.Verify(f.cfg.Network) != nil {
		return false
	}
	// A block that an era's record names needs no votes, so what came with it proves nothing of another.
	if linked && p.Header.Slot > f.cfg.Network.EraBegan() {
		f.verified = verified{ballot, p.Finality.Votes}
	}
	return true
}

// finalizes returns the ballot that would make a slice's block final, and whether its descendants lead there.
func finalizes(p *wire.ProvenSlice) (_ wire.Ballot, linked bool) {
	b := wire.Ballot{Kind: wire.Finalize, View: p.Header.View, Block: p.Header.Hash()}
	for i := range p.Finality.Descendants {
		child := &p.Finality.Descendants[i]
		if child.Parent != b.Block || child.View.Epoch() != b.View.Epoch() {
			return b, false
		}
		b.View, b.Block = child.View, child.Hash()
	}
	return b, p.Header.Slot != 0 // a filler is never a slot
}

// vouched reports whether a quorum's MACs show that they have cast a ballot.
func (f *Follower) vouched(p *wire.ProvenSlice, sequencers *wire.Committee, ballot wire.Ballot) bool {
	if len(p.MACs) < sequencers.Quorum {
		return false
	}
	digest := ballot.Digest(f.cfg.Network)
	valid, last := 0, -1
	for _, v := range p.MACs {
		if i := int(v.Index); i > last && i < sequencers.Size() &&
			f.pairs.Verify(sequencers.Members[i].Key, &digest, v.MAC) {
			valid, last = valid+1, i
		}
	}
	return valid >= sequencers.Quorum
}
