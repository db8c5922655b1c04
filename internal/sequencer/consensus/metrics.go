package consensus

import (
	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/base/metric"
)

type metrics struct {
	view, leader, timeout, reach, interval, signing, epoch prometheus.Gauge
	clockJump, clockLead                                   prometheus.Gauge
	fetches, fallbacks, earlyBlocks, unproven, spread      prometheus.Counter
	nullified                                              *prometheus.CounterVec
	mode                                                   *prometheus.GaugeVec
	steps                                                  stepTimes
}

func newMetrics(registry prometheus.Registerer) *metrics {
	family := metric.Of(registry, "sequencer")
	return &metrics{
		steps:   newSteps(family),
		view:    family.Gauge("view", "The current view."),
		epoch:   family.Gauge("epoch", "How often a sequencer's key has changed, up to the last slot."),
		leader:  family.Gauge("leader", "The index of the current view's leader."),
		timeout: family.Gauge("timeout_seconds", "How long a leader is waited for."),
		reach:   family.Gauge("round_trip_seconds", "The least round trip to a quorum of the sequencers."),
		interval: family.Gauge("slot_interval_seconds",
			"The time between trains under load. It grows while machines are crowded."),
		signing:     family.Gauge("signing", "1 once the node has joined and votes."),
		clockJump:   family.Gauge("clock_jump_seconds", "A jump of the machine's clock that slots do not follow yet."),
		clockLead:   family.Gauge("clock_lead_seconds", "How old the last slot seemed when it came."),
		fetches:     family.Counter("view_fetches", "Requests for missed decisions and blocks."),
		fallbacks:   family.Counter("fallback_joins", "Starts at which too few were signing to confirm the nonce."),
		earlyBlocks: family.Counter("early_blocks", "Own blocks whose time was too far ahead of a voter's clock."),
		unproven:    family.Counter("late_proofs", "Proofs of hints that a vote has had to wait too long for."),
		spread:      family.Counter("spread_votes", "Votes that went to all of a large committee, since their leader had not gathered them."),
		mode:        family.GaugeBy("mode", "train_mode", "1 for the mode of trains in the current view."),
		nullified:   family.CounterBy("reason", "nullify_votes", "Votes to nullify a view."),
	}
}
