package client

import (
	"context"

	"harborline.example/harborline/app"
)

// ChangeKeys drafts one change of an account's keys on up to eight chains, which takes effect on all or none. Build it with one of
// the account's owners or recovery keys.
func ChangeKeys(account PublicKey, change app.KeyChange, chains ...string) Draft {
	d := Draft{Decider: NoDecider}
	for _, chain := range chains {
		d.Legs = append(d.Legs, Leg{Chain: chain, Method: app.SetKeysCall, Args: change, Account: account})
	}
	return d
}

// Keys returns those that may act for an account on each chain, verified, and all as of one slot.
func (c *Client) Keys(ctx context.Context, account PublicKey, chains ...string) ([][]app.Grant, error) {
	queries := make([]Query, len(chains))
	for i, chain := range chains {
		queries[i] = Query{Chain: chain, Name: app.KeysQuery, Args: app.KeyHolder{Account: account}}
	}
	grants, _, err := readAll[[]app.Grant](ctx, c, 0, queries)
	return grants, err
}
