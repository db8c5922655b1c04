package pack_test

import (
	"bytes"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/codec/codectest"
	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
)

func FuzzValues(f *testing.F) {
	codectest.FuzzValues(f, new(pack.Chunk), new(pack.Tree), new(pack.AddedTree), new(pack.Section))
}

func FuzzIndex(f *testing.F) {
	codectest.Fuzz(f, func(t testing.TB, data []byte) {
		p := wire.Pack{First: 1, Last: 9, Bytes: uint64(30 + len(data)), IndexBytes: uint32(len(data))}
		if index, err := pack.DecodeIndex(&p, data); err == nil {
			for _, frame := range index.From(1, wire.Place{Slot: 5}) {
				require.LessOrEqual(t, frame.Stored, uint32(30))
			}
		}
	}, pack.EncodeIndex([]pack.Frame{
		{Chain: 1, First: wire.Place{Slot: 1}, Stored: 10, Plain: 10}, {Chain: 1, First: wire.Place{Slot: 6}, Stored: 20, Plain: 90},
	}))
}

func FuzzFrame(f *testing.F) {
	const plainBytes, decoderBytes = 900, 2 << 20
	codectest.FuzzAllowing(f, decoderBytes, func(t testing.TB, data []byte) {
		if plain, err := pack.Expand(pack.Frame{Stored: uint32(len(data)), Plain: plainBytes}, data); err == nil {
			require.Len(t, plain, plainBytes)
		}
	}, zstd.EncodeTo(nil, bytes.Repeat([]byte("a section"), plainBytes/9)))
}

func FuzzRecords(f *testing.F) {
	s, _ := forgeable()
	codectest.Fuzz(f, func(_ testing.TB, data []byte) { pack.Records(pack.Frame{First: wire.Place{Slot: 1}}, data) },
		codec.Encode(s.blocks[0]), codec.Encode(pack.SectionRecord(s.refs[1], s.contents[s.refs[1]])))
}

// FuzzVerify lets a builder commit to any body. Whatever passes must read back as the log.
func FuzzVerify(f *testing.F) {
	s, forged := forgeable()
	for _, frames := range []func([]pack.Frame, [][]byte){nil, compressFirst(0)} {
		forged.frames = frames
		body, indexBytes := forged.body()
		f.Add(body, indexBytes)
	}
	f.Fuzz(func(t *testing.T, body []byte, indexBytes uint32) {
		p := forged.pack
		if p.Bytes, p.IndexBytes = uint64(len(body)), indexBytes; p.Check() != nil {
			return
		}
		h := keep(t, func(sink pack.Sink) (*pack.Built, error) { return pack.Stripe(p, body, sink) })
		if err := s.verify(t, h); err != nil {
			require.ErrorIs(t, err, pack.ErrUnsound)
		} else {
			s.requireIn(t, h.reader(t, h.honest))
		}
	})
}
