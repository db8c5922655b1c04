package app

import (
	"iter"
	"reflect"
)

// Ordered is a table whose entries can also be visited in the order of their keys. Integers are ordered by value, and false comes before
// true. Strings, arrays, slices and structs are ordered by their first byte, item or field that differs.
//
// Reading or replacing an entry uses one key of the state, as in a Table. Adding or deleting one, and a scan, also use an index, so they
// conflict with bundles that add or delete neighbouring entries.
type Ordered[K, V any] struct {
	entries Table[K, V]
	index   index
}

// NewOrdered declares an ordered table, as NewTable does a table. It also takes the name with ".order" after it.
func NewOrdered[K, V any](name string) Ordered[K, V] {
	return Ordered[K, V]{newTable[K, V](name, "ordered entries "), newIndex(name+".order", orderOf(reflect.TypeFor[K]()))}
}

// Key is where an entry is stored.
func (t Ordered[K, V]) Key(key K) string { return t.entries.Key(key) }

// Get returns a copy of an entry, or the zero value and false.
func (t Ordered[K, V]) Get(r Reader, key K) (V, bool) { return t.entries.Get(r, key) }

// Set stores an entry.
func (t Ordered[K, V]) Set(ctx *Context, key K, value V) {
	if !t.has(ctx, key) {
		t.index.add(ctx, t.encode(key))
	}
	t.entries.Set(ctx, key, value)
}

// Delete removes an entry.
func (t Ordered[K, V]) Delete(ctx *Context, key K) {
	if t.has(ctx, key) {
		t.index.remove(ctx, t.encode(key))
		t.entries.Delete(ctx, key)
	}
}

func (t Ordered[K, V]) has(ctx *Context, key K) bool {
	return ctx.get(t.entries.keyIn(&ctx.View, key)) != nil
}
func (t Ordered[K, V]) encode(key K) []byte { return t.entries.code.append(nil, key) }

// Range picks the keys that are within all of its bounds. The zero value has every key. It can be a query's arguments.
type Range[K any] struct {
	From       *K   `json:"from,omitempty" key:"bytewise" doc:"this key and those after it"`
	After      *K   `json:"after,omitempty" key:"bytewise" doc:"the keys after this one"`
	Through    *K   `json:"through,omitempty" key:"bytewise" doc:"this key and those before it"`
	Before     *K   `json:"before,omitempty" key:"bytewise" doc:"the keys before this one"`
	Descending bool `json:"descending,omitempty" doc:"begin with the last key"`
}

// bounds gives them in the direction of the scan.
func (t Ordered[K, V]) bounds(r Range[K]) (starts, ends []bound) {
	list := func(included, excluded *K) (bounds []bound) {
		if included != nil {
			bounds = append(bounds, bound{key: t.encode(*included), included: true})
		}
		if excluded != nil {
			bounds = append(bounds, bound{key: t.encode(*excluded)})
		}
		return bounds
	}
	if r.Descending {
		return list(r.Through, r.Before), list(r.From, r.After)
	}
	return list(r.From, r.After), list(r.Through, r.Before)
}

// Scan yields the entries of a range in order. Each takes the fuel of about one Get, so leave the loop early if the range can be large.
// The loop may change the table. It does not meet an entry that it has deleted, and may miss one that it has added.
func (t Ordered[K, V]) Scan(r Reader, keys Range[K]) iter.Seq2[K, V] {
	return func(yield func(K, V) bool) {
		starts, ends := t.bounds(keys)
		for encoded := range t.index.scan(r.view(), starts, ends, keys.Descending) {
			key, err := t.entries.code.decode(encoded)
			if err != nil {
				r.view().stop(ErrWrongType)
			}
			if value, ok := t.Get(r, key); ok && !yield(key, value) {
				return
			}
		}
	}
}

// Entry is one of an ordered table's.
type Entry[K, V any] struct {
	Key   K `json:"key" key:"bytewise"`
	Value V `json:"value"`
}

// Page is the first entries of a range. It can be a query's result.
type Page[K, V any] struct {
	Entries []Entry[K, V] `json:"entries"`
	Next    *Range[K]     `json:"next,omitempty" doc:"the rest of the range, unless that is empty"`
}

// Page returns up to limit entries of a range, and at least one if it has any.
func (t Ordered[K, V]) Page(r Reader, keys Range[K], limit int) Page[K, V] {
	page := Page[K, V]{Entries: []Entry[K, V]{}}
	for key, value := range t.Scan(r, keys) {
		if len(page.Entries) < max(limit, 1) {
			page.Entries = append(page.Entries, Entry[K, V]{key, value})
			continue
		}
		if last := page.Entries[len(page.Entries)-1].Key; keys.Descending {
			keys.Through, keys.Before = nil, &last
		} else {
			keys.From, keys.After = nil, &last
		}
		page.Next = &keys
		break
	}
	return page
}

// MigrateOrdered is MigrateTable for an ordered table. Its visits too go by the keys' stored bytes, and not by the table's order.
func MigrateOrdered[K, V any](a *Application, table Ordered[K, V], visit func(ctx *Context, key K, value V) error) {
	MigrateTable(a, table.entries, visit)
}
