package executor

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"harborline.example/harborline/internal/wire"
)

// A changing root is told to the peers every compareEvery, and one that stands still every repeatEvery.
const compareEvery, repeatEvery = 800 * time.Millisecond, 30 * time.Second

// ErrOutvoted is why an executor stops when a quorum of its peers has other roots.
var ErrOutvoted = errors.New("this replica's root is outvoted")

const divergedAdvice = "check that the application is deterministic and the same on all replicas, " +
	"then start this executor with an empty data folder"

// peers are the chain's other executors.
type peers struct {
	byIndex []peer
	told    *wire.SignedRoot
	toldAt  time.Time
	armed   bool
}

type peer struct {
	pending *wire.SignedRoot // for a slot that is not sealed here yet
	dissent *wire.SignedRoot // its last root that could be compared, if that differed
	offer   offer
	serving bool // records are being read for it
}

func (e *executor) signRoot(root wire.SlotRoot) *wire.SignedRoot {
	return &wire.SignedRoot{SlotRoot: root, Signature: e.Key.Sign(wire.RootDigest(e.Network, e.Self.Chain, root))}
}

func (e *executor) signedBy(index uint8, m *wire.SignedRoot) bool {
	return e.committee().Key(index).Verify(wire.RootDigest(e.Network, e.Self.Chain, m.SlotRoot), m.Signature)
}

func (e *executor) armTellRoot() {
	if !e.peers.armed {
		e.peers.armed = true
		e.After(compareEvery, func() {
			e.peers.armed = false
			e.tellRoot()
		})
	}
}

func (e *executor) tellRoot() {
	if newest := e.sealer.marks[len(e.sealer.marks)-1].SlotRoot; e.peers.told == nil ||
		e.peers.told.SlotRoot != newest {
		e.peers.told, e.peers.toldAt = e.signRoot(newest), time.Time{}
	}
	if e.Now().Sub(e.peers.toldAt) >= repeatEvery {
		e.peers.toldAt = e.Now()
		e.Send(e.peers.told, e.committee().Nodes...)
	}
	for i := range e.peers.byIndex {
		e.compare(uint8(i))
	}
}

// hearRoot keeps a peer's oldest root that cannot be compared yet, so that a replica that lags still gets to one.
func (e *executor) hearRoot(index uint8, m *wire.SignedRoot) {
	e.compare(index)
	if p := &e.peers.byIndex[index]; p.pending == nil || m.Slot < p.pending.Slot {
		p.pending = m
	}
	e.compare(index)
}

// compare stops the executor once a quorum differs from it: one of those is correct. A root commits to all
// outcomes so far, so they need not have spoken of the same slot.
func (e *executor) compare(index uint8) {
	p := &e.peers.byIndex[index]
	theirs := p.pending
	if theirs == nil || theirs.Slot > e.sealed() {
		return
	}
	p.pending = nil
	mine, ok := e.markAt(theirs.Slot)
	if ok && mine.Root == theirs.Root {
		p.dissent = nil
	}
	if !ok || mine.Root == theirs.Root || !e.signedBy(index, theirs) {
		return
	}
	if p.dissent == nil {
		e.Log.Warn("a peer has another root",
			"peer", index, "slot", theirs.Slot, "theirs", theirs.Root, "mine", mine.Root)
	}
	p.dissent = theirs
	e.metrics.dissents.Inc()
	var against []string
	for i, p := range e.peers.byIndex {
		if p.dissent != nil {
			against = append(against,
				fmt.Sprintf("executor %d signed %s for slot %d", i, p.dissent.Root, p.dissent.Slot))
		}
	}
	if len(against) >= e.committee().Quorum {
		e.fail(fmt.Errorf("%w: %s; %s", ErrOutvoted, strings.Join(against, ", "), divergedAdvice))
	}
}
