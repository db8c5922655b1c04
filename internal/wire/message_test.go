package wire_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/wire"
)

// FuzzMessages holds every message's decoder to one encoding for each value.
func FuzzMessages(f *testing.F) {
	for kind := range 100 {
		if zero, _ := wire.DecodeMessage([]byte{byte(kind)}); zero != nil {
			f.Add(wire.AppendMessage(nil, zero))
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if m, err := wire.DecodeMessage(data); err == nil {
			require.Equal(t, data, wire.AppendMessage(nil, m))
		}
	})
}

func FuzzSubmission(f *testing.F) {
	f.Add(codec.Encode(bundle()))
	f.Fuzz(func(t *testing.T, data []byte) {
		var s wire.Submission
		if codec.Decode(data, &s) != nil {
			return
		}
		require.Equal(t, data, codec.Encode(&s))
		if s.Check(network) != nil {
			return
		}
		for i, ref := range s.Header.Legs {
			entries := wire.Entries(s.AppendEntry(nil, i))
			require.Len(t, entries, 1)
			require.NoError(t, entries[0].Check(network, ref.Chain))
		}
	})
}
