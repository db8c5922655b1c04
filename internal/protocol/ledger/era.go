package ledger

import (
	"errors"

	"harborline.example/harborline/internal/protocol/wire"
)

// ErrTooSoon is a block's fault.
var ErrTooSoon = errors.New("no batch is ordered until the submissions that a recovery has lost have expired")

// enterEra completes the state after the last block that one of n's eras keeps. That block is then a hand-over, whose
// amendment comes from the era's record and not from its body.
func (s *State) enterEra(n *wire.Network) {
	registry := n.After(s.Slot)
	s.quotas.Amend(s.registry, registry)
	s.registry, s.ref, s.View = registry, registry.Registry(), registry.Epoch().Start()
}
