// Package appjson reads and writes the JSON of applications: arguments, messages, results and events.
//
// What it reads, writes and refuses is hashed into a chain's roots, so it cannot be left to encoding/json, which
// changes with the toolchain. It maps Go types to JSON as that package did in Go 1.26. Any change to its results or
// to the texts of its errors needs a new version of the rules.
package appjson

import (
	"encoding"
	"encoding/json"
	"reflect"
	"sync"
)

// form is how a type reads or writes itself, if it does.
type form uint8

const (
	byKind form = iota
	asText
	asJSON
)

// plan is what is worked out once for a type.
type plan struct {
	typ    reflect.Type
	kind   reflect.Kind
	size   int  // as sizeOf counts it
	number bool // it is json.Number

	reads             form // by the methods of its address, or of itself if it is a pointer
	writes, addrWrite form // by the methods of itself, and of its address

	elem   *plan // of a pointer, an array, a slice or a map
	key    *plan // of a pointer to a map's key
	fields []field
}

var plans sync.Map // from reflect.Type to *plan

func planOf(t reflect.Type) *plan {
	known, ok := plans.Load(t)
	if !ok {
		known, _ = plans.LoadOrStore(t, newPlan(t, map[reflect.Type]*plan{}))
	}
	return known.(*plan)
}

// newPlan notes its plans in begun, so that a type can contain itself.
func newPlan(t reflect.Type, begun map[reflect.Type]*plan) *plan {
	if p := begun[t]; p != nil {
		return p
	}
	p := &plan{
		typ: t, kind: t.Kind(), size: sizeOf(t), reads: readsOf(t), number: t == reflect.TypeFor[json.Number](),
		writes:    formOf[json.Marshaler, encoding.TextMarshaler](t),
		addrWrite: formOf[json.Marshaler, encoding.TextMarshaler](reflect.PointerTo(t)),
	}
	begun[t] = p
	switch p.kind {
	case reflect.Map:
		p.key, p.elem = newPlan(reflect.PointerTo(t.Key()), begun), newPlan(t.Elem(), begun)
	case reflect.Pointer, reflect.Array, reflect.Slice:
		p.elem = newPlan(t.Elem(), begun)
	case reflect.Struct:
		p.fields = fieldsOf(t)
		for i := range p.fields {
			f := &p.fields[i]
			f.plan = newPlan(t.FieldByIndex(f.index).Type, begun)
			f.plainInteger = (isInt(f.plan.kind) || isUint(f.plan.kind)) && len(f.index) == 1 && f.plan.addrWrite == byKind && !f.quoted && !f.omitZero
		}
	}
	return p
}

func readsOf(t reflect.Type) form {
	switch {
	case t.Kind() == reflect.Pointer:
		return formOf[json.Unmarshaler, encoding.TextUnmarshaler](t)
	case t.Name() != "":
		return formOf[json.Unmarshaler, encoding.TextUnmarshaler](reflect.PointerTo(t))
	}
	return byKind
}

func formOf[JSON, Text any](t reflect.Type) form {
	switch {
	case t.Implements(reflect.TypeFor[JSON]()):
		return asJSON
	case t.Implements(reflect.TypeFor[Text]()):
		return asText
	}
	return byKind
}

func isInt(k reflect.Kind) bool   { return k >= reflect.Int && k <= reflect.Int64 }
func isUint(k reflect.Kind) bool  { return k >= reflect.Uint && k <= reflect.Uintptr }
func isFloat(k reflect.Kind) bool { return k == reflect.Float32 || k == reflect.Float64 }

// isPlainKey reports whether a kind can be a map's key without methods of its own.
func isPlainKey(k reflect.Kind) bool { return k == reflect.String || isInt(k) || isUint(k) }
