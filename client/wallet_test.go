package client_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig/sigtest"
	"harborline.example/harborline/internal/protocol/wire"
)

func TestSignersOfEveryKindSignTheirOwnCopies(t *testing.T) {
	ofPasskey, err := client.PasskeySigner(passkey.PublicKey())
	require.NoError(t, err)
	ofWallet := client.EthereumSigner(wallet.Address())
	s, err := client.Build(network, client.Draft{Legs: []client.Leg{
		{Chain: "chain-1", Method: "pay"},
		{Chain: "chain-2", Method: "pay", Signer: ofWallet},
		{Chain: "chain-3", Method: "pay", Signer: ofPasskey},
	}}, alice)
	require.NoError(t, err)
	require.Equal(t, []client.PublicKey{ofWallet, ofPasskey}, s.Unsigned())
	other, err := client.Build(network, s.Draft())
	require.NoError(t, err)

	var body wire.Submission
	require.NoError(t, codec.Decode(s.Bytes(), &body))
	digest := body.Header.DigestToSign(s.ID(), &body.Legs[1])
	_, notAWallet := s.TypedData(ofPasskey)
	for name, err := range map[string]error{
		"another wallet":           s.AddEthereumSignature(ofWallet, sigtest.Wallet{9}.SignRaw(digest)),
		"a wallet that saw no leg": s.AddEthereumSignature(ofWallet, wallet.SignRaw(s.ID())),
		"no signature":             s.AddEthereumSignature(ofWallet, nil),
		"another challenge":        s.AddPasskeySignature(responseOf(passkey.Assert(digest))),
		"no assertion":             s.AddPasskeySignature(client.PasskeyAssertion{}),
		"typed data for a passkey": notAWallet,
	} {
		require.Equal(t, client.CodeBadSignature, client.CodeOf(err), name)
	}
	require.NoError(t, parsed(t, s.Bytes()).AddPasskeySignature(responseOf(sigtest.Sorted(passkey.Assert(s.ID())))))

	require.NoError(t, s.AddEthereumSignature(ofWallet, wallet.SignRaw(digest)))
	require.NoError(t, other.AddPasskeySignature(responseOf(passkey.Assert(s.ID()))))
	require.NoError(t, s.AddSignaturesOf(other))
	require.NoError(t, other.AddSignaturesOf(s))
	require.Empty(t, s.Unsigned())
	require.Equal(t, s.Bytes(), other.Bytes())
}

func TestAWalletIsGivenNoTextThatItWouldShowInAnotherOrder(t *testing.T) {
	signer := client.EthereumSigner(wallet.Address())
	typed := func(method, args string) error {
		s, err := client.Build(network, client.Draft{Legs: []client.Leg{
			{Chain: "chain-1", Method: method, Args: json.RawMessage(args), Signer: signer},
		}})
		require.NoError(t, err)
		_, err = s.TypedData(signer)
		return err
	}
	require.Equal(t, client.CodeMalformed, client.CodeOf(typed("pay", "{\"note\":\"\u202e\",\"amount\":900}")))
	require.Equal(t, client.CodeMalformed, client.CodeOf(typed("pay\u2067", "{}")))
	require.NoError(t, typed("pay", "{\"note\":\"\u200f\u05d0\u200e \u061c\"}"))
	require.NoError(t, typed("pay", "{\"note\":\"\u05d0 \\u202e\"}"))
}
