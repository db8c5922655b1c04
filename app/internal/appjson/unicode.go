package appjson

import (
	"bytes"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/rangetable"
)

// Go's Unicode tables grow with its releases. This file holds them to version 15.0, which Go 1.26 has.
var unicode15 = rangetable.Assigned("15.0.0")

func assigned(r rune) bool { return r < utf8.RuneSelf || unicode.Is(unicode15, r) }

// fold gives the same bytes for names that differ only in case.
func fold(name []byte) []byte {
	// Unicode 15.1 gave these three another case among the older characters.
	folds := func(r rune) bool { return assigned(r) && r != 0x1fd3 && r != 0x1fe3 && r != 0xfb05 }
	return bytes.Map(func(r rune) rune {
		if r < utf8.RuneSelf {
			return unicode.ToUpper(r)
		}
		least := r
		if folds(r) {
			for other := unicode.SimpleFold(r); other != r; other = unicode.SimpleFold(other) {
				if other < least && folds(other) {
					least = other
				}
			}
		}
		return least
	}, name)
}

// quote is strconv.Quote for a name in an error.
func quote(name string) string {
	quoted := []byte{'"'}
	add := func(part string) { quoted = append(quoted, part[1:len(part)-1]...) }
	for {
		at := strings.IndexFunc(name, func(r rune) bool { return !assigned(r) })
		if at < 0 {
			add(strconv.Quote(name))
			return string(append(quoted, '"'))
		}
		_, size := utf8.DecodeRuneInString(name[at:])
		add(strconv.Quote(name[:at]))
		add(strconv.QuoteToASCII(name[at : at+size]))
		name = name[at+size:]
	}
}
