package codec_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harborline.example/harborline/internal/base/codec"
)

type sample struct {
	Small uint8
	Flag  bool
	Text  string
	Data  []byte
	List  []uint64
	Next  *sample
}

func (s *sample) Code(c *codec.Coder) {
	c.Version(1)
	codec.Uint(c, &s.Small)
	c.Bool(&s.Flag)
	c.String(&s.Text, 4)
	c.Bytes(&s.Data, 1<<30)
	codec.Uints(c, &s.List, 1<<30)
	codec.Optional(c, &s.Next)
}

func TestEncodingIsPinned(t *testing.T) {
	value := sample{Small: 200, Flag: true, Text: "hi", Data: []byte{9}, List: []uint64{1, 300}, Next: &sample{}}
	data := []byte{1, 0xc8, 1, 1, 2, 'h', 'i', 1, 9, 2, 1, 0xac, 2, 1, 1, 0, 0, 0, 0, 0, 0}
	require.Equal(t, data, codec.Encode(&value))
	var decoded sample
	require.NoError(t, codec.Decode(data, &decoded))
	require.Equal(t, value, decoded)
}

func TestDecodeRefuses(t *testing.T) {
	for name, data := range map[string][]byte{
		"another version":      {2, 0, 0, 0, 0, 0, 0},
		"a padded integer":     {1, 0x80, 0, 0, 0, 0, 0, 0},
		"an integer too large": {1, 0x80, 2, 0, 0, 0, 0, 0},
		"a flag of 2":          {1, 0, 2, 0, 0, 0, 0},
		"a string too long":    {1, 0, 0, 5, 'a', 'b', 'c', 'd', 'e', 0, 0, 0},
		"a list without items": {1, 0, 0, 0, 0, 0xff, 0xff, 0xff, 0xff, 1},
		"a missing field":      {1, 0, 0, 0, 0, 0},
		"bytes after the end":  {1, 0, 0, 0, 0, 0, 0, 0},
	} {
		require.ErrorIs(t, codec.Decode(data, new(sample)), codec.ErrMalformed, name)
	}
}

func TestWhatDecodesHasOneEncoding(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		data := codec.Encode(&sample{Text: "a", List: rapid.SliceOf(rapid.Uint64()).Draw(t, "list")})
		data[rapid.IntRange(0, len(data)-1).Draw(t, "at")] = rapid.Byte().Draw(t, "byte")
		if decoded := new(sample); codec.Decode(data, decoded) == nil {
			require.Equal(t, data, codec.Encode(decoded))
		}
	})
}
