package disklog

import (
	"encoding/binary"
	"maps"
	"slices"

	"harborline.example/harborline/internal/core/node"
)

// reportedName is a keptFile of entries. An entry has a segment's number in four bytes, and its harm in a fifth.
const reportedName, reportedBytes = "archived-reported.v1", 5

// harm is how badly a segment is damaged. A probe shows only whether its file is away.
type harm byte

const (
	someRecords harm = iota
	allRecords
	fileAway // missing, too short or unreadable
)

// reported has the archived segments whose damage has raised the alarm. Those stay in the catalog, so every start finds
// them again, and tells the owner. Without its file, the alarm is raised once more when the scrub comes by.
type reported struct {
	*keptFile
	segments map[Segment]harm
}

func loadReported(cfg node.Config, dir string) *reported {
	r := &reported{segments: map[Segment]harm{}}
	var data []byte
	r.keptFile, data = loadKept(cfg, dir, reportedName, r.encode)
	for at := 0; at+reportedBytes <= len(data); at += reportedBytes {
		r.segments[Segment(binary.LittleEndian.Uint32(data[at:]))] = harm(data[at+4])
	}
	return r
}

// add reports whether a segment's damage is new. So is the loss of a file that was of no use, which may have been replaced unseen.
func (r *reported) add(segment Segment, h harm) bool {
	was, known := r.segments[segment]
	r.segments[segment], r.stale = max(was, h), r.stale || !known || h > was
	return !known || (was == allRecords && h == fileAway)
}

func (r *reported) remove(segment Segment) {
	_, known := r.segments[segment]
	r.stale = r.stale || known
	delete(r.segments, segment)
}

func (r *reported) encode() (data []byte) {
	for _, segment := range slices.Sorted(maps.Keys(r.segments)) {
		data = append(binary.LittleEndian.AppendUint32(data, uint32(segment)), byte(r.segments[segment]))
	}
	return data
}
