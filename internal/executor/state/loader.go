package state

import (
	"bytes"
	"cmp"
	"slices"

	"harborline.example/harborline/internal/base/parallel"
)

// A layer after the first takes one part in layerShare of the memory, since another may be on its way to the disk, and the filter takes
// one in filterShare.
const layerShare, filterShare = 3, 8

// A tree is built on a processor for each keysPerProcessor, which take 50 ms. They must be there when it begins.
const keysPerProcessor = 1 << 16

// Loader builds a state of any size within its folder's memory. It is for one goroutine, and its methods block. After one of
// them has failed, the others do nothing, and Err and Finish tell why.
//
// Keys gather in memory. Each time that is full they become a layer of draft files, and Finish merges the layers.
type Loader struct {
	folder *Folder
	top    *delta
	// pending are a few changes to the top. Memory is waited for once for all of them.
	pending      Changes
	pendingCount int
	layers       []layer // oldest first
	seen         *filter // all keys so far, once there is a layer
	base         *Files  // under all layers, or nil
	own          bool    // the base is a checkpoint's in this folder
	sorted       sortedKeys
	reader       reader
	err          error

	beside   bool      // layers are written while further keys come
	spilling *spilling // or nil
}

// spilling is keys on their way into a layer.
type spilling struct {
	keys *delta
	wait func()
	made layer
	err  error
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

// Fill runs a function that gives the loader many keys. Their layers are written beside it, and no longer once Fill returns.
func (l *Loader) Fill(give func()) {
	l.beside = l.folder != nil && l.folder.writers() > 1
	defer func() {
		l.beside = false
		l.awaitLayer()
	}()
	give()
}

// Get returns a copy of what Set has been given for a key, or nil.
func (l *Loader) Get(key []byte) (value []byte) {
	if l.seen != nil && !l.seen.mayHave(key) {
		return nil
	}
	l.applyPending()
	value, changed := l.top.get(key)
	if !changed && l.spilling != nil {
		value, changed = l.spilling.keys.get(key)
	}
	if changed || len(l.layers) == 0 {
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
	if l.seen == nil {
		if l.top.set(key, value); !l.folder.fitsMemory(l.top.size()) {
			l.spillFirst()
		} else if keys := l.top.values.Len(); keys > 0 && keys%keysPerProcessor == 0 {
			parallel.Demand(parallel.Trees, min(keys/keysPerProcessor, fanOut*fanOut))
		}
		return
	}
	l.seen.add(key)
	if l.pending, l.pendingCount = l.pending.Add(key, value), l.pendingCount+1; l.pendingCount < prefetchKeys && len(l.pending) < inlineBytes*prefetchKeys {
		return
	}
	l.applyPending()
	if size := l.top.size(); !l.folder.fitsMemory(Size{layerShare * size.Keys, layerShare * size.Bytes}) {
		l.spill()
	}
}

func (l *Loader) applyPending() {
	if l.pendingCount == 0 {
		return
	}
	l.top.values.prefetchChanges(l.pending)
	l.pending.All()(func(key, value []byte) bool {
		l.top.set(key, value)
		return true
	})
	l.pending, l.pendingCount = l.pending[:0], 0
}

// Apply makes changes.
func (l *Loader) Apply(changes Changes) {
	for key, value := range changes.All() {
		l.Set(key, value)
	}
}

// SpareMemory has the loader go on as if the keys had outgrown the memory, which takes less of it. Finish still finds out if they have.
func (l *Loader) SpareMemory() {
	if l.seen == nil && l.folder != nil {
		l.spillFirst()
	}
}

// spillFirst waits for its layer, whose keys take all the memory.
func (l *Loader) spillFirst() {
	keys := l.top
	l.spill()
	l.seen = newFilter(int(min(int64(l.folder.memory), mostInMemory) / filterShare))
	for key := range keys.all() {
		l.seen.add(key)
	}
	l.awaitLayer()
}

// spill makes a layer of the keys in memory.
func (l *Loader) spill() {
	l.applyPending()
	if l.awaitLayer(); l.err != nil {
		return
	}
	s := &spilling{keys: l.top, wait: func() {}}
	draft := func(t *Table) *Files {
		files := &Files{[]*file{{folder: l.folder}}}
		if s.err == nil && t.Len() > 0 {
			files.list, s.err = l.folder.rewrite([]rewrite{{files.list[0], &delta{t, NewTable()}}}, true)
		}
		return files
	}
	write := func() { s.made = layer{draft(s.keys.values), draft(s.keys.gone)} }
	if l.spilling, l.top = s, newDelta(); l.beside {
		s.wait = parallel.Begin(write)
	} else {
		write()
		l.awaitLayer()
	}
}

func (l *Loader) awaitLayer() {
	if s := l.spilling; s != nil {
		s.wait()
		l.layers, l.spilling, l.err = append(l.layers, s.made), nil, cmp.Or(l.err, s.err)
	}
}

// Finish returns the state, as that after a slot, and its tree. It is in memory if it fits, unless the loader began with files.
func (l *Loader) Finish(slot uint64) (*State, *Tree, error) {
	if l.applyPending(); l.sorted.begun && l.err == nil {
		for more := true; more; {
			more = l.sorted.endSubtree()
		}
		l.writeSorted()
		l.base = &Files{l.sorted.files}
	}
	if l.base != nil && l.err == nil && l.top.memory() > 2*l.folder.changesBytes(sizeOfFiles(l.base.list))+leastExcess {
		l.spill() // another replica, or an earlier process, had more memory
	}
	if len(l.layers) > 0 {
		l.spill()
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
	if l.seen = nil; l.err != nil {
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
		w.entries = roomFor(w.entries[:0], size.Keys>>(2*levels))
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
