package app

import (
	"bytes"
	"reflect"

	"harborline.example/harborline/app/internal/appjson"
)

// ShownEntry is an entry of a table or of counters, in the JSON that a query would give for its key and its value.
type ShownEntry struct {
	Table      string
	Key, Value []byte // the value is nil if there is no entry
}

// Entries shows what the tables that a program declares have stored. Observers use it; an application never does.
type Entries map[string][]*declaration

// EntriesOf is for a program's versions. Where two packages declare one name, that which runs comes first.
func EntriesOf(versions ...*Application) Entries {
	all := Entries{}
	for _, running := range []bool{true, false} {
		for _, d := range closeDeclarations() {
			runs := false
			for _, a := range versions {
				runs = runs || a.runs[d.pkg]
			}
			if runs == running && d.show != nil {
				all[d.Table] = append(all[d.Table], d)
			}
		}
	}
	return all
}

// Table returns the name of the table that a key may be of, or nothing.
func (e Entries) Table(key []byte) string {
	if name, _, inTable := bytes.Cut(key, []byte("/")); inTable && len(e[string(name)]) > 0 {
		return e[string(name)][0].Table
	}
	return ""
}

// Show returns the zero value for a raw key.
func (e Entries) Show(key, value []byte) ShownEntry {
	name := e.Table(key)
	for _, d := range e[name] {
		if k, v, ok := d.show(key[len(name)+1:], value); ok {
			shown := ShownEntry{Table: name, Key: showJSON(k)}
			if len(value) > 0 {
				shown.Value = showJSON(v)
			}
			return shown
		}
	}
	return ShownEntry{Table: name}
}

// showJSON returns nil if an author's own encoder fails or panics, as it may for a type that was only meant to be stored.
func showJSON(value any) (shown []byte) {
	defer func() { _ = recover() }()
	if encoded, err := appjson.Encode(value); err == nil {
		return bytes.ToValidUTF8(encoded, []byte("\uFFFD")) // a json.RawMessage may hold any bytes
	}
	return nil
}

// showWith says how the keyspace's values are decoded.
func (s *keyspace[K]) showWith(values reflect.Type, decode func(value []byte) (any, bool)) {
	declared.Lock()
	defer declared.Unlock()
	if code := s.code; s.name != nil && !declared.closed {
		s.name.shown = []reflect.Type{reflect.TypeFor[K](), values}
		s.name.show = func(key, value []byte) (k, v any, ok bool) {
			k, err := code.decode(key)
			if ok = err == nil; ok && len(value) > 0 {
				v, ok = decode(value)
			}
			return k, v, ok
		}
	}
}

func (t Table[K, V]) showValue(data []byte) (any, bool) {
	body, ok := bytes.CutPrefix(data, t.header)
	if !ok {
		body, ok = bytes.CutPrefix(data, legacyHeader)
	}
	value, err := t.value.decode(body)
	return value, ok && err == nil
}

func showCounter(data []byte) (any, bool) { return DecodeCounter(data) }
