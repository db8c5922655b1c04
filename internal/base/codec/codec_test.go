package codec_test

import (
	"reflect"
	"testing"
	"unsafe"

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

type parcel struct {
	Label  string
	Pieces [][]byte
	Extra  *parcel
	lent   bool
}

func (p *parcel) Code(c *codec.Coder) {
	if p.lent {
		c.Borrow()
	}
	c.String(&p.Label, 100)
	codec.Each(c, &p.Pieces, 100, func(c *codec.Coder, piece *[]byte) { c.Bytes(piece, 1000) })
	codec.Optional(c, &p.Extra)
}

func TestADecodedValueOwnsItsBytesUnlessItBorrows(t *testing.T) {
	sent := &parcel{Pieces: [][]byte{[]byte("first"), []byte("second")}}
	changes := func(into *parcel, decode func([]byte, codec.Value) error) bool {
		data := codec.Encode(sent)
		require.NoError(t, decode(data, into))
		clear(data)
		return !reflect.DeepEqual(sent.Pieces, into.Pieces)
	}
	for range 2 { // neither way rubs off on the next value
		require.True(t, changes(new(parcel), codec.Borrow))
		require.False(t, changes(new(parcel), codec.Decode))
		require.True(t, changes(&parcel{lent: true}, codec.Decode))
		require.False(t, changes(new(parcel), codec.Decode))
	}
	require.ErrorIs(t, codec.Borrow(append(codec.Encode(sent), 0), new(parcel)), codec.ErrMalformed)
}

func TestAValueWeighsAllThatItHoldsOnTo(t *testing.T) {
	p := &parcel{Label: "label", Pieces: [][]byte{make([]byte, 1000), nil}, Extra: &parcel{Label: "x"}}
	lists := int(2*unsafe.Sizeof(p.Pieces[0]) + unsafe.Sizeof(*p))
	require.Equal(t, lists+1000+len("labelx"), codec.Weigh(p))
	p.lent = true
	require.Equal(t, lists+len(codec.Encode(p)), codec.Weigh(p))
	require.Zero(t, codec.Weigh(new(parcel)))
}
