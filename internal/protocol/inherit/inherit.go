// Package inherit chooses the keys that a new chain takes from an older one, so that a stolen first key cannot take its account there.
package inherit

import (
	"bytes"
	"fmt"
	"slices"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/authority"
	"harborline.example/harborline/internal/protocol/wire"
)

// DefaultSource is the name of the chain that they come from. In a network without it, the first chain that has keys takes its place.
const DefaultSource = "payments"

// Witness is the chain on whose word an open one takes keys, or 0 if it takes none. Its owner must have no say in the keys, so it cannot
// choose that chain now. Nor can that be a later one, whose own owner has named its keys.
func Witness(n *wire.Network, chain wire.ChainID) (witness wire.ChainID) {
	if n.Registered(chain) == 0 {
		return 0
	}
	named := n.Chain(chain).Options.KeysFrom
	for id := wire.ChainID(1); id < chain && n.Registered(id) == 0; id++ {
		if id == named || (named == 0 && !n.RunsEVM(id) && (witness == 0 || n.Chain(id).Name == DefaultSource)) {
			witness = id
		}
	}
	return witness
}

// OtherSources lists the chains besides its Witness from which keys in a chain's genesis data can have come. Release 0.5.0 took them from
// any earlier chain that has keys, and did not record which.
func OtherSources(n *wire.Network, chain wire.ChainID) (others []wire.ChainID) {
	witness := Witness(n, chain)
	for id := wire.ChainID(1); witness != 0 && id < chain; id++ {
		if id != witness && !n.RunsEVM(id) {
			others = append(others, id)
		}
	}
	return others
}

// HeirsOf is authority.Entry's Heirs, by the grants that the older chain lists.
func HeirsOf(account app.Account, grants []app.Grant) authority.Heirs {
	var entry authority.Entry
	roles := map[app.Role]authority.Role{app.OwnerKey: authority.Owner, app.RecoveryKey: authority.Recovery}
	for _, g := range grants {
		entry.Grants = append(entry.Grants, authority.Grant{Key: g.Key, Role: roles[g.Role]})
	}
	return entry.Heirs(account)
}

// Append adds an account's heirs to the list for a new chain, unless they are its first key alone.
func Append(list []authority.Heirs, account app.Account, grants []app.Grant) []authority.Heirs {
	if heirs := HeirsOf(account, grants); !heirs.AreFirstKey() {
		return append(list, heirs)
	}
	return list
}

// Answer is the message with which a chain tells the digest of an account's heirs.
func Answer(account app.Account, digest sig.Hash) []byte {
	return fmt.Appendf(nil, `{"_answer":%q,"args":{"account":"%s"},"field":"","value":"%s"}`, authority.HeirsQuery, account, digest)
}

// Bequests cuts a list that was read at a slot into the arguments of its calls. An empty one has a call too, which opens the chain.
func Bequests(list []authority.Heirs, slot uint64) (parts []authority.Bequest) {
	list = slices.SortedFunc(slices.Values(list), func(a, b authority.Heirs) int { return bytes.Compare(a.Account[:], b.Account[:]) })
	for at := 0; at == 0 || at < len(list); at += authority.MaxHeirs {
		heirs := list[at:min(at+authority.MaxHeirs, len(list))]
		parts = append(parts, authority.Bequest{Slot: slot, Before: uint64(at), Total: uint64(len(list)), Heirs: heirs})
	}
	return parts
}

// StateBytes is the most that a list takes of a new chain's limit on state.
func StateBytes(list []authority.Heirs) uint64 {
	const entryHeader, grant = 8, len(app.Account{}) + 1
	counter := len(authority.RetiredKey(nil)) + authority.BucketBytes + app.CounterBytes + app.StateBytesPerKey
	size := min(len(list), 1) * counter
	for _, heirs := range list {
		grants := max(len(heirs.Owners), 1) + len(heirs.Recovery) // an entry keeps room for an owner
		size += len(authority.EntryKey(heirs.Account)) + entryHeader + grants*grant + app.StateBytesPerKey + counter
	}
	return uint64(size)
}
