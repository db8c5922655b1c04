package app

import (
	"reflect"
	"testing"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/codec/codectest"
)

func FuzzStoredValue(f *testing.F) {
	type row struct {
		Count  uint64
		Change int32
		Name   string
		Open   bool
		Bytes  []byte
		Owners [2]Account
	}
	type value struct{ Rows [][]row }
	code := coderOf(reflect.TypeFor[value](), nil)
	codectest.Fuzz(f, func(_ testing.TB, data []byte) { _ = codec.Decode(data, bound[value]{code, new(value)}) },
		codec.Encode(bound[value]{code, codectest.Filled(new(value))}))
}
