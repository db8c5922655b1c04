package batching

import (
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

// This file hands executors their sections ahead of the slot.

// planPushes adds to each zone's feed what that is to deliver, and returns the rest. Only a large section is worth waking
// executors for, and only those whose answers are awaited.
func (b *Batcher) planPushes(batch *batch, feeds map[string]*zoneFeed, now time.Time) (direct []wire.Delivery) {
	for i, section := range batch.coded.sections {
		if b.view.Chains[section.Chain].Stuck { // it would only pile them up
			continue
		}
		part, executors := batch.coded.parts[section.Chain], b.cfg.Network.Executors(section.Chain)
		large := wire.NewPush(batch.header.Sections[i], part.entries, section.Data).Large()
		quickest, standbys := b.owner.Answering(section.Chain)
		for _, to := range executors.Nodes {
			list, feed := &direct, b.feedFor(to, feeds, now)
			if feed != nil {
				list = &feed.Deliveries
			}
			if last := len(*list) - 1; last < 0 || int((*list)[last].Section) != i {
				*list = append(*list, wire.Delivery{Section: uint16(i), Entries: uint32(part.entries), Extra: feed.take(batch, i)})
			}
			d := &(*list)[len(*list)-1]
			if large && (standbys || !executors.Standby(to.Index)) {
				d.Prompt = append(d.Prompt, to.Index)
			} else {
				d.Lazy = append(d.Lazy, to.Index)
			}
			if part.provisional && to.Index == quickest {
				d.Provisional = to.Index + 1
			}
		}
	}
	for _, feed := range feeds { // each has other nodes, so their order does not matter
		feed.attach(batch.coded.stores)
	}
	return direct
}

func (b *Batcher) push(batch *batch, deliveries []wire.Delivery) {
	for i := range deliveries {
		d := &deliveries[i]
		ref := batch.header.Sections[d.Section]
		b.cfg.Deliver(wire.NewPush(ref, int(d.Entries), batch.coded.sections[d.Section].Data), ref.Chain, d)
	}
}
