package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/wire"
)

func TestTheDraftOfAnotherClientsSubmissionBuildsToItsID(t *testing.T) {
	zeroDate := wire.TimeOf(time.Time{})
	for name, edit := range map[string]func(*wire.Header, *wire.Leg){
		"a zero salt":              func(h *wire.Header, _ *wire.Leg) { h.Salt = [8]byte{} },
		"no start":                 func(h *wire.Header, _ *wire.Leg) { h.NotBefore = 0 },
		"no salt, start or end":    func(h *wire.Header, _ *wire.Leg) { h.Salt, h.NotBefore, h.Expiry = [8]byte{}, 0, 0 },
		"times that Go calls zero": func(h *wire.Header, _ *wire.Leg) { h.NotBefore, h.Expiry = zeroDate, zeroDate },
		"the last time":            func(h *wire.Header, _ *wire.Leg) { h.Expiry = 1<<64 - 1 },
		"no arguments":             func(_ *wire.Header, l *wire.Leg) { l.Args = nil },
		"spaced arguments":         func(_ *wire.Header, l *wire.Leg) { l.Args = []byte(` {"b": "<", "a": 1.0} `) },
		"arguments that are bytes": func(_ *wire.Header, l *wire.Leg) { l.Args = []byte{0xff, 0} },
		"no method":                func(_ *wire.Header, l *wire.Leg) { l.Method = "" },
	} {
		t.Run(name, func(t *testing.T) {
			var body wire.Submission
			require.NoError(t, codec.Decode(build(t, "chain-1", "chain-2").Bytes(), &body))
			edit(&body.Header, &body.Legs[0])
			body.Header.Legs[0].Digest = body.Legs[0].Digest()
			parsed, err := client.ParseSubmission(network, codec.Encode(&body))
			require.NoError(t, err)
			again, err := client.Build(network, parsed.Draft(), alice)
			require.NoError(t, err)
			require.Equal(t, parsed.ID(), again.ID())
		})
	}
}

func TestADrillsClientGetsNoRealSubmissionToSign(t *testing.T) {
	drill, genesis := network.Clone(), *network.Genesis
	genesis.Drill, drill.Genesis = true, &genesis
	signed := build(t, "chain-1")
	unsigned, err := client.Build(network, signed.Draft())
	require.NoError(t, err)
	_, err = client.ParseSubmission(drill, unsigned.Bytes())
	require.Equal(t, client.CodeWrongNetwork, client.CodeOf(err))
	_, err = client.ParseSubmission(drill, signed.Bytes())
	require.NoError(t, err)
}
