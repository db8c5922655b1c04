package sig

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMemoVouchesOnlyForWhatHeld(t *testing.T) {
	key, other, digest := NewKey(Seed{1}), NewKey(Seed{2}), Hash{3}
	signature := key.Sign(digest)
	var batch Batch
	batch.AddKnown(Know(key.Public()), digest, signature)
	batch.AddKnown(Know(other.Public()), digest, signature)
	batch.Add(key.Public(), Hash{4}, signature)
	batch.Add(key.Public(), digest, other.Sign(digest))
	batch.Add(key.Public(), digest, signature)
	var memo Memo
	for range 2 {
		require.Equal(t, []bool{true, false, false, false, true}, memo.Verify(&batch))
	}
}
