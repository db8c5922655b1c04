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
	frames  frameList
	streams map[wire.ChainID][]Frame
}

func comparePlaces(a, b wire.Place) int {
	return cmp.Or(cmp.Compare(a.Slot, b.Slot), cmp.Compare(a.Batch, b.Batch))
}

// DecodeIndex takes the bytes of the IndexExtent, and only frames that fill the body, and whose places rise in each stream.
func DecodeIndex(p *wire.Pack, data []byte) (*Index, error) {
	x := &Index{streams: map[wire.ChainID][]Frame{}}
	if err := codec.Decode(data, &x.frames); err != nil {
		return nil, fmt.Errorf("%w: its index: %w", ErrUnsound, err)
	}
	var offset uint64
	for i := range x.frames {
		f := &x.frames[i]
		stream := x.streams[f.Chain]
		switch {
		case f.Stored == 0 || f.Stored > f.Plain || f.Plain > maxPlainBytes:
			return nil, fmt.Errorf("%w: frame %d stores %d bytes as %d", ErrUnsound, i, f.Plain, f.Stored)
		case f.Chain > wire.MaxChains || f.First.Slot < p.First || f.First.Slot > p.Last:
			return nil, fmt.Errorf("%w: frame %d is of no chain or of another slot", ErrUnsound, i)
		case len(stream) > 0 && comparePlaces(f.First, stream[len(stream)-1].First) <= 0:
			return nil, fmt.Errorf("%w: frame %d is out of order", ErrUnsound, i)
		}
		f.offset, offset = offset, offset+uint64(f.Stored)
		x.streams[f.Chain] = append(stream, *f)
	}
	if offset != p.Bytes-uint64(p.IndexBytes) {
		return nil, fmt.Errorf("%w: its frames do not fill it", ErrUnsound)
	}
	return x, nil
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
	codec.Each(c, (*[]Frame)(l), maxFrames, func(c *codec.Coder, f *Frame) {
		codec.Uint(c, &f.Chain)
		f.First.Code(c)
		codec.Uint(c, &f.Stored)
		codec.Uint(c, &f.Plain)
	})
}
