package follower

import (
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// A hint is the slice of a block that is not final. Anyone can make one up, so hints never count as progress, and
// change nothing of how final slices are taken. All that is checked is that their headers form an unbroken chain from
// the last final one. The hash of a hint then names everything that was shown before it, as a wire.Basis needs.

const (
	// MaxShown is how many hints a follower holds past its head.
	MaxShown = 64
	// MaxHintBytes bounds each of them, or a liar could make a follower hold that many of the largest messages. It is
	// some 15,000 verdicts.
	MaxHintBytes = 1 << 20
	// Each withdrawal of hints adds dropCost to the source's count, and each hint that becomes final takes one off. A
	// leader's death makes an honest source withdraw once or twice. Past mostDropCost the source is left.
	dropCost, mostDropCost = 64, 4 * dropCost
)

type hints struct {
	ahead    bool
	shown    []sig.Hash // of the slots that follow the head
	next     uint8      // who leads after the last of them
	drops    int
	brokenAt wire.Slot // one past the head at which the chain was last asked for anew
}

// SetAhead says whether to ask for hints, which go to Options.Show.
func (f *Follower) SetAhead(ahead bool) {
	if ahead != f.ahead {
		f.ahead = ahead
		f.renew(false)
	}
}

// Ahead reports whether hints are asked for.
func (f *Follower) Ahead() bool { return f.ahead }

// ReceiveProposed takes a ProposedSlice message from any node.
func (f *Follower) ReceiveProposed(from wire.NodeID, m *wire.ProposedSlice) {
	p := &m.ProvenSlice
	if !f.ahead || f.paused || from != f.Source() || p.Topic != f.opts.Topic || p.Header.Slot <= f.head ||
		p.Header.Slot > f.head+MaxShown || p.Header.Registry != f.cfg.Network.Registry() ||
		len(codec.Encode(p)) > MaxHintBytes {
		return
	}
	at, hash := int(p.Header.Slot-f.head-1), p.Header.Hash()
	switch {
	case at < len(f.shown) && f.shown[at] == hash:
	case !f.links(at, p.Header.Parent):
		if f.brokenAt != f.head+1 { // a hint was lost
			f.brokenAt = f.head + 1
			f.renew(true)
		}
	case !p.InHeader():
		f.move()
	default:
		f.withdraw(at)
		if f.drops > mostDropCost {
			f.move()
			return
		}
		f.shown, f.next = append(f.shown, hash), m.Next
		f.opts.Show(m)
	}
}

// links reports whether a block with this parent may stand at a position in shown.
func (f *Follower) links(at int, parent sig.Hash) bool {
	if at == 0 {
		return parent == f.mark.Block && parent != sig.Hash{}
	}
	return at <= len(f.shown) && parent == f.shown[at-1]
}

// withdraw keeps only the first so many hints.
func (f *Follower) withdraw(keep int) {
	if keep < len(f.shown) {
		f.shown, f.drops = f.shown[:keep], f.drops+dropCost
		f.opts.Drop(f.head + wire.Slot(keep))
	}
}

// settleHints compares the hints with a final header that has been marked, before that becomes the head.
func (f *Follower) settleHints(h *wire.BlockHeader) {
	count := int(min(h.Slot-f.head, MaxShown+1))
	if count > len(f.shown) || f.shown[count-1] != f.mark.Block {
		f.withdraw(0)
		return
	}
	f.shown, f.drops = slices.Delete(f.shown, 0, count), max(f.drops-count, 0)
}
