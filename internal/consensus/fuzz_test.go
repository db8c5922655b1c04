package consensus

import (
	"testing"

	"harborline.example/harborline/internal/codec/codectest"
)

func FuzzRecord(f *testing.F) { codectest.FuzzValues(f, new(Record)) }
