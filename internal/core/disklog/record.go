package disklog

import (
	"encoding/binary"
	"hash/crc32"
	"math"
)

// A record is a header of four little-endian words, then its payload:
//
//	length | synced | CRC-32C of the payload | CRC-32C of the first three words and the position
//
// The last word starts from the segment's random salt. It lets a reader find the next record after damage,
// without being fooled by a payload that imitates one. A header whose length is endMark ends a segment.
//
// Since version 2, the records of each sync end with a header whose length is padMark. Its third word counts the
// zeros that follow it, up to the end of a block.
const (
	headerBytes = 16
	endMark     = math.MaxUint32
	padMark     = endMark - 1
)

type header struct {
	length   uint32
	synced   uint32 // how much of the segment was durable when the record was written
	checksum uint32
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func headerOf(payload []byte, synced int64) header {
	return header{uint32(len(payload)), uint32(synced), crc32.Checksum(payload, castagnoli)}
}

func (h header) isRecord() bool { return h.length <= MaxRecordBytes }

func (h header) matches(payload []byte) bool {
	return crc32.Checksum(payload, castagnoli) == h.checksum
}

// guard is never zero, so that zeros are never a header.
func guard(salt uint32, at Position, words []byte) uint32 {
	return max(crc32.Update(salt^uint32(at), castagnoli, words), 1)
}

func appendHeader(buf []byte, salt uint32, at Position, h header) []byte {
	start := len(buf)
	for _, word := range [...]uint32{h.length, h.synced, h.checksum} {
		buf = binary.LittleEndian.AppendUint32(buf, word)
	}
	return binary.LittleEndian.AppendUint32(buf, guard(salt, at, buf[start:]))
}

// parseHeader reads the header that data starts with, if it is one that was written at this position.
func parseHeader(data []byte, salt uint32, at Position) (header, bool) {
	if len(data) < headerBytes {
		return header{}, false
	}
	word := binary.LittleEndian.Uint32
	h, check := header{word(data), word(data[4:]), word(data[8:])}, word(data[12:])
	shaped := h.isRecord() || h.length == endMark || (h.length == padMark && h.checksum < diskBlockBytes)
	plausible := check != 0 && shaped && int64(h.synced) <= at.offset()
	return h, plausible && check == guard(salt, at, data[:12])
}

// markAfter is where the end mark goes in a segment whose records end here. Version 1 has no padding, so there the mark
// is moved to a block without synced records. Its second word says where they end.
func markAfter(end Position, version uint32) Position {
	if version == 1 {
		return Position(roundUp(int64(end), diskBlockBytes))
	}
	return end
}
