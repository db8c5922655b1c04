package checkpoint

import (
	"encoding/binary"
	"errors"
	"slices"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/resolve"
	"harborline.example/harborline/internal/wire"
)

// Nearly every id that a checkpoint's slots used up also has its outcome among their records. So a stored chunk
// names each id by a varint: how many outcomes it is from the last one named, or zero, and then its bytes.

// shortID is as much of an id as a resolve.IDChunk has.
type shortID [16]byte

// ids returns the last second in which one of them expires.
func (w *writer) ids(chunks []resolve.IDChunk, records []*Record) (until uint64) {
	positions, count := make(map[shortID]int64, countIDs(records)), int64(0)
	for _, r := range records {
		for _, id := range r.ids {
			count++
			positions[id] = count
		}
	}
	var part []byte
	size := 0 // of part, once it is unpacked
	slices.SortFunc(chunks, byPlace)
	for len(chunks) > 0 {
		run := chunks[0] // and those that follow it: the chunks of one second have no gaps
		run.IDs = slices.Clip(run.IDs)
		for chunks = chunks[1:]; len(chunks) > 0 && chunks[0].Second == run.Second && len(run.IDs) < partBytes; {
			run.IDs, chunks = append(run.IDs, chunks[0].IDs...), chunks[1:]
		}
		until, size = run.Second, size+len(run.IDs)+3*binary.MaxVarintLen64
		run.IDs = pack(run.IDs, positions)
		if part = codec.Append(part, &run); size >= partBytes || len(chunks) == 0 {
			w.put(kindIDs, part)
			w.bytes[kindIDs] += uint64(max(size-len(part), 0))
			part, size = part[:0], 0
		}
	}
	return until
}

func countIDs(records []*Record) (count int) {
	for _, r := range records {
		count += len(r.ids)
	}
	return count
}

func pack(ids []byte, positions map[shortID]int64) (packed []byte) {
	var last int64
	for id := range slices.Chunk(ids, len(shortID{})) {
		if at, ok := positions[shortID(id)]; ok && at != last {
			packed, last = binary.AppendVarint(packed, at-last), at
		} else {
			packed = append(append(packed, 0), id...)
		}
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
	records, err := r.records(s)
	if err != nil {
		return nil, err
	}
	var named []shortID
	for _, record := range records {
		named = append(named, record.ids...)
	}
	for len(part) > 0 {
		var chunk resolve.IDChunk
		var err error
		if part, err = codec.DecodePrefix(part, &chunk); err == nil {
			chunk.IDs, err = unpack(chunk.IDs, named)
		}
		if err != nil {
			return nil, err
		}
		list = codec.Append(list, &chunk)
	}
	return list, nil
}

// index lists the ids of a record that was decoded.
func (r *Record) index() error {
	for _, page := range r.Pages {
		var outcomes wire.Outcomes
		if err := codec.Decode(page.Outcomes, &outcomes); err != nil {
			return err
		}
		r.ids = appendIDs(r.ids, outcomes)
	}
	return nil
}

func appendIDs(list []shortID, outcomes wire.Outcomes) []shortID {
	list = slices.Grow(list, len(outcomes))
	for i := range outcomes {
		list = append(list, shortID(outcomes[i].ID[:]))
	}
	return list
}
