package storage

import "slices"

// archiveNeedRest is the ticks between two looks at the index.
const archiveNeedRest = 2 * ticksPerSecond

// archiveNeed is whether the node needs an archive that is not vouched for. It does not once its peers have supplied all
// that lay there, as when a new index has passed over it.
type archiveNeed struct {
	busy      bool
	restUntil int  // a tick
	spared    bool // the last look found every batch on the disk
}

// archiveHolds reports whether the archive can be taken to hold all that the index looks for there.
func (n *Node) archiveHolds() bool {
	return n.pagesHold() && (n.archiver.Vouches() || (n.archiveNeed.spared && len(n.books.checkpoint.Paged) == 0))
}

// reviewArchiveNeed looks for one batch that is not on the disk.
func (n *Node) reviewArchiveNeed() {
	r := &n.archiveNeed
	moot := func() bool { return n.archiver.Vouches() || n.damaged() }
	if moot() {
		r.spared = false
		return
	}
	if r.busy || n.ticks < r.restUntil {
		return
	}
	r.busy = true
	newest, onDisk, spared := n.log.End().Segment(), n.log.Segments(), true
	n.readIndex(func(x *index) error {
		return scan(x, []byte{batchKeys}, batchKeys, func(_ []byte, l location) bool {
			_, found := slices.BinarySearch(onDisk, l.At.Segment())
			spared = found || l.Slot == 0 || l.At.Segment() > newest
			return spared
		})
	}, func(err error) {
		r.busy, r.restUntil, r.spared = false, n.ticks+archiveNeedRest, spared && err == nil && !moot()
	})
}
