package explorer

import (
	"cmp"
	"context"
	"encoding/json"
	"regexp"
	"slices"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/errand"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// maxChainAssets are read for an account on one chain.
	maxChainAssets = 256
	// Each refresh of a page reads up to assetListings of an account's history on one chain in each direction, within extraWait.
	assetListings = 8
	// At least the last keptSearches that took more than one listing go on where they stopped.
	keptSearches = 1024
)

var (
	assetBalance = accountQuery{"asset_balance", "account"}
	assetName    = regexp.MustCompile(`^\w{1,16}@\d{1,10}$`)
)

func hasAssets(description []byte) bool {
	var d app.Description
	return json.Unmarshal(description, &d) == nil && slices.ContainsFunc(d.Queries, func(q app.Method) bool { return q.Name == assetBalance.name })
}

// holder is an account on a chain. A recovery or a takeback changes the history, so the search then begins anew.
type holder struct {
	account   sig.PublicKey
	chain     wire.ChainID
	era       sig.Hash
	takebacks int
}

// assetSearch has the assets that an account's outcomes name between two cursors. No chain has a list of an account's assets.
type assetSearch struct {
	assets       []string
	tooMany      bool
	older, newer wire.Position
	reachedStart bool
}

// assetsOf takes the search through an account's history a step further. It is whole once that has been read from end to end.
func (e *explorer) assetsOf(ctx context.Context, account sig.PublicKey, name string) (_ assetSearch, whole bool) {
	ctx, cancel := context.WithTimeout(ctx, extraWait)
	defer cancel()
	chain, _ := e.network.ChainNamed(name)
	key := holder{account, chain, e.network.Era(), len(e.network.Takebacks(chain))}
	s, resumed := e.assets.get(key)
	s.assets = slices.Clone(s.assets) // other pages may be reading them
	listings := 0
	walk := func(cursor *wire.Position, forwards bool) (ended bool) {
		for range assetListings {
			reply, err := e.source.Listing(ctx, chain,
				wire.Selection{Account: account, OldestFirst: forwards, Cursor: *cursor, Limit: wire.MaxListed})
			if err != nil {
				break // the page says that the search has not ended, and its next refresh goes on
			}
			l := &reply.Listing.Statement
			s.add(account, reply.Data)
			s.newer = cmp.Or(s.newer, wire.Position{Slot: l.Newest + 1})
			if *cursor, listings = l.Next, listings+1; !l.More {
				return true
			}
		}
		return false
	}
	reachedEnd := !resumed || walk(&s.newer, true)
	s.reachedStart = s.reachedStart || walk(&s.older, false)
	if resumed || listings > 1 || (listings == 1 && !s.reachedStart) {
		e.assets.put(key, s, keptSearches)
	}
	return s, reachedEnd && s.reachedStart
}

func (s *assetSearch) add(account sig.PublicKey, listing []byte) {
	outcomes, _ := wire.SplitListing(listing) // a quorum signed it
	for i := range outcomes {
		for _, event := range outcomes[i].Outcome.Events {
			var named struct{ Asset string }
			if !concerns(account, errand.Actor(outcomes[i].Call, outcomes[i].Outcome.Events), event) || json.Unmarshal(event.Data, &named) != nil || !assetName.MatchString(named.Asset) {
				continue
			}
			if at, known := slices.BinarySearch(s.assets, named.Asset); !known && len(s.assets) < maxChainAssets {
				s.assets = slices.Insert(s.assets, at, named.Asset)
			} else if !known {
				s.tooMany = true
			}
		}
	}
}
