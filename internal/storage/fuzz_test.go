package storage

import (
	"testing"

	"harborline.example/harborline/internal/base/codec/codectest"
	"harborline.example/harborline/internal/base/sig"
)

func FuzzIndex(f *testing.F) {
	codectest.FuzzValues(f, new(checkpoint), new(location), new(debt), new(usage), new(label), new(piece), new(page), new(pageRef))
}

func FuzzRecord(f *testing.F) {
	codectest.Fuzz(f, func(_ testing.TB, data []byte) {
		_, _ = decodeLabel(data)
		_, _ = decodePiece(sig.Hash{}, data)
	}, appendLabel([]byte{0}, codectest.Filled(new(label))))
}
