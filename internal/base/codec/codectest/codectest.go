// Package codectest holds decoders to what hostile input may do to them: no panic, and no allocation that the
// input's size does not back.
package codectest

import (
	"encoding/binary"
	"reflect"
	"runtime"
	"slices"
	"testing"
	"unsafe"

	"harborline.example/harborline/internal/base/codec"
)

// A decoder may allocate slackBytes, and bytesPerByte for each byte of input: a few bytes can be a whole struct in a
// list that has grown several times.
const slackBytes, bytesPerByte = 256 << 10, 512

// Fuzz fuzzes a decoder from some seeds. Before that it puts lengths of every magnitude in each place of each seed,
// so that a plain test run meets every length field that the seeds have.
func Fuzz(f *testing.F, decode func(t testing.TB, data []byte), seeds ...[]byte) {
	FuzzAllowing(f, 0, decode, seeds...)
}

// FuzzAllowing is Fuzz for a decoder that takes a length on trust up to so many bytes.
func FuzzAllowing(f *testing.F, trusted int, decode func(t testing.TB, data []byte), seeds ...[]byte) {
	for _, seed := range seeds {
		f.Add(seed)
		for at := range seed {
			var variants [][]byte
			for length := uint64(1 << 10); length <= 1<<40; length <<= 2 {
				variants = append(variants, slices.Concat(seed[:at], binary.AppendUvarint(nil, length), seed[at+1:]))
			}
			bounded(f, trusted, decode, append(variants, slices.Concat(seed[:at], []byte{0xff}, seed[at+1:]))...)
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) { bounded(t, trusted, decode, data) })
}

// bounded measures the inputs together first, since each measurement stops the world. Other goroutines' allocations
// count too, so only an excess that comes every time is the decoder's.
func bounded(t testing.TB, trusted int, decode func(testing.TB, []byte), inputs ...[]byte) {
	var before, after runtime.MemStats
	for range 3 {
		runtime.ReadMemStats(&before)
		for _, data := range inputs {
			decode(t, data)
		}
		runtime.ReadMemStats(&after)
		if after.TotalAlloc-before.TotalAlloc <= uint64(trusted+slackBytes+bytesPerByte*len(inputs[0])) {
			return
		}
		if len(inputs) > 1 {
			for _, data := range inputs {
				bounded(t, trusted, decode, data)
			}
			return
		}
	}
	t.Fatalf("decoding %d bytes allocated %d: %x", len(inputs[0]), after.TotalAlloc-before.TotalAlloc, inputs[0])
}

// FuzzValues is Fuzz for the types that these pointers point to. An input's first byte chooses among them. It also
// holds each to one encoding for each value.
func FuzzValues(f *testing.F, pointers ...codec.Value) {
	var seeds [][]byte
	for i, v := range pointers {
		seeds = append(seeds, codec.Append([]byte{byte(i)}, Filled(v)))
	}
	Fuzz(f, func(t testing.TB, data []byte) {
		if len(data) == 0 || int(data[0]) >= len(pointers) {
			return
		}
		v := reflect.New(reflect.TypeOf(pointers[data[0]]).Elem()).Interface().(codec.Value)
		if codec.Decode(data[1:], v) == nil && !slices.Equal(data[1:], codec.Encode(v)) {
			t.Fatalf("a %T has a second encoding: %x", v, data[1:])
		}
	}, seeds...)
}

// Filled gives each list under a pointer one item, and sets each option and integer, so that its encoding has all
// the fields that it can.
func Filled[P any](pointer P) P {
	fill(reflect.ValueOf(pointer).Elem(), nil)
	return pointer
}

func fill(v reflect.Value, within []reflect.Type) {
	v = reflect.NewAt(v.Type(), unsafe.Pointer(v.UnsafeAddr())).Elem() // for unexported fields
	switch kind := v.Kind(); {
	case v.CanUint():
		v.SetUint(1)
	case kind == reflect.Struct:
		for i := range v.NumField() {
			fill(v.Field(i), append(within, v.Type()))
		}
	case (kind != reflect.Slice && kind != reflect.Pointer) || slices.Contains(within, v.Type().Elem()):
	case kind == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		fill(v.Index(0), within)
	default:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem(), within)
	}
}
