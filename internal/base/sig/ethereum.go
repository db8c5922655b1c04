package sig

import (
	"errors"

	"github.com/decred/dcrd/dcrec/secp256k1/v4"
	"github.com/decred/dcrd/dcrec/secp256k1/v4/ecdsa"
	"golang.org/x/crypto/sha3"
)

// An Ethereum Signature has the form of EIP-2098: r, and then s with the parity of the point's y in its top bit.
// Anyone can turn (r, s) into a second signature (r, -s), so only the lower of the two counts.
const parityBit = 0x80

// recoveryBase is what both wallets and the library add to the parity.
const recoveryBase = 27

// Keccak is Ethereum's hash of the parts, one after another.
func Keccak(parts ...[]byte) (sum Hash) {
	h := sha3.NewLegacyKeccak256()
	for _, part := range parts {
		h.Write(part)
	}
	h.Sum(sum[:0])
	return sum
}

// EthereumSigner is the signer that an Ethereum address stands for.
func EthereumSigner(address [addressBytes]byte) PublicKey { return tagged(address[:], ethereumTag) }

// EthereumSignature converts the 65 bytes that a wallet returns: r, s, and a v of 0, 1, 27 or 28.
func EthereumSignature(given []byte) (Signature, error) {
	var s secp256k1.ModNScalar
	if len(given) != 65 || given[64] > recoveryBase+1 || given[64]%recoveryBase > 1 || s.SetByteSlice(given[32:64]) {
		return Signature{}, errors.New("a wallet's signature has 65 bytes: r, s, and a v of 0, 1, 27 or 28")
	}
	signature, parity := Signature(given), given[64]%recoveryBase
	if s.IsOverHalfOrder() {
		s.Negate().PutBytesUnchecked(signature[32:])
		parity ^= 1
	}
	signature[32] |= parity * parityBit
	return signature, nil
}

// VerifyEthereum checks an Ethereum signer's signature of a digest.
func VerifyEthereum(signer PublicKey, digest Hash, signature Signature) bool {
	parity := signature[32] / parityBit
	signature[32] &^= parityBit
	var s secp256k1.ModNScalar
	if s.SetByteSlice(signature[32:]); s.IsOverHalfOrder() {
		return false
	}
	key, err := RecoverEthereum(digest[:], append(signature[:], parity))
	if err != nil {
		return false
	}
	hash := Keccak(key[1:])
	return signer == tagged(hash[len(hash)-addressBytes:], ethereumTag)
}

// RecoverEthereum returns the uncompressed key that has signed a digest, from r, s and the parity. A program that links a
// faster library may replace it as it starts.
var RecoverEthereum = func(digest, signature []byte) ([]byte, error) {
	key, _, err := ecdsa.RecoverCompact(append([]byte{recoveryBase + signature[64]}, signature[:64]...), digest)
	if err != nil {
		return nil, err
	}
	return key.SerializeUncompressed(), nil
}
