package sig_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/sig"
)

func TestBatchAndSingleChecksAgree(t *testing.T) {
	key, digest := sig.NewKey(sig.Seed{1}), sig.Hash{2}
	claims := []struct {
		name      string
		key       sig.PublicKey
		signature sig.Signature
		valid     bool
	}{
		{"honest", key.Public(), key.Sign(digest), true},
		{"of another digest", key.Public(), key.Sign(sig.Hash{3}), false},
		{"by a key that is no point", sig.PublicKey{2}, key.Sign(digest), false},
		{"by a key of small order, which ZIP-215 accepts", sig.PublicKey{}, sig.Signature{1}, true},
		{"with a scalar out of range", sig.PublicKey{}, sig.Signature{0: 1, 63: 0xff}, false},
	}
	var users, nodes sig.Batch
	var want []bool
	for _, c := range claims {
		require.Equal(t, c.valid, c.key.Verify(digest, c.signature), c.name)
		require.Equal(t, c.valid, sig.Know(c.key).Verify(digest, c.signature), c.name)
		users.Add(c.key, digest, c.signature)
		nodes.AddKnown(sig.Know(c.key), digest, c.signature)
		want = append(want, c.valid)
		require.Equal(t, want, users.Verify(), c.name)
		require.Equal(t, want, nodes.Verify(), c.name)
	}
}

// So many keys come three times in a row that dozens of them take each other's spots among the frequent.
func TestAFrequentSignerSpeaksForNobodyElse(t *testing.T) {
	var batch sig.Batch
	var want []bool
	other := sig.NewKey(sig.Seed{})
	for i := range 600 {
		key := sig.NewKey(sig.Seed{byte(i), byte(i >> 8), 1})
		for _, signer := range []*sig.Key{key, key, other} {
			batch.Add(key.Public(), sig.Hash{}, signer.Sign(sig.Hash{}))
			want = append(want, signer == key)
		}
		if other = key; i == 0 || i == 20 || i == 599 { // batches on both sides of the library's change of method
			require.Equal(t, want, batch.Verify())
		}
	}
}
