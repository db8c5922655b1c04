package appjson

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"reflect"
	"strings"
)

// This file has what only the Legacy mode needs. Release 0.1.0 decoded with encoding/json of Go 1.26, and reworded
// its errors.

const legacyMaxDepth = 10000

var errLegacyForm = errors.New("a value is not in the form that its field takes")

func errLegacyMismatch(path string) error {
	return fmt.Errorf("field %s has the wrong type or is out of range", quote(path))
}

// legacyPath names the current field, with the Go names of embedded structs, and then inner, if that is not empty.
func (d *decoder) legacyPath(inner string) string {
	var names []string
	for _, f := range d.path {
		names = append(names, f.via+f.name)
	}
	if inner != "" {
		names = append(names, inner)
	}
	return strings.Join(names, ".")
}

// legacyMethodError words the error of a type's own method, which may have used encoding/json in its turn.
func (d *decoder) legacyMethodError(err error) error {
	if wrong, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		if reflect.TypeOf(err) == reflect.TypeOf(wrong) { // not wrapped
			return errLegacyMismatch(d.legacyPath(wrong.Field))
		}
		return errLegacyMismatch(wrong.Field)
	}
	if name, ok := strings.CutPrefix(err.Error(), "json: unknown field "); ok {
		return fmt.Errorf("unknown field %s", name)
	}
	if _, ok := errors.AsType[*json.SyntaxError](err); ok || errors.Is(err, io.ErrUnexpectedEOF) {
		return errSyntax
	}
	return errLegacyForm
}

// legacyQuoted reads a field with the option "string". What is between the quotes need not be JSON.
func (d *decoder) legacyQuoted(p *plan, v reflect.Value, token []byte) error {
	if isNumber(token) && !setNumber(reflect.ValueOf(new(float64)).Elem(), token) {
		_ = d.mismatch(token) // kept for the end
		return d.value(p, v, []byte("null"))
	}
	if !isString(token) || len(token) == len(`""`) {
		d.finish(token)
		return d.fault(d.malformed)
	}
	inner, target := unquote(token), p
	if p.kind == reflect.Pointer && !isNull(inner) {
		if target = p.elem; v.IsNil() {
			v.Set(reflect.New(target.typ))
		}
	}
	switch c, word := inner[0], string(inner); {
	case p.reads == asJSON && target.kind != reflect.Pointer, word == "null":
	case c == 'n', p.reads == asText && c != '"':
		return d.fault(d.malformed)
	case c == 't' || c == 'f':
		if target.kind != reflect.Bool || (word != "true" && word != "false") {
			return d.fault(d.malformed)
		}
	case c == '"':
		inner = []byte(strings.NewReplacer(`\\`, `\\`, `\'`, `'`).Replace(word))
		if !bytes.HasSuffix(inner, []byte(`"`)) || !isValue(inner, true) {
			return errLegacyForm
		}
	case c != '-' && c-'0' > 9, target.kind == reflect.Bool, target.kind == reflect.String && !target.number:
		return errLegacyForm
	}
	return d.value(p, v, inner)
}
