package pack_test

import (
	"bytes"
	"encoding/hex"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
)

func storyOf(data []byte) *story {
	s := newStory()
	s.order(wire.Body{}, []section{valid(1, data)})
	return s
}

func TestABuilderRefusesFramesThatDoNotExpandToTheirRecords(t *testing.T) {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderCRC(false))
	require.NoError(t, err)
	s := storyOf(make([]byte, 10_000))
	for name, faulty := range map[string]func(plain, buffer []byte) []byte{
		"another byte": func(plain, buffer []byte) []byte {
			plain = bytes.Clone(plain)
			plain[len(plain)/2]++
			return encoder.EncodeAll(plain, buffer)
		},
		"a byte less": func(plain, buffer []byte) []byte { return encoder.EncodeAll(plain[1:], buffer) },
		"no frame":    func(plain, buffer []byte) []byte { return append(buffer, plain[1:]...) },
	} {
		_, err := s.buildInto(t, sevenOfTwelve, discard, func(b *pack.Builder) { b.SetCompressor(faulty) })
		require.ErrorIs(t, err, pack.ErrUnsound, name)
	}
}

func TestFramesAreCompressedWhetherTheyRepeatOrAreUneven(t *testing.T) {
	random := noise(seeded(1), 100_000)
	for name, data := range map[string][]byte{"repeated": bytes.Repeat(random, 2), "uneven": hex.AppendEncode(nil, random)} {
		s := storyOf(data)
		h := s.build(t, sevenOfTwelve)
		require.Less(t, int(h.Pack.Bytes), len(data)*6/10, name)
		require.Equal(t, h.Pack, s.build(t, sevenOfTwelve).Pack, name)
		require.NoError(t, s.verify(t, h), name)
	}
}
