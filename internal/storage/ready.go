package storage

import (
	"harborline.example/harborline/internal/protocol/wire"
)

// This file has what the node says of itself. None of it decides whether the node serves or signs, so a network whose
// log stands can recover though no node is ready.

// roundHangsAfter is the ticks that a change of the index may take.
const roundHangsAfter = 10 * ticksPerSecond

func (n *Node) diskFull() bool {
	return n.writer.Full() || n.room.Full() || (!n.books.broken && n.index.store.Full())
}

// diskHung leaves out the rounds that read all of the index or of the disk.
func (n *Node) diskHung() bool {
	k := &n.books
	return !n.diskFull() && (n.writer.Stalled() || (k.running != nil && k.waited > roundHangsAfter && !n.damaged()))
}

// Ready reports whether the node takes new batches, and has every batch that it has signed for. An archive that
// gives no answer may be gone for good, so what lies there does not count.
func (n *Node) Ready() bool {
	return n.standing.introduced && n.readyOnceHeard()
}

func (n *Node) takesPart() bool {
	return n.standing.signing && n.follower.Current() && !n.diskFull() && !n.diskHung()
}

func (n *Node) readyOnceHeard() bool {
	return n.takesPart() && n.accounted() && n.rebuilt() && !n.owesMissed() &&
		n.cleared() && n.openBatchesSettled() && n.archiveHolds() && !n.doubtsLocations() && !n.owesUnread() && n.holdsSignedPacks()
}

// vouches reports whether the node can read all that its index says, and has any batch that it signed for and that is
// yet to be ordered.
func (n *Node) vouches() bool {
	return n.accounted() && !n.standing.emptied && !n.standing.unsure && !n.damaged() && !n.diskHung() && n.books.doubts == 0 &&
		n.cleared() && n.openBatchesSettled() && n.archiveHolds() && !n.doubtsLocations() && n.holdsSignedPacks()
}

func (n *Node) fitness(m *wire.AskFitness) *wire.Fitness {
	able := n.readyOnceHeard() && (m.Slot == 0 || (n.vouches() && n.heldThrough() >= m.Slot))
	heard := n.standing.introduced
	return &wire.Fitness{
		Request: m.Request, Fit: able && heard, Unheard: able && !heard, Zone: n.cfg.Zone, Knows: n.cfg.Network.Program().Knows,
		Packed: n.packs.Needed() > 0, HoldsPast: n.packs.HoldsPast(n.position),
		ArchiveFault: n.archiveFault(), ArchiveCrowded: n.archiver.Crowded(),
		ArchiveUnreadDays: max(n.archiver.UnreadDays(), n.pages.archiver.UnreadDays(), uint32(n.packs.Unread().Hours()/24)),
		Backfilling:       heard && n.takesPart() && (!n.rebuilt() || n.owesMissed() || n.lacksStripes()),
	}
}
