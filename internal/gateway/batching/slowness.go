package batching

import (
	"cmp"
	"time"

	"harborline.example/harborline/internal/base/timing"
)

const (
	// Certificates are slow if they take slowCertificate more than twice what the distance explains.
	slowCertificate = 100 * time.Millisecond
	// slownessLasts is how long the gateway says so without a further batch.
	slownessLasts = time.Minute
)

// slowness follows the time from sealing a batch to its certificate.
type slowness struct {
	usual timing.Estimate
	best  time.Duration // the least that usual has been
	at    time.Time
}

func (s *slowness) observe(took time.Duration, now time.Time) {
	s.usual.Observe(min(took, mostResendPause)) // so that an outage is soon forgotten
	s.best, s.at = min(cmp.Or(s.best, s.usual.Mean()), s.usual.Mean()), now
}

// SlowCertificates returns how long certificates have lately taken if that is too long, and otherwise zero.
//
// A fault may lengthen the round trip too, and one that was there from the start leaves no better time. So the distance is the less of both.
func (b *Batcher) SlowCertificates(now time.Time) time.Duration {
	s := &b.slowness
	if now.Sub(s.at) < slownessLasts && s.usual.Mean() > slowCertificate+2*min(s.best, b.view.RoundTrip) {
		return s.usual.Mean()
	}
	return 0
}
