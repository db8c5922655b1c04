package node

import (
	"cmp"
	"io"
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

// Archive is a place outside the node's disk for files that never change. Its methods block until they stop making
// progress, so they belong in a Work. It may fail, and may return wrong bytes.
type Archive interface {
	// Put stores a file durably, or replaces it. Names are paths with slashes. A call that has failed may still
	// take effect later, so a name must only ever be given the same bytes.
	Put(name string, data *io.SectionReader) error
	// Get reads part of a file, and less if the file ends sooner. The error wraps fs.ErrNotExist only if the
	// archive works and has no such file.
	Get(name string, offset int64, length int) ([]byte, error)
	// List returns the files of one folder whose paths start with a prefix. The error wraps errors.ErrUnsupported if the
	// archive does not allow that.
	List(prefix string) ([]ArchivedFile, error)
}

// Peeker is an Archive in which a read may make a file dearer to keep.
type Peeker interface {
	// Peek returns the size of such a file if it is ready to be read, without reading it. It returns zero for any other file, and
	// after any failure, of which only a read can tell.
	Peek(name string) int64
}

// Remover is an Archive that can delete a file, which may be gone already. No node does: only its operator's command.
type Remover interface {
	Remove(name string) error
}

// ArchivedFile is a file as List finds it.
type ArchivedFile struct {
	Name   string // without its folder
	Size   int64
	Stored time.Time
	// Locked says that a read may well be refused, as for the file's permissions or its storage class.
	Locked bool
}

// Archiving says where a node's old segments go, and when. The zero value keeps all on its disk.
type Archiving struct {
	Archive Archive
	// KeepBytes of the newest sealed segments stay on the disk, while it has room.
	KeepBytes int64
	// SegmentBytes, unless it is zero, is the size at which a segment is sealed.
	SegmentBytes int
	// ScrubBytes, unless it is zero, is what the routine checks of the archive may cost in a day.
	ScrubBytes int64
	// PartOf returns the part of the same folder or bucket that a seat would use. It is nil if no other node can use it.
	PartOf func(seat wire.NodeID) Archive
	// AcceptSharedLoss says that the operator trusts the archive with the only copies, however many nodes use it.
	AcceptSharedLoss bool
	// Packing is for storage nodes, with or without an Archive.
	Packing Packing
}

// Packing is the pace at which a storage node turns history into packs.
type Packing struct {
	// Pause lets a Work wait, so that its writes do not come all at once. It may be nil.
	Pause func(time.Duration)
	// RangeSlots, PackBytes and Patience replace the usual bounds of a pack and of a builder's turn, unless they are zero. Only tests set
	// them. The first two must be the same in all nodes, and RangeSlots a power of two.
	RangeSlots wire.Slot
	PackBytes  uint64
	Patience   time.Duration
}

// RangeSlots make one pack, or several if they are full. They take about 16 s at the peak, and 4 minutes in an idle log.
const RangeSlots = 1024

// Range is the most slots of a pack. Sequencers archive their slots at the same pace.
func (p Packing) Range() wire.Slot { return cmp.Or(p.RangeSlots, RangeSlots) }

// DraftsDir is the folder in a storage node's Dir for the packs that it is working on. No start needs it, and no backup has it.
const DraftsDir = "drafts"
