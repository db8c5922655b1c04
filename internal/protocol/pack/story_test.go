package pack_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/merkle"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/dispersal"
	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

var (
	sevenOfTwelve = wire.Coding{Needed: 7, Shards: 12}
	batchCoding   = wire.Coding{Needed: 4, Shards: 12}
)

// story is a log with the contents of its sections.
type story struct {
	network  *wire.Network
	blocks   []*wire.FinalBlock
	refs     []pack.Ref
	contents map[pack.Ref]pack.Content
}

type section struct {
	wire.SectionRef
	pack.Content
}

func newStory() *story {
	return &story{network: sim.NewNetwork(sim.FullShape), contents: map[pack.Ref]pack.Content{}}
}

func (s *story) lastBlock() sig.Hash {
	if len(s.blocks) == 0 {
		return s.network.ID
	}
	return s.blocks[len(s.blocks)-1].Block.Header.Hash()
}

// order adds a slot, whose body has the batches beside whatever it is given.
func (s *story) order(body wire.Body, batches ...[]section) {
	slot := wire.Slot(len(s.blocks) + 1)
	for i, sections := range batches {
		header := wire.BatchHeader{Lane: wire.Lane{Gateway: uint8(i)}, Sequence: uint64(slot), LastSlot: slot + 100, Coding: batchCoding}
		for _, section := range sections {
			header.Sections = append(header.Sections, section.SectionRef)
			ref := pack.Ref{Place: wire.Place{Slot: slot, Batch: uint16(len(body.Batches))}, Coding: batchCoding, SectionRef: section.SectionRef}
			s.refs, s.contents[ref] = append(s.refs, ref), section.Content
		}
		body.Batches = append(body.Batches, wire.CertifiedBatch{Header: header, Signers: []uint8{0, 1, 2, 3, 4, 5, 6, 7, 8}})
	}
	header := wire.BlockHeader{Slot: slot, View: wire.View(slot), Parent: s.lastBlock(), Body: body.Digest()}
	header.Slices = sig.Digest("slices", &body)
	s.blocks = append(s.blocks, &wire.FinalBlock{Block: wire.Block{Header: header, Body: body}, Finality: sim.Final(s.network, header).Finality})
}

func valid(chain wire.ChainID, data []byte) section {
	return section{wire.SectionRef{Chain: chain, Length: uint32(len(data)), Root: dispersal.SectionRoot(batchCoding, data)}, pack.Content{Data: data}}
}

// invalid commits to shards that are no codeword, as a lying gateway may.
func invalid(r *rand.Rand, chain wire.ChainID, length uint32) section {
	var shards [][]byte
	var leaves []sig.Hash
	for i := range batchCoding.Shards {
		shards = append(shards, noise(r, dispersal.ShardBytes(batchCoding, length)))
		leaves = append(leaves, sig.DigestBytes("harborline/shard/1", append(binary.BigEndian.AppendUint32(nil, length), shards[i]...)))
	}
	tree := merkle.New(leaves)
	s := section{SectionRef: wire.SectionRef{Chain: chain, Length: length, Root: tree.Root()}}
	for _, i := range r.Perm(len(shards))[:batchCoding.Needed] {
		s.Invalid = append(s.Invalid, wire.IndexedShard{Index: uint8(i), Shard: wire.Shard{Data: shards[i], Proof: tree.Proof(i)}})
	}
	return s
}

func seeded(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 1)) }

func noise(r *rand.Rand, length int) []byte {
	data := make([]byte, length+8)
	for i := 0; i < length; i += 8 {
		binary.LittleEndian.PutUint64(data[i:], r.Uint64())
	}
	return data[:length:length]
}

// randomStory has empty slots, batches of another group, and sections that are invalid, that compress and that do not.
func randomStory(seed uint64, slots, longest int) *story {
	return newStory().draw(seed, slots, longest)
}

func (s *story) draw(seed uint64, slots, longest int) *story {
	r := seeded(seed)
	for range slots {
		var body wire.Body
		if r.IntN(3) == 0 {
			other := wire.BatchHeader{Coding: wire.Coding{Needed: 2, Shards: 4, Group: 1}, Sections: []wire.SectionRef{{Chain: 1, Length: 1}}}
			body.Batches = append(body.Batches, wire.CertifiedBatch{Header: other})
		}
		batches := make([][]section, r.IntN(4))
		for i := range batches {
			for chain := wire.ChainID(1 + r.IntN(3)); chain <= 3; chain++ {
				switch length := 1 + r.IntN(longest); r.IntN(5) {
				case 0:
					batches[i] = append(batches[i], invalid(r, chain, uint32(length)))
				case 1, 2:
					batches[i] = append(batches[i], valid(chain, noise(r, length)))
				default:
					batches[i] = append(batches[i], valid(chain, bytes.Repeat(noise(r, 9), 1+length/9)))
				}
			}
		}
		s.order(body, batches...)
	}
	return s
}

// holders keep a pack's stripes.
type holders struct {
	*pack.Built
	stripes [][]byte
	provers []pack.Prover
}

func keep(t testing.TB, build func(pack.Sink) (*pack.Built, error)) *holders {
	h := new(holders)
	built, err := build(func(at pack.Address, data []byte) error {
		if int(at.Stripe) == len(h.stripes) {
			h.stripes = append(h.stripes, nil)
		}
		require.Equal(t, at.Row*pack.ChunkBytes, len(h.stripes[at.Stripe]))
		h.stripes[at.Stripe] = append(h.stripes[at.Stripe], data...)
		return nil
	})
	require.NoError(t, err)
	h.take(built)
	return h
}

func (h *holders) take(built *pack.Built) {
	h.Built, h.provers = built, nil
	for _, tree := range built.Trees {
		h.provers = append(h.provers, tree.Prover())
	}
}

// commit makes the root that of whatever the stripes have now.
func (h *holders) commit() {
	built := &pack.Built{Pack: h.Pack, Trees: make([]pack.Tree, len(h.stripes))}
	var roots []sig.Hash
	for i := range built.Trees {
		for row := range pack.Rows(&h.Pack) {
			built.Trees[i].Leaves = append(built.Trees[i].Leaves, pack.Leaf(h.data(pack.Address{Stripe: uint8(i), Row: row})))
		}
		roots = append(roots, merkle.New(built.Trees[i].Leaves).Root())
	}
	top := merkle.New(roots)
	for i := range built.Trees {
		built.Trees[i].InPack = top.Proof(i)
	}
	built.Pack.Root = top.Root()
	h.take(built)
}

func (h *holders) data(at pack.Address) []byte {
	return h.stripes[at.Stripe][at.Row*pack.ChunkBytes:][:pack.ChunkLength(&h.Pack, at.Row)]
}

func (h *holders) honest(at pack.Address) (pack.Chunk, error) {
	return h.provers[at.Stripe].Chunk(at.Row, h.data(at)), nil
}

// faulty has each stripe of a set of bits fail in some way, whenever it is asked.
func (h *holders) faulty(r *rand.Rand, set uint) pack.Source {
	return func(at pack.Address) (pack.Chunk, error) {
		c, _ := h.honest(at)
		if set>>at.Stripe&1 == 0 {
			return c, nil
		}
		switch r.IntN(5) {
		case 0:
			return pack.Chunk{}, errors.New("lost")
		case 1:
			c.Data = c.Data[1:]
		case 2:
			c.InPack = append([]sig.Hash{{1}}, c.InPack...)
		case 3: // another's true chunk with its proof, which is a lie unless they are the same
			if other, _ := h.honest(pack.Address{Stripe: (at.Stripe + 1) % h.Pack.Coding.Shards, Row: at.Row}); !bytes.Equal(other.Data, c.Data) {
				return other, nil
			}
			fallthrough
		default:
			c.Data = bytes.Clone(c.Data)
			c.Data[r.IntN(len(c.Data))] ^= 1 << r.IntN(8)
		}
		return c, nil
	}
}

func (h *holders) open(t testing.TB, source pack.Source) *pack.Stripes {
	stripes, err := pack.NewStripes(h.Pack, source)
	require.NoError(t, err)
	return stripes
}

func (h *holders) reader(t testing.TB, source pack.Source) *pack.Reader {
	stripes := h.open(t, source)
	index, err := stripes.ReadIndex()
	require.NoError(t, err)
	return pack.NewReader(stripes, index)
}

func (s *story) build(t testing.TB, coding wire.Coding, edits ...func(*pack.Builder)) *holders {
	return keep(t, func(sink pack.Sink) (*pack.Built, error) { return s.buildInto(t, coding, sink, edits...) })
}

// buildInto leaves a step's error to Finish, which returns the first.
func (s *story) buildInto(t testing.TB, coding wire.Coding, sink pack.Sink, edits ...func(*pack.Builder)) (*pack.Built, error) {
	b, err := pack.NewBuilder(coding, sink)
	require.NoError(t, err)
	for _, edit := range edits {
		edit(b)
	}
	for _, block := range s.blocks {
		_ = b.AddBlock(block)
		for _, ref := range b.Wanted() {
			_ = b.AddSection(s.contents[ref])
		}
	}
	return b.Finish()
}

func (s *story) verify(t testing.TB, h *holders) error {
	return h.open(t, h.honest).Verify(s.network, s.lastBlock())
}

// requireIn reads all of the story back, and nothing else.
func (s *story) requireIn(t testing.TB, r *pack.Reader) {
	var blocks int
	require.NoError(t, r.Blocks(0, func(b *wire.FinalBlock) bool {
		require.Equal(t, codec.Encode(s.blocks[blocks]), codec.Encode(b))
		blocks++
		return true
	}))
	require.Len(t, s.blocks, blocks)
	byChain := map[wire.ChainID][]pack.Ref{}
	for _, ref := range s.refs {
		byChain[ref.Chain] = append(byChain[ref.Chain], ref)
	}
	for chain, refs := range byChain {
		require.NoError(t, r.Sections(chain, wire.Place{}, func(found *pack.Section) bool {
			require.True(t, bytes.Equal(codec.Encode(pack.SectionRecord(refs[0], s.contents[refs[0]])), codec.Encode(found)))
			refs = refs[1:]
			return true
		}))
		require.Empty(t, refs)
	}
}
