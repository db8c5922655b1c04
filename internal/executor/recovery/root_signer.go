package recovery

import (
	"time"

	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/wire"
)

// A changing root is told to the peers every tellEvery, and one that stands still every repeatEvery.
const tellEvery, repeatEvery = 800 * time.Millisecond, 30 * time.Second

// RootSigner gives the chain's other executors this one's final roots, by which they check their own and any snapshot.
type RootSigner struct {
	cfg    node.Config
	chain  Chain
	told   *wire.SignedRoot
	toldAt time.Time
}

// NewRootSigner returns one that has told nothing.
func NewRootSigner(cfg node.Config, chain Chain) *RootSigner {
	return &RootSigner{cfg: cfg, chain: chain}
}

func (s *RootSigner) sign(root wire.SlotRoot) *wire.SignedRoot {
	return &wire.SignedRoot{SlotRoot: root, Signature: s.cfg.Key.Sign(wire.RootDigest(s.cfg.Network, s.cfg.Self.Chain, root))}
}

// Answer sends a peer the root of a slot, if that is final and recent.
func (s *RootSigner) Answer(peer wire.NodeID, ask *wire.AskSignedRoot) {
	if mark, ok := s.chain.MarkAt(ask.Slot); ok {
		s.cfg.Send(s.sign(wire.SlotRoot{Slot: ask.Slot, Root: mark.Root}), peer)
	}
}

// EndTurn sends the newest root if that is due. It has no deadline: the chores give it a turn on an idle chain.
func (s *RootSigner) EndTurn(now time.Time) {
	since := now.Sub(s.toldAt).Abs()
	if since < tellEvery {
		return
	}
	if newest, _ := s.chain.Newest(); s.told == nil || s.told.SlotRoot != newest.SlotRoot {
		s.told = s.sign(newest.SlotRoot)
	} else if since < repeatEvery {
		return
	}
	s.toldAt = now
	s.cfg.SendLazy(s.told, committee(s.cfg).Nodes...)
}
