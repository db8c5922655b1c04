package client_test

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/protocol/wire"
)

func TestDecidingLeg(t *testing.T) {
	require.Equal(t, "chain-2", build(t, "chain-1", "chain-2").Draft().Decider, "the contended chain")
	require.Equal(t, client.NoDecider, build(t, "chain-1", "chain-3").Draft().Decider)
	require.Equal(t, client.NoDecider, build(t, "chain-2").Draft().Decider, "a transaction has none")
	for _, decider := range []string{"chain-1", client.NoDecider} {
		draft := build(t, "chain-1", "chain-2").Draft()
		draft.Decider = decider
		s, err := client.Build(network, draft)
		require.NoError(t, err)
		require.Equal(t, decider, s.Draft().Decider)
	}
}

func TestCoSigning(t *testing.T) {
	draft := client.Draft{Legs: []client.Leg{
		{Chain: "chain-1", Method: "pay", Args: map[string]int{"amount": 5}},
		{Chain: "chain-3", Method: "give", Signer: bob.Public()},
	}}
	offer, err := client.Build(network, draft, alice)
	require.NoError(t, err)
	require.Equal(t, []client.PublicKey{bob.Public()}, offer.Unsigned())

	received, err := client.ParseSubmission(network, offer.Bytes())
	require.NoError(t, err)
	require.Equal(t, json.RawMessage(`{"amount":5}`), received.Draft().Legs[0].Args)
	requireError(t, received.Sign(client.GenerateKey()), client.CodeBadSignature, false)
	require.NoError(t, received.Sign(bob))
	require.Empty(t, received.Unsigned())
	require.Equal(t, offer.ID(), received.ID())

	requireError(t, offer.AddSignature(bob.Public(), alice.Sign(offer.ID())), client.CodeBadSignature, false)
	require.NoError(t, offer.AddSignature(bob.Public(), bob.Sign(offer.ID())))
	require.Equal(t, received.Bytes(), offer.Bytes())
}

func TestBadDrafts(t *testing.T) {
	one, two := client.Leg{Chain: "chain-1"}, client.Leg{Chain: "chain-2"}
	for name, c := range map[string]struct {
		draft client.Draft
		code  client.Code
	}{
		"no leg":        {client.Draft{}, client.CodeMalformed},
		"nine legs":     {client.Draft{Legs: slices.Repeat([]client.Leg{one}, 9)}, client.CodeMalformed},
		"unknown chain": {client.Draft{Legs: []client.Leg{{Chain: "nope"}}}, client.CodeUnknownChain},
		"one chain":     {client.Draft{Legs: []client.Leg{one, one}}, client.CodeDuplicateChain},
		"stray decider": {client.Draft{Legs: []client.Leg{one, two}, Decider: "chain-3"}, client.CodeMalformed},
		"no JSON":       {client.Draft{Legs: []client.Leg{{Chain: "chain-1", Args: func() {}}}}, client.CodeMalformed},
		"oversized": {
			client.Draft{Legs: []client.Leg{{Chain: "chain-1", Memo: make([]byte, client.MaxSubmissionBytes)}}},
			client.CodeTooLarge,
		},
		"stray message": {
			client.Draft{Legs: []client.Leg{one, two}, Messages: []client.Message{{From: "chain-1", To: "chain-3"}}},
			client.CodeMalformed,
		},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := client.Build(network, c.draft, alice)
			requireError(t, err, c.code, true)
		})
	}
}

func TestDraftShowsAllThatIsSigned(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		bytes := rapid.SliceOfN(rapid.Byte(), 0, 40)
		var draft client.Draft
		for _, chain := range rapid.SliceOfNDistinct(rapid.Uint32Range(1, 9), 1, 8, rapid.ID).Draw(t, "chains") {
			name := network.Chain(wire.ChainID(chain)).Name
			if len(draft.Legs) > 0 && rapid.Bool().Draw(t, "message") {
				draft.Messages = append(draft.Messages,
					client.Message{From: name, To: draft.Legs[0].Chain, Data: bytes.Draw(t, "data")})
			}
			draft.Legs = append(draft.Legs,
				client.Leg{Chain: name, Method: "call", Args: bytes.Draw(t, "args"), Memo: bytes.Draw(t, "memo")})
		}
		s, err := client.Build(network, draft, alice)
		require.NoError(t, err)
		s.Draft() // so that its bytes have no position
		parsed, err := client.ParseSubmission(network, s.Bytes())
		require.NoError(t, err)
		again, err := client.Build(network, parsed.Draft(), alice)
		require.NoError(t, err)
		require.Equal(t, s.Bytes(), again.Bytes())
	})
}
