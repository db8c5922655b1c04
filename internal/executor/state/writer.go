package state

import (
	"errors"
	"slices"

	"harborline.example/harborline/internal/base/durable"
)

// packedKeyBytes is usually enough for a key's lengths and its share of the forks.
const packedKeyBytes = 20

// batch is files that are made together.
type batch struct {
	number uint64
	draft  bool // no checkpoint will name them, so they need neither hashes nor syncs
}

// makeFiles runs jobs that each return some files, in order. After an error it leaves none.
func (d *Folder) makeFiles(draft bool, count int, job func(w *writer, b batch, i int) ([]*file, error)) ([]*file, error) {
	if err := durable.MkdirAll(d.fs, d.dir, 0o700); err != nil {
		return nil, err
	}
	b, made := batch{d.batches.Add(1), draft}, make([][]*file, count)
	writers := d.writers()
	if draft { // they are made while the memory is full of keys
		writers = (writers + 1) / 2
	}
	err := d.withWriters(writers, count, func(w *writer, i int) (err error) {
		made[i], err = job(w, b, i)
		return err
	})
	if err == nil && !draft {
		err = durable.SyncDir(d.fs, d.dir)
	}
	if err != nil {
		return nil, errors.Join(err, d.sweep(b.number, b.number))
	}
	return slices.Concat(made...), nil
}

// writer has the memory that one goroutine reuses from file to file.
type writer struct {
	reader
	packer
	folder  *Folder
	entries []entry
}

// write stores a subtree with sorted changes, as one file or as several.
func (w *writer) write(b batch, p prefix, old packed, changes []entry) (made []*file, _ error) {
	size := sizeOf(changes)
	if len(old)+size.Bytes <= w.folder.fileBytes() || (!old.isFork() && len(changes) <= bucketLeaves) {
		f := &file{label: label{batch: b.number, prefix: p}, folder: w.folder}
		w.out, w.grown, w.draft = slices.Grow(w.out[:0], len(old)+size.Bytes+packedKeyBytes*size.Keys), Size{}, b.draft
		old.each(func(key, value []byte) { w.grown.count(1, key, value) })
		f.hash = w.merge(old, changes, p.depth)
		f.size = w.grown
		w.folder.written.Add(uint64(len(w.out)))
		return []*file{f}, f.write(w.out, b.draft)
	}
	for digit, part := range partition(changes, p.depth) {
		files, err := w.write(b, p.child(digit), old.under(p.child(digit), p.depth), part)
		if err != nil {
			return nil, err
		}
		made = append(made, files...)
	}
	return made, nil
}

// levelsFor is how often a subtree must be split in four, for its parts to fit in files.
func (d *Folder) levelsFor(s Size) (levels int) {
	for ; s.Bytes > d.fileBytes() && s.Keys > bucketLeaves; levels++ {
		s = Size{s.Keys / fanOut, s.Bytes / fanOut}
	}
	return levels
}

// rewrite is a file with the changes that are to go into it.
type rewrite struct {
	old     *file
	changes *delta
}

// rewrite returns the files that replace the old ones. Many changes are taken a part at a time, which bounds the memory.
func (d *Folder) rewrite(list []rewrite, draft bool) ([]*file, error) {
	type job struct {
		old *file
		group
	}
	var jobs []job
	for _, r := range list {
		for _, g := range r.changes.groups(r.old.prefix, d.levelsFor(r.changes.size())) {
			jobs = append(jobs, job{r.old, g})
		}
	}
	return d.makeFiles(draft, len(jobs), func(w *writer, b batch, i int) ([]*file, error) {
		j := &jobs[i]
		old, err := w.whole(j.old)
		if err != nil {
			return nil, err
		}
		w.entries = j.appendEntries(w.entries[:0])
		return w.write(b, j.prefix, old.under(j.prefix, j.old.prefix.depth), sortEntries(w.entries, j.prefix.depth))
	})
}
