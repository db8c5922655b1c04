package sig

import (
	"hash/maphash"
	"testing"

	"github.com/stretchr/testify/require"
)

// rivalOf returns a key that has another's place.
func rivalOf(f *frequentKeys, key PublicKey) *Key {
	for i := 0; ; i++ {
		rival := NewKey(Seed{byte(i), byte(i >> 8), byte(i >> 16), 1})
		if public := rival.Public(); (maphash.Bytes(f.seed, public[:])^maphash.Bytes(f.seed, key[:]))%frequentPlaces == 0 {
			return rival
		}
	}
}

func TestAPlaceGivesOnlyTheKeyThatWasAskedFor(t *testing.T) {
	f := &frequentKeys{seed: maphash.MakeSeed()}
	first := NewKey(Seed{1}).Public()
	for _, key := range []PublicKey{first, rivalOf(f, first).Public(), first} {
		require.Nil(t, f.see(&key), "a key that is seen once")
		for range mostLead + keepAt {
			if kept := f.see(&key); kept != nil {
				require.Equal(t, key, PublicKey(kept.CompressedY()))
			}
		}
		require.NotNil(t, f.see(&key))
	}
}
