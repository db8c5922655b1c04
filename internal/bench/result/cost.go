package result

import "time"

// Usage is what processes used during the load.
type Usage struct {
	CPU      time.Duration
	RSSBytes int64 // the highest sum at one time
}

// Generator names the benchmark's own process among the roles.
const Generator = "generator"

// Cost is what the nodes used. A run against a network that it did not start has none.
type Cost struct {
	Footprint
	Roles map[string]Footprint `json:"roles"` // and the generator, which is not in the total
}

// Footprint is what some processes used.
type Footprint struct {
	CPUCores           float64 `json:"cpu_cores"`
	CPUMicros          float64 `json:"cpu_us_per_submission"`
	RSSMB              float64 `json:"rss_mb"`
	StoredBytesPerByte float64 `json:"stored_bytes_per_byte"`
}

// AddCost takes in what all nodes and each role used over the load's length, and how each role's disks grew.
func (r *Result) AddCost(length time.Duration, all Usage, roles map[string]Usage, grown map[string]int64) {
	cost := func(u Usage, grown int64) Footprint {
		c := Footprint{CPUCores: round(u.CPU.Seconds() / length.Seconds()), RSSMB: round(float64(u.RSSBytes) / 1e6)}
		if r.served > 0 && r.savedBytes > 0 {
			c.CPUMicros = round(float64(u.CPU.Microseconds()) / float64(r.served))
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
}
