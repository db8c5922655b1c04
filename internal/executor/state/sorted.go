package state

import (
	"errors"
	"slices"
	"sort"

	"harborline.example/harborline/internal/base/parallel"
)

// sortedKeys become files as they come.
type sortedKeys struct {
	begun   bool
	at      prefix  // the subtree that has the next key
	pending []entry // its keys so far
	size    Size    // of those
	coming  []entry // for reuse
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
	if l.folder == nil {
		for key, value := range keys.All() {
			l.setUnder(key, value)
		}
		return
	}
	s := &l.sorted
	s.coming = appendEntriesOf(s.coming[:0], keys)
	for _, e := range s.coming {
		if l.err == nil && (e.deletes() || (s.begun && s.pending[len(s.pending)-1].path.compare(&e.path) >= 0)) {
			l.err = errUnsorted
		}
		if l.err != nil {
			return
		}
		s.begun, s.pending = true, append(s.pending, e)
		s.size.count(1, e.key, e.value)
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

// appendEntriesOf hashes many keys in parallel.
func appendEntriesOf(list []entry, keys Changes) []entry {
	const pieceKeys = 4096
	for key, value := range keys.All() {
		list = append(list, entry{key: key, value: value})
	}
	pieces := slices.Collect(slices.Chunk(list, pieceKeys))
	parallel.For(len(pieces), func(piece int) {
		for i := range pieces[piece] {
			e := &pieces[piece][i]
			e.path = pathOf(e.key)
		}
	})
	return list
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
