package sig

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// frequentKeys bounds the users whose tables are kept, at 1.6 KB each. When they are all taken, a user who signs more
// often takes the place of one who signs less.
const frequentKeys = 4096

// frequent keeps the tables of users who sign often, which saves a third of a check. It changes no result.
var frequent = frequentCache{seed: maphash.MakeSeed()}

// frequentCache gives each key one spot. A key takes its spot by coming to it twice in a row, so the many users who
// sign once push nobody out. It is safe for concurrent use.
type frequentCache struct {
	seed  maphash.Seed // so that nobody can aim at another user's spot
	spots [frequentKeys]struct {
		holder atomic.Pointer[frequentKey]
		last   atomic.Uint64 // the hash of the last key that came
	}
}

type frequentKey struct {
	key      PublicKey
	expanded *ed25519.ExpandedPublicKey
}

// tables returns nil if the key is not frequent, or no curve point.
func (c *frequentCache) tables(key *PublicKey) *ed25519.ExpandedPublicKey {
	hash := maphash.Bytes(c.seed, key[:])
	spot := &c.spots[hash%frequentKeys]
	again := spot.last.Swap(hash) == hash
	if holder := spot.holder.Load(); holder != nil && holder.key == *key {
		return holder.expanded
	}
	if !again {
		return nil
	}
	expanded, _ := ed25519.NewExpandedPublicKey(key[:])
	spot.holder.Store(&frequentKey{*key, expanded})
	return expanded
}
