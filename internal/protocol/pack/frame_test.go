package pack_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/unzstd"
	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/knownbug"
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

// The library takes each of these today.
func TestAVoucherRefusesFramesThatALaterDecoderMight(t *testing.T) {
	for name, craft := range map[string]func(plain []byte) []byte{
		"two frames": func(plain []byte) []byte { return zstd.EncodeTo(zstd.EncodeTo(nil, plain[:1]), plain[1:]) },
		"a skipped one": func(plain []byte) []byte {
			return append(zstd.EncodeTo(nil, plain), 0x50, 0x2a, 0x4d, 0x18, 0, 0, 0, 0)
		},
		"an unused bit": func(plain []byte) []byte {
			frame := zstd.EncodeTo(nil, plain)
			frame[4] |= 0x10
			return frame
		},
	} {
		s := storyOf(make([]byte, 10_000))
		h := s.build(t, sevenOfTwelve, func(b *pack.Builder) {
			b.SetCompressor(func(plain, buffer []byte) []byte { return append(buffer, craft(plain)...) })
		})
		require.ErrorContains(t, s.verify(t, h), "outside the standard", name)
		s.requireIn(t, h.reader(t, h.honest)) // as an earlier release may have certified it
	}
}

func TestAFrameThatTheLibraryRefusesIsReadAllTheSame(t *testing.T) {
	frame, err := hex.DecodeString("28b52ffd00006d0100e201070ec007006340ff8a25394122215ee6ac7d29fc2e8d7f505251680e2b0500496503f9660e0127321b0a17")
	require.NoError(t, err)
	plain, err := pack.Expand(pack.Frame{Stored: uint32(len(frame)), Plain: 72}, frame)
	require.NoError(t, err)
	require.Equal(t, "7bd6de665726a909ca8b9d722e03f061da5bc5ff22c508aeb56a20cca2a72c74", fmt.Sprintf("%x", sha256.Sum256(plain)), "which the reference decoder gives")
}

// Its vouchers asked only the library, whose next version may refuse this frame.
func TestOurOwnDecoderReadsAFrameThatTheLastReleaseMayHaveCertified(t *testing.T) {
	plain := make([]byte, 10_000)
	frame := zstd.EncodeTo(nil, plain)
	frame[4] |= 0x10 // an unused bit
	expanded, err := pack.Expand(pack.Frame{Stored: uint32(len(frame)), Plain: uint32(len(plain))}, frame)
	require.NoError(t, err)
	require.Equal(t, plain, expanded)
	_, broken := unzstd.Decode(frame, len(plain), nil)
	knownbug.Shows(t, broken)
}
