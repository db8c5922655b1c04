package simulate

import (
	"time"

	"harborline.example/harborline/internal/proof"
	"harborline.example/harborline/internal/wire"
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
	return r.strike("clock jump", r.victims(wire.RoleSequencer), move(by, boots), move(-by, boots && r.Chance(0.5)))
}

// clientTime is that from which a client counts an expiry: the log's, if that is ahead.
func (r *run) clientTime() time.Time {
	if logTime := r.witness.headers[r.witness.head].Time.Std(); logTime.Sub(r.Now()) > 2*time.Second {
		r.saw("path/log ahead of the clocks")
		return logTime
	}
	return r.Now()
}
