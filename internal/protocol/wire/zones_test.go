package wire_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/wire"
)

func TestAPeerCanNameOnlyAZoneThatASettingCould(t *testing.T) {
	for zone, valid := range map[string]bool{"": true, "eu-west-1a": true, "\xff": false, "a\x1b[2J": false, "a\n": false} {
		for _, m := range []wire.Message{&wire.Fitness{Zone: zone}, &wire.PackOffers{Zone: zone}} {
			decoded, err := wire.DecodeMessage(wire.AppendMessage(nil, m))
			if valid {
				require.NoError(t, err)
				require.Equal(t, m, decoded)
			} else {
				require.ErrorIs(t, err, codec.ErrMalformed, "%T with %q", m, zone)
			}
		}
	}
}
