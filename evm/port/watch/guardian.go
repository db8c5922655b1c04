package watch

import (
	"context"
	"crypto/ecdsa"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"harborline.example/harborline/evm/port/ethereum"
)

// Guard vetoes each proposed statement that is not the one which it has computed. It needs nothing of Harborline for that: a
// statement that it still cannot compute after half of the delay is vetoed too, which only costs time.
func (p *Port) Guard(ctx context.Context, key *ecdsa.PrivateKey) error {
	return p.act(ctx, "the guardian's work", func(ctx context.Context) error {
		view := p.Contract.Latest(ctx)
		guardian, since := ethereum.Read[common.Address](view, "guardian"), ethereum.Read[uint64](view, "proposedAt")
		proposed, delay := ethereum.Read[ethereum.Statement](view, "getProposed"), view.Number("delay")
		if view.Err == nil && guardian != common.Address(ethereum.AddressOf(key)) {
			return fmt.Errorf("the guardian is %s, and this key is %s", guardian, ethereum.AddressOf(key))
		} else if since == 0 || ethereum.Read[bool](view, "closed") || view.Err != nil {
			return view.Err
		}
		var own mark
		var known bool
		err := p.look(func(h *history) { own, known = h.marks[proposed.Number] })
		if own.Statement == proposed || (!known && view.Block.Time < since+delay/2) {
			return nil
		}
		why := errors.New("it is not what the port's history gives")
		if !known {
			why = errors.Join(errors.New("it could not be checked in time"), err)
		}
		p.Log.Error("vetoing a statement", "number", proposed.Number, "why", why)
		return p.Contract.Send(ctx, key, "veto", proposed.Number)
	})
}
