package appjson

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
)

// MaxDepth is how deeply objects and arrays may be nested.
const MaxDepth = 128

var (
	errSyntax  = errors.New("not valid JSON")
	errUnicode = errors.New("a string is not valid Unicode")
	errDepth   = fmt.Errorf("objects and arrays are nested more than %d deep", MaxDepth)
)

// scanner checks JSON without regard to any Go type. Unless it is lenient, it also refuses what parsers read
// differently: repeated names, and strings that are not Unicode.
type scanner struct {
	data    []byte
	at      int
	lenient bool
	anyCase bool     // names that differ only in case count as repeated
	names   [][]byte // so far, of each object that is open
}

// peek passes white space and returns the next byte, or zero at the end.
func (s *scanner) peek() byte {
	for ; s.at < len(s.data); s.at++ {
		if c := s.data[s.at]; c > ' ' || !isSpace(c) {
			return c
		}
	}
	return 0
}

func isSpace(c byte) bool { return c == ' ' || c == '\n' || c == '\t' || c == '\r' }

// take passes white space, and then c if it is next.
func (s *scanner) take(c byte) bool {
	found := s.peek() == c
	if found {
		s.at++
	}
	return found
}

// scan passes one value that lies within so many objects and arrays.
func (s *scanner) scan(depth int) error {
	switch c := s.peek(); c {
	case '{', '[':
		if depth >= MaxDepth && !s.lenient {
			return errDepth
		} else if depth >= legacyMaxDepth {
			return errSyntax
		}
		if s.at++; c == '{' {
			return s.scanObject(depth + 1)
		}
		return s.scanArray(depth + 1)
	case '"':
		_, err := s.scanString()
		return err
	case 't':
		return s.scanWord("true")
	case 'f':
		return s.scanWord("false")
	case 'n':
		return s.scanWord("null")
	}
	n := numberLength(s.data[s.at:])
	if s.at += n; n == 0 {
		return errSyntax
	}
	return nil
}

func (s *scanner) scanWord(word string) error {
	if !bytes.HasPrefix(s.data[s.at:], []byte(word)) {
		return errSyntax
	}
	s.at += len(word)
	return nil
}

func (s *scanner) scanArray(depth int) error {
	for first := true; !s.take(']'); first = false {
		if !first && !s.take(',') {
			return errSyntax
		}
		if err := s.scan(depth); err != nil {
			return err
		}
	}
	return nil
}

func (s *scanner) scanObject(depth int) error {
	outer := len(s.names)
	for first := true; !s.take('}'); first = false {
		if (!first && !s.take(',')) || s.peek() != '"' {
			return errSyntax
		}
		start := s.at
		plain, err := s.scanString()
		if err != nil {
			return err
		}
		if !s.lenient {
			name := s.data[start+1 : s.at-1]
			if !plain {
				name = unquote(s.data[start:s.at])
			}
			s.names = append(s.names, name)
		}
		if !s.take(':') {
			return errSyntax
		}
		if err := s.scan(depth); err != nil {
			return err
		}
	}
	names := s.names[outer:]
	s.names = s.names[:outer]
	err := s.checkNames(names)
	clear(names)
	return err
}

// checkNames refuses an object's names if one is repeated. It may change them.
func (s *scanner) checkNames(names [][]byte) error {
	const few = 8 // are quicker to compare in pairs than to sort
	if len(names) <= few && !s.anyCase && !hasEqualPair(names) {
		return nil
	}
	if s.anyCase {
		for i, name := range names {
			names[i] = fold(name)
		}
	}
	slices.SortFunc(names, bytes.Compare)
	for i := 1; i < len(names); i++ {
		if !bytes.Equal(names[i-1], names[i]) {
			continue
		}
		if s.anyCase {
			return fmt.Errorf("the name %s is repeated in another case", quote(string(names[i])))
		}
		return errRepeated(names[i])
	}
	return nil
}

func errRepeated(name []byte) error {
	return fmt.Errorf("the name %s is repeated", quote(string(name)))
}

func hasEqualPair(names [][]byte) bool {
	for i, name := range names {
		for _, earlier := range names[:i] {
			if bytes.Equal(name, earlier) {
				return true
			}
		}
	}
	return false
}

// literal marks the bytes that stand for themselves in a string.
var literal = func() (is [256]bool) {
	for c := ' '; c < utf8.RuneSelf; c++ {
		is[c] = c != '"' && c != '\\'
	}
	return is
}()

// literalLength counts such bytes at the start of text.
func literalLength(text []byte) (n int) {
	const ones, tops = 0x0101010101010101, 0x8080808080808080
	// Eight bytes at a time. A subtraction sets the top bit of a byte that is too low, and can spoil only later ones.
	for ; n+8 <= len(text); n += 8 {
		word := binary.LittleEndian.Uint64(text[n:])
		quotes, slashes := word^('"'*ones), word^('\\'*ones)
		if others := (word | (word - ' '*ones) | (quotes - ones) | (slashes - ones)) & tops; others != 0 {
			return n + bits.TrailingZeros64(others)/8
		}
	}
	for n < len(text) && literal[text[n]] {
		n++
	}
	return n
}

// scanString passes a string, and reports whether it has only literal bytes.
func (s *scanner) scanString() (plain bool, _ error) {
	s.at++
	for plain = true; ; plain = false {
		if s.at += literalLength(s.data[s.at:]); s.at < len(s.data) && s.data[s.at] == '"' {
			s.at++
			return plain, nil
		}
		_, size, valid := nextRune(s.data[s.at:])
		if s.at += size; size == 0 {
			return false, errSyntax
		} else if !valid && !s.lenient {
			return false, errUnicode
		}
	}
}

// The characters that have short escapes, and the letters that stand for them.
const escaped, escapeLetters = "\"\\/\b\f\n\r\t", `"\/bfnrt`

// nextRune reads one character of a string's contents. The size is zero if JSON does not allow it. What is not valid
// Unicode gives U+FFFD.
func nextRune(text []byte) (r rune, size int, valid bool) {
	switch {
	case len(text) < 2 || text[0] < ' ': // the closing quote has yet to come
		return 0, 0, false
	case text[0] != '\\':
		r, size = utf8.DecodeRune(text)
		return r, size, r != utf8.RuneError || size > 1
	}
	if i := strings.IndexByte(escapeLetters, text[1]); i >= 0 {
		return rune(escaped[i]), 2, true
	}
	r, ok := codeUnit(text)
	if !ok {
		return 0, 0, false
	} else if !utf16.IsSurrogate(r) {
		return r, 6, true
	}
	low, _ := codeUnit(text[6:])
	if r = utf16.DecodeRune(r, low); r != utf8.RuneError {
		return r, 12, true
	}
	return r, 6, false
}

// codeUnit reads an escape such as \u00e9.
func codeUnit(text []byte) (rune, bool) {
	if len(text) < 6 || text[0] != '\\' || text[1] != 'u' {
		return 0, false
	}
	unit, err := strconv.ParseUint(string(text[2:6]), 16, 16)
	return rune(unit), err == nil
}

// unquote returns the contents of a string that has been scanned. They may share its memory.
func unquote(token []byte) []byte {
	rest := token[1:]
	n := literalLength(rest)
	if n == len(rest)-1 {
		return rest[:n:n]
	}
	text := append(make([]byte, 0, len(rest)), rest[:n]...)
	for rest = rest[n:]; len(rest) > 1; {
		r, size, _ := nextRune(rest)
		text, rest = utf8.AppendRune(text, r), rest[size:]
	}
	return text
}

// numberLength returns the length of the number that starts the data, or zero.
func numberLength(data []byte) (n int) {
	take := func(a, b byte) bool {
		found := n < len(data) && (data[n] == a || data[n] == b)
		if found {
			n++
		}
		return found
	}
	digits := func() bool {
		start := n
		for n < len(data) && data[n]-'0' <= 9 {
			n++
		}
		return n > start
	}
	take('-', '-')
	if (!take('0', '0') && !digits()) || (take('.', '.') && !digits()) {
		return 0
	}
	if take('e', 'E') {
		if take('+', '-'); !digits() {
			return 0
		}
	}
	return n
}

func isNumber(text []byte) bool { return len(text) > 0 && numberLength(text) == len(text) }

// isValue reports whether the data is one value that a scanner takes, with nothing but white space around it.
func isValue(data []byte, lenient bool) bool {
	s := scanner{data: data, lenient: lenient}
	return s.scan(0) == nil && s.peek() == 0 && s.at == len(data)
}
