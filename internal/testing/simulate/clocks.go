package simulate

import (
	"math"
	"slices"
	"time"

	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer/consensus"
)

// jumpClocks sets some sequencers' wall clocks, and sets them back as it ends. Half the time their machines boot meanwhile,
// and then they cannot tell the jump from an outage.
func (r *run) jumpClocks(time.Duration) func() {
	by := pick(r, 700*ms, 3*time.Second, 2*time.Minute, 8*time.Hour) * pick[time.Duration](r, 1, 1, -1)
	r.note("  by %v", by)
	r.clocksSetBack = r.clocksSetBack || by < -proof.MaxAge
	move := func(by time.Duration, boots bool) func(*machine) {
		return func(m *machine) {
			m.Jump += by
			if r.setClock(m, m.Skew); boots {
				r.reboot(m)
			}
		}
	}
	boots := r.Chance(0.5)
	r.After(r.calmAt-r.Elapsed(), r.watchClocks)
	return r.strike("clock jump", r.victims(wire.RoleSequencer), move(by, boots), move(-by, boots && r.Chance(0.5)))
}

// watchClocks notes for how long a slow clock outlasts the storm, which the manual allows: a sequencer doubts the step
// that sets it right, and gateways refuse slots with the old time. No step may be doubted for longer than its bound.
func (r *run) watchClocks() {
	const every = 250 * ms
	behind := slices.ContainsFunc(r.honest(wire.RoleSequencer), func(m *machine) bool {
		return gauged(m, "harborline_sequencer_clock_jump_seconds") > consensus.ClockMargin.Seconds()
	})
	if behind {
		r.clocksBehind = r.Elapsed()
	}
	// One that has just started has yet to read its clock.
	if left := r.calmAt + wire.StepDoubt(math.MaxInt64) - r.Elapsed(); left > 0 && (behind || r.Elapsed() < r.calmAt+time.Second) {
		r.After(every, r.watchClocks)
	}
}

// gauged reads a gauge of a node's latest life.
func gauged(m *machine, name string) float64 {
	families, _ := m.Metrics.Gather() // it returns all that it could gather
	for _, family := range families {
		if family.GetName() == name {
			return family.GetMetric()[0].GetGauge().GetValue()
		}
	}
	return 0
}

// clientTime is that from which a client counts an expiry: the log's, if that is ahead.
func (r *run) clientTime() time.Time {
	if logTime := r.witness.headers[r.witness.head].Time.Std(); logTime.Sub(r.Now()) > 2*time.Second {
		r.saw("path/log ahead of the clocks")
		return logTime
	}
	return r.Now()
}
