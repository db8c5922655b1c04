package node

import (
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

// BackupMark is the file that a backup leaves in its copy of a node's Dir. That disk is known to be old, so a sequencer
// that finds the mark signs only once it has joined a running log or a new era, and then removes it.
const BackupMark = "from-backup"

// RestoredAt is what a restore writes into BackupMark, which is empty in the backup itself.
func RestoredAt(t wire.Time) string { return t.Std().UTC().Format(time.RFC3339Nano) }

// RestoredBefore reports whether the content of BackupMark shows a restore before a moment.
func RestoredBefore(mark []byte, t wire.Time) bool {
	at, err := time.Parse(time.RFC3339Nano, string(mark))
	return err == nil && at.Before(t.Std())
}

// RenouncedFile is where a sequencer keeps the recovery for which it has left its era. It shows that the disk is newer than
// any vote in the next era, so no backup may have it.
const RenouncedFile = "renounced"

// GapFile is in the Dir of a node for as long as it has a gap: a part of the past that it has passed over, and has yet to
// backfill. The content is the role's own.
const GapFile = "gap"
