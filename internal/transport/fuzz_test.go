package transport

import (
	"bytes"
	"io"
	"testing"

	"harborline.example/harborline/internal/codec/codectest"
	"harborline.example/harborline/internal/wire"
)

func FuzzFrames(f *testing.F) {
	message := wire.AppendMessage(nil, &wire.AskTip{})
	// Under the race detector slices.Grow allocates twice.
	codectest.FuzzAllowing(f, 2*trustedLength, func(_ testing.TB, data []byte) {
		_, _ = readMessage(struct {
			io.Reader
			io.Writer
		}{bytes.NewReader(data), io.Discard})
	}, append([]byte{0, 0, 0, 0, 0, 0, 0, byte(len(message))}, message...))
}
