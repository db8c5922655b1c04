package port

import (
	"math/bits"
	"time"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/internal/protocol/quirk"
)

const (
	daySeconds = 24 * 60 * 60
	// raiseSeconds is how long a higher cap waits. The port cannot tell the governor's from one that stolen wardens' keys report, so
	// its operators need time to see the difference, and to stop the chain.
	raiseSeconds = 7 * daySeconds
)

// Raise is a higher cap that waits.
type Raise struct {
	Asset bank.Asset `json:"asset"`
	Cap   uint64     `json:"cap"`
	From  time.Time  `json:"from"`
}

// raise replaces a listing's cap from a time on.
type raise struct{ Cap, From uint64 }

// minted is how much of a cap was in use at a time. The rest has come back evenly.
type minted struct{ Amount, At uint64 }

var (
	assetOf = app.NewTable[Address, bank.Asset]("asset-of")
	raises  = app.NewTable[bank.Asset, raise]("raise")
	mints   = app.NewTable[bank.Asset, minted]("minted")
)

// listingOf has the cap that counts now.
func listingOf(view *app.View, asset bank.Asset) (Listing, bool) {
	listing, listed := listings.Get(view, asset)
	if !listed || quirk.Of(view).InstantRaises {
		return listing, listed
	} else if r, has := raises.Get(view, asset); has && uint64(view.Time().Unix()) >= r.From {
		listing.Cap = r.Cap
	}
	return listing, true
}

// list lowers a cap at once. Only the tokens that the contract was created with, which come before the port first opens, get theirs at once.
func list(ctx *app.Context, e *Entry) error {
	asset, known := assetOf.Get(ctx, e.Token)
	if !known {
		asset = bank.NewAsset(e.Symbol, ctx.Chain())
		if err := asset.Create(ctx, issuer); err != nil {
			return err
		}
		assetOf.Set(ctx, e.Token, asset)
	}
	next := Listing{asset, e.Token, e.Amount}
	if !quirk.Of(ctx).InstantRaises {
		present, _ := listingOf(&ctx.View, asset)
		if _, hasOpened := open.Get(ctx, app.None{}); hasOpened && next.Cap > present.Cap {
			raises.Set(ctx, asset, raise{next.Cap, uint64(ctx.Time().Unix()) + raiseSeconds})
			next.Cap = present.Cap
		} else {
			raises.Delete(ctx, asset)
		}
	}
	listings.Set(ctx, asset, next)
	return nil
}

// credit keeps to the cap by the port's own time, which stolen wardens' keys cannot move. The contract has the same cap, so honest
// deposits pass it only in a backlog, or while a raise waits.
func credit(ctx *app.Context, e *Entry) (returned bool, _ error) {
	asset, known := assetOf.Get(ctx, e.Token)
	if !known {
		return false, bank.ErrNoSuchAsset.Withf("the token %s is not listed", e.Token)
	} else if hasNoKey(e.Account) && !quirk.Of(ctx).PaddedPayees {
		return true, nil
	}
	listing, _ := listingOf(&ctx.View, asset)
	before, _ := mints.Get(ctx, asset)
	now := max(uint64(ctx.Time().Unix()), before.At)
	high, low := bits.Mul64(listing.Cap, min(now-before.At, daySeconds))
	freed, _ := bits.Div64(high, low, daySeconds)
	used := before.Amount - min(freed, before.Amount)
	if e.Amount > listing.Cap || used > listing.Cap-e.Amount {
		return true, nil
	}
	mints.Set(ctx, asset, minted{used + e.Amount, now})
	return false, asset.Issue(ctx, e.Account, e.Amount)
}

// hasNoKey finds an address that is padded with zeros, as Solidity and wallets make 32 bytes of one.
func hasNoKey(account app.Account) bool {
	type padding = [len(account) - len(Address{})]byte
	return account == issuer || padding(account[:]) == padding{} || padding(account[len(Address{}):]) == padding{}
}
