package ledger

import (
	"errors"

	"harborline.example/harborline/internal/protocol/wire"
)

// A batch that was proposed on a hint gets its signers in a later block. No rule demands that, since a crash of all sequencers may
// take the certificate with it. The rules keep no list of such batches either: a list is true if its signatures hold.

// ErrSignerList is a block's fault.
var ErrSignerList = errors.New("the list of signers is not of a recent slot and a storage group of it")

// AddSignerList does not make the block any less Empty.
func (d *Draft) AddSignerList(l wire.SignerList) error {
	if l.Slot == 0 || l.Slot >= d.next.Slot || l.Slot+d.n.Params.BatchLife < d.next.Slot || !d.n.RulesAt(l.Slot).Since6() ||
		(l.Group > 0 && l.Group >= d.n.After(l.Slot-1).GroupCount()) {
		return ErrSignerList
	}
	if len(d.body.Batches)+len(d.body.SignerLists) >= wire.MaxBlockBatches {
		return ErrFull
	}
	d.body.SignerLists = append(d.body.SignerLists, l)
	return nil
}
