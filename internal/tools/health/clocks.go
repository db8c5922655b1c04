package health

import (
	"slices"
	"time"

	"harborline.example/harborline/client"
)

// StalledAfter is many times the gap between idle slots. A gateway whose newest slot seems that old is not ready.
const StalledAfter = 3 * time.Second

// checkClocks tells a log that has stopped from a clock that is wrong. It has three kinds of witness: the newest slot,
// the gateways and this machine. Where two kinds agree, the third is at fault.
func (v *Report) checkClocks(n *client.Network, statuses []*client.Status, best *client.Status) {
	ownLead := best.Received.Sub(best.Time) // over the log
	leadOf := func(s *client.Status) time.Duration { return s.Clock.Sub(s.Received) + ownLead }
	agrees := func(lead time.Duration) bool { return lead.Abs() < StalledAfter }
	gatewayAgrees := slices.ContainsFunc(statuses, func(s *client.Status) bool { return s != nil && agrees(leadOf(s)) })
	switch {
	case agrees(ownLead):
	case gatewayAgrees && ownLead > 0:
		v.fault("This machine's clock is %s the network's, so calls from here may fail. Put it right.", showLead(ownLead))
	case ownLead < 0 && !best.Ready:
		v.LogStands = true
		v.fault("Nothing is being ordered, and the newest slot is dated %s in the future.", -ownLead.Round(time.Second))
		return
	case gatewayAgrees:
		v.Warn("This machine's clock is %s the network's. Put right the one that is wrong.", showLead(ownLead))
	case ownLead > 0:
		v.LogStands = true
		v.fault("The newest slot is %s old: nothing is being ordered, or the sequencers' clocks are behind.",
			ownLead.Round(time.Second))
		return
	default:
		v.LogAhead = true
		v.Warn("The newest slot is dated %s in the future: the sequencers' clocks are ahead, or have been. Once they are "+
			"right, the log loses an hour in eight. Until then, an expiry must be counted from its time. See \"WrongClock\" in the runbooks.", -ownLead.Round(time.Second))
		return
	}
	say := v.Warn
	if !gatewayAgrees {
		say = v.fault
	}
	for i, s := range statuses {
		if s != nil && !agrees(leadOf(s)) {
			say("The clock of %s is %s the network's. Put it right.", n.Name(n.Gateways().Nodes[i]), showLead(leadOf(s)))
		}
	}
}

func showLead(lead time.Duration) string {
	if lead = lead.Round(time.Second); lead < 0 {
		return (-lead).String() + " behind"
	}
	return lead.String() + " ahead of"
}
