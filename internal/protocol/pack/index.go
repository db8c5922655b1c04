package pack

import (
	"cmp"
	"fmt"
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/wire"
)

// maxFrames is as many as the largest index has room for, at five bytes each.
const maxFrames = wire.MaxPackIndexBytes / 5

// Frame is the index's entry for some consecutive records of one stream.
type Frame struct {
	Chain         wire.ChainID // or Blocks
	First         wire.Place   // of its first record
	Stored, Plain uint32       // its length in the body, and that of its records
	offset        uint64       // follows from the frames before it
}

// frameList is the index as it is stored, in the body's order.
type frameList []Frame

// Index finds the frame of a place. It never changes, so readers may share it.
type Index struct {
	streams map[wire.ChainID][]Frame
}

func comparePlaces(a, b wire.Place) int {
	return cmp.Or(cmp.Compare(a.Slot, b.Slot), cmp.Compare(a.Batch, b.Batch))
}

// eachFrame visits those in the bytes of the IndexExtent, and keeps none. It takes only frames that fill the body, and whose places rise in each stream.
func eachFrame(p *wire.Pack, data []byte, visit func(Frame) error) (fault error) {
	var offset uint64
	last := map[wire.ChainID]wire.Place{}
	err := codec.Decode(data, codec.Func(func(c *codec.Coder) {
		var count uint32
		var f Frame
		codec.Uint(c, &count)
		for i := uint32(0); i < count && fault == nil; i++ {
			f = Frame{offset: offset} // which stays empty after a failure
			switch f.code(c); {
			case f.Stored == 0 || f.Stored > f.Plain || f.Plain > maxPlainBytes:
				fault = fmt.Errorf("%w: frame %d stores %d bytes as %d", ErrUnsound, i, f.Plain, f.Stored)
			case f.Chain > wire.MaxChains || f.First.Slot < p.First || f.First.Slot > p.Last:
				fault = fmt.Errorf("%w: frame %d is of no chain or of another slot", ErrUnsound, i)
			case comparePlaces(f.First, last[f.Chain]) <= 0 || (f.Chain == Blocks && f.First.Batch != 0):
				fault = fmt.Errorf("%w: frame %d is out of order", ErrUnsound, i)
			default:
				last[f.Chain], offset, fault = f.First, offset+uint64(f.Stored), visit(f)
			}
		}
	}))
	if fault == nil && err != nil {
		return fmt.Errorf("%w: its index: %w", ErrUnsound, err)
	} else if fault == nil && offset != p.Bytes-uint64(p.IndexBytes) {
		return fmt.Errorf("%w: its frames do not fill it", ErrUnsound)
	}
	return fault
}

// DecodeIndex takes the bytes of the IndexExtent of a pack that has passed a Verifier, and so has no more frames than records.
func DecodeIndex(p *wire.Pack, data []byte) (*Index, error) {
	x := &Index{streams: map[wire.ChainID][]Frame{}}
	if err := eachFrame(p, data, func(f Frame) error {
		x.streams[f.Chain] = append(x.streams[f.Chain], f)
		return nil
	}); err != nil {
		return nil, err
	}
	return x, nil
}

// BlockFrames is DecodeIndex for a pack that nobody has verified. It keeps only the frames of blocks, of which each slot has one at most.
func BlockFrames(p *wire.Pack, data []byte) (frames []Frame, _ error) {
	err := eachFrame(p, data, func(f Frame) error {
		if f.Chain == Blocks {
			frames = append(frames, f)
		}
		return nil
	})
	return frames, err
}

// From lists the frames that may have a stream's records at or after a place. The caller must not change the list.
func (x *Index) From(chain wire.ChainID, place wire.Place) []Frame {
	stream := x.streams[chain]
	at, found := slices.BinarySearchFunc(stream, place, func(f Frame, p wire.Place) int { return comparePlaces(f.First, p) })
	if !found {
		at = max(at-1, 0)
	}
	return stream[at:]
}

// Code implements codec.Value.
func (l *frameList) Code(c *codec.Coder) {
	codec.Each(c, (*[]Frame)(l), maxFrames, func(c *codec.Coder, f *Frame) { f.code(c) })
}

func (f *Frame) code(c *codec.Coder) {
	codec.Uint(c, &f.Chain)
	f.First.Code(c)
	codec.Uint(c, &f.Stored)
	codec.Uint(c, &f.Plain)
}
