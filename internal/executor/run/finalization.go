package run

import (
	"encoding/binary"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
)

// Each write of a note or of a table of notes also holds the finalization of the newest block, right after the checksum. It shows
// sequencers on old disks that the log has gone further than they know. It is its size in two bytes, the wire.Decision, and a
// checksum of both. One that does not fit in a block beside a note is left out, which takes a quorum of over 59.
const (
	sizeBytes            = 2
	maxFinalizationBytes = NoteBlock - noteBytes - sizeBytes - 2*checksumBytes
)

// appendFinalization takes nil too.
func appendFinalization(b []byte, d *wire.Decision) []byte {
	if d == nil {
		return b
	}
	with := codec.Append(append(b, 0, 0), d)
	size := len(with) - len(b) - sizeBytes
	if size > maxFinalizationBytes {
		return b
	}
	binary.BigEndian.PutUint16(with[len(b):], uint16(size))
	return appendChecksum(with, len(b))
}

// finalizationAfter returns the one that follows a note of some size, or nil if it cannot be read.
func (n *Notes) finalizationAfter(offset, noteSize int) *wire.Decision {
	offset += noteSize + checksumBytes
	var size [sizeBytes]byte
	if _, err := n.file.ReadAt(size[:], int64(offset)); err != nil {
		return nil
	}
	b, _ := n.Read(offset, sizeBytes+int(binary.BigEndian.Uint16(size[:])))
	if d := new(wire.Decision); b != nil && codec.Decode(b[sizeBytes:], d) == nil {
		return d
	}
	return nil
}

// EarlierFinalization returns the newest that an earlier process has noted, or nil. It belongs in a Work before OpenAnswerJournal,
// which reports what is wrong with the disk.
func EarlierFinalization(cfg node.Config) (newest *wire.Decision) {
	if cfg.Commons != nil {
		newest = cfg.Commons.EarlierFinalization()
	}
	file, err := cfg.FS.Open(cfg.FS.PathJoin(cfg.Dir, journalName))
	if err != nil {
		return newest
	}
	defer func() { _ = file.Close() }() // it was only read
	for place := range 2 {
		newest = wire.LaterDecision(newest, (&Notes{file: file}).finalizationAfter(place*NoteBlock, noteBytes))
	}
	return newest
}
