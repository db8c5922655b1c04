package explorer

import (
	"context"
	"encoding/json"
	"regexp"
	"slices"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
)

// maxChainAssets are read for an account on one chain.
const maxChainAssets = 16

var (
	assetBalance = accountQuery{"asset_balance", "account"}
	assetName    = regexp.MustCompile(`^\w{1,16}@\d{1,10}$`)
)

func hasAssets(description []byte) bool {
	var d app.Description
	return json.Unmarshal(description, &d) == nil && slices.ContainsFunc(d.Queries, func(q app.Method) bool { return q.Name == assetBalance.name })
}

// assetsOf returns those in the events of an account's newest outcomes. No chain has a list of an account's assets.
func (e *explorer) assetsOf(ctx context.Context, account sig.PublicKey, name string) (assets []string, _ error) {
	chain, _ := e.network.ChainNamed(name)
	reply, err := e.source.Listing(ctx, chain, wire.Selection{Account: account, Limit: searchedOutcomes})
	if err != nil {
		return nil, err
	}
	outcomes, _ := wire.SplitListing(reply.Data) // a quorum signed it
	for i := range outcomes {
		for _, event := range outcomes[i].Outcome.Events {
			var named struct{ Asset string }
			if len(assets) < maxChainAssets && concerns(account, &outcomes[i], event) && json.Unmarshal(event.Data, &named) == nil &&
				assetName.MatchString(named.Asset) && !slices.Contains(assets, named.Asset) {
				assets = append(assets, named.Asset)
			}
		}
	}
	slices.Sort(assets)
	return assets, nil
}
