package ledger

import (
	"iter"
	"math/bits"
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/wire"
)

// topic is what the rules remember of the overview, or of a chain.
type topic struct {
	lastSlice  wire.Slot
	lastReport wire.Slot
	heard      wire.Slot // the slot that admitted that report, from version 6 of the rules on
	// unreported lists the slots with work that no admitted report covers, ascending. Of those older than
	// ReportAge it keeps one, since any report that can still be admitted covers them all.
	unreported  []wire.Slot
	credit      verdictCredit
	withdrawals verdictCredit // none is earned before version 6 of the rules
	marks       marks
}

// awaited reports whether a bundle may still depend on a report that the chain owes.
func (t *topic) awaited(n *wire.Network, slot wire.Slot) bool {
	return len(t.unreported) > 0 && t.unreported[len(t.unreported)-1]+n.Params.Deadline+n.Params.ReportAge >= slot
}

func (t *topic) noteWork(slot, reportAge wire.Slot) {
	work := t.unreported
	if len(work) > 0 && work[len(work)-1] == slot {
		return
	}
	for len(work) > 1 && slot-work[1] > reportAge {
		work = work[1:]
	}
	t.unreported = append(slices.Clip(work), slot) // the parent shares the array
}

const groupTopics = 8

// topics holds a state's topics in groups. It shares a group with its parent until it edits one of them.
type topics struct {
	groups []*[groupTopics]topic
	own    []bool   // by group
	owes   []uint64 // a bit for each topic with unreported work
	count  int
}

func (ts *topics) child() topics {
	return topics{slices.Clone(ts.groups), make([]bool, len(ts.groups)), slices.Clone(ts.owes), ts.count}
}

func (ts *topics) growTo(count int) {
	for ts.count = count; len(ts.groups)*groupTopics < count; {
		ts.groups, ts.own = append(ts.groups, new([groupTopics]topic)), append(ts.own, true)
	}
	for len(ts.owes)*64 < count {
		ts.owes = append(ts.owes, 0)
	}
}

func (ts *topics) has(id wire.ChainID) bool { return int(id) < ts.count }

// at returns a topic that the caller must not change.
func (ts *topics) at(id wire.ChainID) *topic { return &ts.groups[id/groupTopics][id%groupTopics] }

func (ts *topics) edit(id wire.ChainID) *topic {
	if group := id / groupTopics; !ts.own[group] {
		ts.groups[group], ts.own[group] = new(*ts.groups[group]), true
	}
	return ts.at(id)
}

// owing yields the chains with unreported work, in order.
func (ts *topics) owing() iter.Seq2[wire.ChainID, *topic] {
	return func(yield func(wire.ChainID, *topic) bool) {
		for i, word := range ts.owes {
			for ; word != 0; word &= word - 1 {
				if id := wire.ChainID(64*i + bits.TrailingZeros64(word)); !yield(id, ts.at(id)) {
					return
				}
			}
		}
	}
}

// noteOwing must follow each change of a topic's unreported work.
func (ts *topics) noteOwing(id wire.ChainID) {
	if ts.owes[id/64] &^= 1 << (id % 64); len(ts.at(id).unreported) > 0 {
		ts.owes[id/64] |= 1 << (id % 64)
	}
}

func (ts *topics) anyOwing(holds func(*topic) bool) bool {
	for _, t := range ts.owing() {
		if holds(t) {
			return true
		}
	}
	return false
}

// version is the lowest that a state with these topics is written in, so the bases of earlier rules keep their digests.
func (ts *topics) version() uint8 {
	for id := range ts.count {
		if t := ts.at(wire.ChainID(id)); t.heard != 0 || t.withdrawals != (verdictCredit{}) {
			return stateVersion
		}
	}
	return 2
}

func (ts *topics) code(c *codec.Coder, version uint8) {
	list := make([]topic, ts.count)
	for id := range list {
		list[id] = *ts.at(wire.ChainID(id))
	}
	codec.Each(c, &list, wire.MaxChains+1, func(c *codec.Coder, t *topic) {
		codec.Uint(c, &t.lastSlice)
		codec.Uint(c, &t.lastReport)
		codec.Uints(c, &t.unreported, wire.MaxList)
		if version > 1 {
			t.credit.Code(c)
			t.marks.Code(c)
		}
		if version > 2 {
			t.withdrawals.Code(c)
			codec.Uint(c, &t.heard)
		}
	})
	if c.Decoding() {
		*ts = topics{}
		ts.growTo(len(list))
		for id, t := range list {
			*ts.edit(wire.ChainID(id)) = t
			ts.noteOwing(wire.ChainID(id))
		}
	}
}
