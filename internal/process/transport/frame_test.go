package transport

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
)

func TestALongTurnKeepsItsFramesWholeInBoundedChunks(t *testing.T) {
	var store frameStore
	push := func(i int) *wire.Push { return &wire.Push{Section: bytes.Repeat([]byte{byte(i)}, 200<<10+i)} }
	for turn := range 3 {
		var frames [][]byte
		for i := range 100 {
			frames = append(frames, store.add(push(turn+i), nil, 0))
		}
		for i, frame := range frames {
			require.True(t, bytes.Equal(appendFrame(nil, push(turn+i)), frame), "frame %d of turn %d", i, turn)
			require.LessOrEqual(t, cap(frame), 8<<20)
		}
		store.reset()
	}
}
