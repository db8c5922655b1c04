// Package unzstd decodes single Zstandard frames, as RFC 8878 has them.
//
// Libraries differ in the odd frames that they take, and one may take fewer in its next version. So bytes that must be read for good, and that
// a liar may have made, pass here first. This decoder is plain and slower, and is part of the stored format: it must never come to refuse a frame
// that it has taken.
package unzstd

import (
	"encoding/binary"
	"errors"
	"slices"
)

// ErrFrame is every failure.
var ErrFrame = errors.New("the bytes are not one standard Zstandard frame of the stated length")

const (
	magic         = 0xFD2FB528
	maxBlockBytes = 128 << 10
	// maxWindow is what the standard asks every decoder to support.
	maxWindow = 8 << 20
)

// input fails once it is asked for more than it has, and gives zeros from then on.
type input struct {
	data   []byte
	failed bool
}

func (in *input) take(count int) []byte {
	if count < 0 || count > len(in.data) {
		in.failed, in.data = true, nil
		return nil
	}
	taken := in.data[:count]
	in.data = in.data[count:]
	return taken
}

// number takes a little-endian one of up to 8 bytes.
func (in *input) number(bytes int) uint64 {
	var padded [8]byte
	copy(padded[:], in.take(bytes))
	return binary.LittleEndian.Uint64(padded[:])
}

// decoder has what a frame's blocks pass on to the next.
type decoder struct {
	out      []byte
	window   int
	literals []byte
	huffman  huffman
	tables   [3]fse // for the lengths of literals, the offsets, and the lengths of matches
	repeats  [3]int
}

// Decode returns the content of one frame without a dictionary, which must have a given length. It uses the room of a buffer if that is enough.
// It passes over a checksum.
func Decode(frame []byte, length int, buffer []byte) ([]byte, error) {
	in, d := &input{data: frame}, &decoder{out: slices.Grow(buffer[:0], length), repeats: [3]int{1, 4, 8}}
	checksum, ok := d.header(in, length)
	for last := false; ok && !last; {
		header := int(in.number(3))
		size, most := header>>3, min(d.window, maxBlockBytes)
		room := min(most, length-len(d.out))
		switch last = header&1 == 1; header >> 1 & 3 {
		case 0:
			if ok = size <= room; ok {
				d.out = append(d.out, in.take(size)...)
			}
		case 1:
			if ok = size <= room; ok {
				d.out = appendRun(d.out, byte(in.number(1)), size)
			}
		case 2:
			ok = size <= most && d.block(&input{data: in.take(size)}, room)
		default:
			ok = false
		}
		ok = ok && !in.failed
	}
	if in.take(checksum); !ok || in.failed || len(in.data) > 0 || len(d.out) != length {
		return nil, ErrFrame
	}
	return d.out, nil
}

func (d *decoder) header(in *input, length int) (checksumBytes int, ok bool) {
	const oneSegment, hasChecksum, unusedOrDictionary = 0x20, 0x04, 0x1b
	ok, d.window = in.number(4) == magic, length
	flags := in.number(1)
	lengthBytes := [4]int{1, 2, 4, 8}[flags>>6]
	if flags&oneSegment == 0 {
		descriptor := in.number(1)
		window := (8 + descriptor&7) << (7 + descriptor>>3)
		ok, d.window, lengthBytes = ok && window <= maxWindow, int(min(window, maxWindow)), lengthBytes&^1
	}
	stated := in.number(lengthBytes)
	if lengthBytes == 2 {
		stated += 256
	}
	return int(flags & hasChecksum), ok && flags&unusedOrDictionary == 0 && (lengthBytes == 0 || stated == uint64(length))
}

func appendRun(out []byte, b byte, count int) []byte {
	for range count {
		out = append(out, b)
	}
	return out
}

// block decodes a compressed one, which may give up to so many bytes.
func (d *decoder) block(in *input, room int) bool {
	literals, ok := d.readLiterals(in, room)
	if !ok || in.failed {
		return false
	}
	count := int(in.number(1))
	switch {
	case count == 0:
		d.out = append(d.out, literals...)
		return !in.failed && len(in.data) == 0
	case count == 255:
		count = int(in.number(2)) + 0x7F00
	case count >= 128:
		count = (count-128)<<8 + int(in.number(1))
	}
	return count > 0 && d.readTables(in) && d.sequences(in.data, count, literals, room-len(literals))
}

func (d *decoder) readLiterals(in *input, room int) (_ []byte, ok bool) {
	const raw, run, withTree = 0, 1, 2
	header := in.number(1)
	kind, format := header&3, header>>2&3
	if kind == raw || kind == run {
		size := int(header >> 3)
		if format&1 == 1 {
			size = int(header>>4 | in.number(int(1+format>>1))<<4)
		}
		if size > room {
			return nil, false
		} else if kind == raw {
			return in.take(size), true
		}
		d.literals = appendRun(d.literals[:0], byte(in.number(1)), size)
		return d.literals, true
	}
	width := [4]int{10, 10, 14, 18}[format]
	sizes := int(header>>4 | in.number(width/4)<<4)
	size, coded := sizes&(1<<width-1), &input{data: in.take(sizes >> width)}
	if size == 0 || size > room || (kind == withTree && !d.huffman.read(coded)) || d.huffman.depth == 0 {
		return nil, false
	}
	if d.literals = slices.Grow(d.literals[:0], size)[:size]; format == 0 {
		return d.literals, d.huffman.decode(coded.data, d.literals)
	}
	lengths, each := [3]uint64{coded.number(2), coded.number(2), coded.number(2)}, (size+3)/4
	ok = size >= 6
	for i := 0; i < len(lengths) && ok; i++ {
		ok = d.huffman.decode(coded.take(int(lengths[i])), d.literals[i*each:][:each])
	}
	return d.literals, ok && d.huffman.decode(coded.data, d.literals[3*each:])
}
