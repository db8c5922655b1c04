package apptest

import "harborline.example/harborline/app"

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
