package state

import (
	"errors"
	"math"
	"sort"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
)

// ErrPages says that a file of pages is damaged, or that the disk did not give it.
var ErrPages = errors.New("the state's pages cannot be read")

// Files are the subtrees of a whole state, by ascending path. The value never changes, and any goroutines may use it.
type Files struct{ list []*file }

type labels []label

// Code implements codec.Value.
func (l *labels) Code(c *codec.Coder) {
	c.Version(1)
	codec.List(c, (*[]label)(l), math.MaxInt32)
}

// Encode returns what Folder.Open takes.
func (fs *Files) Encode() []byte {
	list := make(labels, len(fs.list))
	for i, f := range fs.list {
		list[i] = f.label
	}
	return codec.Encode(&list)
}

var errCoverage = errors.New("the files of pages do not cover each path once")

func decodeLabels(data []byte) (list labels, err error) {
	if err := codec.Decode(data, &list); err != nil {
		return nil, err
	}
	next, more := prefix{}, true
	for _, l := range list {
		if !more || l.prefix.first != next.first || l.prefix.depth < next.depth || l.prefix.depth > maxDepth {
			return nil, errCoverage
		}
		next, more = l.prefix.next()
	}
	if more {
		return nil, errCoverage
	}
	return list, nil
}

// Len is the number of files.
func (fs *Files) Len() int { return len(fs.list) }

// IndexOf says which file is for a key.
func (fs *Files) IndexOf(key []byte) int {
	p := pathOf(key)
	return fs.find(&p)
}

// IndexesOf is IndexOf for each of many changes.
func (fs *Files) IndexesOf(changes Changes) []int {
	entries := appendEntriesOf(make([]entry, 0, changes.count()), changes)
	indexes := make([]int, len(entries))
	for i := range entries {
		indexes[i] = fs.find(&entries[i].path)
	}
	return indexes
}

// IndexIn says where another list has one of these files, or returns false. The other may be nil.
func (fs *Files) IndexIn(other *Files, index int) (int, bool) {
	if other == nil {
		return 0, false
	}
	at := other.find(&fs.list[index].prefix.first)
	return at, other.list[at] == fs.list[index]
}

func (fs *Files) find(p *path) int {
	return sort.Search(len(fs.list), func(i int) bool { return fs.list[i].prefix.first.compare(p) > 0 }) - 1
}

// under returns the files that may have paths with a prefix.
func (fs *Files) under(p prefix) []*file {
	list := fs.list[fs.find(&p.first):]
	return list[:sort.Search(len(list), func(i int) bool { return i > 0 && !p.has(&list[i].prefix.first) })]
}

func sizeOfFiles(list []*file) (size Size) {
	for _, f := range list {
		size = size.plus(f.size)
	}
	return size
}

// Spans cuts all pages into spans of about a length. total bounds their keys and values as Changes. It does not block.
func (fs *Files) Spans(bytes int) (spans []Span, total uint64) {
	for _, f := range fs.list {
		pages := int(f.pages)
		for from := 0; from < pages; {
			end := f.page(from).offset + bytes
			to := sort.Search(pages, func(i int) bool { return f.page(i).offset >= end })
			spans, from = append(spans, Span{f, from, to}), to
		}
		total += uint64(f.packedBytes)
	}
	return spans, total
}

// each visits the keys that may have a prefix, and perhaps others.
func (fs *Files) each(p prefix, visit func(key, value []byte)) error {
	for _, f := range fs.under(p) {
		if err := f.span(p).Each(visit); err != nil {
			return err
		}
	}
	return nil
}

// appendNode is that of a reader, for any subtree whose parent is a fork.
func (fs *Files) appendNode(n node, r *reader, p prefix) (_ node, err error) {
	if f := fs.list[fs.find(&p.first)]; f.prefix.depth <= p.depth {
		return r.appendNode(n, f, p)
	}
	list := fs.under(p)
	if sizeOfFiles(list).Keys <= bucketLeaves {
		for i := 0; i < len(list) && err == nil; i++ {
			n, err = r.appendNode(n, list[i], list[i].prefix)
		}
		return n, err
	}
	for digit := 0; digit < fanOut && err == nil; digit++ {
		var hash sig.Hash
		hash, err = fs.hash(r, p.child(digit))
		n = append(n, hash[:]...)
	}
	return n, err
}

// hash is that of a subtree that consists of whole files.
func (fs *Files) hash(r *reader, p prefix) (sig.Hash, error) {
	if f := fs.list[fs.find(&p.first)]; f.prefix == p {
		return f.hash, nil
	}
	n, err := fs.appendNode(nil, r, p)
	if len(n) == 0 {
		return sig.Hash{}, err
	}
	return n.hash(), err
}
