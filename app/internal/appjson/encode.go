package appjson

import (
	"cmp"
	"encoding"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unicode/utf8"

	"harborline.example/harborline/internal/base/sig"
)

var errUnwritable = errors.New("the value cannot be written as JSON")

// Encode writes a value as JSON.
func Encode(value any) ([]byte, error) { return Exact.Append(nil, value, false) }

// Append is Encode onto the end of buf. A value's own methods may use buf meanwhile. With unaddressed, those of its pointer
// count only where it has an address, as in encoding/json.
func (m Mode) Append(buf []byte, value any, unaddressed bool) ([]byte, error) {
	e := encoders.Get().(*encoder)
	defer encoders.Put(e)
	*e = encoder{out: e.out[:0], mode: m, unaddressed: unaddressed}
	if !e.dynamic(reflect.ValueOf(value)) {
		return nil, errUnwritable
	}
	return append(buf, e.out...), nil
}

var encoders = sync.Pool{New: func() any { return new(encoder) }}

// encoder's methods report whether the value could be written.
type encoder struct {
	out   []byte
	mode  Mode // of the current value
	depth int
	open  map[reference]bool // those being written, past cycleDepth

	unaddressed bool
}

// cycleDepth is where the encoder starts to look for a value that contains itself.
const cycleDepth = 256

// reference identifies a pointer, a slice or a map.
type reference struct {
	typ     reflect.Type
	address uintptr
	length  int
}

func (e *encoder) write(text string) bool {
	e.out = append(e.out, text...)
	return true
}

// dynamic writes what an interface holds.
func (e *encoder) dynamic(v reflect.Value) bool {
	if !v.IsValid() {
		return e.write("null")
	}
	return e.value(planOf(v.Type()), v, false)
}

// value writes a scalar inside a string if it is quoted.
func (e *encoder) value(p *plan, v reflect.Value, quoted bool) bool {
	switch {
	case (p.kind == reflect.Pointer || p.kind == reflect.Interface) && v.IsNil():
		return e.write("null")
	case p.addrWrite != byKind && v.CanAddr():
		return e.byMethod(p.addrWrite, v.Addr())
	case p.addrWrite > p.writes && !e.unaddressed && v.CanInterface():
		copied := reflect.New(p.typ)
		copied.Elem().Set(v)
		return e.byMethod(p.addrWrite, copied)
	case p.writes != byKind:
		return e.byMethod(p.writes, v)
	}
	switch p.kind {
	case reflect.Interface:
		return e.dynamic(v.Elem())
	case reflect.Struct:
		return e.fromStruct(p, v)
	case reflect.Array:
		return e.list(p, v)
	case reflect.Pointer, reflect.Slice, reflect.Map:
		return e.reference(p, v, quoted)
	}
	start := len(e.out)
	ok := e.scalar(p, v)
	if quoted {
		e.out = appendString(e.out[:start], string(e.out[start:]))
	}
	return ok
}

func (e *encoder) byMethod(how form, v reflect.Value) bool {
	if account, ok := reflect.TypeAssert[sig.PublicKey](v); ok { // most events have one, so it is spared its method's allocations
		e.out = hex.AppendEncode(append(e.out, '"'), account[:])
		return e.write(`"`)
	}
	if how == asText {
		text, err := v.Interface().(encoding.TextMarshaler).MarshalText()
		e.out = appendString(e.out, text)
		return err == nil
	}
	data, err := v.Interface().(json.Marshaler).MarshalJSON()
	if err != nil || !isValue(data, true) {
		return false
	}
	e.out = appendCompact(e.out, data)
	return true
}

func (e *encoder) scalar(p *plan, v reflect.Value) bool {
	switch {
	case isUint(p.kind):
		e.out = strconv.AppendUint(e.out, v.Uint(), 10)
	case isInt(p.kind):
		e.out = strconv.AppendInt(e.out, v.Int(), 10)
	case p.kind == reflect.Bool:
		e.out = strconv.AppendBool(e.out, v.Bool())
	case p.number:
		number := cmp.Or(v.String(), "0")
		return isNumber([]byte(number)) && e.write(number)
	case p.kind == reflect.String:
		e.out = appendString(e.out, e.spell(v.String()))
	case isFloat(p.kind):
		return e.float(v.Float(), p.typ.Bits())
	default:
		return false
	}
	return true
}

// float writes a number as JavaScript would.
func (e *encoder) float(x float64, bits int) bool {
	least, past := 1e-6, 1e21
	if bits == 32 {
		least, past = float64(float32(least)), float64(float32(past))
	}
	if size := math.Abs(x); size == 0 || (size >= least && size < past) {
		e.out = strconv.AppendFloat(e.out, x, 'f', -1, bits)
		return true
	}
	text := strings.Replace(strconv.FormatFloat(x, 'e', -1, bits), "e-0", "e-", 1)
	return !math.IsNaN(x) && !math.IsInf(x, 0) && e.write(text)
}

func (e *encoder) reference(p *plan, v reflect.Value, quoted bool) (ok bool) {
	if p.kind == reflect.Map && !isPlainKey(p.key.elem.kind) &&
		!p.key.elem.typ.Implements(reflect.TypeFor[encoding.TextMarshaler]()) {
		return false
	}
	if v.IsNil() {
		return e.write("null")
	}
	if e.depth++; e.depth > cycleDepth {
		ref := reference{typ: p.typ, address: v.Pointer()}
		if p.kind == reflect.Slice {
			ref.length = v.Len()
		}
		if e.open[ref] {
			return false
		} else if e.open == nil {
			e.open = map[reference]bool{}
		}
		e.open[ref] = true
		defer delete(e.open, ref)
	}
	switch {
	case p.kind == reflect.Pointer:
		ok = e.value(p.elem, v.Elem(), quoted)
	case p.kind == reflect.Map:
		ok = e.fromMap(p, v)
	case p.elem.kind == reflect.Uint8 && p.elem.addrWrite == byKind:
		e.out = base64.StdEncoding.AppendEncode(append(e.out, '"'), v.Bytes())
		ok = e.write(`"`)
	default:
		ok = e.list(p, v)
	}
	e.depth--
	return ok
}

// separate writes a comma, unless nothing has been written since start.
func (e *encoder) separate(start int) {
	if len(e.out) > start {
		e.write(",")
	}
}

func (e *encoder) list(p *plan, v reflect.Value) bool {
	e.write("[")
	start := len(e.out)
	for i := range v.Len() {
		if e.separate(start); !e.value(p.elem, v.Index(i), false) {
			return false
		}
	}
	return e.write("]")
}

func (e *encoder) fromStruct(p *plan, v reflect.Value) bool {
	e.write("{")
	start, outer := len(e.out), e.mode
	for i := range p.fields {
		f := &p.fields[i]
		if f.plainInteger {
			e.integerField(f, v.Field(f.index[0]), start)
			continue
		}
		item, err := v.FieldByIndexErr(f.index) // fails within an embedded pointer that is nil
		if err != nil || (f.omitEmpty && isEmpty(item)) || (f.omitZero && isZero(item)) {
			continue
		}
		e.separate(start)
		e.mode = outer.within(f)
		if e.out = append(e.out, f.label...); !e.value(f.plan, item, f.quoted) {
			return false
		}
	}
	e.mode = outer
	return e.write("}")
}

// integerField is the short way for the commonest field.
func (e *encoder) integerField(f *field, v reflect.Value, start int) {
	if !f.omitEmpty || !v.IsZero() {
		e.separate(start)
		e.out = append(e.out, f.label...)
		e.scalar(f.plan, v)
	}
}

func isEmpty(v reflect.Value) bool {
	switch v.Kind() {
	case reflect.String, reflect.Slice, reflect.Array, reflect.Map:
		return v.Len() == 0
	case reflect.Struct, reflect.Chan, reflect.Func, reflect.Complex64, reflect.Complex128, reflect.UnsafePointer:
		return false
	}
	return v.IsZero()
}

// isZero asks the value's IsZero method, if it has one.
func isZero(v reflect.Value) bool {
	type zeroer interface{ IsZero() bool }
	switch t, asks := v.Type(), reflect.TypeFor[zeroer](); {
	case t.Implements(asks):
		if v.Kind() == reflect.Interface {
			v = v.Elem()
		}
		return !v.IsValid() || (v.Kind() == reflect.Pointer && v.IsNil()) || v.Interface().(zeroer).IsZero()
	case reflect.PointerTo(t).Implements(asks):
		if !v.CanAddr() {
			copied := reflect.New(t).Elem()
			copied.Set(v)
			v = copied
		}
		return v.Addr().Interface().(zeroer).IsZero()
	}
	return v.IsZero()
}

func (e *encoder) fromMap(p *plan, v reflect.Value) bool {
	type member struct {
		name  string
		value reflect.Value
	}
	members := make([]member, 0, v.Len())
	for key, value := range v.Seq2() {
		name, err := nameOf(key)
		if err != nil {
			return false
		}
		if !hasTextKeys(p) {
			name = e.spell(name)
		}
		members = append(members, member{name, value})
	}
	slices.SortFunc(members, func(a, b member) int { return strings.Compare(a.name, b.name) })
	e.write("{")
	start := len(e.out)
	for _, m := range members {
		e.separate(start)
		if e.out = append(appendString(e.out, m.name), ':'); !e.value(p.elem, m.value, false) {
			return false
		}
	}
	return e.write("}")
}

func nameOf(key reflect.Value) (string, error) {
	switch writer, writes := reflect.TypeAssert[encoding.TextMarshaler](key); {
	case key.Kind() == reflect.String:
		return key.String(), nil
	case key.Kind() == reflect.Pointer && key.IsNil():
		return "", nil
	case writes:
		text, err := writer.MarshalText()
		return string(text), err
	case key.CanInt():
		return strconv.FormatInt(key.Int(), 10), nil
	}
	return strconv.FormatUint(key.Uint(), 10), nil
}

// unsafeInHTML reports whether a character is escaped although JSON would allow it.
func unsafeInHTML(r rune) bool {
	return r == '<' || r == '>' || r == '&' || r == '\u2028' || r == '\u2029'
}

func appendString[T string | []byte](out []byte, text T) []byte {
	out = append(out, '"')
	for len(text) > 0 {
		n := 0
		for n < len(text) && literal[text[n]] && !unsafeInHTML(rune(text[n])) {
			n++
		}
		if out, text = append(out, text[:n]...), text[n:]; len(text) == 0 {
			break
		}
		r, size := utf8.DecodeRuneInString(string(text[:min(len(text), utf8.UTFMax)]))
		if i := strings.IndexRune(escaped, r); i >= 0 {
			out = append(out, '\\', escapeLetters[i])
		} else if r < ' ' || unsafeInHTML(r) || (r == utf8.RuneError && size == 1) {
			out = fmt.Appendf(out, `\u%04x`, r)
		} else {
			out = append(out, text[:size]...)
		}
		text = text[size:]
	}
	return append(out, '"')
}

// appendCompact copies valid JSON without its white space, and escapes what is unsafe in HTML.
func appendCompact(out, data []byte) []byte {
	for inString := false; len(data) > 0; {
		r, size := utf8.DecodeRune(data)
		switch r {
		case '\\':
			size++
		case '"':
			inString = !inString
		}
		if unsafeInHTML(r) {
			out = fmt.Appendf(out, `\u%04x`, r)
		} else if inString || !isSpace(data[0]) {
			out = append(out, data[:size]...)
		}
		data = data[size:]
	}
	return out
}
