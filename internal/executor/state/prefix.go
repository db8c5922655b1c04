package state

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
)

// maxDepth is how many digits a path has, and wordDigits how many its first word has.
const maxDepth, wordDigits = 4 * pathBytes, 32

// path is the first 160 bits of a key's SHA-256. Each two of them are a digit, which picks a child in the tree.
type path [pathBytes]byte

func pathOf(key []byte) path {
	sum := sha256.Sum256(key)
	return path(sum[:])
}

func (p *path) digit(depth int) int { return int(p[depth/4]>>(6-depth%4*2)) % fanOut }

func (p *path) compare(other *path) int {
	if order := cmp.Compare(binary.BigEndian.Uint64(p[:]), binary.BigEndian.Uint64(other[:])); order != 0 {
		return order
	}
	return bytes.Compare(p[:], other[:])
}

// prefix returns the first digits.
func (p *path) prefix(depth int) prefix {
	out := prefix{depth: depth}
	if copy(out.first[:], p[:depth/4]); depth%4 > 0 {
		out.first[depth/4] = p[depth/4] &^ (0xff >> (depth % 4 * 2))
	}
	return out
}

// prefix names a subtree: that of the paths which begin with some digits. The zero value is the whole tree.
type prefix struct {
	first path // the lowest of them
	depth int
}

func (p prefix) has(other *path) bool {
	if p.depth <= wordDigits {
		return (binary.BigEndian.Uint64(p.first[:])^binary.BigEndian.Uint64(other[:]))>>(2*(wordDigits-p.depth)) == 0
	}
	return other.prefix(p.depth) == p
}

func (p prefix) child(digit int) prefix {
	p.first[p.depth/4] |= byte(digit) << (6 - p.depth%4*2)
	p.depth++
	return p
}

// descendant numbers the subtrees that lie so many levels further down.
func (p prefix) descendant(levels, index int) prefix {
	for levels--; levels >= 0; levels-- {
		p = p.child(index >> (2 * levels) % fanOut)
	}
	return p
}

// next returns the largest subtree that begins where this one ends, or false after the last.
func (p prefix) next() (prefix, bool) {
	for depth := p.depth - 1; depth >= 0; depth-- {
		if digit := p.first.digit(depth); digit < fanOut-1 {
			return p.first.prefix(depth).child(digit + 1), true
		}
	}
	return prefix{}, false
}

func (p prefix) String() string {
	digits := make([]byte, p.depth)
	for depth := range digits {
		digits[depth] = '0' + byte(p.first.digit(depth))
	}
	return string(digits)
}
