package machine

import (
	"math"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/wire"
)

// Which inputs are malformed enters a chain's roots, so it must not move with the releases of go-ethereum's package abi.

const wordBytes = 32

func selector(signature string) [4]byte { return [4]byte(crypto.Keccak256([]byte(signature))) }

// arguments reads Solidity's ABI, by position. What it cannot read is zero.
type arguments struct {
	data      []byte
	malformed bool
}

func splitInput(input []byte) (name [4]byte, _ *arguments) {
	if len(input) < len(name) {
		return name, new(arguments)
	}
	return [4]byte(input), &arguments{data: input[len(name):]}
}

func (a *arguments) slice(at, length uint64) []byte {
	if at+length > uint64(len(a.data)) {
		a.malformed = true
		return nil
	}
	return a.data[at : at+length]
}

func (a *arguments) word(i uint64) common.Hash {
	return common.BytesToHash(a.slice(i*wordBytes, wordBytes))
}

func (a *arguments) number(i uint64) *uint256.Int {
	return new(uint256.Int).SetBytes(a.slice(i*wordBytes, wordBytes))
}

func (a *arguments) upTo(i, most uint64) uint64 {
	number := a.number(i)
	if number.GtUint64(most) {
		a.malformed = true
		return 0
	}
	return number.Uint64()
}

func (a *arguments) chain(i uint64) app.ChainID { return app.ChainID(a.upTo(i, math.MaxUint32)) }

func (a *arguments) address(i uint64) common.Address {
	number := a.number(i)
	a.malformed = a.malformed || number.ByteLen() > common.AddressLength
	return number.Bytes20()
}

func (a *arguments) bytes(i, most uint64) []byte {
	at := a.upTo(i, uint64(len(a.data)))
	a.malformed = a.malformed || at%wordBytes != 0
	return a.slice(at+wordBytes, a.upTo(at/wordBytes, most))
}

// name reads that of an open amount.
func (a *arguments) name(i uint64) string { return string(a.bytes(i, wire.MaxAmountNameBytes)) }

// appendBytes adds a last value, of the type bytes, to some words.
func appendBytes(words, data []byte) []byte {
	words = append(words, uint256.NewInt(uint64(len(words)+wordBytes)).PaddedBytes(wordBytes)...)
	words = append(words, uint256.NewInt(uint64(len(data))).PaddedBytes(wordBytes)...)
	return append(append(words, data...), make([]byte, -len(data)&(wordBytes-1))...)
}

var selectorOfError = selector("Error(string)")

func revertData(text string) []byte {
	return append(selectorOfError[:], appendBytes(nil, []byte(text))...)
}

// revertText is a revert's message, or else its data in hex.
func revertText(data []byte) string {
	name, args := splitInput(data)
	if text := args.bytes(0, uint64(len(data))); name == selectorOfError && !args.malformed {
		return string(text)
	}
	return "0x" + common.Bytes2Hex(data[:min(len(data), wire.MaxDetailBytes/2)])
}
