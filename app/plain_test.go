package app

import (
	"encoding/json"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

type (
	plainPart struct {
		Small int8   `json:"small"`
		Byte  uint8  `json:"byte,omitempty"`
		Text  string `json:"text"`
	}
	plainArgs struct {
		plainPart
		To      Account `json:"to,omitzero"`
		Signed  int64
		Amount  uint64      `json:"amount"`
		AMOUNT  uint32      `json:",omitempty"`
		Flag    bool        `json:"flag"`
		Parts   []plainPart `json:"parts"`
		Numbers []int16     `json:"numbers"`
		Raw     []byte      `json:"raw,omitempty"`
	}
)

// readsAlike reports whether the plain reader took the data, and if so holds it to encoding/json.
func readsAlike[T any](t require.TestingT, data []byte) bool {
	var plain, full, either T
	read := plainReaderOf(reflect.TypeFor[T](), nil)
	require.Equal(t, decodeJSON(data, &full), read.decode(data, &either), "%s", data)
	require.Equal(t, full, either, "%s", data)
	if read == nil {
		return false
	}
	rest, ok := read(data, reflect.ValueOf(&plain).Elem())
	return ok && len(rest) == 0
}

const plainSample = `{"small":-128,"byte":255,"text":"a b","Signed":-9223372036854775807,` +
	`"amount":9999999999999999999,` +
	`"AMOUNT":7, "flag" : true,"parts":[{},{"small":0}],"numbers":[]}`

func TestPlainJSONIsReadAsTheLibraryWould(t *testing.T) {
	require.True(t, readsAlike[plainArgs](t, []byte(plainSample)))
	tokens := regexp.MustCompile(`"[^"]*"|[-\w]+|.`)
	odd := strings.Fields(`{ } [ ] , : null true false tru - -0 00 01 1.0 1e2 128 256 -129 18446744073709551615
		18446744073709551616 36893488147419103232 9223372036854775808 -9223372036854775808 "" "\u0041" "é" " "amount"
		"Amount" "parts" "flag" "raw" "to" "nothing" "parts":[{"byte":1}], "small":1,`)
	odd = append(odd, " ", "\x00", "\"\xff\"", "\"\t\"")
	taken := 0
	rapid.Check(t, func(t *rapid.T) {
		for range 30 {
			data, err := json.Marshal(rapid.Make[struct {
				To      Account `json:"to"`
				Signed  int64
				Numbers []int16 `json:"numbers"`
			}]().Draw(t, "value"))
			require.NoError(t, err)
			list := tokens.FindAllString(rapid.SampledFrom([]string{plainSample, string(data)}).Draw(t, "start"), -1)
			for range rapid.IntRange(0, 2).Draw(t, "edits") {
				at := rapid.IntRange(0, len(list)-1).Draw(t, "at")
				list = slices.Replace(list, at, at+rapid.IntRange(0, 1).Draw(t, "dropped"),
					rapid.SliceOfN(rapid.SampledFrom(odd), 0, 1).Draw(t, "added")...)
			}
			if readsAlike[plainArgs](t, []byte(strings.Join(list, ""))) {
				taken++
			}
		}
	})
	require.Greater(t, taken, 100)
}

func TestOddTypesAreLeftToTheLibrary(t *testing.T) {
	type tree struct{ Children []tree }
	type shadow struct {
		plainPart
		Text int `json:"text"`
	}
	type inQuotes struct {
		N int `json:"n,string"`
	}
	type hidden struct {
		N int `json:"-"`
	}
	require.False(t, readsAlike[tree](t, []byte(`{"Children":[{}]}`)))
	require.False(t, readsAlike[shadow](t, []byte(`{"text":1}`)))
	require.False(t, readsAlike[inQuotes](t, []byte(`{"n":1}`)))
	require.False(t, readsAlike[hidden](t, []byte(`{"-":1}`)))
	require.False(t, readsAlike[json.Number](t, []byte(`"x"`)))
	require.False(t, readsAlike[json.RawMessage](t, []byte(`[1]`)))
}

func FuzzPlainJSON(f *testing.F) {
	f.Add([]byte(plainSample))
	f.Fuzz(func(t *testing.T, data []byte) { readsAlike[plainArgs](t, data) })
}
