package pending

import (
	"time"

	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

// fullIDs has, by chain and executor, the last wire.IDsFull that each sent.
type fullIDs map[wire.ChainID]map[uint8]heardFull

type heardFull struct {
	wire.IDsFull
	at time.Time
}

func (f fullIDs) hear(from wire.NodeID, m *wire.IDsFull, now time.Time) {
	if f[from.Chain] == nil {
		f[from.Chain] = map[uint8]heardFull{}
	}
	f[from.Chain][from.Index] = heardFull{*m, now}
}

// tooLongLived returns the refusal of a flight whose id one of its chains has no room to remember until its expiry.
func (t *Table) tooLongLived(f *flight, now time.Time) *refusal.Error {
	excess := f.expiry.Std().Sub(t.cfg.View.Header.Time.Std()) - wire.ShortLife
	for i := 0; i < len(f.legs) && len(t.fullIDs) > 0; i++ {
		chain, full, whollyFull := f.legs[i].chain, 0, 0
		for _, heard := range t.fullIDs[chain] {
			if now.Sub(heard.at).Abs() >= wire.IDsFullFor {
				continue
			}
			full++
			if heard.Wholly {
				whollyFull++
			}
		}
		switch {
		case full == 0:
		case whollyFull > t.cfg.Network.Executors(chain).Liars:
			return refusal.New(refusal.Overloaded, "the chain remembers as many ids as it may").
				On(t.cfg.Network.Chain(chain).Name).After(wire.IDsFullFor)
		case excess > 0 && full > t.cfg.Network.Executors(chain).Liars:
			return refusal.New(refusal.Overloaded, "the chain remembers so many ids that it takes only an expiry within %.0f s",
				wire.ShortLife.Seconds()).On(t.cfg.Network.Chain(chain).Name).After(min(excess, wire.IDsFullFor))
		}
	}
	return nil
}
