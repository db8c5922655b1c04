package run

import (
	"cmp"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/metric"
	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/resolve/versioned"
	"harborline.example/harborline/internal/wire"
)

const (
	// An executor needs memoryPerState times its state, since it holds it twice while it loads or copies all of it, and
	// memoryBeside for its queues and unresolved work.
	memoryPerState, memoryBeside = 2, 1 << 30
	// Of that, idRoom is for remembered ids. Further ones need memory of their own.
	idRoom = 256 << 20
	// mostCallsPerSecond is what a chain's limits are sized for. The room for its short-lived ids is always kept, and for those
	// that come before gateways have heard that it is full. So is that for fewLongIDs, such as bundles that people sign in turn.
	mostCallsPerSecond = 100_000
	keptIDs            = (int(wire.ShortLife/time.Second) + 10) * mostCallsPerSecond
	fewLongIDs         = 50_000
	warnEvery          = 10 * time.Minute
)

// Room warns of a state that nears its limit, and of a limit that the machine's memory would not hold. It has
// gateways hold back long-lived ids before those outgrow the memory.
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

func neededMemory(stateLimit uint64, ids int) uint64 {
	return memoryPerState*stateLimit + memoryBeside + uint64(max(ids*25-idRoom, 0))
}

// fullOfIDs reports whether the memory has room only for short-lived ids. Of the ids, long do not expire within that life.
func fullOfIDs(memory, stateLimit uint64, ids, long int) bool {
	return long > fewLongIDs && neededMemory(stateLimit, ids+keptIDs) > max(memory, neededMemory(stateLimit, 0))
}

// reviewIDs goes by the log's time, since the chain's own stands still while it gets nothing.
func (r *Room) reviewIDs(chain *versioned.Chain, stateLimit uint64, logTime wire.Time) {
	ids, now := chain.IDsPast(logTime), r.cfg.Now()
	if !fullOfIDs(r.cfg.Memory, stateLimit, ids, chain.IDsPast(logTime.Add(wire.ShortLife))) {
		return
	}
	r.cfg.Send(&wire.IDsFull{}, r.cfg.Network.Gateways().Nodes...)
	if now.Sub(r.idsFullAt).Abs() >= warnEvery {
		r.idsFullAt = now
		r.cfg.Log.Warn("remembered ids fill this executor's memory, so gateways may refuse a far expiry; add memory", "ids", ids)
	}
}

// Review is called every 3 s.
func (r *Room) Review(chain *versioned.Chain, logTime wire.Time) {
	usage := r.cfg.Network.StateUsageOf(r.cfg.Self.Chain, chain.StateUsage())
	usage.Limit = cmp.Or(usage.Limit, wire.DefaultStateLimitFor(usage.Bytes)) // what the first call will set
	r.reviewIDs(chain, usage.Limit, max(logTime, chain.Time()))
	needed := neededMemory(usage.Limit, chain.Stats().IDs)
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
