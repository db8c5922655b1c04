package cli

import (
	"fmt"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// act is a change of the registry that gives something up, or moves the power over the network or a chain.
type act struct {
	Slot wire.Slot `json:"slot"`
	Kind string    `json:"kind"`
	Text string    `json:"text"`
}

// actsIn lists those that the log admitted in some slots.
func actsIn(n *wire.Network, from, to wire.Slot) []act {
	acts := []act{}
	owners, appointed := map[string]sig.PublicKey{}, map[string]bool{}
	for _, chain := range n.Genesis.Chains {
		owners[chain.Name] = chain.Owner
	}
	for _, a := range n.Amendments() {
		var kind, text string
		switch c := &a.Change; {
		case c.Era != nil:
			kind, text = "era", describeEraAct(n, c.Era)
			if !c.Era.Lossless && n.RulesAt(a.Slot).Since5() {
				clear(appointed)
			}
		case c.Unknown != nil:
			kind, text = "unknown", fmt.Sprintf("a change of kind %d, which only a newer release can show", c.Unknown.Kind)
		case c.Loss != nil:
			kind, text = "loss", describeLoss(n, c.Loss)
		case c.Checkpoint != nil:
			kind, text = "checkpoint", describeCheckpoint(n, c.Checkpoint)
			delete(appointed, chainName(n, c.Checkpoint.Chain))
		case c.Admins != nil:
			kind, text = "admins", describeAdmins(*c.Admins)
		case c.Appointment != nil:
			kind, text = "appointment", describeAppointment(n, c.Appointment)
			appointed[chainName(n, c.Appointment.Chain)] = !c.Appointment.Withdraws()
		case c.OfChain():
			name := c.Chain.Name
			if was, listed := owners[name]; listed && was != c.Chain.Owner {
				kind, text = "owner", fmt.Sprintf("the owner of %s is now %s", name, c.Chain.Owner)
			} else if appointed[name] {
				kind, text = "objection", fmt.Sprintf("the owner of %s has signed a change, which ends the appointment", name)
			}
			owners[name], appointed[name] = c.Chain.Owner, false
		}
		if kind != "" && from <= a.Slot && a.Slot <= to {
			acts = append(acts, act{a.Slot, kind, text})
		}
	}
	return acts
}

func describeCheckpoint(n *wire.Network, c *wire.Checkpoint) string {
	text := fmt.Sprintf("%s goes on from the checkpoint of slot %d, with the root %s", chainName(n, c.Chain), c.Slot, c.Root)
	if c.Slot == 0 {
		text = chainName(n, c.Chain) + " goes on from its genesis"
	}
	if c.NewResults {
		text += ", and its later calls may have new results"
	}
	if c.Forfeit {
		text += "; it forfeits its legs of committed bundles that can no longer run"
	}
	return text
}

func describeEraAct(n *wire.Network, era *wire.Era) string {
	if era.Lossless {
		return fmt.Sprintf("the admins begin the era %s, and no slot is lost", era.Name(n))
	}
	return fmt.Sprintf("the admins begin the era %s, and give up any later slots of the era before", era.Name(n))
}
