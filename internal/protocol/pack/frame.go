package pack

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress"
	"github.com/klauspost/compress/zstd"

	"harborline.example/harborline/internal/base/unzstd"
	"harborline.example/harborline/internal/protocol/wire"
)

// A frame is stored as Zstandard (RFC 8878) if that is shorter, and otherwise as it is. So its two lengths tell which it is, and
// no builder can make a frame longer than its records.

const (
	// frameBytes of records end a frame. Only builders use it, so it may change without a new format.
	frameBytes = 256 << 10
	// maxPlainBytes bounds a frame's records. Each of them was once a message between nodes.
	maxPlainBytes = frameBytes + wire.MaxFrameBytes
)

// compressor appends the compressed form of plain to a buffer.
type compressor func(plain, buffer []byte) []byte

// newCompressor leaves out the checksum, since the pack's root covers every byte. The default level would keep 2% less, in three times the time.
func newCompressor() (compressor, error) {
	options := []zstd.EOption{
		zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(2 * frameBytes), zstd.WithEncoderCRC(false),
	}
	whole, err := zstd.NewWriter(nil, append(options, zstd.WithAllLitEntropyCompression(true))...)
	if err != nil {
		return nil, err
	}
	onlyRepeats, err := zstd.NewWriter(nil, append(options, zstd.WithAllLitEntropyCompression(false), zstd.WithNoEntropyCompression(true))...)
	if err != nil {
		return nil, err
	}
	return func(plain, buffer []byte) []byte {
		if looksRandom(plain) {
			return onlyRepeats.EncodeAll(plain, buffer)
		}
		return whole.EncodeAll(plain, buffer)
	}, nil
}

// looksRandom reports whether a sample of some bytes is too even for a Huffman code to save a sixteenth. The library drops such a code,
// but only after it has applied it, which is two thirds of its time.
func looksRandom(plain []byte) bool {
	const stretches, stretchBytes = 128, 64
	var sample [stretches * stretchBytes]byte
	if len(plain) < len(sample) {
		return false
	}
	for i := range stretches {
		copy(sample[i*stretchBytes:][:stretchBytes], plain[i*(len(plain)/stretches):])
	}
	return compress.ShannonEntropyBits(sample[:]) > 8*len(sample)*15/16
}

// decoder starts no goroutine, since it is given no stream. It writes no more than its buffer has room for.
var decoder = sync.OnceValues(func() (*zstd.Decoder, error) {
	return zstd.NewReader(nil, zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderMaxMemory(maxPlainBytes))
})

// expand returns the records of a frame that an Index has listed. It uses the room of a buffer if that is enough. Whatever a later version
// of the library refuses, package unzstd has taken in expandForGood.
func expand(f Frame, stored, buffer []byte) ([]byte, error) {
	plain, err := expandQuickly(f, stored, buffer)
	if err != nil {
		if plain, refusal := unzstd.Decode(stored, int(f.Plain), buffer); refusal == nil {
			return plain, nil
		}
	}
	return plain, err
}

// checker expands the frames of a builder that may lie, and lends their records until the next.
type checker struct{ quick, sure []byte }

// expandForGood takes a frame only if both decoders do. Release 0.6.0 has only the library.
func (c *checker) expandForGood(f Frame, stored []byte) ([]byte, error) {
	c.quick = slices.Grow(c.quick, int(f.Plain))
	plain, err := expandQuickly(f, stored, c.quick)
	if err != nil || f.Stored == f.Plain {
		return plain, err
	} else if c.sure, err = unzstd.Decode(stored, int(f.Plain), c.sure); err != nil || !bytes.Equal(plain, c.sure) {
		return nil, fmt.Errorf("%w: a frame of stream %d is outside the standard", ErrUnsound, f.Chain)
	}
	return plain, nil
}

func expandQuickly(f Frame, stored, buffer []byte) ([]byte, error) {
	if f.Stored == f.Plain {
		return stored, nil
	}
	d, err := decoder()
	if err != nil {
		return nil, err
	}
	plain, err := d.DecodeAll(stored, slices.Grow(buffer[:0], int(f.Plain))[:0:f.Plain])
	if err != nil {
		return nil, fmt.Errorf("%w: a frame of stream %d: %w", ErrUnsound, f.Chain, err)
	} else if len(plain) != int(f.Plain) {
		return nil, fmt.Errorf("%w: a frame of stream %d has %d bytes, not %d", ErrUnsound, f.Chain, len(plain), f.Plain)
	}
	return plain, nil
}
