package ethereum

import (
	"crypto/ecdsa"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"harborline.example/harborline/evm/port"
)

// AddressOf returns a key's.
func AddressOf(key *ecdsa.PrivateKey) port.Address {
	return port.Address(crypto.PubkeyToAddress(key.PublicKey))
}

// Sign returns the signature of a digest, in the form that wallets give.
func Sign(key *ecdsa.PrivateKey, digest common.Hash) []byte {
	signature := must(crypto.Sign(digest[:], key))
	signature[crypto.RecoveryIDOffset] += 27
	return signature
}

// Signer is the reverse of Sign. It fails for any signature that the contract would refuse.
func Signer(digest common.Hash, signature []byte) (port.Address, bool) {
	if len(signature) != crypto.SignatureLength {
		return port.Address{}, false
	}
	signature = slices.Clone(signature)
	signature[crypto.RecoveryIDOffset] -= 27
	r, s := new(big.Int).SetBytes(signature[:32]), new(big.Int).SetBytes(signature[32:64])
	key, err := crypto.SigToPub(digest[:], signature)
	if err != nil || !crypto.ValidateSignatureValues(signature[crypto.RecoveryIDOffset], r, s, true) {
		return port.Address{}, false
	}
	return port.Address(crypto.PubkeyToAddress(*key)), true
}
