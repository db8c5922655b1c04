package checkpoint

import (
	"testing"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/codec/codectest"
	"harborline.example/harborline/internal/base/sig"
)

func FuzzLabels(f *testing.F) {
	codectest.Fuzz(f, func(_ testing.TB, data []byte) {
		_, _ = unpack(data, make([]shortID, 3))
		_ = codec.Decode(data, new(manifest).with(new(file)))
		_ = codec.Decode(data, new(segment))
		_, _ = decodeStep(data, sig.Hash{})
		_ = codec.Decode(data, new(Head).with(new(bool)))
	}, codec.Encode(new(segment)), codec.Encode(codectest.Filled(new(Step))),
		codec.Encode(new(manifest).with(new(file))), codec.Encode(codectest.Filled(new(Head)).with(new(bool))))
}
