package client

import (
	"cmp"
	"time"
)

// This file says when an overdue attempt is left alone, because its bytes are still on their way. A resend would queue
// behind them at the same gateway, and at another may share their line.

// Another gateway is tried if a request leaves more slowly than leastBytesPerSecond, or a reply pauses for longestGap.
const (
	leastBytesPerSecond = 4 << 10
	longestGap          = time.Second
)

// The answer to longRead queries or more is long whatever they ask, since each reading has its signatures.
const longRead = 64

// awaitsUpload is for a request that its gateway has yet to read.
func (d *dispatcher) awaitsUpload(r *request, now time.Duration) bool {
	longest := min(time.Duration(r.size)*time.Second/leastBytesPerSecond, r.longestTransfer())
	return r.link.readUpTo < r.sentAt && (len(d.fleet().links) == 1 || now < r.began+longest)
}

// awaitsDownload is for a reply that is arriving. Beside other gateways only a read waits for one, and has spares meanwhile. A long
// read does so in any case, since a full line hides whose bytes it carries, and for how long.
func (d *dispatcher) awaitsDownload(r *request, now time.Duration) bool {
	if len(d.fleet().links) == 1 {
		return r.link.arrivingSince != 0
	}
	sharesLine := d.spares.breaks > 0 // so another gateway would only take half of it
	arriving := func(l *link) bool { return l.arrivedAt != 0 && now-l.arrivedAt < longestGap }
	return r.read != nil && (sharesLine || now < r.began+r.longestTransfer()) &&
		((len(r.read.Questions) >= longRead && r.sent()) || r.isAt(arriving))
}

// longestTransfer leaves half of the request's time to the next gateway.
func (r *request) longestTransfer() time.Duration {
	return (min(r.deadline, cmp.Or(time.Duration(r.wantedBy.Load()), r.deadline)) - r.began) / 2
}
