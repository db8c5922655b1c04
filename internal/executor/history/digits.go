package history

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
)

// Events name accounts and ids as JSON strings of 64 hex digits. Beside the random bytes of ids and signers, Zstandard spends over five
// bits on each digit, and cannot see that an account is also a signer. So a block has such strings as their 32 bytes:
//
//	| the length of some bytes: varint | those bytes | 32 bytes that stand for a string | ... | a length | the last bytes |

const shortBytes = (quotedAccountBytes - len(`""`)) / 2

// notDigit is set for all but the digits that hex.Encode writes.
var notDigit = func() (table [256]byte) {
	for c := range table {
		if (c < '0' || c > '9') && (c < 'a' || c > 'f') {
			table[c] = 1
		}
	}
	return table
}()

func isDigits(quoted []byte) bool {
	if len(quoted) < quotedAccountBytes || quoted[quotedAccountBytes-1] != '"' {
		return false
	}
	var others byte
	for _, c := range quoted[1 : quotedAccountBytes-1] {
		others |= notDigit[c]
	}
	return others == 0
}

// appendShortened takes any bytes.
func appendShortened(short, data []byte) []byte {
	for at := 0; ; {
		skip := bytes.IndexByte(data[at:], '"')
		if skip < 0 {
			return append(binary.AppendUvarint(short, uint64(len(data))), data...)
		} else if at += skip; !isDigits(data[at:]) {
			at++
			continue
		}
		short = append(binary.AppendUvarint(short, uint64(at)), data[:at]...)
		short, _ = hex.AppendDecode(short, data[at+1:][:2*shortBytes]) // they are digits
		data, at = data[at+quotedAccountBytes:], 0
	}
}

func lengthen(short []byte) ([]byte, error) {
	data := make([]byte, 0, len(short)+len(short)/2)
	for {
		length, taken := binary.Uvarint(short)
		if taken <= 0 || length > uint64(len(short)-taken) {
			return nil, errBlock
		}
		data, short = append(data, short[taken:][:length]...), short[taken+int(length):]
		if len(short) == 0 {
			return data, nil
		} else if len(short) < shortBytes {
			return nil, errBlock
		}
		data, short = append(hex.AppendEncode(append(data, '"'), short[:shortBytes]), '"'), short[shortBytes:]
	}
}
