package app

import (
	"encoding/binary"
	"fmt"
	"reflect"
	"strings"

	"harborline.example/harborline/internal/codec"
)

// keyspace makes the keys of one table: its name, a slash, and the encoding of a K.
type keyspace[K any] struct {
	prefix string
	code   coder
}

func newKeyspace[K any](name string) keyspace[K] {
	if strings.Contains(checkName(name), "/") {
		panic(fmt.Sprintf("app: the name %q must not contain a slash", name))
	}
	return keyspace[K]{prefix: name + "/", code: coderOf(reflect.TypeFor[K](), nil)}
}

// Key is where an entry is stored.
func (s keyspace[K]) Key(key K) string {
	var room [MaxKeyBytes / 2]byte
	switch plain := any(key).(type) { // the commonest keys, without reflection
	case Account:
		return s.prefix + string(plain[:])
	case None:
		return s.prefix
	case ChainID:
		return string(binary.AppendUvarint(append(room[:0], s.prefix...), uint64(plain)))
	case uint32:
		return string(binary.AppendUvarint(append(room[:0], s.prefix...), uint64(plain)))
	case uint64:
		return string(binary.AppendUvarint(append(room[:0], s.prefix...), plain))
	}
	return string(codec.Append(append(make([]byte, 0, 64), s.prefix...), bound[K]{s.code, new(key)}))
}

// Counters is a named family of counters, such as balances by account. K is as for a Table.
type Counters[K any] struct{ keyspace[K] }

// NewCounters declares counters. No other counters or table of the application may have the name.
func NewCounters[K any](name string) Counters[K] { return Counters[K]{newKeyspace[K](name)} }

// Get is View.Count.
func (c Counters[K]) Get(r Reader, key K) uint64 { return r.view().Count(c.Key(key)) }

// Add is Context.Add.
func (c Counters[K]) Add(ctx *Context, key K, amount uint64) error {
	return ctx.Add(c.Key(key), amount)
}

// Take is Context.Take.
func (c Counters[K]) Take(ctx *Context, key K, amount uint64) error {
	return ctx.Take(c.Key(key), amount)
}

// Table is a named map in the state, with one key for each entry. K and V are built of booleans, integers,
// strings, arrays, slices and structs with exported fields. They are stored compactly, by position and without
// field names. Use None as K for a single value.
type Table[K, V any] struct {
	keyspace[K]
	value coder
}

// tableFormat starts each value, which also keeps it from being empty.
const tableFormat = 1

// NewTable declares a table. No other table or counters of the application may have the name. It panics if K or
// V cannot be stored.
func NewTable[K, V any](name string) Table[K, V] {
	code := coderOf(reflect.TypeFor[V](), nil)
	return Table[K, V]{newKeyspace[K](name), func(c *codec.Coder, v reflect.Value) {
		c.Version(tableFormat)
		code(c, v)
	}}
}

// NewConstants declares a table that only genesis may write. Legs read it without holding anything, which a
// contended chain allows even for bundles whose chains it holds no keys for.
func NewConstants[K, V any](name string) Table[K, V] { return NewTable[K, V](ConstantPrefix + name) }

// Get returns a copy of an entry, or the zero value and false.
func (t Table[K, V]) Get(r Reader, key K) (V, bool) {
	data, value := r.view().get(t.Key(key)), new(V)
	if data != nil && codec.Decode(data, bound[V]{t.value, value}) != nil {
		r.view().stop(ErrWrongType)
	}
	return *value, data != nil
}

// Set stores an entry.
func (t Table[K, V]) Set(ctx *Context, key K, value V) {
	ctx.set(t.Key(key), codec.Append(make([]byte, 0, 32), bound[V]{t.value, &value}))
}

// Delete removes an entry.
func (t Table[K, V]) Delete(ctx *Context, key K) { ctx.Delete(t.Key(key)) }
