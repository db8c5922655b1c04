package appjson_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app/internal/appjson"
)

// Room is exported so that it can be embedded through a pointer.
type Room struct {
	A    int
	Rest [1000]byte
}

// The sizes decide outcomes, so they must never change.
func TestDecodingCountsItsMemoryAndStopsAtALimit(t *testing.T) {
	ten := func(item string) string { return "[" + strings.Repeat(item+",", 9) + item + "]" }
	for _, c := range []struct {
		data string
		into func() any
		size int
	}{
		{"", func() any { return new(Room) }, 1008},
		{ten("{}"), func() any { return new([]Room) }, 24 + 10*1008},
		{ten("{}"), func() any { return new([]*Room) }, 24 + 10*(8+1008)},
		{ten(`{"A":1}`), func() any { return new([]struct{ *Room }) }, 24 + 10*(8+1008)},
		{ten(`{"k":{}}`), func() any { return new([]map[string]Room) }, 24 + 10*(8+2*(48+16+1008))},
		{ten("1"), func() any { return new(any) }, 16 + 48 + 10*(16+48)},
	} {
		for _, mode := range []appjson.Mode{appjson.Exact, appjson.Strict, appjson.Legacy} {
			size, err := mode.DecodeWithin([]byte(c.data), c.into(), c.size)
			require.NoError(t, err)
			require.Equal(t, c.size, size, "%T", c.into())
			_, err = mode.DecodeWithin([]byte(c.data), c.into(), c.size-1)
			require.ErrorIs(t, err, appjson.ErrTooLarge, "%T", c.into())
		}
	}
}
