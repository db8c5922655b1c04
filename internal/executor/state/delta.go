package state

import (
	"iter"

	"harborline.example/harborline/internal/base/parallel"
)

// delta is how keys differ from what files have. The nil one is empty.
type delta struct {
	values *Table
	gone   *Table // the keys that were deleted, each with the value present
}

var present = []byte{1}

func newDelta() *delta { return &delta{NewTable(), NewTable()} }

// get returns false if the key has not changed. The bytes are as those of Table.Get.
func (d *delta) get(key []byte) (value []byte, changed bool) {
	if d == nil {
		return nil, false
	}
	value = d.values.Get(key)
	return value, value != nil || (d.gone.Len() > 0 && d.gone.Get(key) != nil)
}

func (d *delta) set(key, value []byte) {
	if d.values.Set(key, value); len(value) == 0 {
		d.gone.Set(key, present)
	} else if d.gone.Len() > 0 {
		d.gone.Set(key, nil)
	}
}

func (d *delta) size() Size {
	if d == nil {
		return Size{}
	}
	return d.values.size().plus(d.gone.size())
}

// memory is what the changes take, in a State and in its Tree.
func (d *delta) memory() int {
	size := d.size()
	return size.Bytes + changedKeyBytes*size.Keys
}

// all yields no value for a key that was deleted.
func (d *delta) all() iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		if d == nil {
			return
		}
		for key := range d.gone.All() {
			if !yield(key, nil) {
				return
			}
		}
		d.values.All()(yield)
	}
}

// group is the changes with one prefix. It is valid while the delta does not change.
type group struct {
	prefix       prefix
	of           *delta
	values, gone [1 << shardBits][]ref
}

// groups has one for each subtree so many levels below a prefix.
func (d *delta) groups(p prefix, levels int) []group {
	prefixes := make([]prefix, 1<<(2*levels))
	for i := range prefixes {
		prefixes[i] = p.descendant(levels, i)
	}
	return d.groupsOf(prefixes, func(at *path) (index int) {
		for level := range levels {
			index = fanOut*index + at.digit(p.depth+level)
		}
		return index
	})
}

// groupsOf takes the prefixes, and which of them a path has. It needs four bytes a key.
func (d *delta) groupsOf(prefixes []prefix, indexOf func(*path) int) []group {
	groups := make([]group, len(prefixes))
	for i := range groups {
		groups[i].prefix, groups[i].of = prefixes[i], d
	}
	deal := func(t *Table, shard int, list func(*group) *[]ref) {
		at := new(path)
		for _, c := range t.shards[shard].cells {
			if c.ref == 0 {
				continue
			}
			index := 0
			if len(groups) > 1 {
				*at = pathOf(t.records.at(c.ref).key())
				index = indexOf(at)
			}
			refs := list(&groups[index])
			*refs = append(*refs, c.ref)
		}
	}
	parallel.For(1<<shardBits, func(shard int) {
		deal(d.values, shard, func(g *group) *[]ref { return &g.values[shard] })
		deal(d.gone, shard, func(g *group) *[]ref { return &g.gone[shard] })
	})
	return groups
}

func (g *group) appendEntries(list []entry) []entry {
	count := 0
	for shard := range g.values {
		count += len(g.values[shard]) + len(g.gone[shard])
	}
	list = roomFor(list, count)
	for shard := range g.values {
		for _, at := range g.values[shard] {
			r := g.of.values.records.at(at)
			list = append(list, entryOf(r.key(), r.value()))
		}
		for _, at := range g.gone[shard] {
			list = append(list, entryOf(g.of.gone.records.at(at).key(), nil))
		}
	}
	return list
}
