package wire_test

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/codec/codectest"
	"harborline.example/harborline/internal/protocol/wire"
)

func FuzzMessages(f *testing.F) {
	var messages []codec.Value
	for kind := range 256 {
		if m, _ := wire.DecodeMessage([]byte{byte(kind)}); m != nil {
			messages = append(messages, m)
		}
	}
	codectest.FuzzValues(f, messages...)
}

// FuzzValues covers what is decoded by itself and is in no message.
func FuzzValues(f *testing.F) {
	codectest.FuzzValues(f, new(wire.Genesis), new(wire.ProvenRegistry), new(wire.Outline), new(wire.Submission), new(wire.Entry),
		new(wire.Outcomes), new(wire.ProvenOutcome), new(wire.SignedAttestation), new(wire.SignedAbsence),
		new(wire.SignedReading), new(wire.SignedSpan), new(wire.SlotOutcomes), new(wire.Provisional),
		new(wire.SignedListing), new(wire.Listed), new(wire.PackCertificate))
}

func FuzzLists(f *testing.F) {
	codectest.Fuzz(f, func(_ testing.TB, data []byte) {
		for _, entry := range wire.Entries(data) {
			_ = entry.Check(network, 1)
		}
		_, _ = wire.SplitSpan(data)
	}, bundle().AppendEntry(nil, 0), codec.Encode(codectest.Filled(new(wire.SlotOutcomes))))
}

func FuzzGenesisFile(f *testing.F) {
	seed, err := json.Marshal(network.Genesis)
	require.NoError(f, err)
	f.Add(seed)
	codectest.Fuzz(f, func(_ testing.TB, data []byte) { _, _ = wire.ParseGenesis(data) })
}

func FuzzSubmission(f *testing.F) {
	whole := codec.Encode(bundle())
	f.Add(append(slices.Clone(whole), 0))
	for i := range whole {
		changed := slices.Clone(whole)
		changed[i] ^= 1
		f.Add(changed)
		f.Add(whole[:i+1])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var s wire.Submission
		var raw wire.RawSubmission
		splitErr := new(wire.Splitter).Split(network, data, &raw)
		if codec.Decode(data, &s) != nil {
			require.Error(t, splitErr)
			return
		}
		require.Equal(t, data, codec.Encode(&s))
		require.Equal(t, s.Header.ID(), raw.ID)
		if s.Check(network) != nil {
			require.Error(t, splitErr)
			return
		}
		require.NoError(t, splitErr)
		for i, ref := range s.Header.Legs {
			require.Equal(t, s.AppendEntry(nil, i), raw.AppendEntry(nil, i))
			require.Equal(t, s.Legs[i].Signer, *raw.Legs[i].Signer())
			require.Equal(t, s.Legs[i].Signature, raw.Legs[i].Signature())
			entries := wire.Entries(s.AppendEntry(nil, i))
			require.Len(t, entries, 1)
			require.NoError(t, entries[0].Check(network, ref.Chain))
		}
	})
}
