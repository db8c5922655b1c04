package pack_test

import (
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/dispersal"
	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
)

// forgery is a pack as a lying builder holds it. Each record has a frame of its own.
type forgery struct {
	pack     wire.Pack
	blocks   []*wire.FinalBlock
	sections []section
	refs     []pack.Ref
	frames   func(frames []pack.Frame, stored [][]byte)
}

// forgeable has four slots, each with a valid section of chain 1 and an invalid one of chain 2.
func forgeable() (*story, *forgery) {
	s, r := newStory(), seeded(1)
	for range 4 {
		s.order(wire.Body{}, []section{valid(1, slices.Repeat(noise(r, 4), 25)), invalid(r, 2, 100)})
	}
	f := &forgery{pack: wire.Pack{Coding: sevenOfTwelve, First: 1, Last: 4, LastBlock: s.lastBlock()}, refs: slices.Clone(s.refs)}
	for _, block := range s.blocks {
		f.blocks = append(f.blocks, new(*block))
	}
	for _, ref := range s.refs {
		f.sections = append(f.sections, section{ref.SectionRef, s.contents[ref]})
	}
	return s, f
}

func (f *forgery) body() (body []byte, indexBytes uint32) {
	var frames []pack.Frame
	var stored [][]byte
	add := func(chain wire.ChainID, place wire.Place, record codec.Value) {
		data := codec.Encode(record)
		stored = append(stored, data)
		frames = append(frames, pack.Frame{Chain: chain, First: place, Stored: uint32(len(data)), Plain: uint32(len(data))})
	}
	for i, s := range f.sections {
		add(s.Chain, f.refs[i].Place, pack.SectionRecord(f.refs[i], s.Content))
	}
	for _, block := range f.blocks {
		add(pack.Blocks, wire.Place{Slot: block.Block.Header.Slot}, block)
	}
	if f.frames != nil {
		f.frames(frames, stored)
	}
	index := pack.EncodeIndex(frames)
	return slices.Concat(append(stored, index)...), uint32(len(index))
}

func (f *forgery) build(t testing.TB) *holders {
	var body []byte
	body, f.pack.IndexBytes = f.body()
	return keep(t, func(sink pack.Sink) (*pack.Built, error) { return pack.Stripe(f.pack, body, sink) })
}

func (f *forgery) drop(from, to int) {
	f.sections, f.refs = slices.Delete(f.sections, from, to), slices.Delete(f.refs, from, to)
}

func compressFirst(extra int) func([]pack.Frame, [][]byte) {
	return func(frames []pack.Frame, stored [][]byte) {
		stored[0] = zstd.EncodeTo(nil, stored[0])
		frames[0].Stored, frames[0].Plain = uint32(len(stored[0])), uint32(int(frames[0].Plain)+extra)
	}
}

func TestNoForgeryIsVouchedFor(t *testing.T) {
	s, f := forgeable()
	f.frames = compressFirst(0)
	require.NoError(t, s.verify(t, f.build(t)), "the forger can make a sound pack")

	const notOrdered, noProof = "not those that its blocks order", "do not prove it invalid"
	for name, c := range map[string]struct {
		want  string
		forge func(*forgery)
	}{
		"other bytes":        {notOrdered, func(f *forgery) { f.sections[2].Data = f.sections[0].Data }},
		"a section left out": {notOrdered, func(f *forgery) { f.drop(6, 7) }},
		"no sections":        {notOrdered, func(f *forgery) { f.drop(0, 8) }},
		"another place":      {notOrdered, func(f *forgery) { f.refs[0].Place.Batch++ }},
		"another chain":      {notOrdered, func(f *forgery) { f.sections[1].Chain = 3 }},
		"an extra section": {notOrdered, func(f *forgery) {
			f.sections, f.refs = append(f.sections, valid(3, []byte{1})), append(f.refs, f.refs[0])
		}},
		"a long extra section": {"at most", func(f *forgery) {
			f.sections, f.refs = append(f.sections, valid(3, make([]byte, 1<<20))), append(f.refs, f.refs[0])
		}},
		"another's proof":     {notOrdered, func(f *forgery) { f.sections[1], f.refs[1].SectionRef = f.sections[3], f.refs[3].SectionRef }},
		"an unheard coding":   {"no block has its coding", func(f *forgery) { f.refs[0].Coding.Needed = 0 }},
		"absent":              {"not given up", func(f *forgery) { f.sections[0].Data = nil }},
		"a short proof":       {noProof, func(f *forgery) { f.sections[1].Invalid = f.sections[1].Invalid[1:] }},
		"a repeated shard":    {noProof, func(f *forgery) { f.sections[1].Invalid[0] = f.sections[1].Invalid[1] }},
		"a false shard":       {noProof, func(f *forgery) { f.sections[1].Invalid[0].Data[0]++ }},
		"valid called not":    {noProof, func(f *forgery) { f.sections[0].Content = pack.Content{Invalid: shardsOf(f.sections[0].Data)} }},
		"another log":         {"of another log", func(f *forgery) { f.pack.LastBlock[0]++ }},
		"more slots claimed":  {"do not end with", func(f *forgery) { f.pack.Last++ }},
		"no last slot":        {"do not end with", func(f *forgery) { f.blocks = f.blocks[:3]; f.drop(6, 8) }},
		"no blocks":           {"do not end with", func(f *forgery) { f.blocks = nil }},
		"no first slot":       {"does not begin there", func(f *forgery) { f.blocks = f.blocks[1:]; f.drop(0, 2) }},
		"a hole":              {"does not follow", func(f *forgery) { f.blocks = slices.Delete(f.blocks, 1, 2); f.drop(2, 4) }},
		"an emptied block":    {"the body is not", func(f *forgery) { f.blocks[1].Block.Body = wire.Body{}; f.drop(2, 4) }},
		"false votes":         {"not a valid quorum", func(f *forgery) { f.blocks[1].Finality = f.blocks[0].Finality }},
		"an earlier slot":     {"of another slot", func(f *forgery) { f.pack.First++ }},
		"frames out of order": {"out of order", func(f *forgery) { slices.Reverse(f.blocks) }},
		"a misleading index":  {"not where the index says", func(f *forgery) { f.frames = func(x []pack.Frame, _ [][]byte) { x[0].First.Batch++ } }},
		"hidden bytes":        {"do not fill it", func(f *forgery) { f.frames = func(_ []pack.Frame, s [][]byte) { s[11] = append(s[11], 0) } }},
		"a swollen frame":     {"stores", func(f *forgery) { f.frames = func(x []pack.Frame, _ [][]byte) { x[0].Plain-- } }},
		"a bomb":              {"stores", func(f *forgery) { f.frames = compressFirst(pack.MaxPlainBytes) }},
		"a longer frame":      {"a frame of stream 1", func(f *forgery) { f.frames = compressFirst(-1) }},
		"a shorter frame":     {"a frame of stream 1", func(f *forgery) { f.frames = compressFirst(1) }},
	} {
		s, f := forgeable()
		c.forge(f)
		err := s.verify(t, f.build(t))
		require.ErrorIs(t, err, pack.ErrUnsound, name)
		require.ErrorContains(t, err, c.want, name)
	}
}

// A log that a recovery has given up has true votes too.
func TestAnotherLogCannotPassUnderThisOnesName(t *testing.T) {
	s := randomStory(1, 4, 100)
	h := randomStory(2, 4, 100).build(t, sevenOfTwelve)
	h.Pack.LastBlock = s.lastBlock()
	require.ErrorContains(t, s.verify(t, h), "do not end with the log's block")
}

func shardsOf(data []byte) (shards []wire.IndexedShard) {
	stores := dispersal.Seal(&wire.BatchHeader{Coding: batchCoding}, []dispersal.Section{{Chain: 1, Data: data}})
	for i := range batchCoding.Needed {
		shards = append(shards, wire.IndexedShard{Index: i, Shard: stores[i].Shards[0]})
	}
	return shards
}

// Such a pack reads well until a stripe is lost. The last byte of stripe 6 is padding.
func TestStripesThatAreNoCodewordAreNotVouchedFor(t *testing.T) {
	s := randomStory(3, 20, 120_000)
	for stripe := range 12 {
		h := s.build(t, sevenOfTwelve)
		require.NotZero(t, h.Pack.Bytes%7)
		h.commit()
		require.NoError(t, s.verify(t, h))
		h.stripes[stripe][len(h.stripes[stripe])-1]++
		h.commit()
		if require.ErrorIs(t, s.verify(t, h), pack.ErrUnsound); stripe >= 6 { // the others end in a frame or in the index
			require.ErrorContains(t, s.verify(t, h), "not the coding of one body")
		}
		_, err := h.copy(discard)
		require.ErrorContains(t, err, "not the coding of one body")
		require.ErrorIs(t, h.open(t, h.faulty(seeded(1), 0b11111<<(stripe%8))).Verify(s.network, s.lastBlock()), pack.ErrUnsound)
	}
}

func TestOnlyWhatWasGivenUpMayBeAbsent(t *testing.T) {
	s, _ := forgeable()
	loss := &wire.Loss{Spans: []wire.LostSpan{{First: 2, Last: 2}}}
	s.network = s.network.Amended(wire.Amendment{Slot: 9, Change: wire.Change{Revision: 1, Loss: loss}})
	s.contents[s.refs[2]] = pack.Content{}
	h := s.build(t, sevenOfTwelve)
	require.NoError(t, s.verify(t, h))
	content, err := h.reader(t, h.honest).Section(s.refs[2])
	require.NoError(t, err)
	require.True(t, content.Absent())

	s.contents[s.refs[4]] = pack.Content{}
	require.ErrorContains(t, s.verify(t, s.build(t, sevenOfTwelve)), "not given up")
}
