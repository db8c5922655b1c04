package cli

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"harborline.example/harborline/app"
	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/process/stall"
	"harborline.example/harborline/internal/protocol/authority"
	"harborline.example/harborline/internal/protocol/inherit"
	"harborline.example/harborline/internal/protocol/wire"
)

// heirsOn reads what each entry of a chain passes on, as it is in the slot that it returns or later. That slot is no older than the
// registry that is known. All that it reads is verified.
func (in *Invocation) heirsOn(chain string) (heirs []authority.Heirs, slot client.Slot, err error) {
	if _, err := in.client.Keys(in.ctx, app.Account{}, chain); err != nil { // one that is closed does not know its keys yet
		return nil, 0, err
	}
	in.note("Reading the history of %s for its changes of keys.", chain)
	changed, slot, err := in.accountsWithChangedKeys(chain)
	if err != nil {
		return nil, 0, err
	}
	heirs, err = in.heirsOf(chain, changed, slot)
	return heirs, slot, err
}

// heirsOf reads what some accounts pass on, in their order.
func (in *Invocation) heirsOf(chain string, all []app.Account, slot client.Slot) (heirs []authority.Heirs, _ error) {
	const perRead = 16
	for accounts := range slices.Chunk(all, perRead) {
		var queries []client.Query
		for _, account := range accounts {
			queries = append(queries, client.Query{Chain: chain, Name: app.KeysQuery, Args: app.KeyHolder{Account: account}})
		}
		listed, err := in.client.Read(in.ctx, client.ReadOptions{AtLeast: slot}, queries...)
		if err != nil {
			return nil, err
		}
		for i, account := range accounts {
			var grants []app.Grant
			if err := listed.Readings[i].Decode(&grants); err != nil {
				return nil, err
			}
			heirs = append(heirs, inherit.HeirsOf(account, grants))
		}
	}
	return heirs, nil
}

// accountsInGenesis returns those whose keys release 0.5.0 has put into a chain's genesis data.
func (in *Invocation) accountsInGenesis(chain string) (map[app.Account]bool, error) {
	n := in.client.Network().Clone()
	id, _ := n.ChainNamed(chain)
	data, local := layout.FindChainGenesis(home(in), n, id)
	if !local || wire.ChainGenesisDigest(data) != n.Chain(id).Genesis {
		var err error
		if data, err = in.fetchGenesisData(n, id); err != nil {
			return nil, err
		}
	}
	list, _, err := authority.CutHeirs(data)
	found := map[app.Account]bool{}
	for _, heirs := range list {
		found[heirs.Account] = true
	}
	return found, err
}

// accountsWithChangedKeys searches a chain's genesis data and its history, since it cannot list its accounts. The timeout counts
// for each span.
func (in *Invocation) accountsWithChangedKeys(chain string) (_ []app.Account, until client.Slot, _ error) {
	found, err := in.accountsInGenesis(chain)
	if err == nil {
		until, err = in.client.Refresh(in.ctx)
	}
	if err != nil {
		return nil, 0, err
	}
	again := false
	for span, err := range stall.Follow(in.ctx, in.client, chain, "1", in.timeout) {
		if in.ctx.Err() != nil {
			break
		} else if err != nil {
			return nil, 0, err
		}
		for i := range span.Outcomes {
			o := &span.Outcomes[i]
			if o.Method == app.SetKeysCall && o.Reason.Cause == client.Committed {
				found[o.Signer] = true
			} else if o.Method == authority.Inherit {
				given, err := accountsGivenKeys(o.Events)
				if err != nil {
					return nil, 0, err
				}
				for _, account := range given {
					found[account] = true
				}
			}
		}
		if span.Until >= until && !again { // that can have taken hours, so a short pass follows
			again = true
			if until, err = in.client.Refresh(in.ctx); err != nil {
				return nil, 0, err
			}
		}
		if span.Until >= until {
			return slices.Collect(maps.Keys(found)), until, nil
		}
	}
	return nil, 0, in.ctx.Err()
}

// accountsGivenKeys reads the event of a call that has brought inherited keys.
func accountsGivenKeys(events []client.Event) (given []app.Account, _ error) {
	for _, event := range events {
		if event.Name == authority.EventInherited && json.Unmarshal(event.Data, &given) != nil {
			return nil, fmt.Errorf("an event %s lists no accounts", event.Name)
		}
	}
	return given, nil
}
