package transport

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/wire"
)

// On a connection each message is a frame: its length in four big-endian bytes, then its bytes.
const lengthBytes = 4

// trustedLength is as much as a frame's length alone can make a node allocate.
const trustedLength = 1 << 20

func appendFrame(buf []byte, m wire.Message) []byte {
	return appendFrameAbout(buf, m, nil, 0)
}

// appendFrameAbout takes a message or its bytes, and the chain that it is about if either end is an executor.
func appendFrameAbout(buf []byte, m wire.Message, encoded []byte, chain wire.ChainID) []byte {
	start := len(buf)
	if buf = append(append(buf, make([]byte, lengthBytes)...), encoded...); m != nil {
		buf = wire.AppendMessage(buf, m)
	}
	if chain != 0 {
		buf = binary.BigEndian.AppendUint32(buf, uint32(chain))
	}
	binary.BigEndian.PutUint32(buf[start:], uint32(len(buf)-start-lengthBytes))
	return buf
}

// A chunk takes frames until it has chunkBytes.
const chunkBytes = 1 << 20

// spareChunks is a pool, so that the collector takes what a burst has left behind.
var spareChunks = sync.Pool{New: func() any { return new([]byte) }}

// frameStore holds one turn's frames. A long turn takes further chunks. One buffer would be copied into fresh pages
// each time it grew, which makes the turn longer, and so the next one's frames more.
type frameStore struct {
	first   []byte
	further []*[]byte
}

// add is appendFrameAbout. The frame is valid until reset.
func (s *frameStore) add(m wire.Message, encoded []byte, chain wire.ChainID) []byte {
	chunk := &s.first
	if len(s.further) > 0 {
		chunk = s.further[len(s.further)-1]
	}
	if len(*chunk) >= chunkBytes {
		chunk = spareChunks.Get().(*[]byte)
		*chunk = slices.Grow(*chunk, chunkBytes+chunkBytes/2)
		s.further = append(s.further, chunk)
	}
	start := len(*chunk)
	*chunk = appendFrameAbout(*chunk, m, encoded, chain)
	return (*chunk)[start:]
}

func (s *frameStore) reset() {
	for _, chunk := range s.further {
		*chunk = reusable(*chunk)
		spareChunks.Put(chunk)
	}
	clear(s.further)
	s.first, s.further = reusable(s.first), s.further[:0]
}

// outgoing is a frame that waits for the end of its turn.
type outgoing struct {
	frame  []byte
	urgent bool // see package stripe
}

// frameReader reads frames from a source that may run dry in the middle of one.
type frameReader struct {
	limit      uint // of a frame's length, if less than wire.MaxFrameBytes
	length     [lengthBytes]byte
	haveLength int
	body       []byte // as far as it has been read
}

// next returns a frame's bytes, in memory of their own. After an error of the source, it can go on where it was.
func (f *frameReader) next(source io.Reader) ([]byte, error) {
	for f.haveLength < lengthBytes {
		n, err := source.Read(f.length[f.haveLength:])
		f.haveLength += n
		if n == 0 {
			return nil, err
		}
	}
	size := int(binary.BigEndian.Uint32(f.length[:]))
	if uint(size) > cmp.Or(f.limit, wire.MaxFrameBytes) {
		return nil, fmt.Errorf("%w: a frame of %d bytes", codec.ErrMalformed, size)
	}
	for have := len(f.body); have < size; have = len(f.body) {
		if have == cap(f.body) {
			f.body = slices.Grow(f.body, min(size-have, max(have, trustedLength)))
		}
		n, err := source.Read(f.body[have:min(size, cap(f.body))])
		f.body = f.body[:have+n]
		if n == 0 {
			return nil, err
		}
	}
	frame := f.body
	*f = frameReader{limit: f.limit}
	return frame, nil
}
