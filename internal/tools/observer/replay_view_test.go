package observer

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
)

func TestAReplayShowsABinaryResultInHex(t *testing.T) {
	shown := viewReplay(nil, new(client.Outcome), &client.LegOutcome{Result: []byte{1, 0xff}}, nil)
	encoded, err := json.Marshal(shown)
	require.NoError(t, err)
	require.Contains(t, string(encoded), `"result":"0x01ff"`)
}
