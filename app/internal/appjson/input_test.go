package appjson

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// These use their input as scratch space, as a decoder that works in place does.
type (
	wipesText struct{}
	wipesJSON struct{}
)

func (*wipesText) UnmarshalText(text []byte) error { clear(text); return nil }
func (*wipesJSON) UnmarshalJSON(data []byte) error { clear(data); return nil }

func TestNoTypeCanChangeTheBytesThatItIsReadFrom(t *testing.T) {
	const args = `{"Text": "abc", "JSON": [1, "a", {"b": 2}], "Keys": {"key": 1}, "Quoted": "12"}`
	for _, mode := range []Mode{Exact, Strict, Legacy, Keyed, Bytewise} {
		var into struct {
			Text   wipesText
			JSON   []wipesJSON
			Keys   map[wipesText]int
			Quoted *wipesJSON
		}
		data := []byte(args)
		require.NoError(t, mode.Decode(data, &into))
		require.True(t, args == string(data), "%q", data) //nolint:testifylint // the bytes count, and not their meaning
	}
}
