package wire

import (
	"errors"
	"fmt"
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
)

// Checkpoint is an owner's change that has every executor of a chain go on from one state, whatever it has computed
// itself. One of the chain's executors signs it too, which shows that the state exists.
//
// The executors run the later slots again, and stop unless they reach every verdict that the log has of the chain. So no
// checkpoint without Forfeit can contradict what other chains have committed on this one's word.
type Checkpoint struct {
	Chain ChainID `json:"chain"`
	// Slot is the last that the state has run. Slot 0 stands for the chain's genesis, which has no root and no file.
	Slot Slot     `json:"slot"`
	Root sig.Hash `json:"root"`
	// File is the SHA-256 of the file that holds the state, and Bytes is its length.
	File  sig.Hash `json:"file_sha256"`
	Bytes uint64   `json:"file_bytes"`
	// NewResults lets the calls between Slot and this change have other results than they had, as long as the verdicts stay.
	// The batches among them that were given up count as empty.
	NewResults bool `json:"new_results"`
	// Forfeit goes with NewResults, and frees the chain from its verdicts too. A bundle that has committed then runs if it still
	// can, and otherwise stands on its other chains alone. So the admins must sign too.
	Forfeit bool `json:"forfeit"`
}

// admittedCheckpoint is a link in the list of a chain's checkpoints, the newest first.
type admittedCheckpoint struct {
	*Checkpoint
	admitted Slot
	before   *admittedCheckpoint
}

func (n *Network) allowsCheckpoint(s *SignedChange, slot Slot) error {
	r, c := n.roster.Load(), s.Change.Checkpoint
	old := r.chain(c.Chain)
	var err error
	switch {
	case old == nil:
		err = fmt.Errorf("there is no chain %d", c.Chain)
	case c.Slot >= slot:
		err = fmt.Errorf("a checkpoint must be of a slot before %d", slot)
	case (c.Slot == 0) != (c.Bytes == 0):
		err = errors.New("a checkpoint has a file, unless it is the genesis")
	case c.Forfeit && !c.NewResults:
		err = errors.New("a chain can forfeit legs only with new results")
	default:
		err = r.checkRoom(old, &s.Change)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrChange, err)
	}
	if !slices.ContainsFunc(old.Executors, func(m Member) bool { return s.approvedBy(m.Key) }) {
		return fmt.Errorf("%w: that of an executor of %s which has the checkpoint", ErrApproval, old.Name)
	}
	if c.Forfeit {
		if err := n.checkAdmins(s, "a checkpoint that may forfeit legs"); err != nil {
			return err
		}
	}
	return n.checkApprovals(old, &old.Chain, s)
}

// NewResultsThrough returns 0 unless a slot may have new results. Otherwise it returns the last slot in which the chain's
// admitted reports bind it only to their verdicts.
func (n *Network) NewResultsThrough(chain ChainID, slot Slot) Slot {
	for c := n.roster.Load().chains[chain-1].checkpoints; c != nil && c.admitted >= slot; c = c.before {
		if c.NewResults && slot > c.Slot {
			return c.admitted
		}
	}
	return 0
}

// Forfeit returns the slot that admitted the chain's newest checkpoint with Forfeit which can bear on a slot, or 0.
func (n *Network) Forfeit(chain ChainID, slot Slot) Slot {
	for c := n.roster.Load().chains[chain-1].checkpoints; c != nil && c.admitted+n.Params.Deadline >= slot; c = c.before {
		if c.Forfeit && slot > c.Slot {
			return c.admitted
		}
	}
	return 0
}

// Code implements codec.Value.
func (p *Checkpoint) Code(c *codec.Coder) {
	codec.Uint(c, &p.Chain)
	codec.Uint(c, &p.Slot)
	p.Root.Code(c)
	p.File.Code(c)
	codec.Uint(c, &p.Bytes)
	c.Bool(&p.NewResults)
	c.Bool(&p.Forfeit)
}
