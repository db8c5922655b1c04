package port

import (
	"slices"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/internal/protocol/quirk"
)

// An account is in one of these at most. The second has the shorter name, so a move there needs no room.
var (
	// oldExits were named under version 6 of the rules, by any key, which may have left since. A review's mark has no address.
	oldExits = app.NewTable[app.Account, Address]("exit")
	// exits were named by an owner, and no owner has left since.
	exits = app.NewTable[app.Account, Address]("to")
)

// ExitAddress is the arguments of CallSetExit.
type ExitAddress struct {
	Address Address `json:"address" doc:"on Ethereum"`
}

// Exit is the data of EventExit.
type Exit struct {
	Account app.Account `json:"account"`
	Address Address     `json:"address,omitzero"`
}

func setExit(ctx *app.Context, e ExitAddress) (app.None, error) {
	if s, _ := setting.Get(ctx, app.None{}); e.Address == (Address{}) || e.Address == s.Contract {
		return app.None{}, app.ErrBadArguments.Withf("an exit needs an address that is not the port's")
	} else if err := checkOpen(&ctx.View); err != nil { // the exits of the last statement are likely to be the last
		return app.None{}, err
	}
	switch account := ctx.Signer(); {
	case quirk.Of(ctx).UnheardOwners:
		oldExits.Set(ctx, account, e.Address)
	case !ctx.IsOwner(account, ctx.Key()): // an exit has no cap and no end, and a session has both
		return app.None{}, app.ErrNotAuthorized.Withf("only an owner may name the account's exit")
	default:
		oldExits.Delete(ctx, account)
		exits.Set(ctx, account, e.Address)
	}
	ctx.Emit(EventExit, Exit{ctx.Signer(), e.Address})
	return app.None{}, nil
}

// followKeys keeps an exit only if whoever named it is surely still an owner. A key that leaves may have been stolen.
func followKeys(ctx *app.Context, before app.Owners) {
	account := ctx.Signer()
	owners := ctx.OwnersOf(account).Keys
	old, isOld := oldExits.Get(ctx, account)
	_, named := exits.Get(ctx, account)
	ownerLeft := slices.ContainsFunc(before.Keys, func(key app.Account) bool { return !slices.Contains(owners, key) })
	firstKeyIsBack := slices.Contains(owners, account) && !slices.Contains(before.Keys, account)
	if ownerLeft || (isOld && !before.Unchanged) || (firstKeyIsBack && !named) {
		resetExit(ctx, account, isOld || named)
	} else if isOld { // no other key can have named it
		oldExits.Delete(ctx, account)
		exits.Set(ctx, account, old)
	}
}

// resetExit leaves an account's holdings to its wallet if that owns it, or else to the governor.
func resetExit(ctx *app.Context, account app.Account, hasOne bool) {
	if hasOne {
		oldExits.Delete(ctx, account)
		exits.Delete(ctx, account)
	}
	wallet, isWallet := WalletOf(account)
	if isWallet && ctx.IsOwner(account, account) {
		ctx.Emit(EventExit, Exit{account, wallet})
	} else if isWallet || hasOne {
		ctx.Emit(EventExit, Exit{Account: account})
	}
}

// review is for an account whose keys have changed with no followKeys: by inheritance, or under version 6 of the rules. Wardens call it,
// and anyone may.
func review(ctx *app.Context, h bank.Holder) (app.None, error) {
	switch findFlaw(&ctx.View, h.Account) {
	case staleExit:
		resetExit(ctx, h.Account, true)
	case lostWallet:
		if !quirk.Of(ctx).NoRoomForExits {
			ctx.AllowRepeatableGrowth(exitBytes)
		}
		oldExits.Set(ctx, h.Account, Address{})
		ctx.Emit(EventExit, Exit{Account: h.Account})
	case noFlaw:
	}
	return app.None{}, nil
}

// flaw is what a review mends.
type flaw int

const (
	noFlaw     flaw = iota
	lostWallet      // the account has no exit, and its first key is no owner
	staleExit       // it has an old exit that another key may have named, or a review's mark though its first key is back
)

func findFlaw(view *app.View, account app.Account) flaw {
	old, has := oldExits.Get(view, account)
	if !quirk.Of(view).UnheardOwners {
		if has && !view.OwnersOf(account).Unchanged && (old != Address{} || view.IsOwner(account, account)) {
			return staleExit
		} else if !has {
			_, has = exits.Get(view, account)
		}
	}
	if !has && !view.IsOwner(account, account) {
		return lostWallet
	}
	return noFlaw
}

// Review answers QueryReview.
type Review struct {
	Due bool `json:"due" doc:"whether review_exit would change anything"`
	// WalletsOnly holds under version 6 of the rules.
	WalletsOnly bool `json:"wallets_only,omitempty" doc:"the chain's rules do not review named exits yet"`
}

func needsReview(view *app.View, h bank.Holder) (Review, error) {
	return Review{findFlaw(view, h.Account) != noFlaw, quirk.Of(view).UnheardOwners}, nil
}

// exitBytes is more than an account takes in oldExits.
const exitBytes = 128 + app.StateBytesPerKey
