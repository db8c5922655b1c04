package machine

import (
	"iter"
	"math"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/protocol/wire"
)

// Which inputs are malformed enters a chain's roots, so it must not move with the releases of go-ethereum's package abi.

const wordBytes = 32

func selector(signature string) [4]byte { return [4]byte(crypto.Keccak256([]byte(signature))) }

// arguments reads Solidity's ABI, by position. What it cannot read is zero.
type arguments struct {
	data []byte
	*reading
}

// reading is shared by a function's arguments and the tuples in them.
type reading struct {
	malformed bool
	room      uint64 // for further bytes and items, since many offsets can point at the same ones
}

// limit bounds all the bytes and items that are read from now on.
func (r *reading) limit(room uint64) { r.room = room }

func (r *reading) use(room uint64) bool {
	if r.malformed = r.malformed || room > r.room; r.malformed {
		return false
	}
	r.room -= room
	return true
}

func splitInput(input []byte) (name [4]byte, _ *arguments) {
	whole := &struct {
		arguments
		own reading
	}{own: reading{room: math.MaxUint64}}
	if whole.reading = &whole.own; len(input) >= len(name) {
		name, whole.data = [4]byte(input), input[len(name):]
	}
	return name, &whole.arguments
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
	length := a.upTo(at/wordBytes, most)
	a.use(length)
	return a.slice(at+wordBytes, length)
}

// tuple follows the offset of a value whose size is not fixed.
func (a *arguments) tuple(i uint64) *arguments {
	at := a.upTo(i, uint64(len(a.data)))
	a.malformed = a.malformed || at%wordBytes != 0
	return &arguments{a.data[at:], a.reading}
}

// list yields the tuples of an array, until one is malformed.
func (a *arguments) list(i, most uint64) iter.Seq[*arguments] {
	const roomPerItem = 8 // less than any takes in JSON
	return func(yield func(*arguments) bool) {
		t := a.tuple(i)
		count := t.upTo(0, most)
		items := &arguments{t.data[min(wordBytes, len(t.data)):], a.reading}
		for item := range count {
			if !a.use(roomPerItem) || !yield(items.tuple(item)) {
				return
			}
		}
	}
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
