package record

// What stands in a row for text and bytes.

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"harborline.example/harborline/internal/protocol/wire"
)

// Code numbers an error code. Zero is none.
type Code uint16

// Code returns a text's number.
func (r *Record) Code(text string) Code {
	if text == "" {
		return 0
	}
	c := &r.codes
	c.RLock()
	code := c.numbers[text]
	c.RUnlock()
	if code != 0 {
		return code
	}
	c.Lock()
	defer c.Unlock()
	if c.numbers == nil {
		c.numbers = map[string]Code{}
	}
	if c.numbers[text] == 0 {
		c.texts = append(c.texts, text)
		c.numbers[text] = Code(len(c.texts))
	}
	return c.numbers[text]
}

// Text undoes Code.
func (r *Record) Text(code Code) string {
	if code == 0 {
		return ""
	}
	r.codes.RLock()
	defer r.codes.RUnlock()
	return r.codes.texts[code-1]
}

// Fingerprint stands for some bytes. It is never zero.
type Fingerprint uint64

// FingerprintOf stands for a result and its events.
func FingerprintOf(result []byte, events ...wire.Event) Fingerprint {
	sum := xxhash.Sum64(result)
	for _, event := range events {
		var sums [24]byte
		for i, part := range [...]uint64{sum, xxhash.Sum64String(event.Name), xxhash.Sum64(event.Data)} {
			binary.LittleEndian.PutUint64(sums[8*i:], part)
		}
		sum = xxhash.Sum64(sums[:])
	}
	return Fingerprint(sum | 1)
}
