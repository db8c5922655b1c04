package message

import (
	"bytes"
	"encoding/json"
	"math"
	"slices"
	"strconv"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/structpb"
)

// Value returns an application's JSON as a value for a reply, or nil if it is empty or not JSON. The value only
// carries the text, in its unknown fields, until the codec or Expand gets to it.
func Value(text []byte) *structpb.Value {
	if !json.Valid(text) {
		return nil
	}
	if !utf8.Valid(text) {
		text = bytes.ToValidUTF8(text, []byte("\uFFFD"))
	}
	if shapeOfJSON(text).depth > MaxDepth { // deeper than protobuf's decoders go
		return structpb.NewStringValue(string(text))
	}
	value := new(structpb.Value)
	value.ProtoReflect().SetUnknown(text)
	return value
}

// asFloat returns a number's value, unless a float would round it.
func asFloat(number []byte) (_ float64, exact bool) {
	f, err := strconv.ParseFloat(string(number), 64)
	if err != nil {
		return 0, false
	}
	if !bytes.ContainsAny(number, ".eE") {
		const most = 1 << 53
		i, err := strconv.ParseInt(string(number), 10, 64)
		return f, err == nil && -most <= i && i <= most
	}
	return f, bytes.Equal(digitsOf(number), digitsOf(strconv.AppendFloat(nil, f, 'e', -1, 64)))
}

// digitsOf returns a number's significant digits.
func digitsOf(number []byte) []byte {
	if exponent := bytes.IndexAny(number, "eE"); exponent >= 0 {
		number = number[:exponent]
	}
	return bytes.Trim(bytes.ReplaceAll(number, []byte("."), nil), "-0")
}

func isNumber(token []byte) bool { return token[0] == '-' || ('0' <= token[0] && token[0] <= '9') }

// appendJSON appends valid JSON, with each number that a float would round as a string.
func appendJSON(out, text []byte) []byte {
	for token, rest := nextToken(text); len(token) > 0; token, rest = nextToken(rest) {
		if isNumber(token) {
			if _, exact := asFloat(token); !exact {
				out = strconv.AppendQuote(out, string(token))
				continue
			}
		}
		out = append(out, token...)
	}
	return out
}

// The numbers of the fields in google/protobuf/struct.proto.
const (
	nullField, numberField, stringField, boolField, structField, listField = 1, 2, 3, 4, 5, 6 // of a Value

	itemField            = 1 // of a Struct or a ListValue
	keyField, valueField = 1, 2
)

// transcoder turns valid JSON into the protobuf encoding of a Value, with the same numbers as strings as appendJSON.
type transcoder struct{ text, out []byte }

func (t *transcoder) next() (token []byte) {
	token, t.text = nextToken(t.text)
	return token
}

func (t *transcoder) value(token []byte) {
	switch token[0] {
	case '{':
		t.message(structField, func() { t.items('}', t.entry) })
	case '[':
		t.message(listField, func() { t.items(']', t.value) })
	case '"':
		t.string(stringField, token)
	case 'n':
		t.varint(nullField, 0)
	case 't', 'f':
		t.varint(boolField, protowire.EncodeBool(token[0] == 't'))
	default:
		if f, exact := asFloat(token); exact {
			t.out = protowire.AppendTag(t.out, numberField, protowire.Fixed64Type)
			t.out = protowire.AppendFixed64(t.out, math.Float64bits(f))
		} else {
			t.bytes(stringField, token)
		}
	}
}

func (t *transcoder) items(end byte, item func(first []byte)) {
	for token := t.next(); token[0] != end; token = t.next() {
		if token[0] != ',' {
			t.message(itemField, func() { item(token) })
		}
	}
}

func (t *transcoder) entry(key []byte) {
	t.string(keyField, key)
	t.next() // the colon
	t.message(valueField, func() { t.value(t.next()) })
}

// message writes an inner message, and then puts its length before it.
func (t *transcoder) message(field protowire.Number, fill func()) {
	t.out = protowire.AppendTag(t.out, field, protowire.BytesType)
	start := len(t.out)
	fill()
	var length [10]byte
	t.out = slices.Insert(t.out, start, protowire.AppendVarint(length[:0], uint64(len(t.out)-start))...)
}

func (t *transcoder) string(field protowire.Number, quoted []byte) {
	content := quoted[1 : len(quoted)-1]
	if bytes.IndexByte(content, '\\') >= 0 {
		var unescaped string
		_ = json.Unmarshal(quoted, &unescaped) // it is valid
		content = []byte(unescaped)
	}
	t.bytes(field, content)
}

func (t *transcoder) bytes(field protowire.Number, content []byte) {
	t.out = protowire.AppendBytes(protowire.AppendTag(t.out, field, protowire.BytesType), content)
}

func (t *transcoder) varint(field protowire.Number, v uint64) {
	t.out = protowire.AppendVarint(protowire.AppendTag(t.out, field, protowire.VarintType), v)
}

func toBinary(text []byte) []byte {
	t := transcoder{text: text, out: make([]byte, 0, 2*len(text))}
	t.value(t.next())
	return t.out
}
