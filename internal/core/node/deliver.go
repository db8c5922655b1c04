package node

import (
	"slices"

	"harborline.example/harborline/internal/protocol/wire"
)

// Deliver sends a push to those of a chain's executors that a delivery lists, once to each.
func (cfg *Config) Deliver(push *wire.Push, chain wire.ChainID, d *wire.Delivery) {
	var room [2][4]wire.NodeID
	prompt, lazy := room[0][:0], room[1][:0]
	for _, to := range cfg.Network.Executors(chain).Nodes {
		wake := slices.Contains(d.Prompt, to.Index)
		switch {
		case !wake && !slices.Contains(d.Lazy, to.Index):
		case to.Index+1 == d.Provisional:
			asking := *push
			asking.Provisional = true
			cfg.sendPush(&asking, wake, to)
		case wake:
			prompt = append(prompt, to)
		default:
			lazy = append(lazy, to)
		}
	}
	cfg.sendPush(push, true, prompt...)
	cfg.sendPush(push, false, lazy...)
}

func (cfg *Config) sendPush(push *wire.Push, wake bool, to ...wire.NodeID) {
	switch {
	case len(to) == 0:
	case wake:
		cfg.Send(push, to...)
	default:
		cfg.SendLazy(push, to...)
	}
}
