package wire_test

import (
	"encoding/hex"
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec/codectest"
	"harborline.example/harborline/internal/protocol/wire"
)

// releasedMessages has a line for each kind of message, as the last release encodes it with every field set.
const releasedMessages = "testdata/released-messages.hex"

var recordMessages = flag.Bool("record-messages", false, "at a release, write "+releasedMessages+" anew")

// fullMessages returns the encoding of each kind of message, with every field set.
func fullMessages() (all [256][]byte) {
	for kind := range all {
		if m, _ := wire.DecodeMessage([]byte{byte(kind)}); m != nil {
			all[kind] = wire.AppendMessage(nil, codectest.Filled(m))
		}
	}
	return all
}

func TestMessagesDifferFromTheLastReleasesOnlyByOptionalFieldsAtTheirEnds(t *testing.T) {
	own := fullMessages()
	if *recordMessages {
		var lines []byte
		for _, data := range own {
			if data != nil {
				lines = fmt.Appendf(lines, "%x\n", data)
			}
		}
		require.NoError(t, os.WriteFile(releasedMessages, lines, 0o644))
	}
	lines, err := os.ReadFile(releasedMessages)
	require.NoError(t, err)
	for line := range strings.FieldsSeq(string(lines)) {
		released, err := hex.DecodeString(line)
		require.NoError(t, err)
		kind := released[0]
		require.True(t, strings.HasPrefix(hex.EncodeToString(own[kind]), line), "the last release would misread kind %d", kind)
		if _, err := wire.DecodeMessage(own[kind]); err == nil { // some kinds have no valid form with every field set
			_, err = wire.DecodeMessage(released)
			require.NoError(t, err, "kind %d, from the last release", kind)
		}
	}
}
