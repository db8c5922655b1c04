package app

import (
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/authority"
	"harborline.example/harborline/internal/protocol/quirk"
	"harborline.example/harborline/internal/protocol/wire"
)

// An open chain takes an account's keys in steps, each a bundle in which an older chain confirms them. The first ones only note that.
// The last one takes keys away, and so has their calls refused before the older chain has answered. It goes ahead only on the notes,
// so a false claim hinders nobody.

// Heritage is what a host knows of the keys that an open chain may inherit.
type Heritage struct {
	Witness ChainID // the older chain that must confirm them, or 0
	// OtherSources are the further chains from which keys in the genesis data can have come.
	OtherSources []ChainID
	// InGenesis returns the keys that the chain's genesis data gave an account. Like a Host's methods, it halts if it cannot tell.
	InGenesis func(Account) (_ authority.Heirs, listed bool)
}

// confirmed is the value at authority.ConfirmedKey.
type confirmed struct {
	digest sig.Hash
	by     []ChainID
}

func (n *confirmed) Code(c *codec.Coder) {
	n.digest.Code(c)
	codec.Uints(c, &n.by, wire.MaxChains)
}

var errNoWitness = ErrNotAuthorized.Withf(`an open chain takes keys only on the older chain's word: use this release's "harborline chain inherit"`)

// mayInherit takes one step, and reports whether it is the last.
func mayInherit(ctx *Context, heirs authority.Heirs) (bool, error) {
	stored, from := ctx.getOwn(authority.EntryKey(heirs.Account)), ctx.decider
	if quirk.Of(ctx).OwnersBequeath {
		return stored == nil, nil
	} else if h := ctx.heritage; h == nil || h.Witness == 0 || (from != h.Witness && !slices.Contains(h.OtherSources, from)) {
		return false, errNoWitness
	}
	var answer sig.Hash
	isWitness, digest := from == ctx.heritage.Witness, heirs.Digest()
	if err := ctx.ReceiveAnswer(from, authority.HeirsQuery, KeyHolder{heirs.Account}, &answer); err != nil {
		return false, err
	} else if answer != digest && (isWitness || answer != sig.Hash{}) { // no entry is ever deleted, so a chain without one was not the source
		return false, ErrNotAuthorized.Withf("the older chain has other keys for %s", heirs.Account)
	}
	needed := ctx.heritage.mustConfirm(stored, heirs)
	if !slices.Contains(needed, from) {
		return false, nil
	}
	var note confirmed
	key := authority.ConfirmedKey(heirs.Account)
	if codec.Decode(ctx.getOwn(key), &note) != nil || note.digest != digest {
		note = confirmed{digest: digest}
	}
	if isWitness && !slices.ContainsFunc(needed, func(id ChainID) bool { return !slices.Contains(note.by, id) }) {
		ctx.host.Set(key, nil)
		return true, nil
	} else if !slices.Contains(note.by, from) {
		note.by = append(note.by, from)
		ctx.host.Set(key, codec.Encode(&note))
	}
	return false, nil
}

// mustConfirm lists the chains on whose word heirs replace an entry. There are none if the account has chosen its keys here, or has
// these already, or if a retired first key would come back. Keys of the genesis data give way only to the chain that they came from,
// since any other may hold staler ones. That is not recorded, so all that it may be must agree.
func (h *Heritage) mustConfirm(stored []byte, heirs authority.Heirs) []ChainID {
	now := authority.Decode(heirs.Account, stored)
	switch {
	case hasOnly(&now, heirs), revivesFirstKey(&now, heirs):
		return nil
	case stored == nil, now.Inherited:
		return []ChainID{h.Witness}
	}
	if first, listed := h.InGenesis(heirs.Account); listed && hasOnly(&now, first) {
		return append([]ChainID{h.Witness}, h.OtherSources...)
	}
	return nil
}

// revivesFirstKey reports whether heirs give a retired first key a role that an entry denies it.
func revivesFirstKey(entry *authority.Entry, heirs authority.Heirs) bool {
	has := entry.Find(heirs.Account).Role
	return has != authority.Owner && slices.ContainsFunc(grantsOf(heirs), func(g Grant) bool {
		return g.Key == heirs.Account && g.Role != roles[has]
	})
}

// controlOf returns an entry's owners and recovery keys.
func controlOf(entry *authority.Entry) (grants []Grant) {
	for _, g := range entry.Grants {
		if !g.Role.IsSession() {
			grants = append(grants, Grant{Key: g.Key, Role: roles[g.Role]})
		}
	}
	return grants
}

func sameGrant(a, b Grant) bool { return a.Key == b.Key && a.Role == b.Role }

// hasOnly reports whether an entry has the grants that storeHeirs would give it, and at most sessions besides.
func hasOnly(entry *authority.Entry, heirs authority.Heirs) bool {
	return slices.EqualFunc(controlOf(entry), grantsOf(heirs), sameGrant)
}

// digestHeirs is authority.HeirsQuery. An account without an entry confirms no keys, since its first may have been replaced elsewhere.
func digestHeirs(v *View, h KeyHolder) (sig.Hash, error) {
	stored := v.getOwn(authority.EntryKey(h.Account))
	if stored == nil {
		return sig.Hash{}, nil
	}
	entry := authority.Decode(h.Account, stored)
	return entry.Heirs(h.Account).Digest(), nil
}
