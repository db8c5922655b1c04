package host

import (
	"math"
	"os"
	"runtime/debug"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"harborline.example/harborline/internal/executor/state"
)

// usableShare of a container's or a machine's memory may be filled. The rest is for the program, sockets and files.
const usableShare = 0.9

// memoryGovernor keeps the collector's headroom within the memory that the process may have. Go knows neither a
// container's limit nor of a chain's state, which is mapped outside its heap.
type memoryGovernor struct {
	asked    int64 // by GOMEMLIMIT
	outer    func() int64
	usable   int64
	usableAt time.Time
	limit    int64 // as Go was last told
}

// askedLimit is read before any governor can have changed it.
var askedLimit = debug.SetMemoryLimit(-1)

func newMemoryGovernor() memoryGovernor { return memoryGovernor{asked: askedLimit, outer: outerLimit} }

// UsableMemory is how many bytes the process may fill.
func UsableMemory() uint64 { return uint64(min(askedLimit, outerLimit())) }

// outerLimit is the usable memory of the process, the container or the machine, whichever has least.
func outerLimit() int64 {
	least := uint64(math.MaxInt64)
	high := func() (uint64, error) { return throttledFrom(os.DirFS("/")) }
	for _, provider := range []memlimit.Provider{memlimit.FromCgroup, high, memlimit.FromSystem, dataLimit} {
		if limit, err := provider(); err == nil && limit > 0 { // otherwise there is none, or none to be known
			least = min(least, limit)
		}
	}
	return int64(usableShare * float64(least))
}

// adjust takes the size of the live heap. It always leaves that some headroom: with none, the collector would run
// all the time, and free nothing.
func (g *memoryGovernor) adjust(now time.Time, live int64) {
	if now.Sub(g.usableAt) > limitEvery {
		g.usable, g.usableAt = min(g.asked, g.outer()), now
	}
	want := max(g.usable-state.MappedBytes(), live+live*minGCPercent/100+2*minHeadroom)
	if change := want - g.limit; max(change, -change) > want/64 {
		g.limit = want
		debug.SetMemoryLimit(want)
	}
}
