package node

import "io"

// Archive is a place outside the node's disk for files that never change. Its methods block for a bounded time, so
// they belong in a Work. It may fail, and may return wrong bytes.
type Archive interface {
	// Put stores a file durably, or replaces it. Names are paths with slashes.
	Put(name string, data *io.SectionReader) error
	// Get reads part of a file, and less if the file ends sooner. The error wraps fs.ErrNotExist only if the
	// archive works and has no such file.
	Get(name string, offset int64, length int) ([]byte, error)
}

// Archiving says where a node's old segments go, and when. The zero value keeps all on its disk.
type Archiving struct {
	Archive Archive
	// KeepBytes of the newest sealed segments stay on the disk, while it has room.
	KeepBytes int64
	// SegmentBytes, unless it is zero, is the size at which a segment is sealed.
	SegmentBytes int
}
