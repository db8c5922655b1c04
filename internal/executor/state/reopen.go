package state

import (
	"crypto/sha256"
	"runtime"
)

// finishOnDisk gives a state and a new tree the changes to the base. It takes files from all parts of the tree at once, which
// the tree can then hash in parallel.
func (l *Loader) finishOnDisk(s *State) (*State, *Tree, error) {
	p := newPaged(l.base, sizeOfFiles(l.base.list))
	prefixes := make([]prefix, len(l.base.list))
	for i, f := range l.base.list {
		prefixes[i] = f.prefix
	}
	groups := l.top.groupsOf(prefixes, l.base.find)
	s.table, s.paged, l.top = nil, p, nil
	s.newest.Store(l.base)
	root, err := l.base.hash(&l.reader, prefix{})
	tree := &Tree{root: unloadedSubtree(root), files: l.base, newest: s.newest}
	rounds := (len(p.changes) + len(tree.updaters) - 1) / len(tree.updaters)
	for round := 0; round < rounds && err == nil; round++ {
		count := (len(p.changes) - round + rounds - 1) / rounds
		leaves, grown := make([][]leaf, count), make([]Size, count)
		err = l.folder.inParallel(count, func(w *writer, i int) (err error) {
			at := round + i*rounds
			w.entries = sortEntries(groups[at].appendEntries(w.entries[:0]), prefixes[at].depth)
			p.changes[at].recent = deltaOf(w.entries)
			leaves[i], grown[i], err = l.base.list[at].compare(w.entries)
			return err
		})
		for i := range count {
			tree.changed, p.size = append(tree.changed, leaves[i]...), p.size.plus(grown[i])
			p.memory += p.changes[round+i*rounds].recent.memory()
		}
		if err == nil {
			err = tree.flush()
		}
	}
	runtime.KeepAlive(groups) // whose tables have the entries' bytes
	s.notePressure()
	return s, tree, err
}

// deltaOf returns nil if there are no changes.
func deltaOf(changes []entry) (d *delta) {
	if len(changes) > 0 {
		d = newDelta()
	}
	for i := range changes {
		d.set(changes[i].key, changes[i].value)
	}
	return d
}

// compare returns the leaves of sorted changes to a file, and how much they add to it.
func (f *file) compare(changes []entry) (leaves []leaf, grown Size, _ error) {
	leaves = make([]leaf, len(changes))
	for i := range changes {
		leaves[i] = newLeaf(changes[i].path, sha256.Sum256(changes[i].value))
	}
	f.readAhead(leaves)
	var r reader
	for i := range changes {
		e := &changes[i]
		old, err := r.get(f, &e.path, e.key)
		if err != nil {
			return nil, Size{}, err
		}
		grown.count(-1, e.key, old)
		grown.count(1, e.key, e.value)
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
