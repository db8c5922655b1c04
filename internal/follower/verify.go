package follower

import "harborline.example/harborline/internal/wire"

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

func (f *Follower) provesItself(p *wire.ProvenSlice) bool {
	return (!f.opts.Signed && f.vouched(p) && p.InHeader()) || p.Verify(f.cfg.Network) == nil
}

// vouched reports whether a quorum's MACs show that they voted to finalize the slice's very block.
func (f *Follower) vouched(p *wire.ProvenSlice) bool {
	sequencers, err := f.cfg.Network.SequencersOf(&p.Header)
	if err != nil || len(p.MACs) < sequencers.Quorum {
		return false
	}
	digest := wire.Ballot{Kind: wire.Finalize, View: p.Header.View, Block: p.Header.Hash()}.Digest(f.cfg.Network)
	valid, last := 0, -1
	for _, v := range p.MACs {
		if i := int(v.Index); i > last && i < sequencers.Size() &&
			f.pairs.Verify(sequencers.Members[i].Key, &digest, v.MAC) {
			valid, last = valid+1, i
		}
	}
	return valid >= sequencers.Quorum
}
