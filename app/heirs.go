package app

import (
	"bytes"
	"fmt"
	"math"
	"slices"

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
		marked := !quirk.Of(ctx).OwnersBequeath && (!closed || b.Slot&authority.FromRegistered != 0)
		if err := storeHeirs(ctx, heirs, marked); err != nil {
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

// inheritKeys stores the keys that genesis data has from an older chain, and returns the application's part of the data.
func inheritKeys(ctx *Context, data []byte) ([]byte, error) {
	if quirk.Of(ctx).NoHeirs {
		return data, nil
	}
	list, rest, err := authority.CutHeirs(data)
	for _, heirs := range list {
		if err := storeHeirs(ctx, heirs, false); err != nil {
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

func storeHeirs(ctx *Context, heirs authority.Heirs, marked bool) error {
	if len(heirs.Owners)+len(heirs.Recovery) > authority.MaxKeys {
		return errManyKeys
	}
	before, e := ctx.keysOf(heirs.Account), keyEdit{ctx: ctx}
	if marked { // the sessions end too, since a replaced key may have granted them
		e.Entry = authority.Entry{Grants: slices.Clone(before.Grants), Ended: before.Ended, Inherited: true}
		e.remove(func(authority.Grant) bool { return true })
	}
	for _, g := range grantsOf(heirs) {
		if err := e.add(g); err != nil {
			return err
		}
	}
	return e.store(heirs.Account, &before, false)
}
