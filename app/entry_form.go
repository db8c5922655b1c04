package app

import (
	"encoding"
	"encoding/json"
	"fmt"
	"maps"
	"math/big"
	"reflect"
	"slices"
	"time"
)

// Form describes all that decides the JSON that Show gives. It is not whole if an author's code has a say, such as a MarshalJSON.
func (e Entries) Form() (form []byte, whole bool) {
	f := entryForm{whole: true, numbers: map[reflect.Type]int{}}
	for _, name := range slices.Sorted(maps.Keys(e)) {
		for _, d := range e[name] {
			f.text = fmt.Appendf(f.text, "%q", name)
			for _, t := range d.shown {
				f.add(t)
			}
		}
	}
	return f.text, f.whole
}

type entryForm struct {
	text    []byte
	whole   bool
	numbers map[reflect.Type]int // of the types so far, since one may contain itself
}

var (
	// settledTypes have encoders that no program can change.
	settledTypes = []reflect.Type{
		reflect.TypeFor[Account](), reflect.TypeFor[Amount](), reflect.TypeFor[time.Time](), reflect.TypeFor[big.Int](),
		reflect.TypeFor[json.RawMessage](),
	}
	jsonHooks = []reflect.Type{
		reflect.TypeFor[json.Marshaler](), reflect.TypeFor[encoding.TextMarshaler](), reflect.TypeFor[interface{ IsZero() bool }](),
	}
)

func (f *entryForm) add(t reflect.Type) {
	if number, seen := f.numbers[t]; seen {
		f.text = fmt.Appendf(f.text, "#%d", number)
		return
	}
	if f.numbers[t] = len(f.numbers); slices.Contains(settledTypes, t) {
		f.text = fmt.Appendf(f.text, "(%s)", t)
		return
	}
	f.whole = f.whole && !slices.ContainsFunc(jsonHooks, reflect.PointerTo(t).Implements)
	f.text = fmt.Appendf(f.text, "(%s", t.Kind())
	switch t.Kind() {
	case reflect.Struct:
		for field := range t.Fields() {
			f.text = fmt.Appendf(f.text, " %s %t %q", field.Name, field.Anonymous, field.Tag)
			f.add(field.Type)
		}
	case reflect.Map:
		f.add(t.Key())
		f.add(t.Elem())
	case reflect.Array:
		f.text = fmt.Append(f.text, t.Len())
		f.add(t.Elem())
	case reflect.Slice, reflect.Pointer:
		f.add(t.Elem())
	default:
	}
	f.text = append(f.text, ')')
}
