package appjson

import (
	"bytes"
	"unicode/utf8"
)

// JSON has only text, so a byte that is not valid UTF-8 is usually written as U+FFFD. Where a string must come back as it was, each such
// byte is spelt as one of the last 128 code points instead. So are the bytes of those code points themselves.
const (
	speltBase  = utf8.MaxRune - 0xFF
	firstSpelt = speltBase + utf8.RuneSelf
)

// SpellsBytes reports whether JSON that was written in the Bytewise mode would be read otherwise in the Exact one.
func SpellsBytes(data []byte) bool {
	return bytes.ContainsFunc(data, func(r rune) bool { return r >= firstSpelt })
}

func (e *encoder) spell(text string) string {
	if e.mode != Bytewise {
		return text
	}
	var out []byte
	for len(text) > 0 {
		r, size := utf8.DecodeRuneInString(text)
		if r >= firstSpelt || (r == utf8.RuneError && size == 1) {
			r, size = speltBase+rune(text[0]), 1
		}
		out, text = utf8.AppendRune(out, r), text[size:]
	}
	return string(out)
}

func (d *decoder) unspell(text []byte) string {
	if d.mode != Bytewise {
		return string(text)
	}
	var out []byte
	for _, r := range string(text) {
		if r >= firstSpelt {
			out = append(out, byte(r-speltBase))
		} else {
			out = utf8.AppendRune(out, r)
		}
	}
	return string(out)
}

// within returns the mode for a field's value.
func (m Mode) within(f *field) Mode {
	if m == Keyed && f.isKey {
		return Bytewise
	}
	return m
}
