//go:build !linux

package host

import "time"

type alarm struct{ timer *time.Timer }

func newAlarm() (*alarm, error) { return &alarm{time.NewTimer(0)}, nil }

// start calls ring on a goroutine of its own after each expiry, and perhaps at other times.
func (a *alarm) start(ring func()) { a.timer = time.AfterFunc(0, ring) }

// set replaces the time of the next expiry.
func (a *alarm) set(d time.Duration) { a.timer.Reset(d) }

func (a *alarm) clear() { a.timer.Stop() }

func (a *alarm) close() error {
	a.clear()
	return nil
}
