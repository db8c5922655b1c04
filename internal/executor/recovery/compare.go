package recovery

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/executor/replica"
	"harborline.example/harborline/internal/protocol/wire"
)

// ErrOutvoted is why an executor stops when a quorum of its peers has other roots.
var ErrOutvoted = errors.New("this replica's root is outvoted")

// comparer compares final roots with those that the chain's executors have signed.
type comparer struct {
	cfg      node.Config
	chain    Chain
	metrics  *metrics
	peers    []peerRoots // by seat
	outvoted error
}

type peerRoots struct {
	pending *wire.SignedRoot // for a slot that is not final here yet
	agreed  wire.Slot        // of its newest root that was the same
	dissent *wire.SignedRoot // its last root that could be compared, if that differed
}

func signedBy(cfg node.Config, index uint8, m *wire.SignedRoot) bool {
	return committee(cfg).Key(index).Verify(wire.RootDigest(cfg.Network, cfg.Self.Chain, m.SlotRoot), m.Signature)
}

// Agreed is the newest slot up to which a quorum of the executors has signed this replica's roots, or zero.
func (c *Checkpointer) Agreed() wire.Slot {
	slots := make([]wire.Slot, len(c.comparer.peers))
	for i, p := range c.comparer.peers {
		slots[i] = p.agreed
	}
	slices.Sort(slots)
	return slots[len(slots)-committee(c.cfg).Quorum]
}

// Outvoted returns an ErrOutvoted once a quorum differs from this replica, which must then stop.
func (c *Checkpointer) Outvoted() error { return c.comparer.outvoted }

// upheld reports whether a quorum has this replica's root for a slot. An executor counts itself.
func (c *comparer) upheld(slot wire.Slot) bool {
	count := 0
	for i, p := range c.peers {
		if p.agreed >= slot || (!c.cfg.Observes() && i == int(c.cfg.Self.Index)) {
			count++
		}
	}
	return count >= committee(c.cfg).Quorum
}

func (c *comparer) endTurn() {
	for i := range c.peers {
		c.compare(uint8(i))
	}
}

// hearRoot keeps a peer's oldest root that cannot be compared yet, so that a replica that lags still gets to one.
func (c *comparer) hearRoot(index uint8, m *wire.SignedRoot) {
	c.compare(index)
	if p := &c.peers[index]; p.pending == nil || m.Slot < p.pending.Slot {
		p.pending = m
	}
}

// compare finds the executor outvoted once a quorum differs from it: one of those is correct. A root commits to all
// outcomes so far, so they need not have spoken of the same slot. A root that was itself outvoted does not count.
func (c *comparer) compare(index uint8) {
	p := &c.peers[index]
	theirs := p.pending
	if theirs == nil || theirs.Slot > c.chain.Final() {
		return
	}
	p.pending = nil
	mine, ok := c.chain.MarkAt(theirs.Slot)
	if ok && mine.Root == theirs.Root {
		p.dissent, p.agreed = nil, max(p.agreed, theirs.Slot)
	}
	if !ok || mine.Root == theirs.Root || !signedBy(c.cfg, index, theirs) {
		return
	}
	if p.dissent == nil {
		c.cfg.Log.Warn("a peer has another root",
			"peer", index, "slot", theirs.Slot, "theirs", theirs.Root, "mine", mine.Root)
	}
	p.dissent = theirs
	c.metrics.dissents.Inc()
	var against []string
	for i, p := range c.peers {
		if p.dissent != nil && !c.upheld(p.dissent.Slot) {
			against = append(against,
				fmt.Sprintf("executor %d signed %s for slot %d", i, p.dissent.Root, p.dissent.Slot))
		}
	}
	if len(against) >= committee(c.cfg).Quorum {
		c.outvoted = fmt.Errorf("%w: %s; %s", ErrOutvoted, strings.Join(against, ", "), replica.DivergedAdvice)
	}
}
