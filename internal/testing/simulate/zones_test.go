package simulate

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStormsInThreeZones(t *testing.T) {
	if testing.Short() {
		t.Skip("its networks are large")
	}
	const seeds = 6
	unseen := []string{"fault/zone cut off", "lie/twins propose two blocks", "lie/discarder"}
	for first := uint64(FirstThreeZones); len(unseen) > 0 && first < FirstThreeZones+12*seeds; first += seeds {
		summary := Sweep(t.Context(), first, seeds, time.Hour, func(r *Result) { t.Error(r) })
		unseen = slices.DeleteFunc(unseen, func(what string) bool { return summary.Seen[what] > 0 })
	}
	require.Empty(t, unseen)
}

// A storm ends with every node back, so it cannot show that the others go on alone.
func TestTwoZonesOfThreeGoOnAloneAndOutlastAPowerCut(t *testing.T) {
	for zone := range zones {
		t.Run(fmt.Sprint(zone), func(t *testing.T) {
			t.Parallel()
			seed := uint64(FirstThreeZones + 1)
			for r := newRun(seed, nil); r.Network.Gateways().Size() != zones || r.Network.Executors(1).Size() != zones ||
				r.Network.GroupCount() > 1 || len(r.shared) > 0; r = newRun(seed, nil) {
				seed++
			}
			r := newRun(seed, nil)
			r.honestChains = r.traffic.chains()
			r.addNodes()
			require.True(t, r.await(r.unreadyNode) && r.await(r.probe()), r.result)

			lost := r.zone(zone)
			r.strike("", lost, (*machine).Crash, r.start)
			r.gateways = slices.DeleteFunc(slices.Clone(r.gateways), func(m *machine) bool { return slices.Contains(lost, m) })
			require.True(t, r.await(r.probe()), r.result)

			r.strike("", r.where((*machine).Up), (*machine).Crash, r.start)()
			require.True(t, r.await(r.probe()), r.result)
		})
	}
}
