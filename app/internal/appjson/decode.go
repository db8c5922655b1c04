package appjson

import (
	"bytes"
	"encoding"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"reflect"
	"strconv"
	"strings"
	"sync"
	"time"
)

// Mode is a way to decode, and to write strings.
type Mode uint8

const (
	// Exact is Strict, but rounds no integer that it reads into an interface, and takes null only for what can be nil,
	// also if the type reads itself.
	Exact Mode = iota
	// Strict takes only what JavaScript's JSON.parse reads as the same value, and stops at the first fault. Its
	// errors name fields as the JSON does.
	Strict
	// Legacy takes and refuses exactly what release 0.1.0 did, in the same words.
	Legacy
	// Keyed is Exact, but Bytewise within the fields that are tagged `key:"bytewise"`.
	Keyed
	// Bytewise is Exact, but strings come back as they were, even if they are not UTF-8.
	Bytewise
)

var errMore = errors.New("there is more after the JSON value")

// Decode reads one value into what into points at, and refuses unknown fields. No bytes leave it as it is.
func (m Mode) Decode(data []byte, into any) error {
	_, err := m.DecodeWithin(data, into, math.MaxInt)
	return err
}

// DecodeWithin is Decode that fails with ErrTooLarge before the value takes more memory than a limit. It returns how much
// it has taken, also with an error.
func (m Mode) DecodeWithin(data []byte, into any, limit int) (size int, err error) {
	if t := reflect.TypeOf(into); t != nil && t.Kind() == reflect.Pointer {
		size = planOf(t).elem.size
	}
	if size > limit {
		return size, ErrTooLarge
	} else if len(data) == 0 {
		return size, nil
	}
	rest, made, err := m.decodePrefix(data, into, limit-size)
	if err == nil && len(rest) > 0 && len(bytes.TrimLeft(rest, " \t\r\n")) > 0 {
		err = errMore
	}
	return size + made, err
}

// DecodePrefix is Decode for a value that other bytes follow, which it returns.
func (m Mode) DecodePrefix(data []byte, into any) (rest []byte, err error) {
	rest, _, err = m.decodePrefix(data, into, math.MaxInt)
	return rest, err
}

func (m Mode) decodePrefix(data []byte, into any, limit int) (rest []byte, size int, err error) {
	d := decoders.Get().(*decoder)
	d.scanner = scanner{data: data, lenient: m == Legacy, names: d.names[:0]}
	d.path, d.first, d.exact, d.size, d.limit = d.path[:0], nil, m != Strict && m != Legacy, 0, limit
	d.mode = m
	if err = d.decode(reflect.ValueOf(into)); err == nil {
		rest = data[d.at:]
	}
	d.data, size = nil, d.size
	decoders.Put(d)
	return rest, size, err
}

var decoders = sync.Pool{New: func() any { return new(decoder) }}

// decoder scans the data first, and then reads it again into a Go value, knowing that its syntax is right.
//
// Its methods are given a value's token: all of a string, number or word, which has been passed, or nil for the
// object or array that comes next.
type decoder struct {
	scanner
	path  []*field // that leads to the current value
	first error    // the first fault that a lenient decoder went on after

	size, limit int // of the memory that it has made
	exact       bool
	mode        Mode // of the current value
}

func (d *decoder) decode(pointer reflect.Value) error {
	if done, err := d.flat(pointer); done {
		return err
	}
	if d.lenient && d.peek() == 0 && d.at == len(d.data) {
		return errLegacyForm
	}
	if err := d.scan(0); err != nil {
		return err
	}
	if pointer.Kind() != reflect.Pointer || pointer.IsNil() {
		return d.malformed()
	}
	d.at = 0
	if err := d.through(planOf(pointer.Type()), pointer, d.token()); err != nil {
		return err
	}
	return d.first
}

func (d *decoder) token() []byte {
	c, start := d.peek(), d.at
	if c == '{' || c == '[' {
		return nil
	}
	if c == '"' {
		_, _ = d.scanString() // it passed before
	} else {
		_ = d.scan(0) // likewise
	}
	return d.data[start:d.at:d.at]
}

// finish passes what is left of a value, and returns all of it.
func (d *decoder) finish(token []byte) []byte {
	if token != nil {
		return token
	}
	s, start := scanner{data: d.data, at: d.at, lenient: true}, d.at
	_ = s.scan(0) // it passed before
	d.at = s.at
	return d.data[start:d.at:d.at]
}

// more passes the mark before an item or a member, or the end of the array or object, and reports which it was.
func (d *decoder) more(end byte) bool {
	if d.take(end) {
		return false
	}
	d.at++
	return !d.take(end)
}

func isNull(token []byte) bool   { return len(token) > 0 && token[0] == 'n' }
func isString(token []byte) bool { return len(token) > 0 && token[0] == '"' }

// value reads into an addressable value.
func (d *decoder) value(p *plan, v reflect.Value, token []byte) error {
	switch {
	case p.kind == reflect.Pointer || !readsItself(p, v, token):
		return d.byKind(p, v, token)
	case d.exact && isNull(token) && p.kind != reflect.Slice && p.kind != reflect.Map:
		return d.mismatch(token)
	}
	return d.byMethod(p, v.Addr(), token)
}

// through reads into what a pointer points at.
func (d *decoder) through(p *plan, pointer reflect.Value, token []byte) error {
	if readsItself(p, pointer, token) {
		return d.byMethod(p, pointer, token)
	}
	return d.byKind(p.elem, pointer.Elem(), token)
}

func readsItself(p *plan, v reflect.Value, token []byte) bool {
	return (p.reads == asJSON || (p.reads == asText && !isNull(token))) && v.CanInterface()
}

// byMethod gives the method a copy. A call can run several times, and each run must read the same arguments.
func (d *decoder) byMethod(p *plan, pointer reflect.Value, token []byte) (err error) {
	switch {
	case p.reads == asJSON:
		// The method may well use a parser that ignores case.
		if s := (scanner{data: d.data, at: d.at, anyCase: true}); token == nil && !d.lenient {
			if err := s.scan(0); err != nil {
				return err
			}
		}
		err = pointer.Interface().(json.Unmarshaler).UnmarshalJSON(bytes.Clone(d.finish(token)))
		if t, ok := pointer.Interface().(*time.Time); ok && d.exact && t.Location() == time.Local { // which is the host's
			_, offset := t.Zone()
			*t = t.In(time.FixedZone("", offset))
		}
	case isString(token):
		err = pointer.Interface().(encoding.TextUnmarshaler).UnmarshalText(bytes.Clone(unquote(token)))
	default:
		return d.mismatch(token)
	}
	if err == nil {
		return nil
	} else if d.lenient {
		return d.legacyMethodError(err)
	}
	return d.malformed()
}

func (d *decoder) byKind(p *plan, v reflect.Value, token []byte) error {
	switch {
	case p.kind == reflect.Pointer:
		if isNull(token) && v.CanSet() {
			v.SetZero()
			return nil
		}
		if v.IsNil() {
			if err := d.reserve(p.elem.size); err != nil {
				return err
			}
			v.Set(reflect.New(p.elem.typ))
		}
		return d.through(p, v, token)
	case p.kind == reflect.Interface:
		return d.intoInterface(v, token)
	case token != nil:
		return d.scalar(p, v, token)
	case d.peek() == '[':
		if p.kind == reflect.Slice || p.kind == reflect.Array {
			return d.list(p, v)
		}
	case p.kind == reflect.Struct:
		return d.intoStruct(p, v)
	case p.kind == reflect.Map && (isPlainKey(p.key.elem.kind) || hasTextKeys(p)):
		return d.intoMap(p, v)
	}
	return d.mismatch(token)
}

func (d *decoder) scalar(p *plan, v reflect.Value, token []byte) error {
	switch c := token[0]; {
	case c == 'n':
		if p.kind == reflect.Slice || p.kind == reflect.Map {
			v.SetZero()
			return nil
		}
		if d.lenient || len(bytes.TrimSpace(d.data[:d.at])) == len(token) { // null alone is the same as no bytes
			return nil
		}
	case c == 't' || c == 'f':
		if p.kind == reflect.Bool {
			v.SetBool(c == 't')
			return nil
		}
	case c == '"':
		if p.kind == reflect.Slice && p.elem.kind == reflect.Uint8 {
			return d.intoBytes(v, unquote(token))
		}
		if p.kind == reflect.String {
			text := unquote(token)
			if p.number && !isNumber(text) {
				return d.malformed()
			}
			v.SetString(d.unspell(text))
			return nil
		}
	case p.number:
		v.SetString(string(token))
		return nil
	case setNumber(v, token):
		return nil
	}
	return d.mismatch(token)
}

// setNumber reports whether the value is a number that can hold the text's.
func setNumber(v reflect.Value, text []byte) (ok bool) {
	switch kind := v.Kind(); {
	case isUint(kind):
		x, err := strconv.ParseUint(string(text), 10, 64)
		if ok = err == nil && !v.OverflowUint(x); ok {
			v.SetUint(x)
		}
	case isInt(kind):
		x, err := strconv.ParseInt(string(text), 10, 64)
		if ok = err == nil && !v.OverflowInt(x); ok {
			v.SetInt(x)
		}
	case isFloat(kind):
		x, err := strconv.ParseFloat(string(text), v.Type().Bits())
		if ok = err == nil; ok {
			v.SetFloat(x)
		}
	}
	return ok
}

var strictBase64 = base64.StdEncoding.Strict()

func (d *decoder) intoBytes(v reflect.Value, text []byte) error {
	code := strictBase64
	if d.lenient {
		code = base64.StdEncoding
	}
	data, err := code.AppendDecode([]byte{}, text)
	if err != nil || (!d.lenient && code.EncodedLen(len(data)) != len(text)) { // Go passes over line breaks
		return d.fault(d.malformed)
	}
	v.SetBytes(data)
	return nil
}

func (d *decoder) intoInterface(v reflect.Value, token []byte) error {
	if held := v.Elem(); held.Kind() == reflect.Pointer && !held.IsNil() && !held.Equal(v.Addr()) &&
		(!isNull(token) || held.Elem().Kind() == reflect.Pointer) {
		return d.through(planOf(held.Type()), held, token)
	}
	if err := d.reserve(boxBytes); err != nil {
		return err
	}
	var made reflect.Value
	switch {
	case isNull(token):
		v.SetZero()
		return nil
	case v.NumMethod() > 0:
		return d.mismatch(token)
	case token == nil && d.peek() == '{':
		made = reflect.ValueOf(new(map[string]any)).Elem()
	case token == nil:
		made = reflect.ValueOf(new([]any)).Elem()
	case isString(token):
		made = reflect.ValueOf(new(string)).Elem()
	case token[0] == 't' || token[0] == 'f':
		made = reflect.ValueOf(new(bool)).Elem()
	default:
		if made = reflect.ValueOf(new(float64)).Elem(); !setNumber(made, token) ||
			(d.exact && math.Abs(made.Float()) >= 1<<53 && !bytes.ContainsAny(token, ".eE")) {
			return d.mismatch(token)
		}
	}
	err := d.byKind(planOf(made.Type()), made, token)
	v.Set(made)
	return err
}

// list reads an array. A lenient decoder reads over the items that were there, and drops those that do not fit.
func (d *decoder) list(p *plan, v reflect.Value) error {
	if !d.lenient {
		v.SetZero()
	}
	n := 0
	for ; d.more(']'); n++ {
		if p.kind == reflect.Slice && n == v.Len() {
			if err := d.reserve(p.elem.size); err != nil {
				return err
			}
			v.Grow(1)
			v.SetLen(n + 1)
		}
		if token := d.token(); n >= v.Len() {
			d.finish(token)
		} else if err := d.value(p.elem, v.Index(n), token); err != nil {
			return err
		}
	}
	switch {
	case p.kind == reflect.Slice && n == 0:
		v.Set(reflect.MakeSlice(p.typ, 0, 0))
	case p.kind == reflect.Slice:
		v.SetLen(n)
	case n != v.Len() && !d.lenient:
		return fmt.Errorf("%s must have %d items", d.subject(), v.Len())
	}
	for ; n < v.Len(); n++ {
		v.Index(n).SetZero()
	}
	return nil
}

// member passes a member's name and colon, and returns the tokens of its name and its value.
func (d *decoder) member() (name, token []byte) {
	name = d.token()
	d.take(':')
	return name, d.token()
}

func (d *decoder) intoStruct(p *plan, v reflect.Value) error {
	for d.more('}') {
		name, token := d.member()
		name = unquote(name)
		f := p.named(name)
		if f == nil && d.lenient {
			f = p.namedInAnyCase(name)
		}
		if f == nil || (f.newer && d.lenient) {
			d.finish(token)
			if err := d.fault(func() error { return d.unknown(p, name) }); err != nil {
				return err
			}
			continue
		}
		d.path = append(d.path, f)
		if err := d.intoField(f, v, token); err != nil {
			return err
		}
		d.path = d.path[:len(d.path)-1]
	}
	return nil
}

func (d *decoder) intoField(f *field, v reflect.Value, token []byte) error {
	for _, i := range f.index {
		if v.Kind() == reflect.Pointer {
			if v.IsNil() && !v.CanSet() { // an embedded struct that is not exported
				d.finish(token)
				return d.fault(d.malformed)
			} else if v.IsNil() {
				if err := d.reserve(planOf(v.Type()).elem.size); err != nil {
					return err
				}
				v.Set(reflect.New(v.Type().Elem()))
			}
			v = v.Elem()
		}
		v = v.Field(i)
	}
	switch {
	case !f.quoted || isNull(token):
	case d.lenient:
		return d.legacyQuoted(f.plan, v, token)
	case !isString(token):
		return d.mismatch(token)
	default:
		token = unquote(token)
		if !isValue(token, false) || isSpace(token[len(token)-1]) || !strings.Contains(`"tf-0123456789`, string(token[:1])) {
			return d.malformed()
		}
	}
	outer := d.mode
	d.mode = outer.within(f)
	err := d.value(f.plan, v, token)
	d.mode = outer
	return err
}

func hasTextKeys(p *plan) bool {
	return p.key.typ.Implements(reflect.TypeFor[encoding.TextUnmarshaler]())
}

func (d *decoder) intoMap(p *plan, v reflect.Value) error {
	entrySize := boxBytes + p.key.elem.size + p.elem.size
	if err := d.reserve(entrySize); err != nil {
		return err
	}
	if v.IsNil() {
		v.Set(reflect.MakeMap(p.typ))
	}
	textKeys, seen := hasTextKeys(p), map[any]bool{}
	key, item := reflect.New(p.key.elem.typ).Elem(), reflect.New(p.elem.typ).Elem()
	for d.more('}') {
		if err := d.reserve(entrySize); err != nil {
			return err
		}
		name, token := d.member()
		key.SetZero()
		item.SetZero()
		if err := d.value(p.elem, item, token); err != nil {
			return err
		}
		switch text := unquote(name); {
		case textKeys:
			if err := d.byMethod(p.key, key.Addr(), name); err != nil {
				return err
			}
			if seen[key.Interface()] && !d.lenient { // in another spelling
				return errRepeated(text)
			}
			seen[key.Interface()] = true
		case key.Kind() == reflect.String:
			key.SetString(d.unspell(text))
		case (!d.lenient && (!isNumber(text) || string(text) == "-0")) || !setNumber(key, text):
			if err := d.mismatch(name); err != nil {
				return err
			}
			continue
		}
		v.SetMapIndex(key, item)
	}
	return nil
}
