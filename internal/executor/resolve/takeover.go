package resolve

import (
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/executor/resolve/idset"
	"harborline.example/harborline/internal/protocol/wire"
)

// Inheritance is a chain as the rules before these left it.
type Inheritance struct {
	Slot       wire.Slot // the last that it stepped
	Unresolved []byte    // as snapshot.codeInherited reads it
	IDs        *idset.Set
	StateBytes int64
	Counts     Stats
}

// TakeOver goes on with a chain in the first slot under these rules, which must be stepped next.
//
// A leg that has said yes commits with the effect that it has, or else runs again under the rules of its yes. Until then no call
// passes or joins it. Whatever has yet to run does so under these rules.
func TakeOver(cfg Config, from Inheritance) (*Chain, error) {
	var s snapshot
	if err := codec.Decode(from.Unresolved, codec.Func(s.codeInherited)); err != nil {
		return nil, err
	}
	s.time = max(s.time, firstTime) // the digest changes
	c, err := s.restore(cfg, from.Slot, from.IDs)
	if err != nil {
		return nil, err
	}
	c.keys.stateBytes, c.counts = from.StateBytes, from.Counts
	return c, nil
}
