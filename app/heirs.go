package app

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/authority"
	"harborline.example/harborline/internal/protocol/quirk"
)

// ErrClosed refuses the calls of a new chain, until it has the keys that its accounts inherit.
var ErrClosed = NewError("chain_closed", `the chain waits for its accounts' keys: its owner must run "harborline chain inherit" for it`)

// closed reports whether the chain still waits for its keys.
func (v *View) closed() bool { return v.inherits && v.getOwn(authority.OpenedKey) == nil }

// countRetirements tells the command line of release 0.5.0 whether this chain has keys to pass on.
func countRetirements(ctx *Context, _ None) (uint64, error) {
	if ctx.closed() {
		return 0, ErrClosed
	}
	count, _ := DecodeCounter(ctx.getOwn(authority.RetiredKey(nil)))
	return count, nil
}

// GuardInheritance lets a check refuse the calls by which the chain's owner names accounts' keys. It is for a program whose users must
// not have to trust that owner: unlike an upgrade, such a call is one that any observer runs.
func (a *Application) GuardInheritance(check func(*View) error) {
	from := a.noteRunning(check)
	delete(a.calls, authority.Inherit)
	declare(from, a.calls, &new(Description).Calls, authority.Inherit, "", func(ctx *Context, b authority.Bequest) (None, error) {
		if err := check(&ctx.View); err != nil {
			return None{}, err
		}
		return takeBequest(ctx, b)
	})
}

// takeBequest is the call authority.Inherit. The host has seen that the chain's owner has signed it.
//
// On a closed chain nobody has changed keys yet, so it replaces what an unfinished list has left. An open one may hold what its
// owner would like to take, so there each account needs mayInherit.
func takeBequest(ctx *Context, b authority.Bequest) (None, error) {
	count := uint64(len(b.Heirs))
	if ctx.evm.ChainID != 0 {
		return None{}, errNoKeysOnEVM
	} else if count > authority.MaxHeirs || b.Before > b.Total || count > b.Total-b.Before {
		return None{}, ErrBadArguments.Withf("a part has at most %d accounts, and ends within its list", authority.MaxHeirs)
	}
	closed, progress := ctx.closed(), func(accounts uint64) []byte { return fmt.Append(nil, b.Slot, accounts, b.Total) }
	if closed && b.Before > 0 && !bytes.Equal(ctx.getOwn(authority.ProgressKey), progress(b.Before)) {
		return None{}, ErrBadArguments.Withf("the part before this one has not come")
	}
	if closed {
		ctx.AllowGrowth(math.MaxUint16) // more than a part takes, since a genesis that has filled the state must not keep it closed
	} else if count > 1 && !quirk.Of(ctx).OwnersBequeath { // the host waits for the open calls of one account's keys
		return None{}, errNoWitness
	}
	var given []Account
	for _, heirs := range b.Heirs {
		if !closed {
			if may, err := mayInherit(ctx, heirs); err != nil {
				return None{}, err
			} else if !may {
				continue
			}
		}
		if err := storeHeirs(ctx, heirs); err != nil {
			return None{}, err
		}
		given = append(given, heirs.Account)
	}
	if len(given) > 0 {
		ctx.Emit(authority.EventInherited, given)
	}
	if closed && b.Before+count < b.Total {
		ctx.host.Set(authority.ProgressKey, progress(b.Before+count))
	} else if closed {
		ctx.host.Set(authority.ProgressKey, nil)
		ctx.host.Set(authority.OpenedKey, []byte{1})
	}
	return None{}, nil
}

// Heritage is what a host knows of the keys that an open chain may inherit.
type Heritage struct {
	Witness ChainID // the older chain that must confirm them, or 0
	// OnlySource says that keys in the genesis data can have come from no other chain.
	OnlySource bool
	// InGenesis returns the keys that the chain's genesis data gave an account. Like a Host's methods, it halts if it cannot tell.
	InGenesis func(Account) (_ authority.Heirs, listed bool)
}

var errNoWitness = ErrNotAuthorized.Withf(`an open chain takes keys only on the older chain's word: use this release's "harborline chain inherit"`)

// mayInherit wants the older chain's answer for the keys. It reports whether they would be news to an account that has never changed
// its keys here: one without an entry, or with the very keys that the genesis data gave it. Those give way only to
// the chain that they came from, since any other may hold staler ones, and never to a first key that they have retired.
func mayInherit(ctx *Context, heirs authority.Heirs) (bool, error) {
	stored := ctx.getOwn(authority.EntryKey(heirs.Account))
	if quirk.Of(ctx).OwnersBequeath {
		return stored == nil, nil
	} else if ctx.heritage == nil || !slices.Contains(ctx.chains, ctx.heritage.Witness) {
		return false, errNoWitness
	}
	var confirmed sig.Hash
	if err := ctx.ReceiveAnswer(ctx.heritage.Witness, authority.HeirsQuery, KeyHolder{heirs.Account}, &confirmed); err != nil {
		return false, err
	} else if confirmed != heirs.Digest() {
		return false, ErrNotAuthorized.Withf("the older chain has other keys for %s", heirs.Account)
	} else if stored == nil {
		return !heirs.AreFirstKey(), nil
	}
	now := authority.Decode(heirs.Account, stored)
	if !ctx.heritage.OnlySource || revivesFirstKey(&now, heirs) {
		return false, nil
	}
	first, listed := ctx.heritage.InGenesis(heirs.Account)
	return listed && hasOnly(&now, first) && !hasOnly(&now, heirs), nil
}

// revivesFirstKey reports whether heirs give a retired first key a role that an entry denies it.
func revivesFirstKey(entry *authority.Entry, heirs authority.Heirs) bool {
	has := entry.Find(heirs.Account).Role
	return has != authority.Owner && slices.ContainsFunc(grantsOf(heirs), func(g Grant) bool {
		return g.Key == heirs.Account && g.Role != roles[has]
	})
}

// hasOnly reports whether an entry has the grants that storeHeirs would give it.
func hasOnly(entry *authority.Entry, heirs authority.Heirs) bool {
	return slices.EqualFunc(entry.Grants, grantsOf(heirs), func(has authority.Grant, g Grant) bool {
		return has.Key == g.Key && roles[has.Role] == g.Role
	})
}

// digestHeirs is authority.HeirsQuery. An account without an entry says nothing, since its first key may have been replaced elsewhere.
func digestHeirs(v *View, h KeyHolder) (sig.Hash, error) {
	stored := v.getOwn(authority.EntryKey(h.Account))
	if stored == nil {
		return sig.Hash{}, ErrBadArguments.Withf("%s has never changed its keys on this chain", h.Account)
	}
	entry := authority.Decode(h.Account, stored)
	return entry.Heirs(h.Account).Digest(), nil
}

// inheritKeys stores the keys that genesis data has from an older chain, and returns the application's part of the data.
func inheritKeys(ctx *Context, data []byte) ([]byte, error) {
	if quirk.Of(ctx).NoHeirs {
		return data, nil
	}
	list, rest, err := authority.CutHeirs(data)
	for _, heirs := range list {
		if err := storeHeirs(ctx, heirs); err != nil {
			return nil, fmt.Errorf("the inherited keys of %s: %w", heirs.Account, err)
		}
	}
	return rest, err
}

func grantsOf(heirs authority.Heirs) (grants []Grant) {
	for _, key := range heirs.Owners {
		grants = append(grants, Grant{Key: key, Role: OwnerKey})
	}
	for _, key := range heirs.Recovery {
		grants = append(grants, Grant{Key: key, Role: RecoveryKey})
	}
	return grants
}

func storeHeirs(ctx *Context, heirs authority.Heirs) error {
	if len(heirs.Owners)+len(heirs.Recovery) > authority.MaxKeys {
		return errManyKeys
	}
	before, e := ctx.keysOf(heirs.Account), keyEdit{ctx: ctx}
	for _, g := range grantsOf(heirs) {
		if err := e.add(g); err != nil {
			return err
		}
	}
	return e.store(heirs.Account, &before, false)
}
