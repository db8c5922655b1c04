package transport

import (
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

// Any peer may lie, and an executor runs anybody's program. So what one peer can cost a node is bounded, whatever it
// sends: the size of a message, the time of one turn, and a rate of work. A peer past the last two is only read later,
// so an honest one loses nothing.

// maxMessageBytes bounds a peer's messages. The largest report has under 2 MiB.
func (l *link) maxMessageBytes() int {
	if l.OnlyAsks {
		return 2 << 20
	}
	return wire.MaxFrameBytes
}

// shareOfTurn is how long a turn handles one link's messages. It ends after the message that passes it.
const shareOfTurn = 2 * time.Millisecond

// share is a link's part of one Poll.
type share struct {
	poll    time.Time
	used    time.Duration
	resumed time.Time
	cpu     time.Duration // the process's just before the share began, if its peer pays for overruns
}

// resume goes on with the link's share of a Poll, or begins it.
func (l *link) resume(poll time.Time) {
	if !poll.Equal(l.share.poll) {
		if l.share = (share{poll: poll}); l.PaysForOverruns {
			l.share.cpu = l.transport.recentCPUTime()
		}
	}
	l.share.resumed = time.Time{}
}

// recentCPUTime lets the many links of one Poll share a reading, which is a system call over all threads.
func (t *Transport) recentCPUTime() time.Duration {
	if now := time.Now(); now.Sub(t.cpuReadAt) > shareOfTurn/4 {
		t.cpuRead, t.cpuReadAt = t.cpuTime(), now
	}
	return t.cpuRead
}

// spent is asked before each message. The time counts from the first call, so a thread that is held up still handles one.
func (s *share) spent() bool {
	now := time.Now()
	if !s.resumed.IsZero() {
		s.used += now.Sub(s.resumed)
	}
	s.resumed = now
	return s.used >= shareOfTurn
}

// Work is counted in bytes: the memory of a decoded message, messageCost for handling it, and the answers to it. Unlike
// time, those are the same on a crowded machine.
const (
	messageCost   = 2 << 10
	workPerSecond = 128 << 20
	// credit is how far ahead of that rate a peer may be.
	credit = 250 * time.Millisecond
)

// account is the work that one peer has caused, on all its links.
type account struct {
	paidAt time.Time // when the rate will have covered it all
}

// charge gives a shared executor's links the rate of all its seats.
func (l *link) charge(bytes int, now time.Time) {
	l.account.owe(time.Duration(bytes)*time.Second/workPerSecond/time.Duration(l.weight), now)
}

func (a *account) owe(d time.Duration, now time.Time) {
	if a.paidAt.Before(now) {
		a.paidAt = now
	}
	a.paidAt = a.paidAt.Add(d)
}

// chargeOverrun covers what bytes do not show, such as a message that is slow to check. An executor pays other roles
// for the time past its share several times over, but not for time in which the process did not compute.
func (l *link) chargeOverrun() {
	const times, most = 8, time.Second
	if l.PaysForOverruns && l.share.used > shareOfTurn {
		if over := min(l.share.used, l.transport.cpuTime()-l.share.cpu) - shareOfTurn; over > 0 {
			l.account.owe(min(times*over, most)/time.Duration(max(l.weight, 1)), l.share.poll)
		}
		l.share.used = shareOfTurn
	}
}

// wait is how long the peer is not read.
func (a *account) wait(now time.Time) time.Duration { return max(a.paidAt.Sub(now.Add(credit)), 0) }
