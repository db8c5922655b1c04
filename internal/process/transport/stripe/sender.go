package stripe

import "time"

// writesPerWindow is how many writes it takes to fill a window. A kernel that paces its packets, as under the queueing
// discipline fq, needs most of a round trip for a whole one.
const writesPerWindow = 4

// restartBytes fits the window of a connection that has been idle. TCP cuts it to ten packets only at the next write.
const restartBytes = 10 * frameBytes

// A message is dropped if its first piece has waited this long. An urgent one has been sent again by then. The others
// outlast the queue of a gateway's narrowest window: if each link dropped other batches, none would reach a quorum.
const urgentStaleAfter, staleAfter = time.Second, 5 * time.Second

// Conn is one of a link's connections.
type Conn interface {
	// Room is how many bytes its congestion window would let out now, and the size of that window.
	Room() (room, window int)
	// Put sends frames, which it does not keep.
	Put(frames []byte)
}

// Sender deals one link's messages to its connections. What no window has room for waits here, and not in a socket, so
// that urgent messages can pass it and stale ones can be dropped.
type Sender struct {
	stream       uint32
	share        share
	urgent, rest queue
	last         int // the connection that was tried last
	buffer       []byte
}

// NewSender returns a Sender, whose stream must differ from that of the link's last one.
func NewSender(stream uint32) *Sender { return &Sender{stream: stream} }

// Lost counts packets that a connection has had to send again.
func (s *Sender) Lost(packets int) { s.share.lost += packets }

// Congested reports whether so many are lost that more connections would do harm.
func (s *Sender) Congested() bool { return s.share.conns > 0 }

// Add queues a copy of a message.
func (s *Sender) Add(message []byte, urgent bool, now time.Time) {
	q := &s.rest
	if urgent {
		q = &s.urgent
	}
	q.push(cut(header{stream: s.stream, key: key{urgent, q.added}}, message), now)
}

// Spread sends a message at once, on a path that loses nothing but whose first connection has too small a window as yet.
// That one gets all that it has room for, so that its window grows, and also what the others have no room for.
// Nothing may be queued.
func (s *Sender) Spread(message []byte, conns []Conn) {
	s.Add(message, false, time.Time{})
	for i := 0; i < len(conns) && s.rest.bytes > 0; i++ {
		room, _ := conns[i].Room()
		if i > 0 {
			room = min(room, restartBytes)
		}
		if frames := s.rest.take(room); len(frames) > 0 {
			conns[i].Put(frames)
		}
	}
	if s.rest.bytes > 0 {
		conns[0].Put(s.rest.take(s.rest.bytes))
	}
}

// Queued is how many bytes wait.
func (s *Sender) Queued() int { return s.urgent.bytes + s.rest.bytes }

// DropStale drops the messages that have waited too long, and returns their bytes.
func (s *Sender) DropStale(now time.Time) int {
	return s.urgent.dropBefore(now.Add(-urgentStaleAfter)) + s.rest.dropBefore(now.Add(-staleAfter))
}

// Deal sends what the connections have room for. It reports whether each urgent piece that left did so twice. Second
// copies never wait, so they end when the path is full.
//
// Connections past the first usual ones get only what those have no room for. Light traffic would wear their windows
// down, since TCP shrinks a window for each loss and enlarges it only when it is full.
func (s *Sender) Deal(conns []Conn, usual int) (twice bool) {
	if s.last+1 >= usual {
		s.last = -1
	}
	var copies queue
	tried := s.deal(&s.urgent, conns, len(conns), &copies)
	if !s.share.least() {
		s.deal(&copies, conns, len(conns)-tried, nil)
	}
	if s.share.review(len(conns)); s.Congested() {
		// These are the last to be used for urgent messages, whose turns go on where they were.
		conns = conns[len(conns)-s.share.conns:]
		defer func(last int) { s.last = last }(s.last)
	}
	if s.urgent.bytes == 0 {
		s.deal(&s.rest, conns, writesPerWindow*len(conns), nil)
	}
	return copies.bytes == 0
}

// deal tries up to limit connections in turn, and returns how many it has tried. Taking turns keeps few packets under
// way on each, so that one loss delays few others.
func (s *Sender) deal(q *queue, conns []Conn, limit int, copies *queue) (tried int) {
	for full := 0; tried < limit && full < len(conns) && q.bytes > 0; tried++ {
		s.last = (s.last + 1) % len(conns)
		c := conns[s.last]
		room, window := c.Room()
		room = min(room, max(window/writesPerWindow, 2*frameBytes))
		s.buffer = s.buffer[:0]
		for frames := q.take(room); len(frames) > 0; frames = q.take(room - len(s.buffer)) {
			s.buffer = append(s.buffer, frames...)
			if copies != nil {
				copies.push(frames, time.Time{})
			}
		}
		if len(s.buffer) == 0 {
			full++
		} else {
			full = 0
			s.share.sent += (len(s.buffer) + frameBytes - 1) / frameBytes
			c.Put(s.buffer)
		}
	}
	return tried
}

// queue is messages, oldest first.
type queue struct {
	messages []queued
	begun    bool // part of the first has left
	bytes    int
	added    uint64
}

type queued struct {
	frames []byte
	since  time.Time
}

func (q *queue) push(frames []byte, now time.Time) {
	q.messages = append(q.messages, queued{frames, now})
	q.bytes += len(frames)
	q.added++
}

// take returns as many of the first message's pieces as fit.
func (q *queue) take(room int) []byte {
	if len(q.messages) == 0 {
		return nil
	}
	frames := q.messages[0].frames
	if len(frames) <= room {
		q.messages[0] = queued{}
		q.messages, q.begun = q.messages[1:], false
	} else if frames = frames[:max(room, 0)/frameBytes*frameBytes]; len(frames) > 0 {
		q.messages[0].frames, q.begun = q.messages[0].frames[len(frames):], true
	}
	q.bytes -= len(frames)
	return frames
}

// dropBefore spares a message that has begun to leave. Otherwise a full link would carry only parts of messages.
func (q *queue) dropBefore(limit time.Time) (bytes int) {
	stale := 0
	if q.begun {
		stale = 1
	}
	for stale < len(q.messages) && q.messages[stale].since.Before(limit) {
		bytes += len(q.messages[stale].frames)
		stale++
	}
	if q.begun {
		stale--
		q.messages[stale] = q.messages[0]
	}
	clear(q.messages[:stale])
	q.messages = q.messages[stale:]
	q.bytes -= bytes
	return bytes
}
