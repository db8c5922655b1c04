package client

import (
	"bytes"
	"encoding/json"
	"reflect"
)

// Go's JSON encoder writes this escape only in place of bytes that are not UTF-8, or as part of a json.RawMessage.
var replacement = []byte(`\ufffd`)

// maxArgsDepth ends a walk through a cycle that the encoder does not see.
const maxArgsDepth = 100

// replacesBytes reports whether the encoding of args has changed a string.
func replacesBytes(args any, encoded []byte) bool {
	n := replacementsIn(encoded)
	return n > 0 && n != rawReplacements(reflect.ValueOf(args), maxArgsDepth)
}

func replacementsIn(encoded []byte) int {
	if !bytes.Contains(encoded, replacement) {
		return 0
	}
	return bytes.Count(bytes.ReplaceAll(encoded, []byte(`\\`), nil), replacement)
}

// rawReplacements counts those that the caller wrote. It counts none of another Marshaler, which may have used the encoder.
func rawReplacements(v reflect.Value, depth int) (n int) {
	if !v.IsValid() || depth == 0 {
		return 0
	}
	switch kind := v.Kind(); {
	case kind == reflect.Pointer || kind == reflect.Interface:
		return rawReplacements(v.Elem(), depth-1)
	case v.Type() == reflect.TypeFor[json.RawMessage]():
		return replacementsIn(v.Bytes())
	case reflect.PointerTo(v.Type()).Implements(reflect.TypeFor[json.Marshaler]()):
	case kind == reflect.Struct:
		for field, value := range v.Fields() {
			if (field.IsExported() || field.Anonymous) && field.Tag.Get("json") != "-" {
				n += rawReplacements(value, depth-1)
			}
		}
	case kind == reflect.Map || kind == reflect.Slice || kind == reflect.Array:
		for _, value := range v.Seq2() {
			n += rawReplacements(value, depth-1)
		}
	}
	return n
}
