// Package eip712 hashes typed data as EIP-712 says, and writes it as a wallet takes it. It has only the types that
// submissions use.
package eip712

import (
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"harborline.example/harborline/internal/base/sig"
)

type member struct {
	Name string `json:"name"`
	Type string `json:"type"`
}

// Type is the type of a Struct.
type Type struct {
	name, text string
	members    []member
	uses       map[string]*Type // directly or not
	hash       sig.Hash
}

// NewType takes a definition such as "Call(string method,bytes data)", and the types that its members name.
func NewType(definition string, uses ...*Type) *Type {
	name, members, _ := strings.Cut(strings.TrimSuffix(definition, ")"), "(")
	t := &Type{name: name, text: definition, uses: map[string]*Type{}}
	for m := range strings.SplitSeq(members, ",") {
		kind, name, _ := strings.Cut(m, " ")
		t.members = append(t.members, member{name, kind})
	}
	for _, used := range uses {
		t.uses[used.name] = used
		maps.Copy(t.uses, used.uses)
	}
	parts := [][]byte{[]byte(definition)}
	for _, name := range slices.Sorted(maps.Keys(t.uses)) {
		parts = append(parts, []byte(t.uses[name].text))
	}
	t.hash = sig.Keccak(parts...)
	return t
}

// Struct is a value of a Type.
type Struct struct {
	of     *Type
	values []any
}

// Of takes the members' values in order. Each is a uint64 for any uint, a string, a []byte, a sig.Hash for a bytes32, a
// Struct, or an []any for an array. A Struct's Hash may stand in for it, if the data will only be hashed.
func (t *Type) Of(values ...any) Struct { return Struct{t, values} }

// Hash is the standard's hashStruct.
func (s Struct) Hash() sig.Hash { return sig.Keccak(s.of.hash[:], words(s.values)) }

func words(values []any) []byte {
	all := make([]byte, 0, len(values)*len(sig.Hash{}))
	for _, value := range values {
		var word sig.Hash
		switch v := value.(type) {
		case uint64:
			binary.BigEndian.PutUint64(word[len(word)-8:], v)
		case sig.Hash:
			word = v
		case string:
			word = sig.Keccak([]byte(v))
		case []byte:
			word = sig.Keccak(v)
		case []any:
			word = sig.Keccak(words(v))
		case Struct:
			word = v.Hash()
		default:
			panic(fmt.Sprintf("eip712: a value of type %T", v))
		}
		all = append(all, word[:]...)
	}
	return all
}

// shown gives a value the form that it has in JSON. Numbers are strings there, since JavaScript would round large ones.
func shown(value any) any {
	switch v := value.(type) {
	case uint64:
		return strconv.FormatUint(v, 10)
	case sig.Hash:
		return shown(v[:])
	case []byte:
		return "0x" + hex.EncodeToString(v)
	case []any:
		list := make([]any, len(v))
		for i := range v {
			list[i] = shown(v[i])
		}
		return list
	case Struct:
		object := map[string]any{}
		for i, m := range v.of.members {
			object[m.Name] = shown(v.values[i])
		}
		return object
	}
	return value
}

// Data is a message in a domain.
type Data struct{ Domain, Message Struct }

// Digest is what a wallet signs.
func (d Data) Digest() sig.Hash {
	return sig.Keccak([]byte{0x19, 0x01}, words([]any{d.Domain, d.Message}))
}

// MarshalJSON writes the argument of eth_signTypedData_v4.
func (d Data) MarshalJSON() ([]byte, error) {
	primary := d.Message.of
	types := map[string][]member{d.Domain.of.name: d.Domain.of.members, primary.name: primary.members}
	for name, used := range primary.uses {
		types[name] = used.members
	}
	return json.Marshal(map[string]any{
		"types": types, "primaryType": primary.name, "domain": shown(d.Domain), "message": shown(d.Message),
	})
}
