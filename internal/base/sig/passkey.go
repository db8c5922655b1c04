package sig

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"crypto/x509"
	"encoding/asn1"
	"encoding/base64"
	"errors"
	"math/big"
	"slices"

	"harborline.example/harborline/internal/base/codec"
)

// Limits of an Assertion. Browsers give 37 bytes, and about 250.
const (
	MaxAuthenticatorDataBytes = 1 << 10
	MaxClientDataBytes        = 2 << 10
)

// An authenticator's data starts with the hash of its site, a byte of flags and a counter of four bytes.
const flagsAt, leastAuthenticatorDataBytes = 32, 37

var (
	p256Order = elliptic.P256().Params().N
	// Anyone can turn (r, s) into a second signature (r, -s), so only the lower of the two counts.
	p256HalfOrder = new(big.Int).Rsh(p256Order, 1)
)

// PasskeyKey is a compressed point of P-256.
type PasskeyKey [33]byte

// ParsePasskeyKey reads a SubjectPublicKeyInfo, which is what a browser's getPublicKey returns.
func ParsePasskeyKey(der []byte) (PasskeyKey, error) {
	parsed, err := x509.ParsePKIXPublicKey(der)
	key, ok := parsed.(*ecdsa.PublicKey)
	if err != nil || !ok || key.Curve != elliptic.P256() {
		return PasskeyKey{}, errors.New("a passkey's public key must be a SubjectPublicKeyInfo of P-256 (algorithm -7)")
	}
	point, err := key.Bytes() // the byte 4, x and y
	if err != nil {
		return PasskeyKey{}, err
	}
	point[0] = 2 + point[len(point)-1]%2
	return PasskeyKey(point), nil
}

// Signer is the signer that the key stands for.
func (k PasskeyKey) Signer() PublicKey {
	hash := DigestBytes("harborline/passkey/1", k[:])
	return tagged(hash[:], passkeyTag)
}

// Assertion is what it takes to check a passkey's signature.
type Assertion struct {
	Key               PasskeyKey
	AuthenticatorData []byte
	ClientData        []byte // JSON, as the browser wrote it
}

// Code implements codec.Value.
func (a *Assertion) Code(c *codec.Coder) {
	c.Fixed(a.Key[:])
	c.Bytes(&a.AuthenticatorData, MaxAuthenticatorDataBytes)
	c.Bytes(&a.ClientData, MaxClientDataBytes)
}

// PasskeySignature converts the ASN.1 that an authenticator returns to r and the lower s, of 32 bytes each.
func PasskeySignature(der []byte) (signature Signature, _ error) {
	var parsed struct{ R, S *big.Int }
	inRange := func(x *big.Int) bool { return x.Sign() > 0 && x.Cmp(p256Order) < 0 }
	if rest, err := asn1.Unmarshal(der, &parsed); err != nil || len(rest) > 0 || !inRange(parsed.R) || !inRange(parsed.S) {
		return Signature{}, errors.New("a passkey's signature must be one of P-256, in ASN.1")
	}
	if parsed.S.Cmp(p256HalfOrder) > 0 {
		parsed.S.Sub(p256Order, parsed.S)
	}
	parsed.R.FillBytes(signature[:32])
	parsed.S.FillBytes(signature[32:])
	return signature, nil
}

// VerifyPasskey checks that a passkey's user has signed a challenge. It checks no site or origin, since an
// authenticator uses a key only for the site that made it.
func VerifyPasskey(signer PublicKey, challenge Hash, a *Assertion, signature Signature) bool {
	if a == nil || a.Key.Signer() != signer || !a.HasVerifiedUser() || !a.answers(challenge) {
		return false
	}
	x, y := elliptic.UnmarshalCompressed(elliptic.P256(), a.Key[:])
	if x == nil {
		return false
	}
	point := slices.Concat([]byte{4}, a.Key[1:], y.FillBytes(make([]byte, 32)))
	key, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), point)
	r, s := new(big.Int).SetBytes(signature[:32]), new(big.Int).SetBytes(signature[32:])
	digest := a.Digest()
	return err == nil && s.Cmp(p256HalfOrder) <= 0 && ecdsa.Verify(key, digest[:], r, s)
}

// Digest is what the authenticator signs.
func (a *Assertion) Digest() Hash {
	client := sha256.Sum256(a.ClientData)
	return sha256.Sum256(slices.Concat(a.AuthenticatorData, client[:]))
}

const clientDataStart = `{"type":"webauthn.get","challenge":"`

// IsInOrder reports whether the client's data begins as WebAuthn says. Some managers of passkeys sort its fields.
func (a *Assertion) IsInOrder() bool { return bytes.HasPrefix(a.ClientData, []byte(clientDataStart)) }

// answers compares bytes, since parsers of JSON differ, and all nodes and clients must agree.
func (a *Assertion) answers(challenge Hash) bool {
	return a.has("type", "webauthn.get") && a.has("challenge", base64.RawURLEncoding.EncodeToString(challenge[:]))
}

// has looks at the first field of a name. No string can pass for one, since its quotes are escaped.
func (a *Assertion) has(name, value string) bool {
	before, after, _ := bytes.Cut(a.ClientData, []byte(`"`+name+`":`))
	return (bytes.HasSuffix(before, []byte("{")) || bytes.HasSuffix(before, []byte(","))) && bytes.HasPrefix(after, []byte(`"`+value+`"`))
}

// HasVerifiedUser reports whether the user has touched the device, and has given a PIN or a fingerprint.
func (a *Assertion) HasVerifiedUser() bool {
	const presentAndVerified = 0x01 | 0x04
	return len(a.AuthenticatorData) >= leastAuthenticatorDataBytes &&
		a.AuthenticatorData[flagsAt]&presentAndVerified == presentAndVerified
}
