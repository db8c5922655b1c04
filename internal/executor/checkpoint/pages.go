package checkpoint

import (
	"math"
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/executor/state"
)

const pagesName = "pages"

// pages are the files of a state on disk. They are zero for one in memory.
type pages struct {
	files *state.Files
	// since has, for each file, the first segment that named it. The file has the changes of all earlier ones.
	since []uint64
}

func (p *pages) with(files *[]byte) codec.Value {
	return codec.Func(func(c *codec.Coder) {
		c.Bytes(files, math.MaxInt32)
		codec.Uints(c, &p.since, math.MaxInt32)
	})
}

// Pages returns the folder for the pages of a state that may keep so many bytes in memory, and that this series is to save.
func (a *Series) Pages(memory int) *state.Folder { return a.pagesFolder.Within(memory) }

// OnDisk reports whether the newest checkpoint has pages.
func (a *Series) OnDisk() bool { return a.pages.files != nil }

// PagesBatch is the Batch of that folder. It does not block.
func (a *Series) PagesBatch() uint64 { return a.pagesFolder.Batch() }

// followedBy returns the pages of the next segment.
func (p *pages) followedBy(files *state.Files, number uint64) (next pages) {
	if files == nil {
		return next
	}
	next = pages{files, slices.Repeat([]uint64{number}, files.Len())}
	for i := range next.since {
		if at, old := files.IndexIn(p.files, i); old {
			next.since[i] = p.since[at]
		}
	}
	return next
}

// appendLacking appends those of a segment's changes that the files may not have.
func (p *pages) appendLacking(list, changes state.Changes, number uint64) state.Changes {
	if p.files == nil || slices.Max(p.since) <= number {
		return append(list, changes...)
	}
	list = slices.Grow(list, len(changes))
	indexes := p.files.IndexesOf(changes)
	for key, value := range changes.All() {
		if p.since[indexes[0]] <= number {
			list = list.Add(key, value)
		}
		indexes = indexes[1:]
	}
	return list
}

func (w *writer) pages(p *pages) {
	if p.files != nil {
		w.put(kindPages, codec.Encode(p.with(new(p.files.Encode()))))
	}
}

func (r *reader) pages(f *file, in *state.Folder) (p pages, err error) {
	if f.counts[kindPages] == 0 {
		return p, nil
	}
	var files []byte
	data, err := r.get(f, kindPages, 0)
	if err == nil {
		err = codec.Decode(data, p.with(&files))
	}
	if err == nil {
		p.files, err = in.Open(files)
	}
	if err == nil && p.files.Len() != len(p.since) {
		err = r.damaged()
	}
	return p, err
}

func readSpan(s *state.Span) ([]byte, error) {
	part := append(make(state.Changes, 0, partBytes), byte(kindPages))
	err := s.Each(func(key, value []byte) { part = part.Add(key, value) })
	return part, err
}
