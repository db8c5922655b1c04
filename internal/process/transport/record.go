package transport

import (
	"encoding/binary"
	"time"

	"harborline.example/harborline/internal/base/timing"
)

// recordTime is how long one TLS record may take to arrive. TLS checks a record only once it is whole, so a length that was
// damaged on the way would otherwise hold up a quiet link for minutes.
const recordTime = 4 * time.Second

// arrival follows the TLS record that is arriving (RFC 8446, 5.1).
type arrival struct {
	header [5]byte
	got    int       // bytes of the record, or zero between records
	due    time.Time // zero until the socket has run dry within it
}

// recordOverhead is the least that an encrypted record has beside its content: the content's type, and the tag (RFC 8446, 5.2).
const recordOverhead = 1 + 16

// take is given all that TLS reads. It returns the most content that the records which end in it can have, and at least 1 for each.
func (a *arrival) take(data []byte) (content int) {
	for len(data) > 0 {
		if a.got < len(a.header) {
			n := copy(a.header[a.got:], data)
			if a.got, data = a.got+n, data[n:]; a.got < len(a.header) {
				break
			}
		}
		length := int(binary.BigEndian.Uint16(a.header[3:]))
		lacking := len(a.header) + length - a.got
		if lacking > len(data) {
			a.got += len(data)
			break
		}
		*a, data, content = arrival{}, data[lacking:], content+max(length-recordOverhead, 1)
	}
	return content
}

// awaitRecord follows a read of a connection.
func (r *reader) awaitRecord(c *conn) {
	if a := &c.arrival; a.got > 0 && !c.interrupted {
		if a.due.IsZero() {
			a.due = r.polled.Add(recordTime)
		}
		r.recordDue = timing.Earliest(r.recordDue, a.due)
	}
}

// dropStalled reads each overdue connection once more, since it may be this node that has stood still.
func (t *Transport) dropStalled(now time.Time) {
	r := &t.reader
	if !timing.Due(r.recordDue, now) {
		return
	}
	var next time.Time
	for _, c := range r.conns {
		if c == nil {
			continue
		}
		a := &c.arrival
		if timing.Due(a.due, now) && !c.lent() && !c.postponed {
			t.read(c)
		}
		if timing.Due(a.due, now) && (c.lent() || c.postponed) {
			a.due = now.Add(checkEvery)
		} else if timing.Due(a.due, now) {
			c.link.drop(c)
			continue
		}
		next = timing.Earliest(next, a.due)
	}
	r.recordDue = next
}
