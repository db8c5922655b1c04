package app

import "harborline.example/harborline/internal/protocol/authority"

// IsOwner reports whether a key is among an account's owners on this chain.
func (v *View) IsOwner(account, key Account) bool {
	keys := v.keysOf(account)
	return keys.Find(key).Role == authority.Owner
}
