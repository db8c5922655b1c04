//go:build !goexperiment.jsonv2 && !go1.27

package appjson

// These tests hold the package to the encoding/json that release 0.1.0 was built with. Other toolchains have only the
// golden file, which is written from here with -update.

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"reflect"
	"strings"
	"testing"
	"time"
	"unicode"

	"github.com/stretchr/testify/require"
)

var update = flag.Bool("update", false, "write the golden file again")

// libraryDecode is the decoder of release 0.1.0.
func libraryDecode(data []byte, v any) error {
	if len(data) == 0 {
		return nil
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(v)
	if err == nil {
		if len(bytes.TrimLeft(data[decoder.InputOffset():], " \t\r\n")) > 0 {
			return errors.New("there is more after the JSON value")
		}
		return nil
	}
	if wrong, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		return fmt.Errorf("field %q has the wrong type or is out of range", wrong.Field)
	}
	if field, ok := strings.CutPrefix(err.Error(), "json: unknown field "); ok {
		return fmt.Errorf("unknown field %s", field)
	}
	if _, ok := errors.AsType[*json.SyntaxError](err); ok || errors.Is(err, io.ErrUnexpectedEOF) {
		return errors.New("not valid JSON")
	}
	return errors.New("a value is not in the form that its field takes")
}

func requireWrittenAlike(t *testing.T, value any) {
	want, wantErr := json.Marshal(value)
	got, err := Exact.Append(nil, value, true)
	require.Equal(t, wantErr == nil, err == nil, "%v", wantErr)
	require.Equal(t, string(want), string(got))
	requireWrittenAsIfAddressed(t, value)
}

// The newest rules write a value as the library does if each part has an address. A map's letters get one only as pointers.
func requireWrittenAsIfAddressed(t *testing.T, value any) {
	switch all := value.(type) {
	case nil:
		requireEncodedAs(t, nil, nil)
		return
	case everything:
		value = *withoutLetters(t, all)
	case *everything:
		value = withoutLetters(t, *all)
	}
	addressed := reflect.New(reflect.TypeOf(value))
	addressed.Elem().Set(reflect.ValueOf(value))
	requireEncodedAs(t, value, addressed.Interface())
}

// withoutLetters compares the map of letters by itself, and returns the rest.
func withoutLetters(t *testing.T, all everything) *everything {
	if len(all.Uints) > 0 {
		pointers := map[uint16]*letter{}
		for key, l := range all.Uints {
			pointers[key] = &l
		}
		requireEncodedAs(t, all.Uints, pointers)
		all.Uints = nil
	}
	return &all
}

func requireEncodedAs(t *testing.T, value, forLibrary any) {
	want, wantErr := json.Marshal(forLibrary)
	got, err := Encode(value)
	require.Equal(t, wantErr == nil, err == nil, "%v", wantErr)
	require.Equal(t, string(want), string(got))
}

// requireReadAlike starts from the values that fresh returns, and also writes what was read.
func requireReadAlike[T any](t *testing.T, data []byte, fresh func() T) {
	want, got := fresh(), fresh()
	wantErr, err := libraryDecode(data, &want), Legacy.Decode(data, &got)
	require.Equal(t, fmt.Sprint(wantErr), fmt.Sprint(err), "%q", data)
	if writable, _ := json.Marshal(want); writable != nil { // NaN is not equal to itself
		require.Equal(t, want, got, "%q", data)
	}
	requireWrittenAlike(t, want)
	requireWrittenAlike(t, &want)
}

func zero[T any]() (value T) { return value }

func requireAllAlike(t *testing.T, data []byte) {
	requireReadAlike(t, data, zero[everything])
	requireReadAlike(t, data, zero[any])
	requireReadAlike(t, data, zero[*int])
	requireReadAlike(t, data, zero[struct{ raw }])
	requireReadAlike(t, data, zero[struct{ Part }])
	requireReadAlike(t, data, func() any { return new(*Part) })
	requireReadAlike(t, data, func() everything {
		return everything{unset: new(unset), Any: &Part{Byte: 1}, Pair: [2]uint8{1, 2}, Parts: []Part{{Byte: 3}}}
	})

	// What the strict mode takes, it reads as the library does.
	var strict, want everything
	if Strict.Decode(data, &strict) == nil {
		require.NoError(t, libraryDecode(data, &want), "%q", data)
		require.Equal(t, want, strict, "%q", data)
	}
}

func TestLegacyModeIsTheLibrary(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes minutes under the race detector")
	}
	r := rand.New(rand.NewPCG(1, 2))
	for range 30_000 {
		requireAllAlike(t, []byte(sample(r)))
	}
	for _, name := range sampleNames {
		for _, scalar := range sampleScalars {
			requireAllAlike(t, fmt.Appendf(nil, `{"%s":%s}`, name, scalar))
		}
	}
	for _, depth := range []int{legacyMaxDepth, legacyMaxDepth + 1} {
		requireReadAlike(t, []byte(strings.Repeat("[", depth)+strings.Repeat("]", depth)), zero[any])
	}
	requireAllAlike(t, []byte(`{"`+strings.Repeat("\xff", 1000)+`":0}`))
	require.Equal(t, libraryDecode([]byte("1"), 1), Legacy.Decode([]byte("1"), 1))
}

func TestEveryCharacterIsQuotedAndWrittenAsByTheLibrary(t *testing.T) {
	for start := rune(0); start <= unicode.MaxRune; start += 32 {
		var text []rune
		for r := range rune(32) {
			text = append(text, start+r)
		}
		require.Equal(t, fmt.Sprintf("%q", string(text)), quote(string(text)))
		requireWrittenAlike(t, string(text))
	}
}

func TestFloatsAreWrittenAsByTheLibrary(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 4))
	for range 20_000 {
		requireWrittenAlike(t, math.Float64frombits(r.Uint64()))
		requireWrittenAlike(t, math.Float32frombits(r.Uint32()))
	}
}

func TestOddValuesAreWrittenAsByTheLibrary(t *testing.T) {
	type zeroer interface{ IsZero() bool }
	type odd struct {
		Part    Part   `json:",omitempty"`
		Zeroer  zeroer `json:",omitzero"`
		Writer  json.Marshaler
		Letters map[*letter]int
		Times   map[time.Time]int
	}
	for _, value := range []odd{
		{}, {Zeroer: (*even)(nil)}, {Zeroer: new(even(1))}, {Zeroer: time.Time{}}, {Writer: raw{" [1, \"<\"]"}},
		{Letters: map[*letter]int{nil: 1, new(letter('a')): 2}},
		{Times: map[time.Time]int{time.Date(10_000, 1, 1, 0, 0, 0, 0, time.UTC): 1}},
	} {
		requireWrittenAlike(t, value)
	}
}

func TestTheGoldenFileIsTheLibrarys(t *testing.T) {
	var golden bytes.Buffer
	for _, input := range goldenInputs() {
		golden.WriteString(goldenLine(input, libraryDecode, json.Marshal))
	}
	if *update {
		require.NoError(t, os.WriteFile(goldenFile, golden.Bytes(), 0o644))
	}
	stored, err := os.ReadFile(goldenFile)
	require.NoError(t, err)
	require.Equal(t, golden.String(), string(stored))
}

func FuzzAgainstTheLibrary(f *testing.F) {
	for _, input := range goldenInputs()[:200] {
		f.Add([]byte(input), uint64(0))
	}
	f.Fuzz(func(t *testing.T, data []byte, seed uint64) {
		requireAllAlike(t, data)
		requireAllAlike(t, []byte(sample(rand.New(rand.NewPCG(seed, uint64(len(data)))))))
	})
}

// goldenInputs has a few inputs for each field and result.
func goldenInputs() (inputs []string) {
	r, seen := rand.New(rand.NewPCG(5, 6)), map[string]int{}
	for range 20_000 {
		input := sample(r)
		_, result, _ := strings.Cut(goldenLine(input, libraryDecode, json.Marshal), "\t")
		if len(input) < 70 && seen[result] < 1+20*strings.Count(result, "refused: a value") {
			inputs = append(inputs, input)
			seen[result]++
		}
	}
	return inputs
}

func BenchmarkLibrary(b *testing.B) { benchmark(b, libraryDecode, json.Marshal) }
