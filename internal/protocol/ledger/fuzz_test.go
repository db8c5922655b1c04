package ledger

import (
	"testing"

	"harborline.example/harborline/internal/base/codec/codectest"
)

func FuzzState(f *testing.F) { codectest.FuzzValues(f, new(State)) }
