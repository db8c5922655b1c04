package gateway

import (
	"time"

	"harborline.example/harborline/internal/wire"
)

// mostLag is how much later than at their best slots may come before the gateway counts as behind.
const mostLag = time.Second

// behind keeps a gateway that returns from an outage closed until it has caught up. Its batches would expire, or wait
// behind the slots that it missed, while its clients have other gateways to go to.
func (g *Gateway) behind() bool { return g.lag > mostLag }

// noteLag is told of a new slot, and the time of the one before. It compares only differences of times, so a clock that
// is off does no harm. One that jumps costs a round of the barrier, since passing that shows that nothing is missing.
func (g *Gateway) noteLag(previous wire.Time) {
	if last := g.batcher.slotAt; !last.IsZero() {
		g.lag = max(g.lag+g.cfg.Now().Sub(last)-g.newest.Time.Std().Sub(previous.Std()), 0)
	}
	if g.behind() && g.cfg.Now().Sub(g.lagAsked).Abs() >= longestDelay {
		g.lagAsked = g.cfg.Now()
		g.Barrier(func() {
			g.lag, g.lagAsked = 0, time.Time{}
			g.admitter.publish()
		})
	}
}
