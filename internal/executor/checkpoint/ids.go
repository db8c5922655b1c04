package checkpoint

import (
	"encoding/binary"
	"errors"
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/executor/resolve"
)

// A stored chunk has each id or mark as a zero and then its bytes. In a segment with records, it may have a varint instead:
// how many outcomes the id's is from the last one named.

// shortID is as much of an id as a resolve.IDChunk has.
type shortID [16]byte

// ids returns the last second in which one of them expires.
func (w *writer) ids(chunks []resolve.IDChunk) (until uint64) {
	var part []byte
	var run resolve.IDChunk
	slices.SortFunc(chunks, byPlace)
	for len(chunks) > 0 {
		count, size := 1, len(chunks[0].Records) // the chunks of one second and kind have no gaps
		for ; count < len(chunks) && byList(chunks[count], chunks[0]) == 0 && size < partBytes; count++ {
			size += len(chunks[count].Records)
		}
		run.Second, run.Kind, run.Offset = chunks[0].Second, chunks[0].Kind, chunks[0].Offset
		run.Records = slices.Grow(run.Records[:0], size+size/len(shortID{}))
		for _, chunk := range chunks[:count] {
			run.Records = pack(run.Records, chunk.Records)
		}
		until, chunks = run.Second, chunks[count:]
		if part = codec.Append(part, &run); len(part) >= partBytes || len(chunks) == 0 {
			w.put(kindIDs, part)
			part = part[:0]
		}
	}
	return until
}

func pack(packed, ids []byte) []byte {
	for id := range slices.Chunk(ids, len(shortID{})) {
		packed = append(append(packed, 0), id...)
	}
	return packed
}

var errPacked = errors.New("a stored id is cut short, or names no outcome")

func unpack(packed []byte, named []shortID) (ids []byte, err error) {
	for last := int64(0); len(packed) > 0; {
		step, n := binary.Varint(packed)
		switch last += step; {
		case n > 0 && step == 0 && len(packed) >= n+len(shortID{}):
			ids, packed = append(ids, packed[n:][:len(shortID{})]...), packed[n+len(shortID{}):]
		case n > 0 && step != 0 && last >= 1 && last <= int64(len(named)):
			ids, packed = append(ids, named[last-1][:]...), packed[n:]
		default:
			return nil, errPacked
		}
	}
	return ids, nil
}

// unpackIDs appends a stored part's chunks to list, with their ids written out.
func (r *reader) unpackIDs(list, part []byte, s *segment) ([]byte, error) {
	named, err := r.namedIDs(s)
	if err != nil {
		return nil, err
	}
	for len(part) > 0 {
		var chunk resolve.IDChunk
		var err error
		if part, err = codec.BorrowPrefix(part, &chunk); err == nil {
			chunk.Records, err = unpack(chunk.Records, named)
		}
		if err != nil {
			return nil, err
		}
		list = codec.Append(list, &chunk)
	}
	return list, nil
}
