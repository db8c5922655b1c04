package run

import (
	"cmp"
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/metric"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/executor/resolve/versioned"
	"harborline.example/harborline/internal/executor/state"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// An executor needs memoryPerState times what its state has in memory, since it holds that twice while it loads or copies it, and
	// memoryBeside for its queues and unresolved work. Remembered ids come on top.
	memoryPerState, memoryBeside = 2, 768 << 20
	// mostCallsPerSecond is what a chain's limits are sized for. At that rate, spareIDs come before the next review has reached
	// the gateways.
	mostCallsPerSecond = 100_000
	spareIDs           = 5 * mostCallsPerSecond
	warnEvery          = 10 * time.Minute
)

// Room warns of a state that nears its limit, and of a limit that the machine's memory would not hold. It has
// gateways hold submissions back before the chain would have to skip them, for lack of room for their ids.
type Room struct {
	cfg                  node.Config
	bytes, limit, needed prometheus.Gauge
	reviewedLimit        uint64
	warnedAt, idsFullAt  time.Time
}

// NewRoom returns a Room that has reviewed nothing.
func NewRoom(cfg node.Config) *Room {
	family := metric.Of(cfg.Metrics, "executor")
	family.Gauge("memory_bytes", "Memory that the process may use, or 0 if that is not known.").Set(float64(cfg.Memory))
	return &Room{
		cfg:    cfg,
		bytes:  family.Gauge("state_bytes", "The final state, as its limit counts it."),
		limit:  family.Gauge("state_limit_bytes", "Past this, calls that would grow the state abort."),
		needed: family.Gauge("needed_memory_bytes", "Memory that the process needs once the state is at its limit."),
	}
}

func idMemory(stateLimit uint64) uint64 {
	return resolve.IDMemory(resolve.DefaultLimits()[resolve.IDBytes], stateLimit)
}

func neededMemory(stateLimit uint64) uint64 {
	return memoryPerState*state.NeededMemory(stateLimit) + memoryBeside + idMemory(stateLimit)
}

// StateMemory is how many bytes an executor's state may keep in memory. It leaves half as much for the ids that such a state allows.
func StateMemory(cfg node.Config) int {
	const least = app.LargeStateBytes
	if cfg.StateMemory != 0 || cfg.Memory == 0 {
		return cmp.Or(cfg.StateMemory, math.MaxInt)
	}
	free := cfg.Memory - min(cfg.Memory, memoryBeside+idMemory(0))
	return int(min(max(free/(2*memoryPerState+1)*2, least), math.MaxInt))
}

// idsFull is what gateways must be told of a chain with this resolve.Chain.IDRoom, or nil.
func idsFull(all, far int) *wire.IDsFull {
	if far >= spareIDs {
		return nil
	}
	return &wire.IDsFull{Wholly: all < spareIDs}
}

// reviewIDs goes by the log's time, since the chain's own stands still while it gets nothing.
func (r *Room) reviewIDs(chain *resolve.Chain, logTime wire.Time) {
	full := idsFull(chain.IDRoom(logTime))
	if full == nil {
		return
	}
	r.cfg.Send(full, r.cfg.Network.Gateways().Nodes...)
	if now := r.cfg.Now(); now.Sub(r.idsFullAt).Abs() >= warnEvery {
		r.idsFullAt = now
		r.cfg.Log.Warn("the chain nears its limit of remembered ids, so gateways refuse submissions; shorten their expiry, or "+
			"raise the limit with harborline chain set --state-limit", "ids", chain.Stats().IDs)
	}
}

// Review is called every 3 s.
func (r *Room) Review(chain *versioned.Chain, logTime wire.Time) {
	usage := r.cfg.Network.StateUsageOf(r.cfg.Self.Chain, chain.StateUsage())
	usage.Limit = cmp.Or(usage.Limit, wire.DefaultStateLimitFor(usage.Bytes)) // what the first call will set
	if !chain.Frozen() {
		r.reviewIDs(chain.Live(), max(logTime, chain.Time()))
	}
	needed := neededMemory(usage.Limit)
	r.bytes.Set(float64(usage.Bytes))
	r.limit.Set(float64(usage.Limit))
	r.needed.Set(float64(needed))
	if usage.Limit != r.reviewedLimit && r.cfg.Memory > 0 && needed > r.cfg.Memory {
		r.cfg.Log.Warn("the chain's state could outgrow this executor's memory; add some, or lower the limit with "+
			"harborline chain set --state-limit", "limit", usage.Limit, "needs", needed, "has", r.cfg.Memory)
	}
	r.reviewedLimit = usage.Limit
	if now := r.cfg.Now(); usage.Nearing() && now.Sub(r.warnedAt).Abs() >= warnEvery {
		r.warnedAt = now
		r.cfg.Log.Warn("the chain's state nears its limit, where calls that grow it abort; raise that with "+
			"harborline chain set --state-limit", "bytes", usage.Bytes, "limit", usage.Limit)
	}
}
