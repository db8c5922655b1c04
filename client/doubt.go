package client

import (
	"context"
	"time"

	"harborline.example/harborline/internal/process/api/frame"
)

// While a client is idle, frozen or asleep, a NAT may forget its connections without a word. So if a stream is silent after such a
// gap, a new one races it. It is not just replaced, since its gateway may only have paused, and the answers on it would be lost.

// doubt notices those gaps. The dispatcher's mutex guards it.
type doubt struct {
	checked time.Time     // by the wall clock, which also runs while the machine sleeps
	since   time.Duration // the end of the last gap, or zero once its stream has had a race
}

// checkDoubt is part of each check of a gateway. Only the answer to a later ping ends a doubt, since other bytes may have waited
// in the socket since before the gap. The socket is nil if the gateway has no stream.
func (l *link) checkDoubt(socket *frame.Socket, now time.Duration) {
	d, wall := &l.doubt, time.Now().Round(0)
	if socket == nil {
		d.since = 0
	} else if wall.Sub(d.checked).Abs() > reconnectAfter {
		d.since = now
	} else if l.isSilent && l.readUpTo < d.since {
		d.since = 0
		go l.race(socket, socket.Received(), l.hangUp)
	}
	d.checked = wall
}

// race hangs up on a stream that stays silent while its gateway opens another.
func (l *link) race(old *frame.Socket, received uint64, hangUp context.CancelCauseFunc) {
	ctx, cancel := context.WithTimeout(l.ctx, reconnectAfter) // by then the old one is replaced anyway
	defer cancel()                                            // which breaks the new one
	if _, err := l.openStream(ctx, l.dial); err == nil && outlasts(ctx, pingAfter) && old.Received() == received {
		hangUp(errSilent)
	}
}
