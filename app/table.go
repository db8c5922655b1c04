package app

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"reflect"
	"strings"

	"harborline.example/harborline/internal/protocol/quirk"
)

// keyspace makes the keys of one table: its name, a slash, and the encoding of a K.
type keyspace[K any] struct {
	prefix string
	code   typeCoder[K]
	name   *declaration
}

func newKeyspace[K any](name string) keyspace[K] {
	if strings.Contains(checkName(name), "/") {
		panic(fmt.Sprintf("app: the name %q must not contain a slash", name))
	}
	return keyspace[K]{prefix: name + "/", code: newTypeCoder[K]()}
}

// declare gives the keyspace its layout. kind is that of its values.
func (s *keyspace[K]) declare(name, kind string) (fields string) {
	fields, code := kind+" by "+fieldsOf(reflect.TypeFor[K]()), s.code
	s.name = declareName(name, fields, func(key []byte) bool {
		_, err := code.decode(key)
		return err == nil
	})
	return fields
}

// Key is where an entry is stored.
func (s keyspace[K]) Key(key K) string { return string(s.appendKey(nil, key)) }

// keyIn is Key in a run's memory.
func (s keyspace[K]) keyIn(v *View, key K) string {
	m := v.memory
	m.buf = s.appendKey(m.buf[:0], key)
	s.name.guard(v, m.buf[len(s.prefix):])
	return m.keys.Of(m.buf)
}

func (s keyspace[K]) appendKey(buf []byte, key K) []byte {
	buf = append(buf, s.prefix...)
	switch plain := any(key).(type) { // the commonest keys, without reflection
	case Account:
		return append(buf, plain[:]...)
	case None:
		return buf
	case ChainID:
		return binary.AppendUvarint(buf, uint64(plain))
	case uint32:
		return binary.AppendUvarint(buf, uint64(plain))
	case uint64:
		return binary.AppendUvarint(buf, plain)
	}
	return s.code.append(buf, key)
}

// Counters is a named family of counters, such as balances by account. K is as for a Table.
type Counters[K any] struct{ keyspace[K] }

// NewCounters declares counters. No other counters or table of the application may have the name.
func NewCounters[K any](name string) Counters[K] {
	c := Counters[K]{newKeyspace[K](name)}
	c.declare(name, "counters")
	c.showWith(reflect.TypeFor[uint64](), showCounter)
	return c
}

// Public marks counters that one of Harborline's own applications exports, so that others may use their keys raw too.
// It is for the declaration of a package's variable.
func (c Counters[K]) Public() Counters[K] {
	if c.name != nil {
		c.name.public = true
	}
	return c
}

// Get is View.Count.
func (c Counters[K]) Get(r Reader, key K) uint64 {
	view := r.view()
	return view.count(c.keyIn(view, key))
}

// Add is Context.Add.
func (c Counters[K]) Add(ctx *Context, key K, amount uint64) error {
	return ctx.change(c.keyIn(&ctx.View, key), amount, 1, ErrOverflow)
}

// Take is Context.Take.
func (c Counters[K]) Take(ctx *Context, key K, amount uint64) error {
	return ctx.change(c.keyIn(&ctx.View, key), amount, -1, ErrInsufficient)
}

// Table is a named map in the state, with one key for each entry. K and V are built of booleans, integers,
// strings, arrays, slices and structs with exported fields. Use None as K for a single value.
//
// They are stored compactly, by position, so the order, types and names of their fields must never change. An
// executor refuses a program in which they have. To rename a field, tag it `stored:"OldName"`.
type Table[K, V any] struct {
	keyspace[K]
	value  typeCoder[V]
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
func NewTable[K, V any](name string) Table[K, V] { return newTable[K, V](name, "entries ") }

func newTable[K, V any](name, kind string) Table[K, V] {
	t := Table[K, V]{keyspace: newKeyspace[K](name), value: newTypeCoder[V]()}
	fields := t.declare(name, kind+fieldsOf(reflect.TypeFor[V]()))
	hash := sha256.Sum256([]byte(fields))
	t.header = append([]byte{tableFormat}, hash[:layoutHashBytes]...)
	t.showWith(reflect.TypeFor[V](), t.showValue)
	return t
}

// NewConstants declares a table that only genesis and migrations may write. Legs read it without holding anything,
// which a contended chain allows even for bundles whose chains it holds no keys for.
func NewConstants[K, V any](name string) Table[K, V] { return NewTable[K, V](ConstantPrefix + name) }

// Get returns a copy of an entry, or the zero value and false.
func (t Table[K, V]) Get(r Reader, key K) (V, bool) {
	view := r.view()
	data := view.get(t.keyIn(view, key))
	if data == nil {
		var zero V
		return zero, false
	}
	value, ok := t.decode(view, data)
	if !ok {
		view.stop(ErrWrongType)
	}
	return value, true
}

// decode reports whether a stored value is one of this table's.
func (t Table[K, V]) decode(view *View, data []byte) (V, bool) {
	body, ok := bytes.CutPrefix(data, legacyHeader)
	if !ok && !quirk.Of(view).UntypedValues {
		body, ok = bytes.CutPrefix(data, t.header)
	}
	value, err := t.value.decode(body)
	return value, ok && err == nil
}

// Set stores an entry.
func (t Table[K, V]) Set(ctx *Context, key K, value V) {
	header := t.header
	if quirk.Of(ctx).UntypedValues {
		header = legacyHeader
	}
	at, m := t.keyIn(&ctx.View, key), ctx.memory
	m.buf = t.value.append(append(m.buf[:0], header...), value)
	ctx.set(at, m.values.Clone(m.buf))
}

// Delete removes an entry.
func (t Table[K, V]) Delete(ctx *Context, key K) { ctx.set(t.keyIn(&ctx.View, key), nil) }
