// Package inherit chooses the keys that a new chain takes from an older one, so that a stolen first key cannot take its account there.
package inherit

import (
	"bytes"
	"slices"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/protocol/authority"
)

// DefaultSource is the name of the chain that they come from. In a network without it, the first chain that has keys takes its place.
const DefaultSource = "payments"

// Append adds an account's heirs to a list, by its grants on the older chain. While its first key is an owner there, it passes on only its
// recovery keys. Sessions are never passed on, since their methods and caps are for one chain.
func Append(list []authority.Heirs, account app.Account, grants []app.Grant) []authority.Heirs {
	heirs := authority.Heirs{Account: account}
	for _, g := range grants {
		switch g.Role {
		case app.OwnerKey:
			heirs.Owners = append(heirs.Owners, g.Key)
		case app.RecoveryKey:
			heirs.Recovery = append(heirs.Recovery, g.Key)
		}
	}
	if slices.Contains(heirs.Owners, account) {
		if len(heirs.Recovery) == 0 {
			return list
		}
		heirs.Owners = []app.Account{account}
	}
	return append(list, heirs)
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
