package state

import (
	"bytes"
	"cmp"
	"errors"
	"math/bits"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"
)

// Loader builds a state of any size within its folder's memory. It is for one goroutine, and its methods block. After one of
// them has failed, the others do nothing, and Err and Finish tell why.
//
// Keys gather in memory. Each time that is full they become a layer of draft files, and Finish merges the layers.
type Loader struct {
	folder *Folder
	top    *delta
	layers []layer // oldest first
	seen   filter  // the keys of all layers
	base   *Files  // under all layers, or nil
	own    bool    // the base is a checkpoint's in this folder
	sorted sortedKeys
	reader reader
	err    error
}

// layer is a delta on the disk.
type layer struct{ values, gone *Files }

// Load starts from files of this folder, or with nil from an empty state.
func (d *Folder) Load(base *Files) *Loader {
	l := &Loader{folder: d, top: newDelta(), base: base, own: base != nil}
	if base != nil {
		l.err = d.checkIfSuspect(base)
	}
	return l
}

// Err is the first failure.
func (l *Loader) Err() error { return l.err }

// Get returns a copy of what Set has been given for a key, or nil.
func (l *Loader) Get(key []byte) (value []byte) {
	value, changed := l.top.get(key)
	if changed || len(l.layers) == 0 || !l.seen.mayHave(key) {
		return bytes.Clone(value)
	}
	at := pathOf(key)
	has := func(files *Files) bool {
		if l.err == nil {
			value, l.err = l.reader.get(files.list[files.find(&at)], &at, key)
		}
		return value != nil
	}
	for _, layer := range slices.Backward(l.layers) {
		if has(layer.values) {
			return bytes.Clone(value)
		} else if has(layer.gone) {
			break
		}
	}
	return nil
}

// Set is that of a Table.
func (l *Loader) Set(key, value []byte) {
	if l.err != nil {
		return
	}
	l.top.set(key, value)
	size := l.top.size()
	if len(l.layers) > 0 { // the filter has the rest
		size = size.plus(size)
	}
	if !l.folder.fitsMemory(size) {
		l.spill(true)
	}
}

// Apply makes changes.
func (l *Loader) Apply(changes Changes) {
	for key, value := range changes.All() {
		l.Set(key, value)
	}
}

// spill makes a layer of the keys in memory. If more are to come, it enters them in the filter.
func (l *Loader) spill(more bool) {
	draft := func(t *Table) *Files {
		files := &Files{[]*file{{folder: l.folder}}}
		if l.err == nil && t.Len() > 0 {
			files.list, l.err = l.folder.rewrite([]rewrite{{files.list[0], &delta{t, NewTable()}}}, true)
		}
		return files
	}
	made := layer{draft(l.top.values), draft(l.top.gone)}
	if more && l.seen.words == nil {
		l.seen = filter{make([]uint64, min(int64(l.folder.memory), mostInMemory)/64+1)}
	}
	if more {
		for key := range l.top.all() {
			l.seen.add(key)
		}
	}
	l.layers, l.top = append(l.layers, made), newDelta()
}

// filter is a Bloom filter that has all of a key's bits in one word.
type filter struct{ words []uint64 }

func (f *filter) locate(key []byte) (word *uint64, mask uint64) {
	const bitsPerKey = 5
	hash := xxhash.Sum64(key)
	index, _ := bits.Mul64(hash, uint64(len(f.words)))
	for i := range bitsPerKey {
		mask |= 1 << (hash >> (6 * i) % 64)
	}
	return &f.words[index], mask
}

func (f *filter) add(key []byte) {
	word, mask := f.locate(key)
	*word |= mask
}

func (f *filter) mayHave(key []byte) bool {
	word, mask := f.locate(key)
	return *word&mask == mask
}

// sortedKeys become files as they come.
type sortedKeys struct {
	begun   bool
	at      prefix  // the subtree that has the next key
	pending []entry // its keys so far
	size    Size    // of those
	whole   []wholeSubtree
	files   []*file
}

type wholeSubtree struct {
	prefix  prefix
	entries []entry
}

var errUnsorted = errors.New("the keys of the pages are not in the tree's order, or lack values")

// AddSorted takes the keys of a Span, in the order of the spans. They may be a liar's. They lie under all that Set is given,
// whenever that comes. The loader must have begun empty, and keeps the bytes.
func (l *Loader) AddSorted(keys Changes) {
	s := &l.sorted
	for key, value := range keys.All() {
		if l.folder == nil {
			l.setUnder(key, value)
			continue
		}
		e := entryOf(key, value)
		if l.err == nil && (e.deletes() || (s.begun && s.pending[len(s.pending)-1].path.compare(&e.path) >= 0)) {
			l.err = errUnsorted
		}
		if l.err != nil {
			return
		}
		s.begun, s.pending = true, append(s.pending, e)
		s.size.count(1, key, value)
		for {
			if !s.at.has(&e.path) {
				s.endSubtree()
			} else if l.folder.levelsFor(s.size) > 0 {
				s.at = s.at.child(0)
			} else {
				break
			}
		}
		if len(s.whole) >= l.folder.writers() {
			l.writeSorted()
		}
	}
}

func (l *Loader) setUnder(key, value []byte) {
	if _, changed := l.top.get(key); !changed {
		l.top.set(key, value)
	}
}

// endSubtree moves on to the next, and returns false after the last.
func (s *sortedKeys) endSubtree() (more bool) {
	count := sort.Search(len(s.pending), func(i int) bool { return !s.at.has(&s.pending[i].path) })
	s.whole = append(s.whole, wholeSubtree{s.at, s.pending[:count]})
	if count > 0 {
		s.pending = append(make([]entry, 0, len(s.pending)+len(s.pending)/16), s.pending[count:]...)
		s.size = sizeOf(s.pending)
	}
	s.at, more = s.at.next()
	return more
}

func (l *Loader) writeSorted() {
	s := &l.sorted
	made, err := l.folder.makeFiles(false, len(s.whole), func(w *writer, b batch, i int) ([]*file, error) {
		return w.write(b, s.whole[i].prefix, nil, s.whole[i].entries)
	})
	s.files, s.whole, l.err = append(s.files, made...), nil, err
}

// Finish returns the state, as that after a slot, and its tree. It is in memory if it fits, unless the loader began with files.
func (l *Loader) Finish(slot uint64) (*State, *Tree, error) {
	if l.sorted.begun && l.err == nil {
		for more := true; more; {
			more = l.sorted.endSubtree()
		}
		l.writeSorted()
		l.base = &Files{l.sorted.files}
	}
	if l.base != nil && l.err == nil && l.top.memory() > 2*l.folder.changesBytes(sizeOfFiles(l.base.list))+leastExcess {
		l.spill(false) // another replica, or an earlier process, had more memory
	}
	if len(l.layers) > 0 {
		l.spill(false)
		l.mergeLayers()
	}
	if l.base != nil && l.err == nil && !l.own && l.folder.fitsMemory(sizeOfFiles(l.base.list).plus(l.top.size())) {
		l.err = l.base.each(prefix{}, l.setUnder)
		l.base = nil
	}
	if l.err != nil {
		return nil, nil, l.err
	}
	s := New(l.top.values, slot)
	if s.folder = l.folder; l.base != nil {
		return l.finishOnDisk(s)
	}
	tree := Build(s.table)
	tree.newest = s.newest
	return s, tree, nil
}

// mergeLayers makes a new base of the old one and all layers.
func (l *Loader) mergeLayers() {
	if l.seen.words = nil; l.err != nil {
		return
	}
	layers, size := l.layers, Size{}
	if l.base != nil {
		layers = append([]layer{{l.base, &Files{[]*file{{}}}}}, layers...)
	}
	for _, layer := range layers {
		size = size.plus(sizeOfFiles(layer.values.list)).plus(sizeOfFiles(layer.gone.list))
	}
	levels := l.folder.levelsFor(size)
	l.base = new(Files)
	l.base.list, l.err = l.folder.makeFiles(false, 1<<(2*levels), func(w *writer, b batch, i int) ([]*file, error) {
		p := prefix{}.descendant(levels, i)
		w.entries = w.entries[:0]
		for index, layer := range layers {
			add := func(key, value []byte) {
				if e := entryOf(key, value); p.has(&e.path) {
					e.age = uint32(len(layers) - index)
					w.entries = append(w.entries, e)
				}
			}
			if err := cmp.Or(layer.values.each(p, add), layer.gone.each(p, func(key, _ []byte) { add(key, nil) })); err != nil {
				return nil, err
			}
		}
		return w.write(b, p, nil, sortEntries(w.entries, p.depth))
	})
	for _, layer := range l.layers {
		for _, f := range slices.Concat(layer.values.list, layer.gone.list) {
			if f.handle != nil {
				_, _ = f.handle.Close(), l.folder.remove(f.name()) // or else a Sweep does
			}
		}
	}
	l.layers = nil
}

// finishOnDisk gives a state and a new tree the changes to the base. It takes files from all parts of the tree at once, which
// the tree can then hash in parallel.
func (l *Loader) finishOnDisk(s *State) (*State, *Tree, error) {
	p := newPaged(l.base, sizeOfFiles(l.base.list))
	for key, value := range l.top.all() {
		p.set(key, value)
	}
	s.table, s.paged, l.top = nil, p, nil
	s.newest.Store(l.base)
	root, err := l.base.hash(&l.reader, prefix{})
	tree := &Tree{root: unloadedSubtree(root), files: l.base, newest: s.newest}
	rounds := (len(p.changes) + mostWriters - 1) / mostWriters
	for round := 0; round < rounds && err == nil; round++ {
		count := (len(p.changes) - round + rounds - 1) / rounds
		leaves, grown := make([][]leaf, count), make([]Size, count)
		err = l.folder.inParallel(count, func(_ *writer, i int) (err error) {
			at := round + i*rounds
			leaves[i], grown[i], err = l.base.list[at].compare(p.changes[at].recent)
			return err
		})
		for i := range count {
			tree.changed, p.size = append(tree.changed, leaves[i]...), p.size.plus(grown[i])
		}
		if err == nil {
			err = tree.flush()
		}
	}
	s.notePressure()
	return s, tree, err
}

// compare returns the leaves of changes to a file, and how much they add to it.
func (f *file) compare(changes *delta) (leaves []leaf, grown Size, _ error) {
	for key, value := range changes.all() {
		leaves = append(leaves, leafOf(key, value))
	}
	f.readAhead(leaves)
	var r reader
	i := 0
	for key, value := range changes.all() {
		old, err := r.get(f, (*path)(leaves[i][:]), key)
		if err != nil {
			return nil, Size{}, err
		}
		grown.count(-1, key, old)
		grown.count(1, key, value)
		i++
	}
	return leaves, grown, nil
}

// readAhead has the kernel fetch the leaves' pages at once. If they are many, it is quicker to fetch all. It is only a hint.
func (f *file) readAhead(leaves []leaf) {
	const pagesPerSeek, chunkBytes = 4, 128 << 10 // by default, Linux may read no more for one call
	if len(leaves)*pagesPerSeek > int(f.pages) {
		for offset := int64(0); offset < int64(f.packedBytes); offset += chunkBytes {
			_ = f.handle.Prefetch(offset, chunkBytes)
		}
		return
	}
	for i := range leaves {
		if at, _ := f.descend((*path)(leaves[i][:]), maxDepth); at != 0 {
			p := f.page(int(at / 2))
			_ = f.handle.Prefetch(int64(p.offset), int64(p.length))
		}
	}
}
