package sig_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
)

func TestADigestIsThatOfTheWholeEncoding(t *testing.T) {
	var reused sig.Hasher
	for size := range 600 {
		data := bytes.Repeat([]byte{byte(size)}, size)
		value := codec.Func(func(c *codec.Coder) {
			for i := range uint8(40) {
				c.Bytes(&data, size)
				codec.Uint(c, &i)
			}
		})
		want := sig.DigestBytes("test/1", codec.Append(codec.Encode(value), value))
		require.Equal(t, want, sig.Digest("test/1", value, value))
		require.Equal(t, want, reused.Digest("test/1", value, value))
	}
}
