package simulate

import (
	"flag"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

var agedSeeds = flag.Uint64("aged-seeds", 6, "how many storms to run on a log of several pages")

// agedStorm lets the log grow before a storm, in which sequencers keep losing their disks. In every second one the only
// liar is a misinformer, and a sequencer gets nowhere until that one has offered it a base.
func agedStorm(seed uint64) *Result {
	const age = time.Minute
	r := newRun(seed, nil)
	if seed%2 == 0 {
		r.cast(character{"misinformer", (*run).misinformer}, r.Network.Sequencers().Nodes[1])
		offered := map[*sim.Node]int{} // in which life
		r.weather.add(&link{name: "dropped kind", drops: true, hits: func(from, to *sim.Node, m wire.Message) bool {
			_, base := m.(*wire.Base)
			_, history := m.(*wire.History)
			victim := r.byNode[to]
			if base && r.byNode[from].liar != nil {
				offered[to] = len(victim.lives)
			}
			return (base || history) && victim.loss != nil && offered[to] < len(victim.lives) && r.Elapsed() < r.calmAt+3*time.Second
		}})
		r.honestChains = r.traffic.chains()
	} else {
		r.castLiars()
	}
	r.addNodes()
	r.supervise()
	r.Run(age)
	r.scheduleTraffic()
	r.scheduleFaults()
	for range 8 {
		r.scheduleFault(fault{"wiped sequencer", func(r *run, _ time.Duration) func() {
			return r.strike("", some(r, r.honest(wire.RoleSequencer)), func(m *machine) { r.loseDisk(m, m.Wipe) }, r.start)
		}})
	}
	r.calmAt += age
	r.runTo(r.calmAt)
	if r.recovers() {
		r.inspect()
	}
	r.tally()
	return r.result
}

func TestStormsOnAnAgedLog(t *testing.T) {
	seeds, paths := *agedSeeds, []string{"path/leap", "path/page backfilled", "lie/false base"}
	if testing.Short() {
		seeds, paths = 2, nil
	}
	var seen sync.Map
	t.Cleanup(func() {
		for _, path := range paths {
			_, ok := seen.Load(path)
			require.True(t, ok, path)
		}
	})
	for seed, left := uint64(1), seeds; left > 0; seed++ {
		if r := newRun(seed, nil); r.drops.alone || r.Network.Sequencers().Liars < 2 { // no disk is lost beside f liars
			continue
		}
		left--
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			result := agedStorm(seed)
			require.Empty(t, result.Violations, result.Setup)
			for _, path := range paths {
				if result.Seen[path] > 0 {
					t.Log(path)
					seen.Store(path, true)
				}
			}
		})
	}
}
