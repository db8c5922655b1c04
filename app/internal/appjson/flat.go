package appjson

import (
	"bytes"
	"reflect"
)

// Most arguments are a flat object: known fields, each once, with no white space, object or array inside. One pass
// finds the members of such an object and shows that its syntax is right. All else takes the general way, and so do
// all errors of syntax.

// maxFlatFields is how many fields a struct may have to be read so.
const maxFlatFields = 16

type flatMember struct {
	field *field
	token []byte
}

// flat reads a flat object into a struct. If the data or the type is of another kind, it does nothing.
func (d *decoder) flat(pointer reflect.Value) (done bool, err error) {
	if pointer.Kind() != reflect.Pointer || pointer.IsNil() {
		return false, nil
	}
	p := planOf(pointer.Type())
	if p.reads != byKind || p.elem.kind != reflect.Struct || len(p.elem.fields) > maxFlatFields {
		return false, nil
	}
	var room [maxFlatFields]flatMember
	members := d.flatMembers(p.elem.fields, room[:0])
	if members == nil {
		d.at = 0
		return false, nil
	}
	v := pointer.Elem()
	for _, m := range members {
		d.path = append(d.path[:0], m.field)
		if err := d.intoField(m.field, v, m.token); err != nil {
			return true, err
		}
	}
	return true, d.first
}

// flatMembers passes a flat object and appends its members, or returns nil.
func (d *decoder) flatMembers(fields []field, members []flatMember) []flatMember {
	var seen uint16
	for mark := byte('{'); d.at < len(d.data) && d.data[d.at] == mark; mark = ',' {
		rest, i := d.data[d.at+1:], 0
		for i < len(fields) && (seen&(1<<i) != 0 || !bytes.HasPrefix(rest, fields[i].label)) {
			i++
		}
		if i == len(fields) || fields[i].newer {
			return nil
		}
		seen |= 1 << i
		start := d.at + 1 + len(fields[i].label)
		d.at = start
		if c := d.peek(); d.at != start || c == '{' || c == '[' || d.scan(0) != nil {
			return nil
		}
		members = append(members, flatMember{&fields[i], d.data[start:d.at:d.at]})
	}
	if seen == 0 || !d.take('}') {
		return nil
	}
	return members
}
