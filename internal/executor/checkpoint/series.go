// Package checkpoint keeps an executor's checkpoints in a folder.
//
// Each checkpoint is a segment with what happened since the last: one file of history, with the ids that were used
// up, and one of state. Files are never changed or merged, only deleted whole, so nothing runs in the background and
// nothing is cached. Ids go once they have expired. Old changes are made obsolete by a walk, which adds a part of the
// whole state to each segment: once a walk has ended, no earlier segment's state is needed. Loading therefore reads a
// small multiple of the state's size, however long the history.
//
// A state on disk has its pages in a folder within. Each file of state then names the files of pages, and the changes and the
// walk are only of the keys that differ from those.
//
// A checkpoint counts once both its files have their names, and the state's gets its name only when both are
// synced. So a crash takes the series back to the last Save that returned, or forward to the one that was running.
//
// A series value is immutable, and describes the folder after one checkpoint. Its methods block, and may run at
// the same time as one Save. Nothing read from here is known to be right until it is checked against a root.
package checkpoint

import (
	"errors"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/executor/history"
	"harborline.example/harborline/internal/executor/state"
)

// The label of a file that names pages has pagedVersion, and one that names a block has blockVersion.
const formatVersion, pagedVersion, blockVersion = 3, 4, 5

// ErrForeign says that a store is sound, but not this chain's.
var ErrForeign = errors.New("the store belongs to another chain or network; give this executor a folder of its own")

// segment is a file of history.
type segment struct {
	file
	end      history.Mark
	idsUntil uint64 // the last second in which one of its ids expires
}

// Code covers the file's label.
func (s *segment) Code(c *codec.Coder) {
	s.file.Code(c)
	s.end.Code(c)
	codec.Uint(c, &s.idsUntil)
}

// manifest is in the label of each file of state. That of the newest one describes the series.
type manifest struct {
	owner       sig.Hash
	stateFrom   uint64 // the first segment whose state is needed
	historyFrom uint64 // the first whose history is kept
	onGenesis   bool   // the state is a list of changes to the genesis state
	forgetIDs   uint64
	effort      uint64
	// since is where the segments' records begin. A Save keeps none, and so moves it to its own end.
	since history.Mark
}

func (m *manifest) with(f *file) codec.Value {
	return codec.Func(func(c *codec.Coder) {
		f.Code(c)
		m.owner.Code(c)
		c.Bool(&m.onGenesis)
		m.since.Code(c)
		for _, n := range []*uint64{&m.stateFrom, &m.historyFrom, &m.forgetIDs, &m.effort} {
			codec.Uint(c, n)
		}
	})
}

// Series is a folder as of one checkpoint.
type Series struct {
	manifest
	folder
	// Both lists are numbered without gaps, and end with the newest checkpoint.
	states   []*file    // since stateFrom
	segments []*segment // since historyFrom

	pagesFolder *state.Folder
	pages       pages

	walkFrom uint64 // the segment in which the present walk began
	obsolete []name // files that only earlier series refer to
	spared   int    // saves since those were last deleted
}

// New clears a folder, and starts a series at genesis. The owner names the network and the chain.
func New(fs vfs.FS, dir string, owner sig.Hash, genesis history.Mark) (*Series, error) {
	if err := durable.MkdirAll(fs, dir, 0o700); err != nil {
		return nil, err
	}
	if err := Clear(fs, dir); err != nil {
		return nil, err
	}
	first := manifest{owner: owner, stateFrom: 1, historyFrom: 1, onGenesis: true, since: genesis}
	return newSeries(fs, dir, first)
}

func newSeries(fs vfs.FS, dir string, m manifest) (*Series, error) {
	pages, err := state.OpenFolder(fs, fs.PathJoin(dir, pagesName))
	if err != nil {
		return nil, err
	}
	return &Series{manifest: m, folder: folder{fs, dir}, pagesFolder: pages}, nil
}

// From returns a series without checkpoints that starts at another mark.
func (a *Series) From(first history.Mark) *Series {
	next := *a
	next.since = first
	return &next
}

// Clear empties a folder durably. The folder itself stays, since a full disk could not make it again.
func Clear(fs vfs.FS, dir string) error {
	names, err := fs.List(dir)
	slices.Sort(names)
	for _, name := range names {
		err = errors.Join(err, fs.RemoveAll(fs.PathJoin(dir, name)))
	}
	return errors.Join(err, durable.SyncDir(fs, dir))
}

// Empty reports whether a folder is known to have no checkpoint.
func Empty(fs vfs.FS, dir string) bool {
	_, newest, err := folder{fs, dir}.list()
	return err == nil && newest == 0
}

// Peek is Open for a folder that another process may be saving to. It changes nothing, and its series is only for reading.
func Peek(fs vfs.FS, dir string, owner sig.Hash) (*Series, error) {
	_, newest, err := folder{fs, dir}.list()
	if err != nil || newest == 0 {
		return nil, err
	}
	return folder{fs, dir}.seriesUpTo(newest, owner)
}

func (d folder) seriesUpTo(newest uint64, owner sig.Hash) (*Series, error) {
	a, err := newSeries(d.fs, d.dir, manifest{})
	if err != nil {
		return nil, err
	}
	r := a.reader()
	defer r.close()
	last := &file{name: name{newest, stateSuffix}}
	if err := r.label(last, a.with(last)); err != nil {
		return nil, err
	}
	if a.owner != owner {
		return nil, ErrForeign
	}
	a.pages, err = r.pages(last, a.pagesFolder)
	for number := a.stateFrom; number <= newest && err == nil; number++ {
		f := &file{name: name{number, stateSuffix}}
		a.states, err = append(a.states, f), r.label(f, new(manifest).with(f))
	}
	for number := a.historyFrom; number <= newest && err == nil; number++ {
		s := &segment{file: file{name: name{number, historySuffix}}}
		a.segments, err = append(a.segments, s), r.label(&s.file, s)
	}
	if err != nil {
		return nil, err
	}
	return a, nil
}

// Open reads the newest checkpoint's description. It returns nil if there is none.
func Open(fs vfs.FS, dir string, owner sig.Hash) (*Series, error) {
	a, err := Peek(fs, dir, owner)
	if a == nil {
		return nil, err
	}
	names, newest, err := a.list()
	if err != nil {
		return nil, err
	}
	// What a Save left unfinished goes now, since another may take its name. Older files stay until the next Save, for Rewind.
	var older []name
	for _, n := range names {
		from := map[string]uint64{stateSuffix: a.stateFrom, historySuffix: a.historyFrom}[n.suffix]
		if from == 0 || n.number > newest {
			a.obsolete = append(a.obsolete, n)
		} else if n.number < from {
			older = append(older, n)
		}
	}
	err = errors.Join(durable.SyncDir(fs, dir), a.sweep())
	a.obsolete = append(a.obsolete, older...)
	return a, err
}

// list returns the folder's files, and the newest segment that has both of its own.
func (d folder) list() (names []name, newest uint64, err error) {
	texts, err := d.fs.List(d.dir)
	if errors.Is(err, os.ErrNotExist) {
		return nil, 0, nil
	}
	slices.Sort(texts)
	for _, text := range texts {
		n, ok := parseName(text)
		if !ok {
			continue
		}
		if n.suffix == stateSuffix && len(names) > 0 && names[len(names)-1] == (name{n.number, historySuffix}) {
			newest = n.number
		}
		names = append(names, n)
	}
	return names, newest, err
}

func (d folder) reader() *reader { return &reader{folder: d} }

// End is the position of the newest checkpoint.
func (a *Series) End() history.Mark {
	if len(a.segments) == 0 {
		return a.since
	}
	return a.segments[len(a.segments)-1].end
}

// Effort is that of the newest checkpoint's Head.
func (a *Series) Effort() uint64 { return a.effort }

// Block is that of the newest checkpoint.
func (a *Series) Block() sig.Hash {
	if len(a.segments) == 0 {
		return sig.Hash{}
	}
	return a.segments[len(a.segments)-1].block
}
