package node

// BackupMark is the file that a backup leaves in its copy of a node's Dir. That disk is known to be old, so a sequencer
// that finds the mark signs only once it has joined a running log or a new era, and then removes it.
const BackupMark = "from-backup"

// RenouncedFile is where a sequencer keeps the recovery for which it has left its era. It shows that the disk is newer than
// any vote in the next era, so no backup may have it.
const RenouncedFile = "renounced"

// GapFile is in the Dir of a node for as long as it has a gap: a part of the past that it has passed over, and has yet to
// backfill. The content is the role's own.
const GapFile = "gap"
