package transport

import (
	"time"

	"harborline.example/harborline/internal/process/transport/stripe"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// A link's loss is judged by between half of lossSample packets and all of it, the older counting for less.
	lossSample = 256
	// lossLife is how long that judgement stands while nothing is sent.
	lossLife = 500 * time.Millisecond
)

// loss counts a link's latest packets, over all its connections.
type loss struct {
	sent, resent float64
	at           time.Time
}

func (l *loss) add(sent, resent uint32, now time.Time) {
	if sent == 0 {
		return
	}
	if now.Sub(l.at) > lossLife {
		*l = loss{}
	}
	l.sent, l.resent, l.at = l.sent+float64(sent), l.resent+float64(resent), now
	if l.sent > lossSample {
		l.sent, l.resent = l.sent/2, l.resent/2
	}
}

func (l *loss) heavy(now time.Time) bool {
	return now.Sub(l.at) <= lossLife && l.resent >= stripe.FullAt*max(l.sent, lossSample/2)
}

// Congested is that of node.Env.
func (t *Transport) Congested(peer wire.NodeID, now time.Time) bool {
	l := t.links[linkID{t.peerOf(peer), Prompt}]
	return l != nil && l.far && l.loss.heavy(now)
}
