package resolve

import (
	"testing"

	"harborline.example/harborline/internal/base/codec/codectest"
)

func FuzzSnapshot(f *testing.F) { codectest.FuzzValues(f, new(snapshot), new(IDChunk)) }
