package state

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
	rounds := (len(p.changes) + len(tree.updaters) - 1) / len(tree.updaters)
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
