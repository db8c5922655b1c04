package app

import (
	"encoding"
	"encoding/json"
	"maps"
	"math/big"
	"reflect"
	"slices"
	"time"

	"harborline.example/harborline/app/internal/appjson"
)

// DescribeQuery is the query, which every chain has, that returns its Description.
const DescribeQuery = "_describe"

// Description lets one tool serve every chain.
type Description struct {
	Name    string         `json:"name"`
	Version uint32         `json:"version"`
	Calls   []Method       `json:"calls"`
	Queries []Method       `json:"queries"`
	Events  []Announcement `json:"events,omitempty"`
	// Scheduled are the calls that only the chain itself makes.
	Scheduled []Method `json:"scheduled,omitempty"`
}

// Method is a call or a query.
type Method struct {
	Name   string  `json:"name"`
	Doc    string  `json:"doc"`
	Args   *Schema `json:"args"`
	Result *Schema `json:"result"`
	// Steady marks a query that SteadyQuery has declared.
	Steady bool `json:"steady,omitempty"`
	// Receives and Sends are the messages of a call, as far as its author has listed them.
	Receives []Announcement `json:"receives,omitempty"`
	Sends    []Announcement `json:"sends,omitempty"`
}

// Schema is the part of JSON Schema that describes a Go type. A field's description is its `doc` tag, and it
// is required unless it can be nil, or is tagged omitempty or omitzero. Tools hold their users to that; a chain takes
// a missing field for zero.
type Schema struct {
	Type        string             `json:"type,omitempty"`     // empty if it may be anything
	Format      string             `json:"format,omitempty"`   // "account", "chain", "base64", "bigint", or an integer's Go type
	Nullable    bool               `json:"nullable,omitempty"` // the chain writes null here for a nil pointer
	Description string             `json:"description,omitempty"`
	Properties  map[string]*Schema `json:"properties,omitempty"`
	Required    []string           `json:"required,omitempty"`
	Values      *Schema            `json:"additionalProperties,omitempty"`
	Items       *Schema            `json:"items,omitempty"`
}

// Describe lists the calls and queries in the order that they were declared. The caller must not change them.
func (a *Application) Describe() Description { return a.description }

// direction is whether a chain reads a type or writes it, which go by different methods.
type direction struct{ json, text reflect.Type }

var (
	read    = direction{reflect.TypeFor[json.Unmarshaler](), reflect.TypeFor[encoding.TextUnmarshaler]()}
	written = direction{reflect.TypeFor[json.Marshaler](), reflect.TypeFor[encoding.TextMarshaler]()}
)

// schemaOf follows the rules of encoding/json. within lists the types that enclose t.
func (d direction) schemaOf(t reflect.Type, within []reflect.Type) *Schema {
	switch pointer := reflect.PointerTo(t); {
	case t == reflect.TypeFor[Account]():
		return &Schema{Type: "string", Format: "account"}
	case t == reflect.TypeFor[Amount]():
		return &Schema{Type: "integer", Format: "uint64"}
	case t == reflect.TypeFor[ChainID]():
		return &Schema{Type: "integer", Format: "chain"}
	case t == reflect.TypeFor[time.Time]():
		return &Schema{Type: "string"}
	case t == reflect.TypeFor[big.Int]():
		return &Schema{Type: "integer", Format: "bigint"}
	case t == reflect.TypeFor[json.Number]():
		return &Schema{Type: "number"}
	case d == read && pointer.Implements(d.json) && pointer.Implements(d.text) && !writesOtherThanText(t):
		return &Schema{Type: "string"}
	case pointer.Implements(d.json), slices.Contains(within, t):
		return &Schema{}
	case pointer.Implements(d.text):
		return &Schema{Type: "string"}
	}
	within = append(within, t)
	switch zero, kind := reflect.Zero(t), t.Kind(); {
	case zero.CanInt(), zero.CanUint():
		return &Schema{Type: "integer", Format: kind.String()}
	case zero.CanFloat():
		return &Schema{Type: "number"}
	case kind == reflect.Bool:
		return &Schema{Type: "boolean"}
	case kind == reflect.String:
		return &Schema{Type: "string"}
	case kind == reflect.Pointer:
		schema := d.schemaOf(t.Elem(), within)
		schema.Nullable = d == written
		return schema
	case kind == reflect.Slice && t.Elem().Kind() == reflect.Uint8 && d.schemaOf(t.Elem(), within).Format == "uint8":
		return &Schema{Type: "string", Format: "base64"}
	case kind == reflect.Slice, kind == reflect.Array:
		return &Schema{Type: "array", Items: d.schemaOf(t.Elem(), within)}
	case kind == reflect.Map:
		return &Schema{Type: "object", Values: d.schemaOf(t.Elem(), within)}
	case kind == reflect.Struct:
		return d.objectOf(t, within)
	}
	return &Schema{}
}

// writesOtherThanText reports whether a type's own JSON for its zero value shows that it is no text, as that of a
// struct around a big.Int does.
func writesOtherThanText(t reflect.Type) (other bool) {
	defer func() { _ = recover() }() // its zero value need not be a valid one
	zero, ok := reflect.New(t).Interface().(json.Marshaler)
	if !ok {
		return false
	}
	data, err := zero.MarshalJSON()
	return err == nil && json.Unmarshal(data, new(string)) != nil
}

func (d direction) objectOf(t reflect.Type, within []reflect.Type) *Schema {
	properties, optional := map[string]*Schema{}, map[string]bool{}
	for _, member := range appjson.MembersOf(t) {
		field, canBeNil := t.FieldByIndex(member.Index), false
		for depth := range member.Index {
			kind := t.FieldByIndex(member.Index[:depth+1]).Type.Kind()
			canBeNil = canBeNil || slices.Contains([]reflect.Kind{reflect.Pointer, reflect.Slice, reflect.Map, reflect.Interface}, kind)
		}
		schema := d.schemaOf(field.Type, within)
		if schema.Description = field.Tag.Get("doc"); member.Quoted {
			schema.Type = "string"
		}
		if member.Omitted && field.Type.Kind() == reflect.Pointer {
			schema.Nullable = schema.Nullable && field.Type.Elem().Kind() == reflect.Pointer
		}
		properties[member.Name], optional[member.Name] = schema, canBeNil || member.Omitted
	}
	required := slices.DeleteFunc(slices.Sorted(maps.Keys(properties)), func(name string) bool { return optional[name] })
	return &Schema{Type: "object", Properties: properties, Required: required}
}
