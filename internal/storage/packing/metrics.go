package packing

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/base/metric"
	"harborline.example/harborline/internal/protocol/wire"
)

type metrics struct {
	built, copied, vouched, shelved, mended, checked, sections prometheus.Counter
	archiveFailures, damaged, scrubbed                         prometheus.Counter
	failures                                                   *prometheus.CounterVec
	steps                                                      *prometheus.HistogramVec
	lag, open                                                  prometheus.Gauge
	awaited                                                    *prometheus.GaugeVec
	packed, unheld, absent, waiting, unread                    prometheus.Gauge

	quietUntil int // the tick before which no further failure is logged
}

func newMetrics(registry prometheus.Registerer) metrics {
	family := metric.Of(registry, "packs")
	return metrics{
		built:           family.Counter("built", "Packs that this node has built."),
		copied:          family.Counter("copied", "Packs that it has built again for its zone."),
		vouched:         family.Counter("vouched", "Packs that it has vouched for."),
		shelved:         family.Counter("stored_bytes", "Bytes of the stripes that it has stored and read back."),
		mended:          family.Counter("repaired", "Stripes that it has rebuilt from the others'."),
		checked:         family.Counter("checked_chunks", "Chunks of its stripes that a check has found sound."),
		scrubbed:        family.Counter("scrubbed", "Stripes that it has read whole again, and found sound."),
		sections:        family.Counter("read_sections", "Sections whose shards it has served from a pack."),
		failures:        family.CounterBy("work", "failures", "Builds, copies, verifications, stores, moves, checks and repairs that failed."),
		archiveFailures: family.Counter("archive_failures", "Reads and writes of stripes that the archive has refused or not answered."),
		damaged:         family.Counter("damaged", "Times that a stripe which the node held was found missing, wrong or unreadable."),
		packed:          family.Gauge("slot", "The last slot of the group's ordered packs."),
		unheld:          family.Gauge("unheld_slots", "Slots of the ordered packs whose stripes the node lacks, or has yet to check."),
		unread:          family.Gauge("oldest_read_age_seconds", "How long the stripe that was read longest ago has gone unread. Only a read shows rot."),
		waiting:         family.Gauge("waiting_seconds", "How long the same lot of slots has been the next to be packed."),
		lag:             family.Gauge("lag_seconds", "How long the oldest lot of slots without a pack has been complete."),
		open:            family.Gauge("open_lots", "Complete lots of slots that are being packed."),
		steps:           family.HistogramBy("work", "step_seconds", "How long builds, copies, verifications and stores took.", prometheus.ExponentialBuckets(0.25, 2, 10)),
		awaited:         family.GaugeBy("member", "awaited", "1 for each member whose receipt or presence the next pack lacks."),
		absent:          family.Gauge("absent_members", "Members of the group that sign for no pack now. With more than one, none is made."),
	}
}

func (c *Core) took(job string, began time.Time) {
	c.metrics.steps.WithLabelValues(job).Observe(c.cfg.Now().Sub(began).Abs().Seconds())
}

func (c *Core) observe() {
	c.metrics.lag.Set(c.lag().Seconds())
	c.metrics.open.Set(float64(len(c.turns.lots)))
	c.metrics.packed.Set(float64(c.catalog.packed()))
	c.metrics.unheld.Set(float64(c.held.unheld().Count()))
	c.metrics.unread.Set(c.Unread().Seconds())
	c.metrics.absent.Set(float64(len(c.absent())))
	c.metrics.waiting.Set(float64(c.turns.stood / ticksPerSecond))
}

// awaited lists the members that the next pack waits for: those that do not sign, or have given no receipt for its newest vouched offer.
func (c *Core) awaited() (names []string) {
	var vouched *offer
	for _, o := range c.turns.lots[0].offers {
		if c.isVouched(o) {
			vouched = o
		}
	}
	for member, id := range c.members().Nodes {
		if c.isAbsent(uint8(member)) || (vouched != nil && member < len(vouched.receipts) && vouched.receipts[member].Until == 0) {
			names = append(names, c.cfg.Network.Name(id))
		}
	}
	return names
}

// warnOfStall runs once a second.
func (c *Core) warnOfStall() {
	t := &c.turns
	if c.metrics.awaited.Reset(); len(t.lots) == 0 || t.lots[0].first != t.stoodAt || !c.cfg.Network.EverUsed(c.group) {
		if t.stood, t.stoodAt = 0, 0; len(t.lots) > 0 {
			t.stoodAt = t.lots[0].first
		}
		return
	}
	awaited := c.awaited()
	for _, name := range awaited {
		c.metrics.awaited.WithLabelValues(name).Set(1)
	}
	if t.stood += ticksPerSecond; t.stood%int(wire.PacksStalledAfter/TickEvery) == 0 {
		c.cfg.Log.Warn("no pack is being made, so the shards stay", "first_slot", t.stoodAt, "waiting_for", awaited)
	}
}
