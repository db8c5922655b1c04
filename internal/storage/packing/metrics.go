package packing

import (
	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/base/metric"
)

type metrics struct {
	built, vouched, shelved, mended, checked, sections prometheus.Counter
	failures                                           *prometheus.CounterVec
	packed, unheld, absent                             prometheus.Gauge

	quietUntil int // the tick before which no further failure is logged
}

func newMetrics(registry prometheus.Registerer) metrics {
	family := metric.Of(registry, "packs")
	return metrics{
		built:    family.Counter("built", "Packs that this node has built."),
		vouched:  family.Counter("vouched", "Packs that it has verified against the log."),
		shelved:  family.Counter("stored_bytes", "Bytes of the stripes that it has stored and read back."),
		mended:   family.Counter("repaired", "Stripes that it has rebuilt from the others'."),
		checked:  family.Counter("checked_chunks", "Chunks of its stripes that a check has found sound."),
		sections: family.Counter("read_sections", "Sections whose shards it has served from a pack."),
		failures: family.CounterBy("work", "failures", "Builds, verifications, stores, checks and repairs that failed."),
		packed:   family.Gauge("slot", "The last slot of the group's ordered packs."),
		unheld:   family.Gauge("unheld_slots", "Slots of the ordered packs whose stripes the node lacks, or has yet to check."),
		absent:   family.Gauge("absent_members", "Members of the group that sign for no pack now. With more than one, none is made."),
	}
}

func (c *Core) observe() {
	unheld := 0.0
	for _, s := range c.held.unheld {
		unheld += float64(s.Until - s.After)
	}
	absent, _ := c.absent()
	c.metrics.packed.Set(float64(c.catalog.packed()))
	c.metrics.unheld.Set(unheld)
	c.metrics.absent.Set(float64(absent))
}
