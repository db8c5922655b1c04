package wire_test

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
)

func FuzzCursor(f *testing.F) {
	for _, text := range []string{"", "7", "7.2", "7-00000000000000ab-9-00000000000000cd", "7-00000000000000ab-9-00000000000000cd-3-8", "-", "7-ab-9-cd"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		c, err := wire.ParseCursor(text)
		if err != nil || text == "" {
			require.Zero(t, c)
			return
		}
		again, err := wire.ParseCursor(c.String())
		require.NoError(t, err)
		require.Equal(t, c, again)
		require.Equal(t, !strings.Contains(text, "-"), c.Bare(), "a cursor that is cut short must not pass for a slot")
	})
}

func TestACursorTellsWhetherRelease4HasMadeIt(t *testing.T) {
	const origin = "-00000000000000ab-9-00000000000000cd"
	readByRelease4 := regexp.MustCompile(`^([1-9]\d{0,14})(?:\.(\d{1,9}))?(-[\da-f]{16}-(?:0|[1-9]\d{0,14})-[\da-f]{16})?$`)
	for position, old := range map[string]bool{"7": true, "7.20": true, "7.0": false, "7.020": false} {
		c, err := wire.ParseCursor(position + origin)
		require.NoError(t, err)
		require.Equal(t, position+origin, c.String())
		require.Equal(t, old, !c.Whole)
		require.Regexp(t, readByRelease4, c.String())
	}
}
