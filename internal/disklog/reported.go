package disklog

import (
	"encoding/binary"
	"hash/crc32"
	"io"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/durable"
	"harborline.example/harborline/internal/node"
)

// reportedName is a file of entries, and then their checksum in four bytes. An entry has a segment's number in four, and
// its harm in a fifth.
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
	cfg           node.Config
	path          string
	segments      map[Segment]harm
	saving, stale bool
}

func loadReported(cfg node.Config, dir string) *reported {
	r := &reported{cfg: cfg, path: cfg.FS.PathJoin(dir, reportedName), segments: map[Segment]harm{}}
	file, err := cfg.FS.Open(r.path)
	if err != nil {
		return r
	}
	data, err := io.ReadAll(file)
	_ = file.Close() // nothing was written through it
	end := len(data) - 4
	if err != nil || end < 0 || end%reportedBytes != 0 || binary.LittleEndian.Uint32(data[end:]) != crc32.Checksum(data[:end], castagnoli) {
		return r
	}
	for at := 0; at < end; at += reportedBytes {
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

// save writes what has changed. After a failure, the next call tries again.
func (r *reported) save() {
	if r.saving || !r.stale {
		return
	}
	var data []byte
	for _, segment := range slices.Sorted(maps.Keys(r.segments)) {
		data = append(binary.LittleEndian.AppendUint32(data, uint32(segment)), byte(r.segments[segment]))
	}
	data = binary.LittleEndian.AppendUint32(data, crc32.Checksum(data, castagnoli))
	r.saving, r.stale = true, false
	var err error
	r.cfg.Work(func() {
		err = durable.Replace(r.cfg.FS, r.path, func(file vfs.File) error {
			_, err := file.Write(data)
			return err
		})
	}, func() {
		if r.saving = false; err != nil {
			r.stale = true
		} else {
			r.save()
		}
	})
}
