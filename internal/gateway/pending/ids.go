package pending

import (
	"time"

	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/wire"
)

// fullIDs has, by chain and executor, when each last sent wire.IDsFull.
type fullIDs map[wire.ChainID]map[uint8]time.Time

func (f fullIDs) hear(from wire.NodeID, now time.Time) {
	if f[from.Chain] == nil {
		f[from.Chain] = map[uint8]time.Time{}
	}
	f[from.Chain][from.Index] = now
}

// tooLongLived returns the refusal of a flight whose id one of its chains has no room to remember until its expiry.
func (t *Table) tooLongLived(f *flight, now time.Time) *refusal.Error {
	excess := f.expiry.Std().Sub(t.cfg.View.Header.Time.Std()) - wire.ShortLife
	for i := 0; i < len(f.legs) && excess > 0; i++ {
		chain, full := f.legs[i].chain, 0
		for _, heard := range t.fullIDs[chain] {
			if now.Sub(heard).Abs() < wire.IDsFullFor {
				full++
			}
		}
		if full > t.cfg.Network.Executors(chain).Faults() {
			return refusal.New(refusal.Overloaded, "the chain remembers so many ids that it takes only an expiry within %.0f s",
				wire.ShortLife.Seconds()).On(t.cfg.Network.Chain(chain).Name).After(min(excess, wire.IDsFullFor))
		}
	}
	return nil
}
