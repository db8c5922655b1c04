package unzstd

import (
	"encoding/binary"
	"math/bits"
)

// bitsAt returns up to 56 bits from a position on. Those outside the data are zeros.
func bitsAt(data []byte, at, count int) int {
	var word uint64
	if first := at >> 3; at >= 0 && first+8 <= len(data) {
		word = binary.LittleEndian.Uint64(data[first:]) >> (at & 7)
	} else {
		var padded [8]byte
		copy(padded[:], data[min(max(first, 0), len(data)):])
		if word = binary.LittleEndian.Uint64(padded[:]); at >= 0 {
			word >>= at & 7
		} else {
			word <<= -at
		}
	}
	return int(word & (1<<count - 1))
}

// stream is read from its end. left is below zero once more was read than it has.
type stream struct {
	data []byte
	left int
}

// open finds the bit that marks a stream's end.
func open(data []byte) (_ stream, ok bool) {
	if len(data) == 0 || data[len(data)-1] == 0 {
		return stream{}, false
	}
	return stream{data, 8*(len(data)-1) + bits.Len8(data[len(data)-1]) - 1}, true
}

func (s *stream) read(count int) int {
	s.left -= count
	return bitsAt(s.data, s.left, count)
}

// fse is a table of states. Its length is a power of two, or zero if there is none.
type fse []state

type state struct {
	symbol, bits uint8
	base         uint16
}

func (t fse) first(s *stream) state             { return t[s.read(bits.Len(uint(len(t)))-1)] }
func (t fse) after(from state, s *stream) state { return t[int(from.base)+s.read(int(from.bits))] }

// readFSE takes the description of a table.
func readFSE(in *input, mostLog, symbols int) (_ fse, ok bool) {
	log, at := bitsAt(in.data, 0, 4)+5, 4
	var counts []int
	left, used := 1<<log, 0
	for left > 0 && len(counts) < symbols && log <= mostLog {
		width := bits.Len(uint(left + 1))
		spare := 1<<width - 1 - (left + 1) // so many of the least values take one bit less
		value := bitsAt(in.data, at, width-1)
		if at += width - 1; value >= spare {
			value, at = value+bitsAt(in.data, at, 1)*(1<<(width-1)-spare), at+1
		}
		if counts = append(counts, value-1); value != 1 {
			left, used = left-max(value-1, 1), used+1
			continue
		}
		for zeros := 3; zeros == 3 && len(counts) < symbols; at += 2 {
			zeros = bitsAt(in.data, at, 2)
			counts = append(counts, make([]int, zeros)...)
		}
	}
	if in.take((at + 7) / 8); left != 0 || used < 2 || in.failed {
		return nil, false
	}
	return newFSE(log, counts), true
}

// newFSE takes counts that fill the table. One of -1 takes one state, at the table's end.
func newFSE(log int, counts []int) fse {
	size, next := 1<<log, make([]int, len(counts))
	t, end := make(fse, size), size
	for symbol, count := range counts {
		if next[symbol] = count; count < 0 {
			end--
			t[end].symbol, next[symbol] = uint8(symbol), 1
		}
	}
	at, step := 0, size>>1+size>>3+3
	for symbol, count := range counts {
		for range count {
			t[at].symbol = uint8(symbol)
			for at = (at + step) % size; at >= end; {
				at = (at + step) % size
			}
		}
	}
	for i := range t {
		n := next[t[i].symbol]
		next[t[i].symbol]++
		width := log + 1 - bits.Len(uint(n))
		t[i].bits, t[i].base = uint8(width), uint16(n<<width-size)
	}
	return t
}

const maxDepth = 11

// huffman finds a literal by the stream's next bits.
type huffman struct {
	depth int // zero if there is no tree
	codes [1 << maxDepth]struct{ symbol, bits uint8 }
}

// readWeights returns those of all symbols but the last.
func readWeights(in *input) (weights []uint8, ok bool) {
	header := int(in.number(1))
	if header >= 128 {
		for _, pair := range in.take((header - 126) / 2) {
			weights = append(weights, pair>>4, pair&15)
		}
		return weights[:min(header-127, len(weights))], !in.failed
	}
	coded := &input{data: in.take(header)}
	t, ok := readFSE(coded, 6, maxDepth+1)
	s, opened := open(coded.data)
	if !ok || !opened {
		return nil, false
	}
	states := [2]state{t.first(&s), t.first(&s)}
	for turn := 0; s.left >= 0 && len(weights) < 254; turn ^= 1 {
		weights = append(weights, states[turn].symbol)
		if states[turn] = t.after(states[turn], &s); s.left < 0 {
			return append(weights, states[turn^1].symbol), true
		}
	}
	return nil, false
}

func (h *huffman) read(in *input) bool {
	weights, ok := readWeights(in)
	sum := 0
	for _, w := range weights {
		sum += 1 << w >> 1
	}
	depth := bits.Len(uint(sum))
	rest := 1<<depth - sum
	if !ok || sum == 0 || depth > maxDepth || rest&(rest-1) != 0 {
		return false
	}
	weights = append(weights, uint8(bits.Len(uint(rest))))
	at := 0
	for weight := 1; weight <= depth; weight++ {
		for symbol, w := range weights {
			for i := 0; int(w) == weight && i < 1<<w>>1; i, at = i+1, at+1 {
				h.codes[at].symbol, h.codes[at].bits = uint8(symbol), uint8(depth+1-weight)
			}
		}
		if at == 0 { // the longest codes must have the least weight
			return false
		}
	}
	h.depth = depth
	return true
}

// decode reports whether a stream has just so many literals.
func (h *huffman) decode(data, into []byte) bool {
	s, ok := open(data)
	const wordBits = 56
	for i := 0; ok && i < len(into); {
		word := uint64(bitsAt(data, s.left-wordBits, wordBits)) << (64 - wordBits)
		for end := min(i+wordBits/maxDepth, len(into)); i < end; i++ {
			code := h.codes[word>>((64-h.depth)&63)%(1<<maxDepth)]
			into[i], word, s.left = code.symbol, word<<(code.bits&63), s.left-int(code.bits)
		}
	}
	return ok && s.left == 0
}
