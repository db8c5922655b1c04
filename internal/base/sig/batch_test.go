package sig_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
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
		for range 20 { // by when its keys count as frequent
			require.Equal(t, want, users.Verify(), c.name)
		}
		require.Equal(t, want, nodes.Verify(), c.name)
	}
}
