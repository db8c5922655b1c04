package wire

import (
	"cmp"
	"fmt"

	"harborline.example/harborline/internal/base/codec"
)

// maxLapseBytes has room for two headers that are final only by a page of descendants each.
const maxLapseBytes = 128 << 10

// Lapse proves that no submission which was ordered up to some slot can still commit at another place.
//
// A change that makes a chain take a batch as empty needs one. The chain forgets that batch's ids, and the log may have
// proven to a client that one of its bundles aborted. So every other copy must first be expired, or past its deadline.
type Lapse struct {
	// Ordered is that slot, or a later one.
	Ordered FinalHeader
	// Expired is over a lifetime later. The change is admitted over a deadline after it.
	Expired FinalHeader
}

// NewLapse replaces a header that is final only by too many descendants with the last of those, which only delays the change.
func NewLapse(ordered, expired FinalHeader) *Lapse {
	l := &Lapse{ordered, expired}
	for _, h := range []*FinalHeader{&l.Ordered, &l.Expired} {
		if later := h.Finality.Descendants; len(later) > 0 && len(codec.Encode(h)) > maxLapseBytes/2 {
			h.Header, h.Finality.Descendants = later[len(later)-1], nil
		}
	}
	return l
}

// NeedsLapse returns the slot that a change's Lapse must cover, or 0 if it needs none. A network of one chain has no bundles.
func (n *Network) NeedsLapse(c *Change) (through Slot) {
	var earlier Slot
	for l := n.lineup().losses; l != nil; l = l.before {
		earlier = max(earlier, l.LastSlot())
	}
	switch {
	case n.ChainCount() == 1:
	case c.Loss != nil && len(c.Loss.Unrun) > 0:
		return max(earlier, c.Loss.LastSlot())
	case c.Checkpoint != nil && c.Checkpoint.NewResults && c.Checkpoint.Slot < earlier:
		return earlier
	}
	return 0
}

func (n *Network) checkLapse(s *SignedChange, slot Slot) error {
	through, l := n.NeedsLapse(&s.Change), s.Lapse
	if through == 0 {
		return nil
	} else if l == nil || l.Ordered.Header.Slot < through {
		return fmt.Errorf("%w: it lacks the proof that the bundles up to slot %d have expired", ErrChange, through)
	}
	if until := l.Ordered.Header.Time.Add(n.Params.Lifetime()); l.Expired.Header.Time <= until || slot <= l.Expired.Header.Slot+n.Params.Deadline {
		return fmt.Errorf("%w: a lost batch can count as empty only once its bundles have expired, at %s, and a deadline has passed",
			ErrChange, until.Text())
	}
	return nil
}

func (l *Lapse) verify(n *Network) error {
	if l == nil {
		return nil
	}
	if err := cmp.Or(l.Ordered.Finality.Verify(n, &l.Ordered.Header), l.Expired.Finality.Verify(n, &l.Expired.Header)); err != nil {
		return fmt.Errorf("%w: a header in its proof of expiry is not final: %w", ErrChange, err)
	}
	return nil
}

// Code implements codec.Value.
func (l *Lapse) Code(c *codec.Coder) {
	c.Sized(maxLapseBytes, codec.Func(func(c *codec.Coder) {
		l.Ordered.Code(c)
		l.Expired.Code(c)
	}))
}
