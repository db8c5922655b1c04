package sequencer

import (
	"testing"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/codec/codectest"
	"harborline.example/harborline/internal/wire"
)

func FuzzStored(f *testing.F) {
	codectest.Fuzz(f, func(_ testing.TB, data []byte) {
		_ = codec.Decode(data, storedSlot(new(wire.FinalBlock)))
		_ = codec.Decode(data, storedRegistry(new(wire.ProvenRegistry)))
	}, codec.Encode(storedSlot(codectest.Filled(new(wire.FinalBlock)))),
		codec.Encode(storedRegistry(codectest.Filled(new(wire.ProvenRegistry)))))
}
