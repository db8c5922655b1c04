package display

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"unicode"
	"unicode/utf16"
)

// WriteJSON writes a line of JSON in which whatever a terminal would act on or hide is escaped. In compact JSON
// that can only be within a string, so the value stays the same.
func WriteJSON(w io.Writer, value any) error {
	var plain, escaped bytes.Buffer
	if err := EncodeJSON(&plain, value); err != nil {
		return err
	}
	if !slices.ContainsFunc(plain.Bytes(), func(b byte) bool { return b > '~' }) { // the encoder has escaped those below a space
		_, err := plain.WriteTo(w)
		return err
	}
	for _, r := range plain.String() {
		if unicode.IsPrint(r) || r == '\n' {
			escaped.WriteRune(r)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, r) {
			fmt.Fprintf(&escaped, `\u%04x`, unit)
		}
	}
	_, err := escaped.WriteTo(w)
	return err
}

// EncodeJSON writes a line of JSON, and leaves HTML alone.
func EncodeJSON(w io.Writer, value any) error {
	encoder := json.NewEncoder(w)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}
