package sig_test

import (
	"bytes"
	"crypto/elliptic"
	"encoding/asn1"
	"encoding/hex"
	"math/big"
	"slices"
	"testing"

	"github.com/decred/dcrd/dcrec/secp256k1/v4"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/base/sig/sigtest"
)

var (
	wallet  = sigtest.Wallet{31: 1}
	passkey = sigtest.Passkey{31: 1}
	asked   = sig.Hash{7}
)

func negated(s []byte, order *big.Int) []byte {
	return new(big.Int).Sub(order, new(big.Int).SetBytes(s)).FillBytes(make([]byte, 32))
}

func TestASignersBytesSayItsKind(t *testing.T) {
	address := wallet.Address()
	require.Equal(t, "7e5f4552091a69125d5dfcb7b8c2659029395bdf", hex.EncodeToString(address[:]), "that of the key 1")
	for kind, signer := range map[sig.Kind]sig.PublicKey{
		sig.Ed25519: sig.NewKey(sig.Seed{1}).Public(), sig.Ethereum: wallet.Signer(), sig.Passkey: passkey.Signer(),
	} {
		require.Equal(t, kind, sig.KindOf(&signer))
	}
}

func TestAWalletsSignatureHasOneForm(t *testing.T) {
	for i := range byte(8) { // enough for both parities
		digest := sig.Hash{i}
		raw, signature := wallet.SignRaw(digest), wallet.Sign(digest)
		require.True(t, sig.VerifyEthereum(wallet.Signer(), digest, signature))
		require.False(t, sig.VerifyEthereum(wallet.Signer(), sig.Hash{i, 1}, signature))
		require.False(t, sig.VerifyEthereum(sigtest.Wallet{1}.Signer(), digest, signature))
		for _, other := range [][]byte{
			slices.Concat(raw[:64], []byte{raw[64] - 27}),
			slices.Concat(raw[:32], negated(raw[32:64], secp256k1.Params().N), []byte{27 + 28 - raw[64]}),
		} {
			converted, err := sig.EthereumSignature(other)
			require.NoError(t, err)
			require.Equal(t, signature, converted)
		}
	}
	for bit := range 512 {
		signature := wallet.Sign(asked)
		signature[bit/8] ^= 1 << (bit % 8)
		require.False(t, sig.VerifyEthereum(wallet.Signer(), asked, signature), "bit %d", bit)
	}
	require.False(t, sig.VerifyEthereum(sig.EthereumSigner([20]byte{}), asked, sig.Signature{}))
	raw := wallet.SignRaw(asked)[:64:64]
	for _, bad := range [][]byte{nil, raw, append(raw, 2), append(raw, 29), append(raw, 54), append(raw, 27, 0)} {
		_, err := sig.EthereumSignature(bad)
		require.Error(t, err, "%x", bad)
	}
}

func TestAPasskeysSignatureHasOneForm(t *testing.T) {
	a := passkey.Assert(asked)
	signature := passkey.Sign(a)
	require.True(t, sig.VerifyPasskey(passkey.Signer(), asked, a, signature))
	high := negated(signature[32:], elliptic.P256().Params().N)
	require.False(t, sig.VerifyPasskey(passkey.Signer(), asked, a, sig.Signature(slices.Concat(signature[:32], high))))

	der, err := asn1.Marshal([]*big.Int{new(big.Int).SetBytes(signature[:32]), new(big.Int).SetBytes(high)})
	require.NoError(t, err)
	converted, err := sig.PasskeySignature(der)
	require.NoError(t, err)
	require.Equal(t, signature, converted, "authenticators give either")
}

func TestAPasskeyMustHaveSignedTheChallengeForAVerifiedUser(t *testing.T) {
	replace := func(old, with string) func(*sig.Assertion) {
		return func(a *sig.Assertion) { a.ClientData = bytes.Replace(a.ClientData, []byte(old), []byte(with), 1) }
	}
	other := passkey.Assert(sig.Hash{8}).ClientData
	for name, spoil := range map[string]func(*sig.Assertion){
		"another challenge":         func(a *sig.Assertion) { a.ClientData = other },
		"the challenge elsewhere":   func(a *sig.Assertion) { a.ClientData = slices.Concat(other, a.ClientData) },
		"a longer challenge":        replace(`","origin`, `AAAA","origin`),
		"the challenge in a string": replace(`"challenge":`, `"a":",\"challenge":`),
		"a registration":            replace("webauthn.get", "webauthn.create"),
		"no user":                   func(a *sig.Assertion) { a.AuthenticatorData[32] = 0x04 },
		"an unverified user":        func(a *sig.Assertion) { a.AuthenticatorData[32] = 0x01 },
		"short data":                func(a *sig.Assertion) { a.AuthenticatorData = a.AuthenticatorData[:36] },
	} {
		a := passkey.Assert(asked)
		spoil(a)
		require.False(t, sig.VerifyPasskey(passkey.Signer(), asked, a, passkey.Sign(a)), name)
	}
	thief := sigtest.Passkey{1}
	a := thief.Assert(asked)
	require.False(t, sig.VerifyPasskey(passkey.Signer(), asked, a, thief.Sign(a)), "another key")
	require.False(t, sig.VerifyPasskey(passkey.Signer(), asked, nil, thief.Sign(a)), "no assertion")
	a.Key = sig.PasskeyKey{}
	require.False(t, sig.VerifyPasskey(a.Key.Signer(), asked, a, thief.Sign(a)), "no point of the curve")
}

func FuzzForeignSignatures(f *testing.F) {
	a := passkey.Assert(asked)
	f.Add(wallet.SignRaw(asked))
	f.Add(passkey.SignRaw(a))
	f.Add(passkey.PublicKey())
	ofWallet, ofPasskey, walletSigner := wallet.Sign(asked), passkey.Sign(a), wallet.Signer()
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = sig.ParsePasskeyKey(data)
		if s, err := sig.EthereumSignature(data); err == nil {
			require.Equal(t, s == ofWallet, sig.VerifyEthereum(walletSigner, asked, s))
		}
		if s, err := sig.PasskeySignature(data); err == nil {
			require.Equal(t, s == ofPasskey, sig.VerifyPasskey(a.Key.Signer(), asked, a, s))
		}
	})
}

func BenchmarkVerifyEthereum(b *testing.B) {
	signer, signature := wallet.Signer(), wallet.Sign(asked)
	for b.Loop() {
		sig.VerifyEthereum(signer, asked, signature)
	}
}

func BenchmarkVerifyPasskey(b *testing.B) {
	a := passkey.Assert(asked)
	signer, signature := passkey.Signer(), passkey.Sign(a)
	for b.Loop() {
		sig.VerifyPasskey(signer, asked, a, signature)
	}
}
