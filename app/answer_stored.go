package app

import (
	"bytes"
	"encoding/binary"

	"harborline.example/harborline/internal/protocol/wire"
)

// StoredQuery is a steady query that every chain has. It takes a StoredKey, and returns a StoredValue. It runs none of the application's
// code, so it needs no help from the chain's owner.
const StoredQuery = "_stored"

// StoredKey names a key of a chain's state.
type StoredKey struct {
	Key    []byte `json:"key"`
	Layout []byte `json:"layout,omitempty" doc:"with which a table's values begin"`
}

// StoredValue is what a key holds.
type StoredValue struct {
	Value   []byte   `json:"value,omitempty" doc:"unless it is too long for a message"`
	Count   *uint64  `json:"count,omitempty" doc:"without a layout: the counter, if it is one"`
	Numbers []uint64 `json:"numbers,omitempty" doc:"with a layout: the entry's first fields, read as unsigned integers"`
}

const maxStoredNumbers = 16

// StoredKey names an entry of another chain's table that is declared like this one. A table with another layout gives ErrWrongType.
func (t Table[K, V]) StoredKey(key K) StoredKey { return StoredKey{[]byte(t.Key(key)), t.header} }

// StoredKey names one of another chain's counters that are declared like these.
func (c Counters[K]) StoredKey(key K) StoredKey { return StoredKey{Key: []byte(c.Key(key))} }

func showStored(v *View, s StoredKey) (shown StoredValue, _ error) {
	value := v.get(string(s.Key))
	if len(value) <= wire.MaxMessageBytes {
		shown.Value = value
	}
	if len(s.Layout) == 0 {
		if count, ok := DecodeCounter(value); ok {
			shown.Count = &count
		}
		return shown, nil
	}
	rest, ok := bytes.CutPrefix(value, s.Layout)
	if !ok && value != nil {
		return shown, ErrWrongType
	}
	for len(shown.Numbers) < maxStoredNumbers {
		number, size := binary.Uvarint(rest)
		if size <= 0 {
			break
		}
		shown.Numbers, rest = append(shown.Numbers, number), rest[size:]
	}
	return shown, nil
}
