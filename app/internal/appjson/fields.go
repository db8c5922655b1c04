package appjson

import (
	"cmp"
	"reflect"
	"slices"
	"strings"
	"unicode"
)

// field is a member of the object that stands for a struct.
type field struct {
	name   string
	label  []byte // the name as it is written, with its colon
	folded string
	index  []int  // through embedded structs
	via    string // their Go names, each followed by a dot
	plan   *plan

	tagged, quoted, omitEmpty, omitZero, isKey bool
	plainInteger                               bool // it is not embedded, has no methods to write it, and no option but omitempty
	newer                                      bool // it is tagged `legacy:"-"`, and the Legacy mode does not know it
}

// fieldsOf lists a struct's fields in the order of their declaration, with those of embedded structs. Of fields with
// one name, the least deeply embedded counts, and then the one whose tag gives the name. A tie hides them all.
func fieldsOf(t reflect.Type) []field {
	all := collect(t, field{}, nil)
	rank := func(f field) int {
		if f.tagged {
			return 2 * len(f.index)
		}
		return 2*len(f.index) + 1
	}
	var fields []field
	for _, f := range all {
		if !slices.ContainsFunc(all, func(rival field) bool {
			return rival.name == f.name && rank(rival) <= rank(f) && !sameField(t, f, rival)
		}) && !slices.ContainsFunc(fields, func(kept field) bool { return kept.name == f.name }) {
			fields = append(fields, f)
		}
	}
	return fields
}

// Member is a field of a struct as JSON has it.
type Member struct {
	Name            string
	Index           []int // through embedded structs
	Quoted, Omitted bool
}

// MembersOf lists those of a struct.
func MembersOf(t reflect.Type) (members []Member) {
	for _, f := range fieldsOf(t) {
		members = append(members, Member{f.name, f.index, f.quoted, f.omitEmpty || f.omitZero})
	}
	return members
}

// sameField reports whether two fields of t count as one. Besides a field and itself, those do that lie in a struct
// which one type embeds, even if that type is reached in two ways. The first way is then used.
func sameField(t reflect.Type, a, b field) bool {
	n := len(a.index) - 2
	if n < 1 || len(b.index) != len(a.index) {
		return slices.Equal(a.index, b.index)
	}
	return slices.Equal(a.index[n:], b.index[n:]) &&
		pointee(t.FieldByIndex(a.index[:n]).Type) == pointee(t.FieldByIndex(b.index[:n]).Type)
}

// collect lists the fields of a struct that is embedded at outer, within the given types.
func collect(t reflect.Type, outer field, within []reflect.Type) (all []field) {
	if slices.Contains(within, t) {
		return nil
	}
	for declared := range t.Fields() {
		tag, target := declared.Tag.Get("json"), pointee(declared.Type)
		embedsStruct := declared.Anonymous && target.Kind() == reflect.Struct
		if tag == "-" || (!declared.IsExported() && !embedsStruct) {
			continue
		}
		options := strings.Split(tag, ",")
		name, options := options[0], options[1:]
		if strings.ContainsFunc(name, barredFromTags) {
			name = ""
		}
		f := field{index: slices.Concat(outer.index, declared.Index), via: outer.via, tagged: name != ""}
		if embedsStruct && !f.tagged {
			f.via += declared.Name + "."
			all = append(all, collect(target, f, append(within, t))...)
			continue
		}
		f.name = cmp.Or(name, declared.Name)
		f.label, f.folded = append(appendString(nil, f.name), ':'), string(fold([]byte(f.name)))
		f.omitEmpty, f.omitZero = slices.Contains(options, "omitempty"), slices.Contains(options, "omitzero")
		f.isKey = declared.Tag.Get("key") == "bytewise"
		f.newer = declared.Tag.Get("legacy") == "-"
		f.quoted = slices.Contains(options, "string") &&
			(isPlainKey(target.Kind()) || isFloat(target.Kind()) || target.Kind() == reflect.Bool)
		all = append(all, f)
	}
	return all
}

// pointee returns T for *T, and any other type as it is.
func pointee(t reflect.Type) reflect.Type {
	if t.Kind() == reflect.Pointer && t.Name() == "" {
		return t.Elem()
	}
	return t
}

// barredFromTags reports whether a character makes a tag's name void.
func barredFromTags(r rune) bool {
	if r >= ' ' && r <= '~' {
		return strings.ContainsRune("\"'`\\", r)
	}
	return !assigned(r) || (!unicode.IsLetter(r) && !unicode.IsDigit(r))
}

// named returns the field with exactly this name, or nil.
func (p *plan) named(name []byte) *field {
	for i := range p.fields {
		if p.fields[i].name == string(name) {
			return &p.fields[i]
		}
	}
	return nil
}

// namedInAnyCase returns the first field whose name differs from this one only in case, or nil.
func (p *plan) namedInAnyCase(name []byte) *field {
	folded := fold(name)
	for i := range p.fields {
		if p.fields[i].folded == string(folded) {
			return &p.fields[i]
		}
	}
	return nil
}
