// Package stripe carries one link's messages over several TCP connections, for a long path that loses packets.
//
// On such a path one connection fails in two ways. Each loss halves its window, which limits it to about 0.2 MB a
// second at 80 ms and 1% loss. And each loss holds up all that follows for a round trip or more. So a Sender cuts
// messages into pieces, and writes each to a connection whose window has room for it now. Urgent messages go first,
// go twice by different connections, and can keep their order. Others go once, and overtake each other.
//
// Every connection obeys its own congestion control. Nothing here reads a clock or a socket.
package stripe

import (
	"encoding/binary"
	"fmt"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/wire"
)

// A piece is a frame of its link: a length in four bytes, then Kind, a header, and part of a message.
const (
	// Kind starts a piece, where a message has its own kind.
	Kind = 0xff
	// MaxPieceBytes is the size of all but a message's last piece, without the length. One fits a packet on any path.
	MaxPieceBytes = headerBytes + partBytes

	headerBytes = 22
	partBytes   = 1200
	frameBytes  = 4 + MaxPieceBytes
)

type header struct {
	stream uint32 // tells a Sender from the link's earlier ones
	key
	size  uint32 // of the message
	index uint32
}

// key names a message of a stream. Urgent messages and others are numbered apart, from zero.
type key struct {
	urgent bool
	number uint64
}

func (h header) pieces() int { return (int(h.size) + partBytes - 1) / partBytes }

// cut returns the frames of all of a message's pieces.
func cut(h header, message []byte) []byte {
	h.size = uint32(len(message))
	frames := make([]byte, 0, len(message)+h.pieces()*(frameBytes-partBytes))
	var urgent byte
	if h.urgent {
		urgent = 1
	}
	for index := uint32(0); len(message) > 0; index++ {
		part := message[:min(len(message), partBytes)]
		message = message[len(part):]
		frames = binary.BigEndian.AppendUint32(frames, uint32(headerBytes+len(part)))
		frames = append(frames, Kind, urgent)
		frames = binary.BigEndian.AppendUint32(frames, h.stream)
		frames = binary.BigEndian.AppendUint64(frames, h.number)
		frames = binary.BigEndian.AppendUint32(frames, h.size)
		frames = binary.BigEndian.AppendUint32(frames, index)
		frames = append(frames, part...)
	}
	return frames
}

var errPiece = fmt.Errorf("%w: a piece does not fit its message", codec.ErrMalformed)

func parse(piece []byte) (h header, part []byte, err error) {
	if len(piece) <= headerBytes || piece[1] > 1 {
		return h, nil, errPiece
	}
	h = header{
		stream: binary.BigEndian.Uint32(piece[2:]),
		key:    key{urgent: piece[1] == 1, number: binary.BigEndian.Uint64(piece[6:])},
		size:   binary.BigEndian.Uint32(piece[14:]),
		index:  binary.BigEndian.Uint32(piece[18:]),
	}
	part = piece[headerBytes:]
	if h.size > wire.MaxFrameBytes || int64(len(part)) != min(int64(h.size)-int64(h.index)*partBytes, partBytes) {
		return h, nil, errPiece
	}
	return h, part, nil
}
