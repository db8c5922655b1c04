package frozen

import (
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
)

// limits has each one's name, which is in the text of a refusal, and its value.
var limits = [resolve.LimitCount]struct {
	name  string
	value int
}{
	resolve.OpenLegs:           {"open_legs", 16384},
	resolve.LegsPerCounterpart: {"legs_per_counterpart", 8192},
	resolve.OverdueLegs:        {"overdue_legs", 256},
	resolve.RefusedLegs:        {"refused_legs", 16384},
	resolve.WaitingCalls:       {"waiting_calls", 32768},
	resolve.CallsPerSender:     {"calls_per_sender", 2048},
	resolve.CallsPerKey:        {"calls_per_key", 8192},
	resolve.LegsPerKey:         {"legs_per_key", 24},
	resolve.LegsPerGroup:       {"legs_per_group", 12},
	resolve.TrialFuel:          {"trial_fuel", 4 * maxFuel},
	resolve.ProvisionalCalls:   {"provisional_calls", 65536},
	resolve.BacklogBytes:       {"backlog_bytes", 256 << 20},
	resolve.VerdictsPerReport:  {"verdicts_per_report", 4096},
	resolve.HeavyCalls:         {"heavy_calls", maxFuel / 16},
	resolve.OutcomeBytes:       {"outcome_bytes", 16 << 20},
	resolve.LargeCallBytes:     {"large_call_bytes", 48 << 20},
}

// Limits are those of all three versions.
func Limits() (values resolve.Limits) {
	for i, limit := range limits {
		values[i] = limit.value
	}
	return values
}

func (c *Chain) reached(limit resolve.Limit, used int) bool { return used >= c.cfg.Limits[limit] }

func (c *Chain) busy(limit resolve.Limit) wire.Reason {
	return wire.Reason{Cause: wire.Busy, Detail: "the chain is at its limit of " + limits[limit].name}
}

// admissionRefusal says why a new leg may not stay, or is zero.
func (c *Chain) admissionRefusal(it *item) wire.Reason {
	switch {
	case c.reached(resolve.OpenLegs, len(c.legs)-c.refusedLegs):
		return c.busy(resolve.OpenLegs)
	case c.reached(resolve.BacklogBytes, c.backlogBytes):
		return c.busy(resolve.BacklogBytes)
	case c.tooLarge(it, 0):
		return c.busy(resolve.LargeCallBytes)
	}
	overdue := c.cfg.Limits[resolve.OverdueLegs]
	for _, chain := range it.chains {
		switch legs := *c.counterpart(chain); {
		case c.reached(resolve.LegsPerCounterpart, len(legs)):
			return c.busy(resolve.LegsPerCounterpart)
		case len(legs) >= overdue && legs[overdue-1].item.place.Slot+c.cfg.Params.ReportAge/2 <= c.slot:
			return c.busy(resolve.OverdueLegs)
		}
	}
	return wire.Reason{}
}
