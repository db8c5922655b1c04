//go:build !linux

package host

import "time"

type alarm struct{ timer *time.Timer }

// newAlarm calls ring on a goroutine of its own after each expiry, and perhaps at other times.
func newAlarm(ring func()) (*alarm, error) { return &alarm{time.AfterFunc(0, ring)}, nil }

// set replaces the time of the next expiry.
func (a *alarm) set(d time.Duration) { a.timer.Reset(d) }

func (a *alarm) close() error {
	a.timer.Stop()
	return nil
}
