package port

import (
	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/internal/protocol/quirk"
)

// withExit has the accounts that have named an exit, and those that a review has left without one.
var withExit = app.NewTable[app.Account, Address]("exit")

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
	withExit.Set(ctx, ctx.Signer(), e.Address)
	ctx.Emit(EventExit, Exit{ctx.Signer(), e.Address})
	return app.None{}, nil
}

// resetExit follows the removal of an owner. That key may have been stolen, so the exit that it could have named goes too.
func resetExit(ctx *app.Context) {
	account := ctx.Signer()
	_, named := withExit.Get(ctx, account)
	if named {
		withExit.Delete(ctx, account)
	}
	wallet, isWallet := WalletOf(account)
	if isWallet && ctx.IsOwner(account, account) {
		ctx.Emit(EventExit, Exit{account, wallet})
	} else if isWallet || named {
		ctx.Emit(EventExit, Exit{Account: account})
	}
}

// review is for a wallet that has lost its account with no resetExit: by inheritance, or under version 6 of the rules. Wardens call it,
// and anyone may.
func review(ctx *app.Context, h bank.Holder) (app.None, error) {
	if _, has := withExit.Get(ctx, h.Account); !has && !ctx.IsOwner(h.Account, h.Account) {
		if !quirk.Of(ctx).NoRoomForExits {
			ctx.AllowRepeatableGrowth(exitBytes)
		}
		withExit.Set(ctx, h.Account, Address{})
		ctx.Emit(EventExit, Exit{Account: h.Account})
	}
	return app.None{}, nil
}

// exitBytes is more than an account takes in withExit.
const exitBytes = 128 + app.StateBytesPerKey
