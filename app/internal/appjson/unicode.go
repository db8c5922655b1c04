package appjson

import (
	"bytes"
	"strconv"
	"unicode"

	"golang.org/x/text/unicode/rangetable"
)

// Go's Unicode tables grow with its releases. This file holds them to version 15.0, which Go 1.26 has.
var unicode15 = rangetable.Assigned("15.0.0")

func assigned(r rune) bool { return unicode.Is(unicode15, r) }

// fold gives the same bytes for names that differ only in case.
func fold(name []byte) []byte {
	// Unicode 15.1 gave these three another case among the older characters.
	folds := func(r rune) bool { return assigned(r) && r != 0x1fd3 && r != 0x1fe3 && r != 0xfb05 }
	return bytes.Map(func(r rune) rune {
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

// maxQuoted is as much of a name as an error shows. An outcome's text is cut shorter still.
const maxQuoted = 512

// quote is strconv.Quote for a name in an error.
func quote(name string) string {
	quoted := []byte{'"'}
	for _, r := range name {
		if len(quoted) > maxQuoted {
			break
		}
		one := strconv.QuoteToASCII(string(r))
		if assigned(r) {
			one = strconv.Quote(string(r))
		}
		quoted = append(quoted, one[1:len(one)-1]...)
	}
	return string(append(quoted, '"'))
}
