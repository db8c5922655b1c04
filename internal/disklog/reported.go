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
// a fifth that is 1 if all of it was lost.
const reportedName, reportedBytes = "archived-reported.v1", 5

// reported has the archived segments whose damage has raised the alarm. Those stay in the catalog, so every start finds
// them again. Nothing else rests on it: without its file, the alarm is only raised once more.
type reported struct {
	cfg           node.Config
	path          string
	segments      map[Segment]bool // true if all of it was lost
	saving, stale bool
}

func loadReported(cfg node.Config, dir string) *reported {
	r := &reported{cfg: cfg, path: cfg.FS.PathJoin(dir, reportedName), segments: map[Segment]bool{}}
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
		r.segments[Segment(binary.LittleEndian.Uint32(data[at:]))] = data[at+4] == 1
	}
	return r
}

// add reports whether a segment's damage is new.
func (r *reported) add(segment Segment, whole bool) bool {
	was, known := r.segments[segment]
	r.segments[segment], r.stale = whole, r.stale || !known || whole != was
	return !known
}

// found notes that a segment's file is there, though its records may be damaged.
func (r *reported) found(segment Segment) {
	if r.segments[segment] {
		r.remove(segment)
	}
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
		data = append(binary.LittleEndian.AppendUint32(data, uint32(segment)), 0)
		if r.segments[segment] {
			data[len(data)-1] = 1
		}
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
