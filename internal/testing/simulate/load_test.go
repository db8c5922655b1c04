package simulate

import (
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
)

var loadSeeds = flag.Uint64("load-seeds", 3, "how many storms of load to run")

// starvation is what a lack of cores does to nodes.
var starvation = []fault{{"pause", (*run).pause}, {"slow", (*run).slow}, {"delay", (*run).delay}}

// scheduleLoad has three callers each send a lump, or a flood that lasts for much of the storm.
func (r *run) scheduleLoad() {
	for user := range pick(r, 0, 200) {
		r.traffic.users = append(r.traffic.users, sig.NewKey(sig.Seed{byte(user), 1}))
	}
	for caller := 1; caller <= 3; caller++ {
		at, lasts, bundles := 100*ms+r.Upto(r.calmAt/2), pick(r, 0, 30*ms, r.calmAt/3), pick(r, 0, 0.1, 0.5)
		for range pick(r, 100, 600, 1200) {
			r.After(at+r.Upto(lasts), func() {
				s := r.traffic.draw(r.Chance(bundles))
				s.caller = caller
				r.call(s)
			})
		}
	}
}

// leftInAGateway names something that a gateway still holds, though every call has ended.
func (r *run) leftInAGateway() string {
	for _, m := range r.gateways {
		families, _ := m.Metrics.Gather()
		for _, family := range families {
			switch name := strings.TrimPrefix(family.GetName(), "harborline_gateway_"); name {
			case "queued", "unsaved", "unsaved_bytes":
				if left := family.GetMetric()[0].GetGauge().GetValue(); left != 0 {
					return fmt.Sprintf("%s has %v %s", m, left, name)
				}
			}
		}
	}
	return ""
}

// loadStorm is a run without liars, in which bursts and floods meet starved nodes.
func loadStorm(seed uint64) *Result {
	r := newRun(seed, nil)
	r.calmAt = min(r.calmAt, 4*time.Second)
	r.honestChains = r.traffic.chains()
	r.addNodes()
	r.scheduleTraffic()
	r.scheduleLoad()
	for range pick(r, 0, 4, 12) {
		r.scheduleFault(pick(r, starvation...))
	}
	r.supervise()
	if r.RunUntil(r.calmAt, r.broken); r.recovers() && r.await(r.leftInAGateway) {
		r.inspect()
	}
	return r.result
}

func TestStormsOfLoad(t *testing.T) {
	seeds := *loadSeeds
	if testing.Short() {
		seeds = 1
	}
	for seed := uint64(1); seed <= seeds; seed++ {
		if newRun(seed, nil).drops.alone { // its checks allow no other fault
			continue
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			result := loadStorm(seed)
			require.Empty(t, result.Violations, result.Setup)
		})
	}
}
