package storage

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// passingFaults hits any number of nodes with faults that destroy no byte, so all must be mended once they end.
func passingFaults(t *testing.T, seed uint64) {
	r, all := newArchivingRig(t)
	if seed >= 4 {
		r.age(2 * time.Second) // so that there are pages
	}
	hidden := make([]map[string][]byte, len(all))
	restore := func(i int) {
		maps.Copy(all[i].Files, hidden[i])
		hidden[i], all[i].Down, all[i].Lying, r.nodes[i].DiskFault = nil, false, false, nil
	}
	for range seed { // the rig always begins with the same
		r.Rand.Uint64()
	}
	for range 8 {
		fault := r.Rand.IntN(8)
		for _, i := range r.Rand.Perm(12)[:1+r.Rand.IntN(12)] {
			switch n := r.nodes[i]; fault {
			case 0:
				files := r.segmentFiles(i)
				r.failReads(i, files[r.Rand.IntN(len(files))])
			case 1:
				r.failReads(i, ".log")
			case 2:
				restore(i)
				hidden[i], all[i].Files = all[i].Files, map[string][]byte{}
			case 3:
				all[i].Down = true
			case 4:
				all[i].Lying = true
			case 5:
				r.dropIndex(i)
			case 6:
				n.Crash()
			default:
				restore(i)
			}
			if n := r.nodes[i]; !n.Up() {
				require.NoError(t, n.Start())
			}
		}
		r.load(300 * time.Millisecond)
		r.Run(time.Duration(r.Rand.IntN(15)) * time.Second)
	}
	for i := range all {
		restore(i)
	}
	r.awaitWhole(10 * time.Minute)
	r.Run(2 * time.Minute)
	for group := range slices.Chunk(span(0, 12), 4) {
		r.readBack(group...)
	}
}

func TestFaultsThatPassLoseNothing(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes minutes under the race detector")
	}
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { passingFaults(t, seed) })
	}
}
