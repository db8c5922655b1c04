package apptest

import (
	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/protocol/authority"
	"harborline.example/harborline/internal/protocol/inherit"
)

// For has the leg's signer act for an account, as one of its further keys.
func (l Leg) For(account app.Account) Leg {
	l.leg.Account = &account
	return l
}

// ChangeKeys makes one change of an account's keys on some chains, signed by a key.
func (n *Network) ChangeKeys(account, key app.Account, change app.KeyChange, chains ...*Chain) *Outcome {
	n.t.Helper()
	var legs []Leg
	for _, c := range chains {
		legs = append(legs, c.Call(key, app.SetKeysCall, change).For(account))
	}
	return n.Submit(legs...)
}

func (c *Chain) hasKeys() bool { return c.config.EVM.ChainID == 0 }

// heirs are what a chain that is added now inherits.
func (n *Network) heirs() (list []authority.Heirs) {
	var source *Chain
	for _, c := range n.chains {
		if c.hasKeys() && (source == nil || (c.Name == inherit.DefaultSource && source.Name != c.Name)) {
			source = c
		}
	}
	if source == nil {
		return nil
	}
	for key := range source.replicas[0].state {
		if account, is := authority.AccountOfEntry(key); is {
			list = inherit.Append(list, account, Query[[]app.Grant](source, app.KeysQuery, app.KeyHolder{Account: account}))
		}
	}
	return list
}
