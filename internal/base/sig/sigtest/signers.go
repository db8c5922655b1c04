// Package sigtest signs as an Ethereum wallet and a passkey's authenticator do. The same seed and digest always give
// the same signature.
package sigtest

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"fmt"

	"github.com/decred/dcrd/dcrec/secp256k1/v4"
	recoverable "github.com/decred/dcrd/dcrec/secp256k1/v4/ecdsa"

	"harborline.example/harborline/internal/base/sig"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// Wallet is a private key of secp256k1.
type Wallet sig.Seed

// Address returns the wallet's Ethereum address.
func (w Wallet) Address() [20]byte {
	hash := sig.Keccak(secp256k1.PrivKeyFromBytes(w[:]).PubKey().SerializeUncompressed()[1:])
	return [20]byte(hash[12:])
}

// Signer names the wallet in a leg.
func (w Wallet) Signer() sig.PublicKey { return sig.EthereumSigner(w.Address()) }

// SignRaw returns r, s and v.
func (w Wallet) SignRaw(digest sig.Hash) []byte {
	compact := recoverable.SignCompact(secp256k1.PrivKeyFromBytes(w[:]), digest[:], false)
	return append(compact[1:], compact[0])
}

// Sign returns the signature as a leg has it.
func (w Wallet) Sign(digest sig.Hash) sig.Signature {
	return must(sig.EthereumSignature(w.SignRaw(digest)))
}

// Passkey is a private key of P-256.
type Passkey sig.Seed

func (p Passkey) key() *ecdsa.PrivateKey {
	return must(ecdsa.ParseRawPrivateKey(elliptic.P256(), p[:]))
}

// PublicKey returns what a browser's getPublicKey does.
func (p Passkey) PublicKey() []byte { return must(x509.MarshalPKIXPublicKey(p.key().Public())) }

// Signer names the passkey in a leg.
func (p Passkey) Signer() sig.PublicKey { return must(sig.ParsePasskeyKey(p.PublicKey())).Signer() }

// Assert returns the data of a browser and an authenticator that have verified their user.
func (p Passkey) Assert(challenge sig.Hash) *sig.Assertion {
	site := sha256.Sum256([]byte("shop.example"))
	return &sig.Assertion{
		Key:               must(sig.ParsePasskeyKey(p.PublicKey())),
		AuthenticatorData: append(site[:], 0x05, 0, 0, 0, 1),
		ClientData: fmt.Appendf(nil, `{"type":"webauthn.get","challenge":%q,"origin":"https://shop.example","crossOrigin":false}`,
			base64.RawURLEncoding.EncodeToString(challenge[:])),
	}
}

// Sorted returns the assertion of a manager that sorts the fields of the client's data.
func Sorted(a *sig.Assertion) *sig.Assertion {
	var fields map[string]any
	must(0, json.Unmarshal(a.ClientData, &fields))
	return &sig.Assertion{Key: a.Key, AuthenticatorData: a.AuthenticatorData, ClientData: must(json.Marshal(fields))}
}

// SignRaw returns the signature in ASN.1.
func (p Passkey) SignRaw(a *sig.Assertion) []byte {
	digest := a.Digest()
	return must(p.key().Sign(nil, digest[:], crypto.SHA256))
}

// Sign returns the signature as a leg has it.
func (p Passkey) Sign(a *sig.Assertion) sig.Signature {
	return must(sig.PasskeySignature(p.SignRaw(a)))
}
