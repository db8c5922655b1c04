package checkpoint

import (
	"testing"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/codec/codectest"
)

func FuzzLabels(f *testing.F) {
	codectest.Fuzz(f, func(_ testing.TB, data []byte) {
		_, _ = unpack(data, make([]shortID, 3))
		_ = codec.Decode(data, new(manifest).with(new(file)))
		_ = codec.Decode(data, new(segment))
		_ = codec.Decode(data, new(Head).with(new(bool)))
	}, codec.Encode(new(segment)),
		codec.Encode(new(manifest).with(new(file))), codec.Encode(codectest.Filled(new(Head)).with(new(bool))))
}
