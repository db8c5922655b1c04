package pack

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/wire"
)

// maxOpenBytes bounds the records that wait in all open frames together. It lets 128 chains fill their frames at once. With more,
// the fullest frame ends early.
const maxOpenBytes = 128 * frameBytes

var errFinished = errors.New("the pack is finished")

// Builder makes a pack from the log, in one pass. It holds the open frames, one row, and a few bytes for each frame and chunk.
// After any error it is of no more use.
//
// It checks the order and the lengths of what it is given, and no digest. It also reads back each frame and the index, as a reader
// would. So a node may vouch for a pack that it has built from blocks and sections which it had checked against its log.
//
// The same blocks and sections give the same pack, in one program.
type Builder struct {
	pack      wire.Pack
	stripes   *striper
	compress  compressor
	buffer    []byte      // for the compressor
	expanded  []byte      // the buffer, read back
	open      []openFrame // by chain
	openBytes int
	index     frameList
	wanted    []Ref
	err       error
}

type openFrame struct {
	first   wire.Place
	records []byte
}

// NewBuilder begins a pack of the coding's storage group. CodingFor chooses the coding.
func NewBuilder(coding wire.Coding, sink Sink) (*Builder, error) {
	stripes, err := newStriper(coding, sink)
	if err != nil {
		return nil, err
	}
	compress, err := newCompressor()
	if err != nil {
		return nil, err
	}
	return &Builder{pack: wire.Pack{Coding: coding}, stripes: stripes, compress: compress}, nil
}

// AddBlock takes the next slot's block, once no section is Wanted.
func (b *Builder) AddBlock(block *wire.FinalBlock) error {
	if b.err == nil {
		b.err = b.addBlock(block)
	}
	return b.err
}

// Wanted lists the sections of the last block that are yet to be added, in their order.
func (b *Builder) Wanted() []Ref { return b.wanted }

// Progress returns the slot of the last block, and the bytes of the frames that have ended.
func (b *Builder) Progress() (last wire.Slot, ended uint64) { return b.pack.Last, b.stripes.bytes }

// AddSection takes the first of the Wanted sections. It keeps no reference to the content.
func (b *Builder) AddSection(content Content) error {
	if b.err == nil {
		b.err = b.addSection(content)
	}
	return b.err
}

// Finish ends the pack with the last block that was added.
func (b *Builder) Finish() (*Built, error) {
	if b.err != nil {
		return nil, b.err
	}
	b.err = errFinished
	if err := b.checkSlotIsWhole(); err != nil {
		return nil, err
	}
	for chain := range b.open {
		if err := b.endFrame(wire.ChainID(chain)); err != nil {
			return nil, err
		}
	}
	index := codec.Encode(&b.index)
	if err := b.stripes.write(index); err != nil {
		return nil, err
	}
	b.pack.IndexBytes = uint32(len(index))
	built, err := b.stripes.finish(b.pack)
	if err != nil {
		return nil, err
	} else if _, err = DecodeIndex(&built.Pack, index); err != nil {
		return nil, err
	}
	return built, nil
}

func (b *Builder) checkSlotIsWhole() error {
	if len(b.wanted) > 0 {
		return fmt.Errorf("slot %d lacks %d of its sections", b.pack.Last, len(b.wanted))
	}
	return nil
}

func (b *Builder) addBlock(block *wire.FinalBlock) error {
	header := &block.Block.Header
	if err := b.checkSlotIsWhole(); err != nil {
		return err
	}
	if b.pack.First == 0 {
		b.pack.First = header.Slot
	} else if header.Slot != b.pack.Last+1 || header.Parent != b.pack.LastBlock {
		return fmt.Errorf("the block of slot %d does not follow that of slot %d", header.Slot, b.pack.Last)
	}
	b.pack.Last, b.pack.LastBlock = header.Slot, header.Hash()
	b.wanted = Refs(&block.Block, b.pack.Coding.Group)
	return b.add(Blocks, wire.Place{Slot: header.Slot}, block)
}

func (b *Builder) addSection(content Content) error {
	if len(b.wanted) == 0 {
		return errors.New("no section is wanted")
	}
	ref := b.wanted[0]
	b.wanted = b.wanted[1:]
	switch {
	case ref.Chain == Blocks || ref.Chain > wire.MaxChains:
		return fmt.Errorf("slot %d has a section of chain %d, which cannot exist", ref.Place.Slot, ref.Chain)
	case len(content.Data) > 0 && (len(content.Data) != int(ref.Length) || len(content.Invalid) > 0):
		return fmt.Errorf("this is not the section of chain %d in slot %d", ref.Chain, ref.Place.Slot)
	}
	return b.add(ref.Chain, ref.Place, &Section{ref.Place, ref.Coding, content, ref.SectionRef})
}

func (b *Builder) add(chain wire.ChainID, place wire.Place, record codec.Value) error {
	for int(chain) >= len(b.open) {
		b.open = append(b.open, openFrame{})
	}
	frame := &b.open[chain]
	before := len(frame.records)
	if before == 0 {
		frame.first = place
	}
	frame.records = codec.Append(frame.records, record)
	b.openBytes += len(frame.records) - before
	if len(frame.records) >= frameBytes {
		return b.endFrame(chain)
	}
	if b.openBytes > maxOpenBytes {
		return b.endFrame(b.fullest()) // which frees at least what the record took
	}
	return nil
}

func (b *Builder) fullest() (chain wire.ChainID) {
	for i := range b.open {
		if len(b.open[i].records) > len(b.open[chain].records) {
			chain = wire.ChainID(i)
		}
	}
	return chain
}

func (b *Builder) endFrame(chain wire.ChainID) error {
	frame := b.open[chain]
	plain := frame.records
	if len(plain) == 0 {
		return nil
	} else if len(plain) > maxPlainBytes {
		return fmt.Errorf("a frame has at most %d bytes, not %d", maxPlainBytes, len(plain))
	}
	b.open[chain], b.openBytes = openFrame{}, b.openBytes-len(plain)
	if len(b.open)*frameBytes <= maxOpenBytes && cap(plain) <= 2*frameBytes { // then the room of all streams is bounded
		b.open[chain].records = plain[:0]
	}
	stored := plain
	if b.buffer = b.compress(plain, b.buffer[:0]); len(b.buffer) < len(plain) {
		stored = b.buffer
	}
	listed := Frame{Chain: chain, First: frame.first, Stored: uint32(len(stored)), Plain: uint32(len(plain))}
	if err := b.readBack(listed, stored, plain); err != nil {
		return err
	}
	b.index = append(b.index, listed)
	return b.stripes.write(stored)
}

// readBack keeps a fault of the compressor out of the pack.
func (b *Builder) readBack(f Frame, stored, plain []byte) error {
	b.expanded = slices.Grow(b.expanded, len(plain))
	found, err := expandQuickly(f, stored, b.expanded)
	if err == nil && !bytes.Equal(found, plain) {
		return fmt.Errorf("%w: a frame of stream %d does not expand to its records", ErrUnsound, f.Chain)
	}
	return err
}
