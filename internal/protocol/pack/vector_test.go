package pack_test

import (
	"bytes"
	"flag"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/pinned"
)

var rewrite = flag.Bool("rewrite", false, "write testdata/format-1.pack anew, which is right only while no release has that format")

// stored is a pack as its holders would keep it, compressed by klauspost/compress 1.20.1. It has its own genesis, so that a change of
// the defaults changes nothing here.
type stored struct {
	genesis wire.Genesis
	*holders
}

func (s *stored) Code(c *codec.Coder) {
	s.genesis.Code(c)
	s.Pack.Code(c)
	codec.List(c, &s.Trees, wire.MaxMembers)
	codec.Each(c, &s.stripes, wire.MaxMembers, func(c *codec.Coder, stripe *[]byte) { c.Bytes(stripe, pack.ChunkBytes) })
}

func storedStory(s *story) *story { return s.draw(7, 12, 2000) }

// loadStored also returns an empty story of the pack's network.
func loadStored(t *testing.T) (*holders, *story) {
	const path = "testdata/format-1.pack"
	if *rewrite {
		s := storedStory(newStory())
		require.NoError(t, os.WriteFile(path, codec.Encode(&stored{*s.network.Genesis, s.build(t, sevenOfTwelve)}), 0o644))
	}
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	file, s := stored{holders: &holders{Built: new(pack.Built)}}, newStory()
	require.NoError(t, codec.Decode(data, &file))
	file.take(file.Built)
	s.network, err = wire.NewNetwork(&file.genesis)
	require.NoError(t, err)
	return file.holders, s
}

func TestAStoredPackStillOpens(t *testing.T) {
	h, s := loadStored(t)
	require.True(t, bytes.Contains(h.stripes[0], []byte{0x28, 0xb5, 0x2f, 0xfd}), "it has a compressed frame")
	require.NoError(t, storedStory(s).verify(t, h))
	s.requireIn(t, h.reader(t, h.faulty(seeded(1), 0b11111)))
}

// The sum leaves the compressor out, so that a new version of it changes nothing here.
func TestTheFormatIsPinned(t *testing.T) {
	_, s := loadStored(t)
	h := s.draw(3, 20, 120_000).build(t, sevenOfTwelve, func(b *pack.Builder) { b.SetCompressor(uncompressed) })
	cert := wire.PackCertificate{Pack: h.Pack, Receipts: receipts(s.network, h.Pack.ReceiptDigest(s.network, until), 12)}
	id, voucher := h.Pack.ID(), h.Pack.VoucherDigest(s.network, 1)
	sum := pinned.Sum(t, 6)
	for _, v := range []codec.Value{&cert, &id, &voucher, &h.Trees[11]} {
		sum.Write(codec.Encode(v))
	}
}
