package wire_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
)

func TestSlowSlotsGiveABatchNoLongerLife(t *testing.T) {
	for micros, want := range map[uint32]wire.Slot{4000: 2000, 9000: 888, 16_000: 500, 50_000: 160, 1_000_000: 80} {
		require.Equal(t, want, wire.GrantedLife(wire.DefaultParams().WithInterval(micros)), "at %d us", micros)
	}
}
