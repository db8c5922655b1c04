package run

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
)

// A shared executor keeps the newest note of each of its chains in one table, which it writes to two files in turn. A table is
// its version, its length in four bytes, its number, and the notes by chain.
const (
	sharedNotesName    = "notes-"
	sharedNotesVersion = 1
	tableHeadBytes     = 1 + 4
	maxTableBytes      = wire.MaxChains * (node.MaxNoteBytes + 16)
)

// SharedNotes is that table. It belongs to the node's loop.
type SharedNotes struct {
	env     node.Env
	files   [2]*Notes
	table   noteTable
	next    int // the place to write
	writing bool
	waiting []func(error)
	encoded []byte
	// earlier is the newest finalization that was read, and finalization the newest that is to be written.
	earlier, finalization *wire.Decision
}

type noteTable struct {
	number uint64
	notes  []chainNote // by chain
}

type chainNote struct {
	chain wire.ChainID
	note  []byte
}

func (t *noteTable) Code(c *codec.Coder) {
	codec.Uint(c, &t.number)
	codec.Each(c, &t.notes, wire.MaxChains, func(c *codec.Coder, n *chainNote) {
		codec.Uint(c, &n.chain)
		c.Bytes(&n.note, node.MaxNoteBytes)
	})
}

// OpenSharedNotes reads the disk.
func OpenSharedNotes(cfg node.Config) (s *SharedNotes, err error) {
	s = &SharedNotes{env: cfg.Env}
	for place := 0; place < len(s.files) && err == nil; place++ {
		if s.files[place], err = OpenNotes(cfg.FS, cfg.FS.PathJoin(cfg.Dir, sharedNotesName+strconv.Itoa(place))); err == nil {
			err = s.read(place)
		}
	}
	// The last process may have ended before its sync, and the next write replaces the only other table.
	if err == nil && s.table.number > 0 {
		if err = s.files[1-s.next].Sync(); disklog.IsFull(err) {
			s.next, err = 1-s.next, nil
		}
	}
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	if s.earlier != nil && !mayBeLost(cfg.Network, s.earlier) { // or the notes of a chain that lags would replace the proof
		s.finalization = s.earlier
	}
	return s, nil
}

// mayBeLost is true for a finalization that could outrank those of the present log without being one of them. A log that a recovery
// has cut may have reached the same epoch, or a later one.
func mayBeLost(n *wire.Network, d *wire.Decision) bool {
	return d.Ballot.View.Epoch() >= n.Epoch() && n.Sequencers().Verify(d.Ballot.Digest(n), d.Votes) != nil
}

func (s *SharedNotes) read(place int) error {
	file := s.files[place]
	if !file.exists() {
		return nil
	}
	var head [tableHeadBytes]byte
	if _, err := file.file.ReadAt(head[:], 0); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	size := binary.BigEndian.Uint32(head[1:])
	if head[0] != sharedNotesVersion || size > maxTableBytes {
		return nil
	}
	b, err := file.Read(0, tableHeadBytes+int(size))
	s.earlier = wire.LaterDecision(s.earlier, file.finalizationAfter(0, tableHeadBytes+int(size)))
	var table noteTable
	if b != nil && codec.Decode(b[tableHeadBytes:], &table) == nil && table.number > s.table.number {
		s.table, s.next = table, 1-place
	}
	return err
}

func (s *SharedNotes) find(chain wire.ChainID) (int, bool) {
	return slices.BinarySearchFunc(s.table.notes, chain, func(n chainNote, chain wire.ChainID) int { return cmp.Compare(n.chain, chain) })
}

// Of returns a chain's newest note, or nil.
func (s *SharedNotes) Of(chain wire.ChainID) []byte {
	if at, found := s.find(chain); found {
		return s.table.notes[at].note
	}
	return nil
}

// Put replaces a chain's note. done runs as an event once that is durable or has failed, which takes a Flush.
func (s *SharedNotes) Put(chain wire.ChainID, note []byte, done func(error)) {
	at, found := s.find(chain)
	if !found {
		s.table.notes = slices.Insert(s.table.notes, at, chainNote{chain: chain})
	}
	s.table.notes[at].note, s.waiting = note, append(s.waiting, done)
}

// PutFinalization has later tables stored with a finalization, unless they have a newer one.
func (s *SharedNotes) PutFinalization(d *wire.Decision) {
	s.finalization = wire.LaterDecision(s.finalization, d)
}

// Finalization returns the newest that was put, also by an earlier process, or nil.
func (s *SharedNotes) Finalization() *wire.Decision { return cmp.Or(s.finalization, s.earlier) }

// Forget leaves a chain out of later tables.
func (s *SharedNotes) Forget(chain wire.ChainID) {
	if at, found := s.find(chain); found {
		s.table.notes = slices.Delete(s.table.notes, at, at+1)
	}
}

// Flush starts a write if notes wait for one, and none is on its way.
func (s *SharedNotes) Flush() {
	if s.writing || len(s.waiting) == 0 {
		return
	}
	s.table.number++
	b := codec.Append(append(s.encoded[:0], sharedNotesVersion, 0, 0, 0, 0), &s.table)
	binary.BigEndian.PutUint32(b[1:], uint32(len(b)-tableHeadBytes))
	b = seal(b, s.finalization)
	waiting, file := s.waiting, s.files[s.next]
	s.waiting, s.writing, s.encoded = nil, true, b
	file.commitSealed(s.env, 0, b, func() error {
		if err := file.writeSealed(0, b); err != nil {
			return err
		}
		return file.Sync()
	}, func(err error) {
		if s.writing = false; err == nil {
			s.next = 1 - s.next
		}
		for _, done := range waiting {
			done(err)
		}
	})
}

// Close closes the files.
func (s *SharedNotes) Close() (err error) {
	for _, file := range s.files {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}

// A journal's notes in that table begin with a tag, which also ends the name of an empty file in the chain's data. So they are
// forgotten with that data, as the journal's own file is.
const tagPrefix, tagBytes = "noted-as.", 8

// recallShared takes the journal's note from the Commons, and copies it into the journal's own file if it is the newest.
func (j *AnswerJournal) recallShared(names []string) error {
	for _, name := range names {
		if digits, ok := strings.CutPrefix(name, tagPrefix); ok {
			tag, _ := strconv.ParseUint(digits, 10, 64)
			j.tag = max(j.tag, tag)
		}
	}
	if tag, note := j.sharedNote(); j.tag != 0 && tag == j.tag && j.recall(note) {
		if err := j.write(j.earlier, nil); !disklog.IsFull(err) {
			return err
		}
	}
	return nil
}

func (j *AnswerJournal) sharedNote() (tag uint64, note []byte) {
	if note = j.cfg.Commons.EarlierNote(); len(note) < tagBytes {
		return 0, nil
	}
	return binary.BigEndian.Uint64(note), note[tagBytes:]
}

// join follows settle. It takes a new tag unless all slots are kept. Without room for its first, the journal goes on alone.
func (j *AnswerJournal) join(kept wire.Slot) error {
	fs, old := j.cfg.FS, j.tag
	pathOf := func(tag uint64) string { return fs.PathJoin(j.cfg.Dir, tagPrefix+strconv.FormatUint(tag, 10)) }
	inTable, _ := j.sharedNote()
	var err error
	switch {
	case old == 0:
		j.tag = inTable + 1
		err = durable.Write(fs, pathOf(j.tag), func(vfs.File) error { return nil })
	case kept != AllKept:
		j.tag = max(old, inTable) + 1
		err = fs.Rename(pathOf(old), pathOf(j.tag))
	}
	if err == nil {
		err = durable.SyncDir(fs, j.cfg.Dir)
	}
	if disklog.IsFull(err) && (old == 0 || kept == AllKept) {
		j.tag, err = 0, nil
	}
	return err
}
