package sequencer

import (
	"cmp"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/wire"
)

// answer calls use with the page of a slot, as store.with does, in a turn that has room.
func (f *feed) answer(asker wire.NodeID, slot wire.Slot, use func(*page)) {
	f.store.with(asker, slot, func(p *page) {
		if !f.backlog.answer(asker, func() { use(p) }) {
			f.metrics.refused.WithLabelValues("too many reads").Inc()
		}
	})
}

func (f *feed) findSlice(from wire.NodeID, ask *wire.AskSlice) {
	slot := cmp.Or(ask.Slot, f.store.state.Slot)
	if begins, ok := f.begins(ask.Topic); !ok || slot <= begins || slot > f.store.state.Slot {
		return
	}
	if ask.Slot != 0 {
		ask.Changes = wire.NoAmendments
	}
	f.answer(from, slot, func(p *page) {
		if p != nil {
			entry := p.from(slot)[0]
			part := entry.Part(ask.Topic)
			f.cfg.Send(&wire.PreparedFind{Slice: part.Slice, Proven: wire.ProvenSlice{
				Header: entry.Block.Header, Finality: entry.Finality, Topic: ask.Topic, Proof: part.Proof, Amendments: f.amendments(entry, ask.Changes),
			}}, from)
			f.backlog.spent += sliceBytes + len(part.Slice)
		} else {
			f.tellIfLost(from, ask.Topic, slot)
		}
	})
}

// slotLostRules is the first version of the rules under which every gateway can read a SlotLost.
const slotLostRules = 5

func (f *feed) tellIfLost(asker wire.NodeID, topic wire.ChainID, slot wire.Slot) {
	if asker.Role == wire.RoleGateway && f.cfg.LostSlots.Has(slot) && f.cfg.Network.RulesAt(f.store.state.Slot) >= slotLostRules {
		f.cfg.Send(&wire.SlotLost{Topic: topic, Slot: slot}, asker)
	}
}

// findSlices goes back as far as the slot's page does, so that one question costs at most one read.
func (f *feed) findSlices(from wire.NodeID, ask *wire.AskSlices) {
	if begins, ok := f.begins(ask.Topic); !ok || ask.Slot <= begins || ask.Slot > f.store.state.Slot {
		return
	}
	f.answer(from, ask.Slot, func(p *page) {
		if p == nil {
			f.tellIfLost(from, ask.Topic, ask.Slot)
			return
		}
		found := new(wire.FoundSlices)
		for slot, size := ask.Slot, 0; slot > p.base.Slot && size < wire.FoundSlicesBytes &&
			len(found.Slices) < wire.MaxFoundSlices; {
			slice := p.from(slot)[0].Prove(ask.Topic)
			found.Slices = append(found.Slices, *slice)
			bytes := len(codec.Encode(slice))
			slot, size, f.backlog.spent = slice.Slice.Prev, size+bytes, f.backlog.spent+sliceBytes+bytes
		}
		f.cfg.Send(found, from)
	})
}
