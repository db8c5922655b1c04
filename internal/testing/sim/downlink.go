package sim

import (
	"slices"
	"time"
)

// A link has the downlink for a packet or a millisecond, whichever is more, before the next has its turn.
const packetBytes = 1500

// downlink shares a node's Bandwidth among the links that have something for it, as TCP would.
type downlink struct {
	flows []*flow // the first is being served
}

type flow struct {
	link
	messages []transit
}

type transit struct {
	left    int // bytes
	deliver func()
}

// receive delivers a message once its bytes have crossed the receiver's downlink.
func (w *World) receive(l link, bytes int, deliver func()) {
	d := &l.to.downlink
	if l.to.Bandwidth == 0 && len(d.flows) == 0 {
		l.to.Received += bytes
		deliver()
		return
	}
	idle := len(d.flows) == 0
	at := slices.IndexFunc(d.flows, func(f *flow) bool { return f.link == l })
	if at < 0 {
		at, d.flows = len(d.flows), append(d.flows, &flow{link: l})
	}
	d.flows[at].messages = append(d.flows[at].messages, transit{bytes, deliver})
	if idle {
		w.serveDownlink(l.to)
	}
}

func (w *World) serveDownlink(n *Node) {
	d := &n.downlink
	f := d.flows[0]
	chunk, takes := f.messages[0].left, time.Duration(0)
	if n.Bandwidth > 0 {
		chunk = min(chunk, max(packetBytes, n.Bandwidth/1000))
		takes = time.Duration(chunk) * time.Second / time.Duration(n.Bandwidth)
	}
	w.After(takes, func() {
		n.Received += chunk
		f.messages[0].left -= chunk
		if first := f.messages[0]; first.left == 0 {
			f.messages = f.messages[1:]
			first.deliver()
		}
		if d.flows = d.flows[1:]; len(f.messages) > 0 {
			d.flows = append(d.flows, f)
		}
		if len(d.flows) > 0 {
			w.serveDownlink(n)
		}
	})
}
