package checkpoint

import (
	"testing"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/codec/codectest"
)

func FuzzValues(f *testing.F) { codectest.FuzzValues(f, new(Record), new(Page), new(Mark)) }

func FuzzHistory(f *testing.F) {
	codectest.Fuzz(f, func(_ testing.TB, data []byte) {
		_, _ = CheckRun(data, Mark{})
		_, _ = unpack(data, make([]shortID, 3))
		_ = codec.Decode(data, new(manifest).with(new(file)))
		_ = codec.Decode(data, new(segment))
		_ = codec.Decode(data, new(Head).with(new(bool)))
	}, codec.Encode(codectest.Filled(new(Record))), codec.Encode(new(segment)),
		codec.Encode(new(manifest).with(new(file))), codec.Encode(codectest.Filled(new(Head)).with(new(bool))))
}
