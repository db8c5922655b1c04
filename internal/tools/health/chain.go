package health

import (
	"github.com/dustin/go-humanize"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/protocol/wire"
)

// ChainState is the worst that can be said of a chain.
type ChainState string

// The states, from the worst.
const (
	Suspended ChainState = "suspended"
	Down      ChainState = "down" // too few executors answer and are ready
	Migrating ChainState = "migrating"
	Lagging   ChainState = "lagging"
	Stalled   ChainState = "stalled"  // no new work can be saved or ordered for it
	Refusing  ChainState = "refusing" // a share of its submissions
	Degraded  ChainState = "degraded" // it works without some executor
	KeepingUp ChainState = "keeping up"
)

// Chain is a chain and its executors.
type Chain struct {
	Group
	State      ChainState        `json:"state"`
	LagSlots   client.Slot       `json:"lag_slots"`
	Lagging    bool              `json:"lagging"`
	Shed       float64           `json:"shed"`
	Suspended  bool              `json:"suspended,omitempty"`
	Sponsored  bool              `json:"sponsored"` // or else anyone may write to it
	StateBytes uint64            `json:"state_bytes"`
	StateLimit uint64            `json:"state_limit_bytes"`
	Migration  *client.Migration `json:"migration,omitempty"`
}

func (c *Chain) writers() string {
	if c.Sponsored {
		return "with a pass"
	}
	return "anyone"
}

func (c *Chain) state(stalled bool) ChainState {
	switch {
	case c.Suspended:
		return Suspended
	case c.ready < c.Needed:
		return Down
	case c.Migration != nil:
		return Migrating
	case c.Lagging:
		return Lagging
	case stalled:
		return Stalled
	case c.Shed > 0:
		return Refusing
	case c.ready < c.Size:
		return Degraded
	}
	return KeepingUp
}

func (v *Report) addChain(c Chain, stalled bool) {
	c.State = c.state(stalled)
	v.Chains = append(v.Chains, c)
	switch m := c.Migration; {
	case c.Suspended:
		v.Warn("The admins have suspended %s, so its submissions are refused.", c.Name)
	case m != nil:
		v.fault("%s has been migrating its state since slot %d, and serves no calls until that ends. "+
			"Step %d has visited %d entries, and has %d left.", c.Name, m.Since, m.Step, m.Visited, m.Left)
	case c.Lagging:
		v.fault("%s is %d slots behind. New bundles that touch it abort until it catches up.", c.Name, c.LagSlots)
	case c.Shed > 0 && c.Answering >= c.Needed:
		v.Warn("%s cannot keep up, so %.0f%% of its submissions are refused for now.", c.Name, max(100*c.Shed, 1))
	}
	if (wire.StateUsage{Bytes: c.StateBytes, Limit: c.StateLimit}).Nearing() {
		v.Warn("The state of %s is %s, and calls that would take it past %s abort. Its owner can raise that with "+
			"\"harborline chain set %[1]s --state-limit SIZE\".",
			c.Name, humanize.IBytes(c.StateBytes), humanize.IBytes(c.StateLimit))
	}
}
