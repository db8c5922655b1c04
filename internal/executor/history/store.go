// Package history keeps a chain's outcomes and roots for good: a Record for each slot that changed the root.
//
// Records lie in a disklog.Log, whose old segments may move to the archive. They are added in any order: the newest
// at each checkpoint, and older ones as they come from a peer or from a replay of the chain. An index on the disk
// finds them by slot, by id and by account, so memory does not grow with history. Large parts of it can follow the records.
//
// A store knows exactly which slots it lacks (Coverage). What it finds damaged becomes such a gap, so it never takes
// a lost outcome for one that did not happen. Unless told to, it deletes no record before it has it again, and a Salvage finds those in gaps.
// It believes the records that it is given.
//
// A store is safe for concurrent use. Its methods block, unless they say otherwise.
package history

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	manifestName    = "manifest"
	manifestVersion = 2 // the first had no archived tables
	// flushEntries in memory are written out as a table: 1 MB.
	flushEntries = 1 << 16
	// appendBytes of blocks go to the log in one write.
	appendBytes = 1 << 20
)

var (
	// ErrDamaged says that a read found damage. The store has then made a gap of what is lost.
	ErrDamaged = errors.New("the chain's history is damaged")
	// ErrIncomplete says that the answer lies in a gap.
	ErrIncomplete = errors.New("the chain's history has a gap there")
)

// state is a store at one moment, and never changes. Without recent it is the manifest, and Open makes the rest again
// from the log.
type state struct {
	owner sig.Hash
	Coverage
	indexed disklog.Position  // the tables cover the log up to here
	lost    []disklog.Segment // entries that point there do not count
	tables  []*table
	recent  []entry
}

// Code implements codec.Value.
func (st *state) Code(c *codec.Coder) {
	version := uint8(manifestVersion)
	c.VersionUpTo(&version, manifestVersion)
	st.owner.Code(c)
	st.Coverage.Code(c)
	codec.Uint(c, &st.indexed)
	codec.Uints(c, &st.lost, wire.MaxList)
	codec.Each(c, &st.tables, wire.MaxList, func(c *codec.Coder, t **table) {
		if c.Decoding() {
			*t = new(table)
		}
		if (*t).Code(c); version > 1 {
			codec.Optional(c, &(*t).archived)
		}
	})
}

func (st *state) counts(e entry) bool {
	_, lost := slices.BinarySearch(st.lost, e.at.Segment())
	return !lost
}

// Store is one chain's history on one executor.
type Store struct {
	fs  vfs.FS
	dir string
	log *disklog.Log

	diskBytes  uint64 // the size of the disk
	leastMoved uint64 // bytes of a table that may be archived

	mu    sync.Mutex // never held while waiting for the disk
	state *state     // changed under both locks

	writing  sync.Mutex
	numbered uint64         // the newest table
	merges   map[int]*merge // by level
	move     *move          // or nil
}

// DropIndex deletes the index of a store that is not open, durably. The next Open counts it as damaged.
func DropIndex(files vfs.FS, dir string) error {
	return errors.Join(files.RemoveAll(dir), durable.SyncDir(files, files.PathDir(dir)))
}

// Open takes over a log, and keeps its index in dir. The owner names the network and the chain. If the index is
// damaged, the store starts empty, and Open returns it with an error that wraps ErrDamaged.
func Open(files vfs.FS, dir string, log *disklog.Log, owner sig.Hash) (*Store, error) {
	s := &Store{fs: files, dir: dir, log: log, state: &state{owner: owner}, merges: map[int]*merge{}}
	if err := durable.MkdirAll(files, dir, 0o700); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	s.leastMoved, s.diskBytes = leastMovedSegments*uint64(log.SegmentBytes()), math.MaxUint64
	if usage, err := files.GetDiskUsage(dir); err == nil {
		s.diskBytes = usage.TotalBytes
	}
	damage := s.load()
	err := damage
	if errors.Is(damage, ErrDamaged) {
		err = s.forget(Mark{})
	}
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	s.sweep()
	return s, damage
}

func (s *Store) path(name string) string { return s.fs.PathJoin(s.dir, name) }

func (s *Store) load() error {
	next := new(state)
	data, err := disklog.ReadFile(s.fs, s.path(manifestName))
	switch {
	case errors.Is(err, fs.ErrNotExist) && s.log.End() == 0:
		return s.save(*s.state)
	case disklog.IsDamage(err):
		return errIndex
	case err != nil:
		return err
	default:
		if err := codec.Decode(data, next); err != nil {
			return fmt.Errorf("reading %s: %w", s.path(manifestName), err)
		}
	}
	if next.owner != s.state.owner {
		return fmt.Errorf("%s belongs to another chain or network; give this executor a folder of its own", s.dir)
	}
	s.install(next)
	for _, t := range next.tables {
		s.numbered = max(s.numbered, t.number)
		if err := s.openTable(t); disklog.IsDamage(disklog.Explain(err)) {
			return errIndex
		} else if err != nil {
			return err
		}
	}
	if next.indexed > 0 && !slices.Contains(s.log.Segments(), next.indexed.Segment()) {
		return errIndex
	}
	if next.indexed > s.log.End() { // the log took damage at its end for a torn tail, and cut it off
		_, err := s.Lose(next.indexed.Segment().Whole())
		return err
	}
	return s.catchUp(*next)
}

// catchUp indexes what the log has gained since the manifest, up to the first damage.
func (s *Store) catchUp(next state) error {
	var blocks [][]entry
	var damage error
	segment := next.indexed.Segment()
	err := s.log.Replay(next.indexed, func(e disklog.Entry) bool {
		var m commit
		if damage = e.Damage; e.At.Segment() > segment+1 {
			damage = disklog.ErrGone
		}
		switch segment = e.At.Segment(); {
		case damage != nil, len(e.Data) > 0 && e.Data[0] == tagChunk:
		case isBlock(e.Data):
			blocks = append(blocks, nil)
			blocks[len(blocks)-1], damage = entriesOf(e.Data, e.At)
		case codec.Decode(e.Data, &m) != nil || int(m.blocks) > len(blocks):
			damage = errBlock
		default:
			for _, b := range blocks[len(blocks)-int(m.blocks):] {
				next.recent = append(next.recent, b...)
			}
			next.Coverage, blocks = m.Coverage, nil
		}
		return damage == nil
	})
	if err != nil {
		return err
	}
	next.recent = sortEntries(next.recent)
	if s.install(&next); damage != nil {
		// That leaves the records behind the damage to a Salvage, and no later start stops there.
		if _, err = s.Lose(segment.Whole()); err == nil {
			err = s.save(*s.state)
		}
	}
	return err
}

func appendEntries(entries []entry, keys []key, at disklog.Position) []entry {
	for _, k := range keys {
		entries = append(entries, entry{k, at})
	}
	return entries
}

// sweep removes the tables that a crash left unlisted. One that stays only takes room.
func (s *Store) sweep() {
	names, _ := s.fs.List(s.dir)
	slices.Sort(names)
	for _, name := range names {
		listed := slices.ContainsFunc(s.state.tables, func(t *table) bool { return t.name() == name })
		if !listed && strings.HasSuffix(name, tableSuffix) {
			_ = s.fs.Remove(s.path(name))
		}
	}
}

func (s *Store) openTable(t *table) error {
	file, err := s.fs.Open(s.path(t.name()))
	if err == nil {
		t.file = file
	}
	return err
}

func (s *Store) current() *state {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.state
}

// Coverage does not block.
func (s *Store) Coverage() Coverage { return s.current().Coverage }

// Movable reports whether a start can do without a segment. It does not block.
func (s *Store) Movable(segment disklog.Segment) bool { return segment < s.current().indexed.Segment() }

// acquire keeps the present state's files open until release.
func (s *Store) acquire() *state {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, t := range s.state.tables {
		t.users++
	}
	return s.state
}

func (s *Store) release(st *state) {
	var unused []vfs.File
	s.mu.Lock()
	for _, t := range st.tables {
		if t.users--; t.users == 0 && t.file != nil {
			unused = append(unused, t.file)
		}
	}
	s.mu.Unlock()
	for _, file := range unused {
		_ = file.Close() // it was only read
	}
}

func (s *Store) install(next *state) {
	s.mu.Lock()
	for _, t := range next.tables {
		t.users++
	}
	old := s.state
	s.state = next
	s.mu.Unlock()
	s.release(old)
}

// Run is all the records of the slots past After, up to Until, oldest first.
type Run struct {
	After, Until Mark
	Records      []*Record
}

// RootAt returns the chain's root after one of the run's slots.
func (r *Run) RootAt(slot wire.Slot) sig.Hash {
	for _, record := range slices.Backward(r.Records) {
		if record.Slot <= slot {
			return record.Root
		}
	}
	return r.After.Root
}

// Add stores what it lacks of a run, durably, and returns the bytes written. After an error it may be called again.
// If the store ends within the run and with another root, it is not of the same history, and is emptied first.
// If a gap begins so, all becomes a gap, to be filled with only what leads up to the store's end.
func (s *Store) Add(run Run) (written int, err error) {
	contradicted, err := s.contradicts(run)
	if err != nil {
		return 0, err
	}
	s.writing.Lock()
	defer s.writing.Unlock()
	if contradicted {
		if err := s.forget(s.state.End); err != nil {
			return 0, err
		}
	}
	if end := s.state.End; end.Time != 0 && run.After.Slot <= end.Slot && end.Slot <= run.Until.Slot &&
		run.RootAt(end.Slot) != end.Root {
		if err := s.forget(Mark{}); err != nil {
			return 0, err
		}
		if err := s.dropLost(); err != nil {
			return 0, err
		}
	}
	next := *s.state
	hadGaps := len(next.Gaps) > 0
	if !next.Has(run.After.Slot, run.Until.Slot) {
		if written, err = s.append(&next, run); err != nil {
			return 0, err
		}
		s.install(&next)
	}
	if len(next.recent) >= flushEntries || s.log.End().Segment() > max(next.indexed.Segment(), 1) {
		err = s.save(next)
	}
	if err == nil && hadGaps && len(next.Gaps) == 0 {
		err = s.dropLost()
	}
	return written, err
}

func (s *Store) append(next *state, run Run) (written int, err error) {
	w := newPacker(run.Records)
	for _, r := range run.Records {
		if next.Has(r.Slot-1, r.Slot) {
			w.cut()
		} else {
			w.add(r)
		}
	}
	w.cut()
	m := commit{uint32(len(w.blocks)), next.with(run.After, run.Until)}
	added := w.entries
	for blocks := append(w.blocks, block{data: codec.Encode(&m)}); len(blocks) > 0; {
		var group [][]byte
		for size := 0; size < appendBytes && len(group) < len(blocks); size += len(group[len(group)-1]) {
			group = append(group, blocks[len(group)].data)
		}
		at, err := s.log.Append(group...)
		if err != nil {
			return 0, err
		}
		for _, b := range blocks[:len(group)] {
			added, at, written = appendEntries(added, b.keys, at), at.Next(len(b.data)), written+len(b.data)
		}
		blocks = blocks[len(group):]
	}
	next.Coverage, next.recent = m.Coverage, mergeEntries(next.recent, sortEntries(added))
	return written, s.log.Sync()
}

// save makes a state the present one, durably, with all its entries in tables. It removes the tables that it lacks.
func (s *Store) save(next state) error {
	if err := s.log.Sync(); err != nil {
		return err
	}
	var flushed *table
	if len(next.recent) > 0 {
		flushed = &table{number: s.numbered + 1, count: uint64(len(next.recent))}
		if err := durable.Write(s.fs, s.path(flushed.name()), func(out vfs.File) error {
			w := tableWriter{table: flushed, out: out, buf: make([]byte, 0, (flushed.count/sectorEntries+1)*sectorBytes)}
			for _, e := range next.recent {
				w.add(e)
			}
			return w.flush()
		}); err != nil {
			return err
		}
		if err := s.openTable(flushed); err != nil {
			return err
		}
		next.tables, next.recent = append(slices.Clip(next.tables), flushed), nil
	}
	next.indexed = s.log.End()
	err := durable.SyncDir(s.fs, s.dir)
	if err == nil {
		err = disklog.WriteFile(s.fs, s.path(manifestName), codec.Encode(&next))
	}
	if err != nil {
		if flushed != nil {
			_ = flushed.file.Close() // the next try writes it again
		}
		return err
	}
	old := s.state
	if s.install(&next); flushed != nil {
		s.numbered++
	}
	for _, t := range old.tables {
		if !slices.Contains(next.tables, t) {
			_ = s.fs.Remove(s.path(t.name())) // or else the next Open does
		}
	}
	return nil
}

// Close must be the last call.
func (s *Store) Close() error {
	s.abandonMerges()
	s.install(new(state))
	return s.log.Close()
}

func (s *Store) abandonMerges() {
	s.abandonMove()
	for _, level := range slices.Sorted(maps.Keys(s.merges)) {
		s.abandon(level)
	}
}
