package app

import (
	"bytes"
	"encoding"
	"encoding/json"
	"reflect"
	"slices"
	"strconv"
	"strings"
)

// plainReader reads one value from the start of data, and returns the rest. It takes only plain JSON, as encoders
// write it: exact field names, each once, with no escape, null or fraction, and text in ASCII. What it takes, it reads
// as encoding/json would, several times faster. For all else it returns false, and that package has the last word.
type plainReader func(data []byte, into reflect.Value) (rest []byte, ok bool)

// plainReaderOf returns nil for a type that it leaves to encoding/json. within lists the types that enclose t.
func plainReaderOf(t reflect.Type, within []reflect.Type) plainReader {
	switch zero, pointer := reflect.Zero(t), reflect.PointerTo(t); {
	case pointer.Implements(reflect.TypeFor[json.Unmarshaler]()), t == reflect.TypeFor[json.Number](),
		slices.Contains(within, t):
		return nil
	case pointer.Implements(reflect.TypeFor[encoding.TextUnmarshaler]()):
		if t.Name() != "" { // encoding/json does not look for the methods of an unnamed struct
			return readText
		}
	case zero.CanUint():
		return readUint
	case zero.CanInt():
		return readInt
	case t.Kind() == reflect.Bool:
		return readBool
	case t.Kind() == reflect.String:
		return readString
	case t.Kind() == reflect.Struct:
		if fields, ok := plainFields(t, nil, nil, append(within, t)); ok {
			return fields.read
		}
	case t.Kind() == reflect.Slice && t.Elem().Kind() != reflect.Uint8:
		if item := plainReaderOf(t.Elem(), append(within, t)); item != nil {
			return item.readList
		}
	}
	return nil
}

type plainField struct {
	name  string
	index []int
	read  plainReader // nil if the field is not plain
}

type plainStruct []plainField

// plainFields adds the fields of a struct that lies at path. It fails where encoding/json has rules for names that
// clash or are odd.
func plainFields(t reflect.Type, path []int, fields plainStruct, within []reflect.Type) (_ plainStruct, ok bool) {
	const letters = "_0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ"
	for field := range t.Fields() {
		options, index := strings.Split(field.Tag.Get("json"), ","), slices.Concat(path, field.Index)
		name := options[0]
		switch {
		case field.Anonymous && name == "" && field.Type.Kind() == reflect.Struct:
			if fields, ok = plainFields(field.Type, index, fields, within); !ok {
				return nil, false
			}
			continue
		case field.Anonymous:
			return nil, false
		case !field.IsExported():
			continue
		case name == "":
			name = field.Name
		}
		if strings.Trim(name, letters) != "" || slices.Contains(options[1:], "string") || len(fields) == 64 ||
			slices.ContainsFunc(fields, func(f plainField) bool { return f.name == name }) {
			return nil, false
		}
		fields = append(fields, plainField{name, index, plainReaderOf(field.Type, within)})
	}
	return fields, true
}

func (fields plainStruct) read(data []byte, into reflect.Value) ([]byte, bool) {
	var seen uint64
	data, more, ok := opening(data, '{', '}')
	for ; ok && more; data, more, ok = following(data, '}') {
		name, rest, named := quoted(data)
		i := slices.IndexFunc(fields, func(f plainField) bool { return f.name == string(name) })
		if rest, ok = punctuation(rest, ':'); !ok || !named || i < 0 || fields[i].read == nil || seen&(1<<i) != 0 {
			return nil, false
		}
		if data, ok = fields[i].read(rest, into.FieldByIndex(fields[i].index)); !ok {
			return nil, false
		}
		seen |= 1 << i
	}
	return data, ok
}

func (read plainReader) readList(data []byte, into reflect.Value) ([]byte, bool) {
	data, more, ok := opening(data, '[', ']')
	if ok && !more {
		into.Set(reflect.MakeSlice(into.Type(), 0, 0))
	}
	for ; ok && more; data, more, ok = following(data, ']') {
		n := into.Len()
		into.Grow(1)
		into.SetLen(n + 1)
		if data, ok = read(data, into.Index(n)); !ok {
			return nil, false
		}
	}
	return data, ok
}

func skipSpace(data []byte) []byte {
	for len(data) > 0 && (data[0] == ' ' || data[0] == '\n' || data[0] == '\t' || data[0] == '\r') {
		data = data[1:]
	}
	return data
}

// punctuation passes a mark and the space around it.
func punctuation(data []byte, mark byte) ([]byte, bool) {
	if data = skipSpace(data); len(data) == 0 || data[0] != mark {
		return data, false
	}
	return skipSpace(data[1:]), true
}

// opening starts an object or a list, and says whether it has a member.
func opening(data []byte, start, end byte) (rest []byte, more, ok bool) {
	data, ok = punctuation(data, start)
	data, empty := punctuation(data, end)
	return data, !empty, ok
}

// following passes what comes after a member, and says whether there is another.
func following(data []byte, end byte) (rest []byte, more, ok bool) {
	if data, more = punctuation(data, ','); more {
		return data, true, true
	}
	data, ok = punctuation(data, end)
	return data, false, ok
}

func quoted(data []byte) (text, rest []byte, ok bool) {
	if len(data) == 0 || data[0] != '"' {
		return nil, nil, false
	}
	for i, b := range data[1:] {
		if b == '"' {
			return data[1 : 1+i : 1+i], data[2+i:], true
		}
		if b < ' ' || b > '~' || b == '\\' {
			break
		}
	}
	return nil, nil, false
}

// digits reads a number of up to 19 digits, which cannot overflow.
func digits(data []byte) (x uint64, rest []byte, ok bool) {
	n := 0
	for ; n < len(data) && data[n]-'0' <= 9; n++ {
		x = 10*x + uint64(data[n]-'0')
	}
	return x, data[n:], n == 1 || (n > 1 && n <= 19 && data[0] != '0')
}

func readUint(data []byte, into reflect.Value) ([]byte, bool) {
	x, rest, ok := digits(data)
	into.SetUint(x)
	return rest, ok && !into.OverflowUint(x)
}

func readInt(data []byte, into reflect.Value) ([]byte, bool) {
	data, negative := bytes.CutPrefix(data, []byte("-"))
	size, rest, ok := digits(data)
	x := int64(size)
	if ok = ok && x >= 0; negative {
		x = -x
	}
	into.SetInt(x)
	return rest, ok && !into.OverflowInt(x)
}

func readBool(data []byte, into reflect.Value) ([]byte, bool) {
	value := len(data) > 0 && data[0] == 't'
	into.SetBool(value)
	return bytes.CutPrefix(data, []byte(strconv.FormatBool(value)))
}

func readString(data []byte, into reflect.Value) ([]byte, bool) {
	text, rest, ok := quoted(data)
	into.SetString(string(text))
	return rest, ok
}

func readText(data []byte, into reflect.Value) ([]byte, bool) {
	text, rest, ok := quoted(data)
	target, _ := reflect.TypeAssert[encoding.TextUnmarshaler](into.Addr())
	return rest, ok && target.UnmarshalText(text) == nil
}

// decode fills the zero value that into points at. The reader may be nil.
func (read plainReader) decode(data []byte, into any) error {
	if read != nil {
		value := reflect.ValueOf(into).Elem()
		if rest, ok := read(skipSpace(data), value); ok && len(skipSpace(rest)) == 0 {
			return nil
		}
		value.SetZero()
	}
	return decodeJSON(data, into)
}
