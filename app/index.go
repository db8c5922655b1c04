package app

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"
	"sort"
)

// index is a B+ tree of encoded keys, each of whose nodes is a value in the state. Results depend on its bytes, so they must never
// change:
//
//	| 1 for a leaf, or 2 | for each item: its key's length, the key, and unless it is a leaf's the number of its child |
//
// A node is split when it has over nodeItems, and removed when it has none. So an index takes no room once it is empty.
type index struct {
	nodes keyspace[uint64]
	order order
}

const (
	nodeItems = 32
	// The place after the root's counts the numbers that have been given to other nodes.
	rootNode, nodeCount = 0, 1

	leafFormat, forkFormat = 1, 2
)

// indexItem is a key, or in a fork a child whose keys are at least that. A fork's first child can have lower ones too.
type indexItem struct {
	key   []byte
	child uint64
}

type indexNode struct {
	number uint64
	leaf   bool
	items  []indexItem
}

func newIndex(name string, keys order) index {
	x := index{newKeyspace[uint64](name), keys}
	x.nodes.declare(name, "index")
	return x
}

func (x *index) compare(a, b []byte) int {
	sign, _ := x.order(a, b)
	return sign
}

func (x *index) load(v *View, number uint64) *indexNode {
	data := v.get(x.nodes.keyIn(v, number))
	n := &indexNode{number: number, leaf: len(data) == 0 || data[0] == leafFormat, items: make([]indexItem, 0, nodeItems+1)}
	next := func() uint64 {
		value, size := binary.Uvarint(data)
		if size <= 0 {
			v.stop(ErrWrongType)
		}
		data = data[size:]
		return value
	}
	for data = data[min(len(data), 1):]; len(data) > 0; {
		length := next()
		if length > uint64(len(data)) {
			v.stop(ErrWrongType)
		}
		item := indexItem{key: data[:length]}
		if data = data[length:]; !n.leaf {
			item.child = next()
		}
		n.items = append(n.items, item)
	}
	return n
}

func (x *index) store(ctx *Context, n *indexNode) {
	at, m := x.nodes.keyIn(&ctx.View, n.number), ctx.memory
	if len(n.items) == 0 {
		ctx.set(at, nil)
		return
	}
	if m.buf = append(m.buf[:0], forkFormat); n.leaf {
		m.buf[0] = leafFormat
	}
	for _, item := range n.items {
		if m.buf = append(binary.AppendUvarint(m.buf, uint64(len(item.key))), item.key...); !n.leaf {
			m.buf = binary.AppendUvarint(m.buf, item.child)
		}
	}
	ctx.set(at, bytes.Clone(m.buf))
}

// storeNew gives items a node of their own, and returns that as a child.
func (x *index) storeNew(ctx *Context, leaf bool, items []indexItem) indexItem {
	at := x.nodes.keyIn(&ctx.View, nodeCount)
	count := ctx.count(at) + 1
	ctx.set(at, EncodeCounter(count))
	x.store(ctx, &indexNode{nodeCount + count, leaf, items})
	return indexItem{items[0].key, nodeCount + count}
}

// find returns a fork's child for a key, or the number of a leaf's keys that are lower.
func (x *index) find(n *indexNode, key []byte) int {
	if n.leaf {
		return sort.Search(len(n.items), func(i int) bool { return x.compare(n.items[i].key, key) >= 0 })
	}
	return sort.Search(len(n.items)-1, func(i int) bool { return x.compare(n.items[i+1].key, key) > 0 })
}

// add is for a key that the index lacks.
func (x *index) add(ctx *Context, key []byte) { x.addUnder(ctx, rootNode, key) }

// addUnder returns the node's new neighbour, if it was split.
func (x *index) addUnder(ctx *Context, number uint64, key []byte) (neighbour indexItem, split bool) {
	n := x.load(&ctx.View, number)
	at, added := x.find(n, key), indexItem{key: key}
	if !n.leaf {
		if added, split = x.addUnder(ctx, n.items[at].child, key); !split {
			return indexItem{}, false
		}
		at++
	}
	n.items = slices.Insert(n.items, at, added)
	if split = len(n.items) > nodeItems; split {
		neighbour, n.items = x.storeNew(ctx, n.leaf, n.items[nodeItems/2:]), n.items[:nodeItems/2]
		if number == rootNode {
			n.items = []indexItem{x.storeNew(ctx, n.leaf, n.items), neighbour}
			n.leaf = false
		}
	}
	x.store(ctx, n)
	return neighbour, split
}

// remove is for a key that the index has.
func (x *index) remove(ctx *Context, key []byte) {
	if emptied, leaf := x.removeUnder(ctx, rootNode, key); emptied && !leaf {
		ctx.set(x.nodes.keyIn(&ctx.View, nodeCount), nil)
	}
}

func (x *index) removeUnder(ctx *Context, number uint64, key []byte) (emptied, leaf bool) {
	n := x.load(&ctx.View, number)
	at := x.find(n, key)
	if !n.leaf {
		if emptied, _ = x.removeUnder(ctx, n.items[at].child, key); !emptied {
			return false, false
		}
	}
	n.items = slices.Delete(n.items, at, at+1)
	x.store(ctx, n)
	return len(n.items) == 0, n.leaf
}

// bound is one end of a scan.
type bound struct {
	key      []byte
	included bool
}

// scanner goes up the keys if its direction is 1, and down if that is -1.
type scanner struct {
	*index
	view      *View
	direction int
	starts    []bound
}

// beyond reports whether a key lies past all the bounds in a direction.
func (x *index) beyond(key []byte, bounds []bound, direction int) bool {
	return !slices.ContainsFunc(bounds, func(b bound) bool {
		sign := direction * x.compare(key, b.key)
		return sign < 0 || (sign == 0 && !b.included)
	})
}

// scan finds each leaf from the root, so the index may change between any two keys.
func (x *index) scan(v *View, starts, ends []bound, descending bool) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		s := scanner{x, v, 1, starts}
		if descending {
			s.direction = -1
		}
		for items := s.first(rootNode); len(items) > 0; items = s.first(rootNode) {
			for _, item := range items {
				if !x.beyond(item.key, ends, -s.direction) || !yield(item.key) {
					return
				}
			}
			s.starts = []bound{{key: items[len(items)-1].key}}
		}
	}
}

// first returns the keys past the starts, from the first leaf under a node that has any.
func (s *scanner) first(number uint64) []indexItem {
	n := s.load(s.view, number)
	from, until := 0, len(n.items)
	for _, start := range s.starts {
		if at := s.find(n, start.key); s.direction > 0 {
			from = max(from, at)
		} else {
			until = min(until, at+1)
		}
	}
	items := n.items[from:until]
	if s.direction < 0 {
		slices.Reverse(items)
	}
	if n.leaf {
		return slices.DeleteFunc(items, func(item indexItem) bool { return !s.beyond(item.key, s.starts, s.direction) })
	}
	for _, item := range items {
		if found := s.first(item.child); len(found) > 0 {
			return found
		}
	}
	return nil
}
