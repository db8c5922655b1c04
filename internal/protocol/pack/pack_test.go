package pack_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/bits"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
)

func discard(pack.Address, []byte) error { return nil }

func TestEveryChoiceOfFaultyStripes(t *testing.T) {
	s := randomStory(1, 5, 200)
	for _, coding := range []wire.Coding{sevenOfTwelve, {Needed: 6, Shards: 12}, {Needed: 4, Shards: 7}, {Needed: 2, Shards: 4}, {Needed: 1, Shards: 1}} {
		h, r := s.build(t, coding), seeded(2)
		for set := range uint(1) << coding.Shards {
			if bits.OnesCount(set) > int(coding.Shards-coding.Needed) {
				for stripe := range coding.Shards {
					data, err := h.open(t, h.faulty(r, set)).Chunk(pack.Address{Stripe: stripe})
					if set>>stripe&1 == 1 {
						require.ErrorIs(t, err, pack.ErrTooFewStripes)
					} else {
						require.Equal(t, h.stripes[stripe], data, "an honest holder's chunk needs no other")
					}
				}
				continue
			}
			s.requireIn(t, h.reader(t, h.faulty(r, set)))
			stripes := h.open(t, h.faulty(r, set))
			for stripe := range coding.Shards {
				data, err := stripes.Chunk(pack.Address{Stripe: coding.Shards - 1 - stripe})
				require.NoError(t, err)
				require.Equal(t, h.stripes[coding.Shards-1-stripe], data)
			}
			require.Zero(t, stripes.Failed()[0]&^uint64(set), "no honest holder is blamed")
		}
	}
}

func TestLargePacksBearOtherFaultsInEachRow(t *testing.T) {
	for seed := range uint64(6) {
		s, r := randomStory(seed, 20, 120_000), seeded(seed)
		h := s.build(t, sevenOfTwelve)
		require.Greater(t, pack.Rows(&h.Pack), 1)
		sets := make([]uint, pack.Rows(&h.Pack))
		for row := range sets {
			for _, stripe := range r.Perm(12)[:5] {
				sets[row] |= 1 << stripe
			}
		}
		source := func(at pack.Address) (pack.Chunk, error) { return h.faulty(r, sets[at.Row])(at) }
		require.NoError(t, h.open(t, source).Verify(s.network, s.lastBlock()))
		reader := h.reader(t, source)
		s.requireIn(t, reader)
		for _, ref := range s.refs {
			content, err := reader.Section(ref)
			require.NoError(t, err)
			require.Equal(t, s.contents[ref], content)
		}
		repaired := keep(t, h.open(t, source).Repair)
		require.Equal(t, h.Built, repaired.Built)
		require.Equal(t, h.stripes, repaired.stripes)
	}
}

// copy codes the data stripes again, as a voucher does.
func (h *holders) copy(sink pack.Sink) (*pack.Built, error) {
	copier, err := pack.NewCopier(h.Pack, sink)
	for row := 0; row < pack.Rows(&h.Pack) && err == nil; row++ {
		data := make([]pack.Checked, h.Pack.Coding.Needed)
		for stripe := range h.Pack.Coding.Needed {
			at := pack.Address{Stripe: stripe, Row: row}
			chunk, _ := h.honest(at)
			if data[stripe], err = pack.CheckChunk(&h.Pack, at, chunk); err != nil {
				return nil, err
			}
		}
		err = copier.AddRow(data)
	}
	if err != nil {
		return nil, err
	}
	return copier.Finish()
}

func TestBodiesThatEndNearTheEdgeOfARow(t *testing.T) {
	const row = 3 * pack.ChunkBytes
	for _, length := range []int{2, 3, 4, row - 3, row - 1, row, row + 1, row + 4, 2 * row} {
		body := noise(seeded(1), length)
		h := keep(t, func(sink pack.Sink) (*pack.Built, error) {
			return pack.Stripe(wire.Pack{Coding: wire.Coding{Needed: 3, Shards: 5}, First: 1, Last: 1, IndexBytes: 1}, body, sink)
		})
		require.Len(t, h.stripes[4], (length+2)/3)
		require.Equal(t, h.stripes, keep(t, h.open(t, h.faulty(seeded(1), 0b101)).Repair).stripes)
		require.Equal(t, h.stripes, keep(t, h.copy).stripes)
	}
}

func TestAChunkPassesOnlyAtItsOwnAddress(t *testing.T) {
	h := randomStory(3, 20, 120_000).build(t, sevenOfTwelve)
	own := pack.Address{Stripe: 8, Row: 1}
	chunk, _ := h.honest(own)
	for stripe := range uint8(13) {
		for row := -1; row <= pack.Rows(&h.Pack); row++ {
			at := pack.Address{Stripe: stripe, Row: row}
			_, err := pack.CheckChunk(&h.Pack, at, chunk)
			require.Equal(t, at == own, err == nil)
		}
	}
	_, err := pack.CheckChunk(&wire.Pack{}, own, chunk)
	require.Error(t, err)
}

func TestBuildersNeedNotCompressAlike(t *testing.T) {
	s, roots := randomStory(4, 12, 30_000), map[string]bool{}
	compressors := []func(plain, buffer []byte) []byte{uncompressed}
	for _, level := range []zstd.EncoderLevel{zstd.SpeedDefault, zstd.SpeedBetterCompression} {
		encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(level), zstd.WithEncoderConcurrency(1))
		require.NoError(t, err)
		compressors = append(compressors, encoder.EncodeAll)
	}
	for _, compress := range compressors {
		h := s.build(t, sevenOfTwelve, func(b *pack.Builder) { b.SetCompressor(compress) })
		require.NoError(t, s.verify(t, h))
		s.requireIn(t, h.reader(t, h.honest))
		roots[h.Pack.Root.String()] = true
	}
	require.Len(t, roots, len(compressors))
}

// Nothing is lost if this fails, but zones that build by themselves would have to copy stripes instead.
func TestOneProgramBuildsTheSamePackTwice(t *testing.T) {
	s := randomStory(4, 20, 120_000)
	require.Equal(t, s.build(t, sevenOfTwelve).Pack, s.build(t, sevenOfTwelve).Pack)
}

func uncompressed(plain, buffer []byte) []byte { return append(buffer, plain...) }

func TestTheBuilderHoldsLittleWhateverTheChains(t *testing.T) {
	const chains, length = 400, 10_000
	s, sections := newStory(), make([]section, chains)
	content := valid(1, bytes.Repeat([]byte("a"), length))
	for i := range sections {
		sections[i] = content
		sections[i].Chain = wire.ChainID(i + 1)
	}
	for range pack.FrameBytes/length - 1 { // No frame fills, and together they have three times the bound.
		s.order(wire.Body{}, sections)
	}
	h := keep(t, func(sink pack.Sink) (*pack.Built, error) {
		b, err := pack.NewBuilder(sevenOfTwelve, sink)
		require.NoError(t, err)
		for _, block := range s.blocks {
			require.NoError(t, b.AddBlock(block))
			for range b.Wanted() {
				require.NoError(t, b.AddSection(content.Content))
			}
			require.Less(t, b.Held(), 2*pack.MaxOpenBytes)
		}
		return b.Finish()
	})
	s.requireIn(t, h.reader(t, h.honest))
}

func TestTheLargestSectionsFit(t *testing.T) {
	s, r := newStory(), seeded(1)
	s.order(wire.Body{}, []section{valid(1, noise(r, wire.MaxBatchBytes))}, []section{invalid(r, wire.MaxChains, wire.MaxBatchBytes)})
	h := s.build(t, sevenOfTwelve)
	require.NoError(t, s.verify(t, h))
	s.requireIn(t, h.reader(t, h.honest))
}

func TestTheBuilderRefusesWhatIsOutOfOrder(t *testing.T) {
	s, other, one := newStory(), randomStory(1, 2, 10), valid(1, []byte("one"))
	s.order(wire.Body{})
	s.order(wire.Body{}, []section{one})
	s.order(wire.Body{})
	block := func(b *wire.FinalBlock) func(*pack.Builder) error {
		return func(builder *pack.Builder) error { return builder.AddBlock(b) }
	}
	content := func(data string) func(*pack.Builder) error {
		return func(b *pack.Builder) error { return b.AddSection(pack.Content{Data: []byte(data)}) }
	}
	finish := func(b *pack.Builder) error { _, err := b.Finish(); return err }
	for want, steps := range map[string][]func(*pack.Builder) error{
		"must have a slot":       {finish},
		"no section is wanted":   {block(s.blocks[0]), content("one")},
		"slot 3 does not follow": {block(s.blocks[0]), block(s.blocks[2])},
		"slot 2 does not follow": {block(other.blocks[0]), func(b *pack.Builder) error { return fill(b, other) }, block(s.blocks[1])},
		"slot 2 lacks 1":         {block(s.blocks[1]), block(s.blocks[2])},
		"lacks 1 of":             {block(s.blocks[1]), finish},
		"not the section":        {block(s.blocks[1]), content("three")},
		"is finished":            {block(s.blocks[0]), finish, block(s.blocks[1])},
	} {
		b, err := pack.NewBuilder(sevenOfTwelve, discard)
		require.NoError(t, err)
		for _, step := range steps {
			require.NoError(t, err, want)
			err = step(b)
		}
		require.ErrorContains(t, err, want)
		require.Error(t, finish(b), "no pack comes of a builder that has failed")
	}
	for _, coding := range []wire.Coding{{}, {Needed: 5, Shards: 4}} {
		_, err := pack.NewBuilder(coding, discard)
		require.Error(t, err)
	}
}

func fill(b *pack.Builder, s *story) (err error) {
	for _, ref := range b.Wanted() {
		err = errors.Join(err, b.AddSection(s.contents[ref]))
	}
	return err
}

func TestAFailedSinkFailsThePack(t *testing.T) {
	s, full := randomStory(3, 20, 120_000), errors.New("full")
	for row := range pack.Rows(&s.build(t, sevenOfTwelve).Pack) {
		b, err := pack.NewBuilder(sevenOfTwelve, func(at pack.Address, _ []byte) error {
			if at == (pack.Address{Stripe: 11, Row: row}) {
				return full
			}
			return nil
		})
		require.NoError(t, err)
		for _, block := range s.blocks {
			_, _ = b.AddBlock(block), fill(b, s)
		}
		_, err = b.Finish()
		require.ErrorIs(t, err, full, fmt.Sprint("row ", row))
	}
}

// A recovery keeps six of a pack's ten slots, and the log then goes another way.
func TestAPackOfALostLogGivesOnlyWhatWasKept(t *testing.T) {
	h, kept := randomStory(5, 10, 500).build(t, sevenOfTwelve), randomStory(5, 6, 500)
	old := h.reader(t, h.honest)
	for _, ref := range kept.refs {
		content, err := old.Section(ref)
		require.NoError(t, err)
		kept.contents[ref] = content
	}
	require.NoError(t, kept.verify(t, kept.build(t, sevenOfTwelve)))
	since := len(kept.refs)
	for range 4 {
		kept.order(wire.Body{}, []section{valid(3, []byte("new"))}, []section{valid(3, []byte("newer"))})
	}
	for _, ref := range kept.refs[since:] {
		_, err := old.Section(ref)
		require.ErrorIs(t, err, pack.ErrNotInPack)
	}
	require.ErrorIs(t, kept.verify(t, h), pack.ErrUnsound)
}
