package sig

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// Unpacking a user's key is a fifth of a check, and a few users sign much of all traffic. So a process keeps their keys unpacked.
// No verdict depends on that.

const (
	// frequentSeats take 13 MB if all are filled.
	frequentSeats = 1 << 13
	// A key gains a point for each check, and loses one for each of another key with its seat. It is unpacked at
	// frequentFrom points, and gives the seat up at none.
	frequentFrom, mostPoints = 3, 15
)

var (
	frequentSeed = maphash.MakeSeed()
	// Each claim is a hash of a key, with its points in the low bits. A race only miscounts.
	frequentClaims [frequentSeats]atomic.Uint32
	frequentKeys   [frequentSeats]atomic.Pointer[ed25519.ExpandedPublicKey]
)

// frequent counts a check of a key, and returns it unpacked, or nil.
func frequent(key *PublicKey) *ed25519.ExpandedPublicKey {
	hash := maphash.Bytes(frequentSeed, key[:])
	seat, own := hash%frequentSeats, uint32(hash>>32)&^mostPoints
	claim := frequentClaims[seat].Load()
	switch points := claim & mostPoints; {
	case claim-points != own && points > 1:
		frequentClaims[seat].Store(claim - 1)
		return nil
	case claim-points != own:
		frequentClaims[seat].Store(own + 1)
		frequentKeys[seat].Store(nil)
		return nil
	case points < mostPoints:
		if frequentClaims[seat].Store(claim + 1); points+1 < frequentFrom {
			return nil
		}
	}
	unpacked := frequentKeys[seat].Load()
	if unpacked == nil || PublicKey(unpacked.CompressedY()) != *key {
		unpacked, _ = ed25519.NewExpandedPublicKey(key[:]) // it is nil if the key is no curve point
		frequentKeys[seat].Store(unpacked)
	}
	return unpacked
}
