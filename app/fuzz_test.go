package app

import (
	"testing"

	"harborline.example/harborline/internal/base/codec/codectest"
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
	code := newTypeCoder[value]()
	codectest.Fuzz(f, func(_ testing.TB, data []byte) { _, _ = code.decode(data) },
		code.append(nil, *codectest.Filled(new(value))))
}
