package packing

import (
	"errors"
	"math"

	"harborline.example/harborline/internal/base/spans"
	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
)

// From version 7 of the rules on, a seat keeps an added stripe of each pack from before its time, so a grown group's past bears what its
// present size promises. Such a stripe is checked, rebuilt and read like any other, but no certificate counts on it: the node is ready without it,
// and takes it after all else. See journal/a-grown-group-and-its-past.md.

var (
	// errOfAnother keeps a successor from relying on a stripe that a liar may have left. It is served all the same, since readers check it.
	errOfAnother = errors.Join(errDamaged, errors.New("another key has worked out the added stripe"))
	errTight     = errors.New("the disk is too full for the stripes of earlier packs")
)

// added has the slots of the packs of which the node is to keep an added stripe.
func (c *Core) added() spans.Set[wire.Slot] {
	if !c.held.adds {
		return nil
	}
	return c.catalog.among(func(coding wire.Coding) spans.Set[wire.Slot] {
		if c.position < coding.Shards {
			return nil
		}
		return spans.Set[wire.Slot]{{Until: c.catalog.packed()}}
	})
}

// kept has the slots of the packs of which the node is to keep a stripe of either kind.
func (c *Core) kept() spans.Set[wire.Slot] {
	return spans.InAtLeast(1, c.catalog.striped(c.position), c.added())
}

// holders is how many of the group's first seats are to keep a stripe of a pack.
func (c *Core) holders(coding wire.Coding) int {
	if c.held.adds {
		return c.members().Size()
	}
	return min(c.members().Size(), int(coding.Shards))
}

// beginAdding takes the slot through which the node has held its added stripes. It does nothing under earlier rules, or a second time.
func (c *Core) beginAdding(heldThrough wire.Slot) {
	if h := &c.held; !h.adds && c.cfg.Network.Rules().Since7() {
		h.adds = true
		h.excused = spans.InAtLeast(1, h.excused, c.added())
		h.set(unchecked, c.added().Without(spans.Of(0, heldThrough))...)
	}
}

// AddedThrough is HeldThrough for the added stripes, and zero if the node is to keep none.
func (c *Core) AddedThrough() wire.Slot {
	added := c.added()
	if unheld := spans.InAtLeast(2, added, c.held.unheld()); len(unheld) > 0 {
		return unheld[0].After
	} else if len(added) > 0 {
		return added[len(added)-1].Until
	}
	return 0
}

// certifiedFirst leaves the added stripes out of some slots, unless there are no others.
func (c *Core) certifiedFirst(slots spans.Set[wire.Slot]) spans.Set[wire.Slot] {
	if len(slots) == 0 {
		return nil
	} else if others := slots.Without(c.added()...); len(others) > 0 {
		return others
	}
	return slots
}

// grownAfter returns the first slot from one on that has added a seat to the group under version 7 or later. It has no bound if there is none.
func (c *Core) grownAfter(slot wire.Slot) wire.Slot {
	n := c.cfg.Network
	for _, id := range c.members().Nodes[n.FirstSize(c.group):] {
		if at := n.SeatAdded(id.Index); at >= slot && n.RulesAt(at).Since7() {
			return at
		}
	}
	return math.MaxUint64
}

// HoldsPast reports whether a member of a group that has grown says that it has a stripe of each slot up to the last growth.
func (c *Core) HoldsPast(member uint8) bool {
	n, members := c.cfg.Network, c.members()
	if members.Size() == n.FirstSize(c.group) {
		return false
	}
	holds := c.turns.peers[member].holds
	if member == c.position {
		holds = c.holds()
	}
	past := spans.Set[wire.Slot]{{Until: n.SeatAdded(members.Nodes[members.Size()-1].Index)}}
	return !n.EverUsed(c.group) || len(past.Without(holds...)) == 0
}

// addStripe is recode for an added stripe.
func (c *Core) addStripe(p *wire.Pack, d *draft, done func(error)) {
	var adder *pack.Adder
	c.transfer(&transfer{pack: p, from: c.rowsOfHolders(p), into: d, take: func(row int, chunks []pack.Checked) (err error) {
		if row == 0 {
			if adder, err = pack.NewAdder(*p, c.position, d.add); err != nil {
				return err
			}
		}
		if err := adder.AddRow(chunks); err != nil || row < pack.Rows(p)-1 {
			return err
		}
		d.pack = *p
		d.tree, err = adder.Finish(c.cfg.Key)
		return err
	}}, done)
}
