package follower

import (
	"errors"

	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
)

// ErrSecondLog stops a node that has the proofs of two logs, since it would join the state of one to the other.
var ErrSecondLog = errors.New("the sequencers have finalized a slot that contradicts an earlier one, so most of them " +
	"run on empty or old disks; start them on their own disks, and then this node")

// contradicts reports whether a header cannot be of the same log as the last one delivered.
func (f *Follower) contradicts(h *wire.BlockHeader) bool {
	return f.headHash != sig.Hash{} &&
		((h.Slot == f.head && h.Hash() != f.headHash) || (h.Slot == f.head+1 && h.Parent != f.headHash))
}

// proven reports whether a slice is its topic's in a final block.
func (f *Follower) proven(p *wire.ProvenSlice) bool {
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
