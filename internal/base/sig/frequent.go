package sig

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

const (
	// frequentPlaces hold a key of 1.6 KB each, at most.
	frequentPlaces = 4096
	// A key is decoded for keeps once it has been seen keepAt times more than the others of its place. Its lead counts up to mostLead.
	keepAt, mostLead = 3, 15
)

// frequentKeys keeps the curve points of the users that sign most often. Finding a key's point is a quarter of a check (journal/rush-trims.md).
//
// Each key has one place, which the most frequent of its keys holds. Goroutines may overwrite each other's counts, which costs
// only time: a kept key is used only if all its bytes are those of the one that is asked for.
type frequentKeys struct {
	seed   maphash.Seed
	counts [frequentPlaces]atomic.Uint32 // the holder's hash, with its lead in the lowest bits
	keys   [frequentPlaces]atomic.Pointer[ed25519.ExpandedPublicKey]
}

var frequent = frequentKeys{seed: maphash.MakeSeed()}

// see counts a use of a key, and returns it decoded if it is frequent, or else nil.
func (f *frequentKeys) see(key *PublicKey) *ed25519.ExpandedPublicKey {
	hash := maphash.Bytes(f.seed, key[:])
	place, name := hash%frequentPlaces, uint32(hash>>32)&^mostLead
	count := f.counts[place].Load()
	holder, lead := count&^mostLead, count&mostLead
	switch {
	case holder == name:
		lead = min(lead+1, mostLead)
	case lead > 1:
		lead--
	default:
		holder, lead = name, 1
	}
	f.counts[place].Store(holder | lead)
	if holder != name || lead == 1 {
		return nil
	}
	if kept := f.keys[place].Load(); kept != nil && PublicKey(kept.CompressedY()) == *key {
		return kept
	}
	if lead < keepAt {
		return nil
	}
	decoded, _ := ed25519.NewExpandedPublicKey(key[:]) // nil if it is no point
	f.keys[place].Store(decoded)
	return decoded
}
