package app

import (
	"bytes"
	"crypto/sha256"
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
func NewCounters[K any](name string) Counters[K] {
	c := Counters[K]{newKeyspace[K](name)}
	noteLayout(name, "counters by "+fieldsOf(reflect.TypeFor[K]()))
	return c
}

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
// strings, arrays, slices and structs with exported fields. Use None as K for a single value.
//
// They are stored compactly, by position, so the order, types and names of their fields must never change. An
// executor refuses a program in which they have. To rename a field, tag it `stored:"OldName"`.
type Table[K, V any] struct {
	keyspace[K]
	value  coder
	header []byte
}

// A stored value starts with its format, which also keeps it from being empty. Then come the first bytes of the hash
// of its table's layout, so that it is never read as another type.
const (
	tableFormat     = 2
	layoutHashBytes = 4
)

// legacyHeader starts the values that were stored under the legacy rules.
var legacyHeader = []byte{1}

// NewTable declares a table. No other table or counters of the application may have the name. It panics if K or
// V cannot be stored.
func NewTable[K, V any](name string) Table[K, V] {
	t := Table[K, V]{keyspace: newKeyspace[K](name), value: coderOf(reflect.TypeFor[V](), nil)}
	fields := "entries " + fieldsOf(reflect.TypeFor[V]()) + " by " + fieldsOf(reflect.TypeFor[K]())
	hash := sha256.Sum256([]byte(fields))
	t.header = append([]byte{tableFormat}, hash[:layoutHashBytes]...)
	noteLayout(name, fields)
	return t
}

// NewConstants declares a table that only genesis may write. Legs read it without holding anything, which a
// contended chain allows even for bundles whose chains it holds no keys for.
func NewConstants[K, V any](name string) Table[K, V] { return NewTable[K, V](ConstantPrefix + name) }

// Get returns a copy of an entry, or the zero value and false.
func (t Table[K, V]) Get(r Reader, key K) (V, bool) {
	view, value := r.view(), new(V)
	data := view.get(t.Key(key))
	if data == nil {
		return *value, false
	}
	body, ok := bytes.CutPrefix(data, legacyHeader)
	if !ok && !view.Legacy() {
		body, ok = bytes.CutPrefix(data, t.header)
	}
	if !ok || codec.Decode(body, bound[V]{t.value, value}) != nil {
		view.stop(ErrWrongType)
	}
	return *value, true
}

// Set stores an entry.
func (t Table[K, V]) Set(ctx *Context, key K, value V) {
	header := t.header
	if ctx.Legacy() {
		header = legacyHeader
	}
	ctx.set(t.Key(key), codec.Append(append(make([]byte, 0, 32), header...), bound[V]{t.value, &value}))
}

// Delete removes an entry.
func (t Table[K, V]) Delete(ctx *Context, key K) { ctx.Delete(t.Key(key)) }
