package result

import (
	"time"

	"harborline.example/harborline/internal/testing/bench/phases"
	"harborline.example/harborline/internal/testing/bench/proc"
)

// Usage is what processes used during the load.
type Usage struct {
	CPU      time.Duration
	RSSBytes int64 // the highest sum at one time
	PSSBytes int64 // as the load ends
	proc.Counts
}

// These stand among the roles.
const (
	Generator = "generator" // the benchmark's own process
	AllNodes  = "all_nodes"
)

// Cost is what the nodes used. A run against a network that it did not start has none.
type Cost struct {
	Footprint
	Roles map[string]Footprint `json:"roles"` // also AllNodes, and the Generator, which is not among them
	PIDs  map[string]int       `json:"pids"`  // by name, as the load began, for reading a profile of the whole machine
	// Steps is empty unless they were profiled.
	Steps []phases.Phase `json:"steps,omitempty"`
}

// Footprint is what some processes used.
type Footprint struct {
	CPUCores           float64 `json:"cpu_cores"`
	CPUMicros          float64 `json:"cpu_us_per_submission"`
	RSSMB              float64 `json:"rss_mb"`
	PSSMB              float64 `json:"pss_mb"`
	StoredBytesPerByte float64 `json:"stored_bytes_per_byte"`
	// These are measured only in a workload with archives, and in one with zones.
	KeptBytesPerByte      float64 `json:"kept_bytes_per_byte,omitempty"`
	CrossZoneBytesPerByte float64 `json:"cross_zone_bytes_per_byte,omitempty"`

	BusiestLoop float64 `json:"busiest_loop"`
	// QueuedCores is how many of their threads were, on average, ready to run and waiting for a processor.
	QueuedCores float64 `json:"queued_cores"`

	// These are for each submission.
	Wakeups     float64 `json:"wakeups"`
	Preemptions float64 `json:"preemptions"`
	ReadCalls   float64 `json:"read_calls"`
	WriteCalls  float64 `json:"write_calls"`
	Allocations float64 `json:"allocations"`
	AllocatedKB float64 `json:"allocated_kb"`
	Messages    float64 `json:"link_messages"`
}

// AddCost takes in what all nodes and each role used over the load's length, and how each role's disks grew.
func (r *Result) AddCost(length time.Duration, all Usage, roles map[string]Usage, grown map[string]int64) {
	cost := func(u Usage, grown int64) Footprint {
		c := Footprint{CPUCores: round(u.CPU.Seconds() / length.Seconds()), RSSMB: round(float64(u.RSSBytes) / 1e6)}
		c.BusiestLoop, c.PSSMB = round(u.Busy.Seconds()/length.Seconds()), round(float64(u.PSSBytes)/1e6)
		c.QueuedCores = round(u.Queued.Seconds() / length.Seconds())
		if r.served > 0 && r.savedBytes > 0 {
			each := func(count int64) float64 { return round(float64(count) / float64(r.served)) }
			c.CPUMicros, c.Wakeups, c.Preemptions = each(u.CPU.Microseconds()), each(u.Wakeups), each(u.Preemptions)
			c.ReadCalls, c.WriteCalls, c.Messages = each(u.ReadCalls), each(u.WriteCalls), each(u.Messages)
			c.Allocations, c.AllocatedKB = each(u.Allocations), each(u.AllocatedBytes/1000)
			c.StoredBytesPerByte = round(float64(grown) / float64(r.savedBytes))
		}
		return c
	}
	r.Cost = &Cost{Roles: map[string]Footprint{}}
	var allGrown int64
	for role, usage := range roles {
		r.Roles[role] = cost(usage, grown[role])
		allGrown += grown[role]
	}
	r.Footprint = cost(all, allGrown)
	r.Roles[AllNodes] = r.Footprint
}
