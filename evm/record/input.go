package record

import (
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"
)

// A chain encodes a call's arguments itself, so that what a wallet shows is what runs. The result enters its roots, and so must not
// move with the releases of go-ethereum's package abi.

// Limits of a Call with a Function.
const (
	maxFunctionBytes = 1024
	maxInputBytes    = 64 << 10
	maxNesting       = 12
)

const wordBytes = 32

var (
	functionForm = regexp.MustCompile(`^[\w$]+\(.*\)$`)
	errInputSize = fmt.Errorf("the arguments may be %d deep, and encode to %d bytes", maxNesting, maxInputBytes)
)

// Input is the call's data, as in Solidity's ABI.
func (c *Call) Input() ([]byte, error) {
	if c.Function == "" && len(c.Args) == 0 {
		return c.Data, nil
	}
	if len(c.Data) > 0 || len(c.Function) > maxFunctionBytes || !functionForm.MatchString(c.Function) {
		return nil, errors.New("give either data, or a function such as transfer(address,uint256) and its args")
	}
	encoded, _, err := encode(c.Function[strings.IndexByte(c.Function, '('):], c.Args, 0)
	return append(crypto.Keccak256([]byte(c.Function))[:4], encoded...), err
}

// encode also reports whether the type is dynamic.
func encode(kind string, value any, depth int) (_ []byte, dynamic bool, _ error) {
	if text, isText := value.(string); isText {
		if encoded, dynamic := encodeText(kind, text); encoded != nil {
			return encoded, dynamic, nil
		}
	}
	list, isList := value.([]any)
	bracket := strings.LastIndexByte(kind, '[')
	element := func(int) string { return kind[:bracket] }
	switch {
	case !isList:
	case strings.HasSuffix(kind, "[]"):
		encoded, _, err := encodeList(element, list, depth)
		return append(numberWord(len(list)), encoded...), true, err
	case len(list) > 0 && strings.HasSuffix(kind, "["+strconv.Itoa(len(list))+"]"):
		return encodeList(element, list, depth)
	case strings.HasPrefix(kind, "(") && strings.HasSuffix(kind, ")"):
		if members := membersOf(kind); len(members) == len(list) {
			return encodeList(func(i int) string { return members[i] }, list, depth)
		}
	}
	return nil, false, fmt.Errorf("an argument does not fit the type %s", kind)
}

func membersOf(tuple string) (members []string) {
	depth, start := 0, 1
	for i, c := range tuple {
		switch c {
		case '(':
			depth++
		case ')':
			depth--
		}
		if (c == ',' && depth == 1) || (i == len(tuple)-1 && i > 1) {
			members, start = append(members, tuple[start:i]), i+1
		}
	}
	return members
}

func encodeList(kindOf func(int) string, values []any, depth int) (_ []byte, dynamic bool, _ error) {
	if depth > maxNesting {
		return nil, false, errInputSize
	}
	type pointer struct{ at, to int } // in head, and in tail
	var head, tail []byte
	var pointers []pointer
	for i, value := range values {
		switch encoded, dynamic, err := encode(kindOf(i), value, depth+1); {
		case err != nil:
			return nil, false, err
		case len(head)+len(tail)+len(encoded) > maxInputBytes:
			return nil, false, errInputSize
		case dynamic:
			pointers = append(pointers, pointer{len(head), len(tail)})
			head, tail = append(head, numberWord(0)...), append(tail, encoded...)
		default:
			head = append(head, encoded...)
		}
	}
	for _, p := range pointers {
		copy(head[p.at:], numberWord(len(head)+p.to))
	}
	return append(head, tail...), len(pointers) > 0, nil
}

func numberWord(n int) []byte { return uint256.NewInt(uint64(n)).PaddedBytes(wordBytes) }

func padded(data []byte) []byte { return append(data, make([]byte, -len(data)&(wordBytes-1))...) }

// sizeOf returns the number in a type such as uint64, or 0.
func sizeOf(kind, prefix string) int {
	size, _ := strconv.Atoi(strings.TrimPrefix(kind, prefix))
	if kind != prefix+strconv.Itoa(size) {
		return 0
	}
	return max(size, 0)
}

// encodeText returns nil for a text that does not fit the type.
func encodeText(kind, text string) (_ []byte, dynamic bool) {
	digits, isHex := strings.CutPrefix(text, "0x")
	data, err := hex.DecodeString(digits)
	switch isHex = isHex && err == nil; {
	case kind == "string":
		return append(numberWord(len(text)), padded([]byte(text))...), true
	case kind == "bytes" && isHex:
		return append(numberWord(len(data)), padded(data)...), true
	case kind == "address" && isHex && len(data) == common.AddressLength:
		return common.LeftPadBytes(data, wordBytes), false
	case isHex && len(data) == sizeOf(kind, "bytes") && len(data) >= 1 && len(data) <= wordBytes:
		return padded(data), false
	case kind == "bool" && text == "true":
		return numberWord(1), false
	case kind == "bool" && text == "false":
		return numberWord(0), false
	}
	return encodeInteger(kind, text), false
}

// encodeInteger takes only the plain decimal form.
func encodeInteger(kind, text string) []byte {
	digits, negative := strings.CutPrefix(text, "-")
	value, err := uint256.FromDecimal(digits)
	bits, signed := max(sizeOf(kind, "uint"), sizeOf(kind, "int")), sizeOf(kind, "int") > 0
	if err != nil || value.Dec() != digits || bits == 0 || bits > 256 || bits%8 != 0 || (negative && !signed) {
		return nil
	}
	needed := value.BitLen()
	if negative {
		needed = new(uint256.Int).SubUint64(value, 1).BitLen()
		value.Neg(value)
	}
	if needed > bits || (signed && needed == bits) {
		return nil
	}
	return value.PaddedBytes(wordBytes)
}
