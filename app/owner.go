package app

import (
	"harborline.example/harborline/internal/protocol/authority"
	"harborline.example/harborline/internal/protocol/quirk"
)

// IsOwner reports whether a key is among an account's owners on this chain.
func (v *View) IsOwner(account, key Account) bool {
	keys := v.keysOf(account)
	return keys.Find(key).Role == authority.Owner
}

// Owners are an account's on one chain.
type Owners struct {
	Keys []Account
	// Unchanged says that the account has never had any key but its first.
	Unchanged bool
}

// OwnersOf returns an account's.
func (v *View) OwnersOf(account Account) Owners {
	stored := v.getOwn(authority.EntryKey(account))
	owners := Owners{Unchanged: stored == nil}
	for _, g := range authority.Decode(account, stored).Grants {
		if isOwner(g) {
			owners.Keys = append(owners.Keys, g.Key)
		}
	}
	return owners
}

// AfterKeysChanged runs a function at the end of each SetKeysCall, to undo what a key that has left the Signer's account may have
// arranged. It must not grow the state, or a full one would keep a stolen key in use.
func (a *Application) AfterKeysChanged(run func(ctx *Context, before Owners)) {
	from := a.noteRunning(run)
	delete(a.calls, SetKeysCall)
	declare(from, a.calls, &new(Description).Calls, SetKeysCall, "", func(ctx *Context, change KeyChange) (KeysChanged, error) {
		if quirk.Of(ctx).UnheardOwners {
			return a.setKeys(ctx, change)
		}
		before := ctx.OwnersOf(ctx.signer)
		done, err := a.setKeys(ctx, change)
		if err == nil {
			run(ctx, before)
		}
		return done, err
	})
}
