package sequencer

import (
	"testing"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/codec/codectest"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func FuzzStored(f *testing.F) {
	genesis := sim.NewNetwork(sim.SmallShape)
	codectest.Fuzz(f, func(_ testing.TB, data []byte) {
		_ = codec.Decode(data, storedSlot(new(wire.FinalBlock)))
		_ = genesis.Clone().Restore(data)
	}, codec.Encode(storedSlot(codectest.Filled(new(wire.FinalBlock)))),
		codec.Append([]byte{1}, codectest.Filled(new(wire.ProvenRegistry))))
}
