package ledger

import (
	"errors"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// PageSlots is the length of a page of the log. The state before a page is its base. From version 4 of the rules on, a page's
// first block has the digest of the base, so a sequencer can begin there without the earlier slots. All that State.Code
// encodes is therefore part of the rules.
const PageSlots = 64

// ErrBase says that a block does not commit to a state.
var ErrBase = errors.New("the state is not the base that the block names")

// asBase is the wire.Body.Base of the next block.
func (s *State) asBase() sig.Hash {
	if s.Slot%PageSlots != 0 || !s.registry.Rules().Since4() {
		return sig.Hash{}
	}
	return s.digest()
}

func (s *State) digest() sig.Hash { return sig.Digest("harborline/base/1", s) }

// beginBases forgives all debts at the switch to version 4, given the registry before it. Release 0.1.0 kept a debt when its
// quota changed, and a replay does not, so the sequencers' buckets could otherwise differ for good.
func (s *State) beginBases(old *wire.Network) {
	if !old.Rules().Since4() && s.registry.Rules().Since4() {
		s.quotas = NewQuotas(s.registry)
	}
}

// VerifyBase checks that a decoded state is the one before a final block. It fails unless n has learnt the state's registry.
func VerifyBase(n *wire.Network, base *State, first *wire.FinalBlock) error {
	if base.digest() != first.Block.Body.Base {
		return ErrBase
	}
	if err := first.Verify(n); err != nil {
		return err
	}
	_, err := base.withRegistry(n)
	return err
}
