package checkpoint

import (
	"encoding/binary"
	"slices"
	"sort"

	"harborline.example/harborline/internal/wire"
)

// Outcomes are found through an index that lies on the disk, so that memory does not grow with the time for which
// they are kept. Only the newest segments' prints are in memory. Every indexEvery segments they are written out as
// one sorted list, of which the first print of each block stays. An unknown id then costs one block of each list:
// about 20 reads.

const (
	// MaxRecords is the most records in one checkpoint.
	MaxRecords = 1 << 20
	// segmentTags is how many segments in a row a print can tell apart.
	segmentTags = 1 << 12
	perID       = MaxRecords * segmentTags

	indexEvery  = 16
	blockPrints = 512
	printBytes  = 8
)

// prints index outcomes, sorted: the first 32 bits of the id, the last bits of its segment's number, and the index
// of its record. A match is only a candidate, and a false one costs the reading of a record.
type prints []uint64

func printOf(id []byte) uint64 { return uint64(binary.BigEndian.Uint32(id)) * perID }

func printsOf(ids []wire.ID) prints {
	list := make(prints, len(ids))
	for i := range ids {
		list[i] = printOf(ids[i][:])
	}
	slices.Sort(list)
	return list
}

// with returns a new list that also has a segment's outcomes.
func (p prints) with(number uint64, records []*Record) prints {
	all := make(prints, len(p), len(p)+countIDs(records))
	for i, r := range records {
		for _, id := range r.ids {
			all = append(all, printOf(id[:])+number%segmentTags*MaxRecords+uint64(i))
		}
	}
	added := all[len(p):] // the merge never writes past what it has read of these
	slices.Sort(added)
	for at := 0; len(p) > 0; at++ {
		if len(added) > 0 && added[0] < p[0] {
			all[at], added = added[0], added[1:]
		} else {
			all[at], p = p[0], p[1:]
		}
	}
	return all
}

// candidates appends the prints that match a wanted one, less their bits of the id.
func (p prints) candidates(list []uint32, wanted prints) []uint32 {
	for _, w := range wanted {
		for at, _ := slices.BinarySearch(p, w); at < len(p) && p[at]-w < perID; at++ {
			list = append(list, uint32(p[at]-w))
		}
	}
	return list
}

func (p prints) encode(data []byte) []byte {
	for _, next := range p {
		data = binary.BigEndian.AppendUint64(data, next)
	}
	return data
}

func (r *reader) prints(s *segment, k kind, index uint32) (prints, error) {
	data, err := r.get(&s.file, k, index)
	list := make(prints, len(data)/printBytes)
	for i := range list {
		list[i] = binary.BigEndian.Uint64(data[i*printBytes:])
	}
	return list, err
}

// index writes a list, and returns its fences.
func (w *writer) index(list prints) (fences prints) {
	var data []byte
	for block := range slices.Chunk(list, blockPrints) {
		fences, data = append(fences, block[0]), block.encode(data[:0])
		w.put(kindPrints, data)
	}
	w.put(kindFences, fences.encode(data[:0]))
	return fences
}

// candidates is like that of prints, for a segment's index. It reads no block twice.
func (r *reader) candidates(s *segment, wanted prints) (list []uint32, err error) {
	for i := 0; i < len(s.fences) && len(wanted) > 0; i++ {
		before, _ := slices.BinarySearch(wanted, s.fences[i]/perID*perID)
		wanted = wanted[before:]
		if len(wanted) == 0 || (i+1 < len(s.fences) && wanted[0] > s.fences[i+1]) {
			continue
		}
		block, err := r.prints(s, kindPrints, uint32(i))
		if err != nil {
			return nil, err
		}
		within := sort.Search(len(wanted), func(at int) bool { return wanted[at] > block[len(block)-1] })
		list = block.candidates(list, wanted[:within])
	}
	return list, nil
}

// loadPrints reads every index's fences, and makes the prints of the newest segments again.
func (a *Series) loadPrints(r *reader) (err error) {
	indexed := 0
	for i, s := range a.segments {
		if s.counts[kindFences] > 0 {
			if s.fences, err = r.prints(s, kindFences, 0); err != nil {
				return err
			}
			indexed = i + 1
		}
	}
	for _, s := range a.segments[indexed:] {
		records, err := r.records(s)
		if err != nil {
			return err
		}
		a.recent = a.recent.with(s.name.number, records)
	}
	return nil
}
