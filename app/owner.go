package app

import (
	"slices"

	"harborline.example/harborline/internal/protocol/authority"
	"harborline.example/harborline/internal/protocol/quirk"
)

// IsOwner reports whether a key is among an account's owners on this chain.
func (v *View) IsOwner(account, key Account) bool {
	keys := v.keysOf(account)
	return keys.Find(key).Role == authority.Owner
}

// AfterOwnerRemoved runs a function at the end of each SetKeysCall that takes an owner from the Signer's account, to undo what that key
// may have arranged. It must not grow the state, or a full one would keep a stolen key in use.
func (a *Application) AfterOwnerRemoved(run func(*Context)) {
	from := a.noteRunning(run)
	delete(a.calls, SetKeysCall)
	declare(from, a.calls, &new(Description).Calls, SetKeysCall, "", func(ctx *Context, change KeyChange) (KeysChanged, error) {
		if quirk.Of(ctx).UnheardOwners {
			return a.setKeys(ctx, change)
		}
		before := ctx.keysOf(ctx.signer)
		done, err := a.setKeys(ctx, change)
		if err != nil {
			return done, err
		}
		after := ctx.keysOf(ctx.signer)
		if slices.ContainsFunc(before.Grants, func(g authority.Grant) bool { return isOwner(g) && !isOwner(after.Find(g.Key)) }) {
			run(ctx)
		}
		return done, nil
	})
}
