package wire

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"harborline.example/harborline/internal/base/sig"
)

// Cursor is a position in a chain's history, together with the log in which it was reached. A slot's number alone does not
// say that, since a recovery that loses slots uses their numbers again.
//
// A bare cursor has only a position, and is taken to be of the first era.
type Cursor struct {
	Position
	Era ShortHash
	// Seen and Block name a final block of that log, from which all before the position follows. If Seen is zero they name
	// none, and Block holds what Seen was before a rollback, if any. Every release reads that form and checks no block for it.
	Seen  Slot
	Block ShortHash
	// Taken spans the chain's takebacks under which the outcomes before the position were got. No registry tells of one that
	// a recovery has lost, and the kept slots then have their former results again.
	Taken struct{ From, Through Slot }
	// Whole says that there were none, if Taken is empty. No cursor that was stored under version 4 of the rules, or by
	// release 0.4.0, says that.
	Whole bool
}

// Under returns the cursor of outcomes that were got after these takebacks, and no others.
func (c Cursor) Under(taken Redos) Cursor {
	c.Taken.From, c.Taken.Through = taken.Through(), taken.Through()
	for _, r := range taken {
		c.Taken.From = min(c.Taken.From, max(r.From, 1))
	}
	return c
}

// CursorOn completes the cursor of an answer that a chain has just given.
func (n *Network) CursorOn(chain ChainID, c Cursor) Cursor {
	c.Whole = true
	return c.Under(n.Takebacks(chain))
}

// ShortHash is the first eight bytes of a hash. That tells apart the logs of a network, which nobody chooses.
type ShortHash uint64

// Shorten returns the start of a hash.
func Shorten(h sig.Hash) ShortHash { return ShortHash(binary.BigEndian.Uint64(h[:])) }

// Bare reports whether the cursor names no era.
func (c Cursor) Bare() bool { return c.Era == 0 }

// asOf is the newest slot that was known when the outcomes before the position were got, or zero.
func (c Cursor) asOf() Slot { return cmp.Or(c.Seen, Slot(c.Block)) }

func (c Cursor) namesNoTakeback() bool { return c.asOf() != 0 && c.Taken.From == 0 }

func (c Cursor) origin() string {
	text := fmt.Sprintf("%016x-%d-%016x", c.Era, c.Seen, c.Block)
	if c.Taken.From != 0 {
		text += fmt.Sprintf("-%d-%d", c.Taken.From, c.Taken.Through)
	}
	return text
}

// String writes "SLOT.INDEX-ERA-SEEN-BLOCK" without an index of zero, or only the position of a bare cursor.
// After a takeback it adds "-FROM-THROUGH". To say that there was none, the index begins with a zero, which release 0.4.0 never wrote.
func (c Cursor) String() string {
	position := strings.TrimSuffix(c.Position.String(), ".0")
	if c.Bare() {
		return position
	} else if c.namesNoTakeback() && c.Whole {
		position = fmt.Sprintf("%d.0%.0d", c.Slot, c.Index)
	}
	return position + "-" + c.origin()
}

// ParseCursor reads what String writes. The empty text is the zero Cursor.
func ParseCursor(text string) (c Cursor, err error) {
	position, origin, named := strings.Cut(text, "-")
	if c.Position, err = ParsePosition(position); err != nil || !named {
		return c, err
	}
	_, _ = fmt.Sscanf(origin, "%x-%d-%x-%d-%d", &c.Era, &c.Seen, &c.Block, &c.Taken.From, &c.Taken.Through) // it must read back alike
	if c.Slot == 0 || c.Bare() || origin != c.origin() {
		return Cursor{}, fmt.Errorf("%.80q is neither a slot nor a whole cursor", text)
	}
	c.Whole = c.namesNoTakeback() && strings.Contains(position, ".0")
	return c, nil
}

// ParseWatchCursor is ParseCursor for a follower, which takes whole slots.
func ParseWatchCursor(text string) (Cursor, error) {
	c, err := ParseCursor(text)
	if c.Index != 0 {
		return Cursor{}, errors.New("the cursor is of a page of history, and lies inside a slot")
	}
	return c, err
}

// Rollback says that a cursor lies past slots that a recovery may have lost.
type Rollback struct {
	// Kept is the last slot that the cursor's log shares with the present one. Undo all that came from later slots.
	Kept Slot
	// Cursor is the one from which to go on after that.
	Cursor string
}

// Explain says what to do about a rollback of a cursor.
func (r *Rollback) Explain(n *Network, c Cursor) string {
	what := "the network was recovered, and the slots after %d are not those that it had before"
	if n.mayHaveLostTakeback(c) {
		what = "the network was recovered, and a cursor of release 0.4.0 cannot tell whether that has changed the results of the slots after %d"
	} else if n.RollbackOf(c) == nil {
		what = "the chain has taken back the results of the slots after %d"
	}
	text := fmt.Sprintf(what+": undo all that came from them, and go on from the cursor %s", r.Kept, r.Cursor)
	if c.Bare() {
		text += fmt.Sprintf("; if you mean slot %d of the log as it is now, use the cursor %s", c.Slot, n.CursorAt(c.Slot))
	}
	return text
}

// CursorAt returns the cursor just before a slot of the present era's log.
func (n *Network) CursorAt(slot Slot) string {
	return Cursor{Position: Position{Slot: slot}, Era: Shorten(n.Era())}.String()
}

// EraOf returns the name of a cursor's era, if n knows of it.
func (n *Network) EraOf(c Cursor) (era sig.Hash, known bool) {
	if c.Bare() || c.Era == Shorten(n.ID) {
		return n.ID, true
	}
	for _, e := range n.lineup().eras {
		if c.Era == Shorten(e.name) {
			return e.name, true
		}
		for _, dropped := range e.Dropped {
			if c.Era == Shorten(dropped.Name) {
				return dropped.Name, true
			}
		}
	}
	return era, false
}

// RollbackOf returns nil unless n knows that the present log may lack something that comes before a cursor.
func (n *Network) RollbackOf(c Cursor) *Rollback {
	n = n.Clone()
	era, known := n.EraOf(c)
	kept, _ := n.KeptOf(era)
	if !known || !n.LostSince(era) || c.Compare(Position{Slot: kept + 1}) <= 0 {
		return nil
	}
	return &Rollback{Kept: kept, Cursor: n.CursorAt(kept + 1)}
}

// mayHaveLostTakeback holds for an old cursor that has seen a lost slot. That may have admitted a takeback, which nothing records.
func (n *Network) mayHaveLostTakeback(c Cursor) bool {
	era, _ := n.EraOf(c)
	kept, _ := n.KeptOf(era)
	return c.namesNoTakeback() && !c.Whole && c.asOf() > kept && n.LostSince(era)
}

// RollbackOn is RollbackOf that also heeds the takebacks that a chain has gained or lost since the cursor was made. One that does not
// say when that was has nothing before it to undo. The rollback's cursor says it too, since more may change before it is used.
func (n *Network) RollbackOn(chain ChainID, c Cursor) *Rollback {
	n = n.Clone()
	back, seen := n.RollbackOf(c), c.asOf()
	era, known := n.EraOf(c)
	if !known || seen == 0 {
		return back
	}
	kept, _ := n.KeptOf(era)
	taken := n.Takebacks(chain)
	if seen = min(seen, kept); c.Taken.Through > kept {
		taken = append(taken, Redo{From: c.Taken.From, Through: c.Taken.Through})
	} else if n.mayHaveLostTakeback(c) {
		taken = append(taken, Redo{From: 1, Through: c.asOf()})
	}
	for _, r := range taken {
		from := max(r.From, 1)
		if seen < r.Through && c.Compare(Position{Slot: from}) > 0 && (back == nil || from <= back.Kept) {
			back = &Rollback{Kept: from - 1}
		}
	}
	if back != nil {
		taken = slices.DeleteFunc(n.Takebacks(chain), func(r Redo) bool { return max(r.From, 1) > back.Kept })
		next := Cursor{Position: Position{Slot: back.Kept + 1}, Era: Shorten(n.Era()), Block: ShortHash(seen)}.Under(taken)
		next.Whole = c.Whole || c.Taken.From != 0
		back.Cursor = next.String()
	}
	return back
}
