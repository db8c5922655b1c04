package wire_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/wire"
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
