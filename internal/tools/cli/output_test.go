package cli

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestJSONOutputEscapesWhatATerminalActsOn(t *testing.T) {
	const text = "é<\u009b\u202e\x7f\U000e0001"
	var out strings.Builder
	require.NoError(t, writeJSON(&out, []any{text, json.RawMessage("\t\"" + text + `"`)}))
	const escaped = `"é<\u009b\u202e\u007f\udb40\udc01"`
	require.Equal(t, "["+escaped+","+escaped+"]\n", out.String())
}
