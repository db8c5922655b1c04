package simulate

import (
	"fmt"
	"slices"
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

// maxGroups keeps a run quick.
const maxGroups = 3

// changeGroups adds storage groups, and moves the gateways between them, while the fault lasts.
func (r *run) changeGroups(time.Duration) func() {
	return r.keepChanging(func() {
		change, count := new(wire.GroupChange), r.registry.GroupCount()
		if count == 1 || (count < maxGroups && r.Chance(0.2)) {
			for range r.leastLikeFirstGroup() + r.Rand.IntN(2) {
				key := r.newKey().Public()
				change.Add = append(change.Add, wire.Member{Key: key, Address: fmt.Sprintf("host-%x:1", key[:4])})
			}
		} else {
			for _, group := range r.Rand.Perm(int(count))[:1+r.Rand.IntN(min(int(count), len(r.gateways)))] {
				change.Use = append(change.Use, uint32(group))
			}
			slices.Sort(change.Use)
		}
		r.note("  %+v", *change)
		r.changeLineup(wire.Change{Groups: change})
	})
}

// leastLikeFirstGroup is the least size that bears as many faults as group 0.
func (r *run) leastLikeFirstGroup() int {
	for size, first := 1, r.registry.Group(0); ; size++ {
		if t := r.registry.GroupThresholds(size); t.Absent == first.Absent && t.Liars == first.Liars {
			return size
		}
	}
}

// sawGroups counts a change of the storage groups that the log has admitted.
func (r *run) sawGroups(c *wire.GroupChange) {
	switch {
	case c == nil:
	case len(c.Add) > 0:
		r.saw("fault/storage group added")
	default:
		r.saw("fault/gateways change storage groups")
	}
}
