package codectest

import (
	"reflect"
	"slices"

	"harborline.example/harborline/internal/base/codec"
)

// Field is a list or byte string at any depth of a type.
type Field struct {
	Name   string
	fields []int // the way to it, which goes through the last item of any list
}

// FieldsOf lists those of a value's type.
func FieldsOf(v codec.Value) []Field { return fieldsIn(reflect.TypeOf(v).Elem(), Field{}, nil) }

// Padded returns v's encoding once the field has grown as far as its decoder allows, or until v takes about so many bytes, by items that
// are padded themselves. All else is as it was, so that a receiver may well take it. It returns nil if the field cannot grow.
func (f Field) Padded(v codec.Value, bytes int) []byte {
	whole := padder{reflect.New(reflect.TypeOf(v).Elem())}
	if codec.Decode(codec.Encode(v), whole.value()) != nil || !whole.pad(f.follow(whole.Elem()), bytes) {
		return nil
	}
	return codec.Encode(whole.value())
}

const intoItem = -1

func (f Field) with(name string, field int) Field {
	return Field{f.Name + name, append(slices.Clone(f.fields), field)}
}

func fieldsIn(t reflect.Type, to Field, within []reflect.Type) (all []Field) {
	switch kind := t.Kind(); {
	case slices.Contains(within, t):
	case kind == reflect.Struct:
		for i := range t.NumField() {
			if f := t.Field(i); f.IsExported() {
				all = append(all, fieldsIn(f.Type, to.with("."+f.Name, i), append(within, t))...)
			}
		}
	case kind == reflect.Pointer:
		return fieldsIn(t.Elem(), to.with("", intoItem), within)
	case kind == reflect.Slice:
		return append(fieldsIn(t.Elem(), to.with("[]", intoItem), within), to)
	}
	return all
}

// follow fills in what is missing on the way.
func (f Field) follow(v reflect.Value) reflect.Value {
	for _, field := range f.fields {
		if field != intoItem {
			v = v.Field(field)
			continue
		}
		if v.IsNil() {
			fill(v, nil)
		}
		if v.Kind() == reflect.Pointer {
			v = v.Elem()
		} else {
			v = v.Index(v.Len() - 1)
		}
	}
	return v
}

// padder points to the whole value.
type padder struct{ reflect.Value }

func (p padder) value() codec.Value { return p.Interface().(codec.Value) }

// pad reports whether the list has grown. Most limits are a power of two or one less, and it tries the latter.
func (p padder) pad(list reflect.Value, bytes int) bool {
	before, weight := reflect.ValueOf(list.Interface()), codec.Weigh(p.value())
	item := reflect.New(list.Type().Elem()).Elem()
	fill(item, nil)
	list.Set(reflect.Append(before, item))
	if !p.decodes() || codec.Weigh(p.value()) == weight { // or it is not coded
		list.Set(before)
		return false
	}
	const leastItems = 256
	item = list.Index(before.Len())
	for _, inner := range fieldsIn(item.Type(), Field{}, nil) {
		if bytes >= leastItems*leastItems && !slices.Contains(inner.fields, intoItem) {
			p.pad(inner.follow(item), bytes/leastItems)
		}
	}
	one, most := reflect.ValueOf(list.Interface()), bytes/(codec.Weigh(p.value())-weight)
	length := 1
	for 2*length+1 <= most {
		length = 2*length + 1
	}
	long := reflect.MakeSlice(list.Type(), max(length, one.Len()), max(length, one.Len()))
	reflect.Copy(long, one)
	for done := one.Len(); done < length; {
		done += reflect.Copy(long.Slice(done, length), long.Slice(before.Len(), done))
	}
	for ; length > one.Len(); length /= 2 {
		if list.Set(long.Slice(0, length)); p.decodes() {
			return true
		}
	}
	list.Set(one)
	return true
}

func (p padder) decodes() bool {
	return codec.Borrow(codec.Encode(p.value()), padder{reflect.New(p.Type().Elem())}.value()) == nil
}
