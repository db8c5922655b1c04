package consensus

import (
	"testing"

	"harborline.example/harborline/internal/base/codec/codectest"
)

func FuzzRecord(f *testing.F) { codectest.FuzzValues(f, new(Record)) }
