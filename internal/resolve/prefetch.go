package resolve

import (
	"strings"

	"harborline.example/harborline/internal/resolve/idset"
	"harborline.example/harborline/internal/wire"
)

// prefetchEntries is how many calls are prefetched for at once.
const prefetchEntries = idset.MaxPrefetch

// prefetch has the processor wait for the memory of several entries at once, and not for each in turn.
func (c *Chain) prefetch(final Store, entries []Entry, lanes []idset.Lane) {
	if len(entries) < 2 {
		return
	}
	var ids [prefetchEntries]*wire.ID
	for i := range entries {
		ids[i] = &entries[i].ID
	}
	c.ids.PrefetchIDs(ids[:len(entries)], entries[0].Header.Expiry)
	c.ids.PrefetchLanes(lanes)
	c.predictor.prefetch(final, entries)
}

// predictor predicts the key that a call will read: its signer's, in the table in which the last call read its own.
type predictor struct {
	prefix string
	keys   [prefetchEntries][]byte
}

func (g *predictor) learn(it *item, touches []touch) {
	for i := range touches {
		if prefix, own := strings.CutSuffix(touches[i].key, string(it.signer[:])); own {
			g.prefix = prefix
			return
		}
	}
}

func (g *predictor) prefetch(final Store, entries []Entry) {
	p, ok := final.(Prefetcher)
	if !ok || g.prefix == "" {
		return
	}
	for i := range entries {
		g.keys[i] = append(append(g.keys[i][:0], g.prefix...), entries[i].Leg.Signer[:]...)
	}
	p.Prefetch(g.keys[:len(entries)])
}
