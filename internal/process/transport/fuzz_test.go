package transport

import (
	"bytes"
	"testing"

	"harborline.example/harborline/internal/base/codec/codectest"
	"harborline.example/harborline/internal/protocol/wire"
)

func FuzzFrames(f *testing.F) {
	message := wire.AppendMessage(nil, &wire.AskTip{})
	// Under the race detector slices.Grow allocates twice.
	codectest.FuzzAllowing(f, 2*trustedLength, func(_ testing.TB, data []byte) {
		var frames frameReader
		source := bytes.NewReader(data)
		for frame, err := frames.next(source); err == nil; frame, err = frames.next(source) {
			_, _ = wire.DecodeMessage(frame)
		}
	}, append([]byte{0, 0, 0, 0, 0, 0, 0, byte(len(message))}, message...))
}
