package recovery

import (
	"time"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/executor/history"
	"harborline.example/harborline/internal/protocol/wire"
)

// A changing root is told to the peers every tellEvery, and one that stands still every repeatEvery.
const tellEvery, repeatEvery = 800 * time.Millisecond, 30 * time.Second

// RootSigner gives the chain's other executors this one's final roots, by which they check their own and any snapshot.
type RootSigner struct {
	cfg    node.Config
	chain  Chain
	told   *wire.SignedRoot
	toldAt time.Time

	past    *Checkpointer
	reading map[wire.NodeID]int // roots from history, for each peer
}

// NewRootSigner returns one that has told nothing.
func NewRootSigner(cfg node.Config, chain Chain, past *Checkpointer) *RootSigner {
	return &RootSigner{cfg: cfg, chain: chain, past: past, reading: map[wire.NodeID]int{}}
}

func (s *RootSigner) sign(root wire.SlotRoot) *wire.SignedRoot {
	return &wire.SignedRoot{SlotRoot: root, Signature: s.cfg.Key.Sign(wire.RootDigest(s.cfg.Network, s.cfg.Self.Chain, root))}
}

// Answer sends a peer the root of a slot, if that is final. Only an executor gets one that is not recent.
func (s *RootSigner) Answer(peer wire.NodeID, ask *wire.AskSignedRoot) {
	if mark, ok := s.chain.MarkAt(ask.Slot); ok {
		s.cfg.Send(s.sign(wire.SlotRoot{Slot: ask.Slot, Root: mark.Root}), peer)
	} else if peer.Role == wire.RoleExecutor && ask.Slot <= s.chain.Final() && s.reading[peer] < committee(s.cfg).Size() {
		s.answerFromHistory(peer, ask.Slot)
	}
}

// answerFromHistory vouches for the snapshot of a replica that has stood still, while this one ran on or restarted.
func (s *RootSigner) answerFromHistory(peer wire.NodeID, slot wire.Slot) {
	unsaved := s.past.Unsaved()
	var root wire.SlotRoot
	var found bool
	s.reading[peer]++
	s.cfg.Work(func() {
		_ = s.past.ReadHistory(unsaved, history.Archive, func(v *history.View) (err error) { // the peer asks again
			root, found, err = v.RootAt(slot)
			return err
		})
	}, func() {
		if s.reading[peer]--; found {
			s.cfg.Send(s.sign(root), peer)
		}
	})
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
