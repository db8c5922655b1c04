package query

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/base/timing"
	"harborline.example/harborline/internal/protocol/wire"
)

// demotedFor is how long an executor that failed to help is asked last. After that one slow question finds out whether
// it is back, which frees the standby.
const demotedFor = 3 * time.Second

// preference is the order in which each chain's executors are asked. Only a quorum is asked at first.
type preference struct {
	*base
	orders map[wire.ChainID]*order
	took   map[wire.ChainID]timing.Estimate // by spans and listings
}

type order struct {
	executors []uint8
	until     time.Time
}

func newPreference(b *base) *preference {
	return &preference{b, map[wire.ChainID]*order{}, map[wire.ChainID]timing.Estimate{}}
}

func (p *preference) of(chain wire.ChainID) []uint8 {
	o, now := p.orders[chain], p.cfg.Now()
	if o == nil || now.After(o.until) {
		committee := p.net.Executors(chain)
		o = &order{executors: make([]uint8, committee.Size()), until: now.Add(demotedFor)}
		for i := range o.executors {
			o.executors[i] = uint8((int(chain) + i) % committee.Size())
		}
		moveBack(o.executors, committee.Standby)
		p.orders[chain] = o
	}
	return o.executors
}

// helped is told who answered a question for which the first quorum was not enough.
func (p *preference) helped(chain wire.ChainID, helpers wire.MemberSet) {
	moveBack(p.of(chain), func(executor uint8) bool { return !helpers.Has(executor) })
	p.orders[chain].until = p.cfg.Now().Add(demotedFor)
}

func moveBack(executors []uint8, back func(uint8) bool) {
	rank := map[bool]int{true: 1}
	slices.SortStableFunc(executors, func(a, b uint8) int { return rank[back(a)] - rank[back(b)] })
}
