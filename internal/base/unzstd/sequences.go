package unzstd

// The numbers in this file are the standard's.

// lengthCodes give each code's least length, and how many bits follow it.
type lengthCodes []struct{ least, bits int }

// newLengthCodes begins with some codes that no bits follow. Each code's lengths adjoin the next one's.
func newLengthCodes(least, plain int, bits ...int) lengthCodes {
	codes := make(lengthCodes, plain+len(bits))
	for i := range codes {
		if codes[i].least = least; i >= plain {
			codes[i].bits = bits[i-plain]
		}
		least += 1 << codes[i].bits
	}
	return codes
}

func (l lengthCodes) read(of state, s *stream) int {
	return l[of.symbol].least + s.read(l[of.symbol].bits)
}

var (
	literalLengths = newLengthCodes(0, 16, 1, 1, 1, 1, 2, 2, 3, 3, 4, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16)
	matchLengths   = newLengthCodes(3, 32, 1, 1, 1, 1, 2, 2, 3, 3, 4, 4, 5, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16)
)

// kinds are in the order of decoder.tables.
var kinds = [3]struct {
	mostLog, symbols int
	usual            fse
}{
	{9, len(literalLengths), newFSE(6, []int{
		4, 3, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 1, 1, 1, 2, 2, 2, 2, 2, 2, 2, 2, 2, 3, 2, 1, 1, 1, 1, 1, -1, -1, -1, -1,
	})},
	{8, 32, newFSE(5, []int{1, 1, 1, 1, 1, 1, 2, 2, 2, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, -1, -1, -1, -1, -1})},
	{9, len(matchLengths), newFSE(6, []int{
		1, 4, 3, 2, 2, 2, 2, 2, 2, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1,
		1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, -1, -1, -1, -1, -1, -1, -1,
	})},
}

func (d *decoder) readTables(in *input) bool {
	const usual, oneSymbol, described, asBefore = 0, 1, 2, 3
	modes := in.number(1)
	ok := modes&3 == 0
	for i := 0; i < len(kinds) && ok; i++ {
		switch t := &d.tables[i]; modes >> (6 - 2*i) & 3 {
		case usual:
			*t = kinds[i].usual
		case oneSymbol:
			*t = fse{{symbol: uint8(in.number(1))}}
			ok = int((*t)[0].symbol) < kinds[i].symbols
		case described:
			*t, ok = readFSE(in, kinds[i].mostLog, kinds[i].symbols)
		case asBefore:
			ok = len(*t) > 0
		}
	}
	return ok && !in.failed
}

// sequences appends a block's literals, and between them matches of up to so many bytes in all.
func (d *decoder) sequences(data []byte, count int, literals []byte, room int) bool {
	s, ok := open(data)
	if !ok {
		return false
	}
	ofLiterals, ofOffset, ofMatch := d.tables[0].first(&s), d.tables[1].first(&s), d.tables[2].first(&s)
	for ; count > 0; count-- {
		value := 1<<ofOffset.symbol + s.read(int(ofOffset.symbol))
		match := matchLengths.read(ofMatch, &s)
		taken := literalLengths.read(ofLiterals, &s)
		offset := d.offset(value, taken)
		if room -= match; room < 0 || taken > len(literals) || offset <= 0 || offset > min(len(d.out)+taken, d.window) {
			return false
		}
		d.out, literals = append(d.out, literals[:taken]...), literals[taken:]
		for from, end := len(d.out)-offset, len(d.out)+match; len(d.out) < end; { // a match may overlap its own bytes
			d.out = append(d.out, d.out[from:min(len(d.out), from+end-len(d.out))]...)
		}
		if count > 1 {
			ofLiterals = d.tables[0].after(ofLiterals, &s)
			ofMatch = d.tables[2].after(ofMatch, &s)
			ofOffset = d.tables[1].after(ofOffset, &s)
		}
	}
	d.out = append(d.out, literals...)
	return s.left == 0
}

// offset returns that of a sequence, and puts it first among the recent ones. The least values name one of those.
func (d *decoder) offset(value, literals int) int {
	r := &d.repeats
	offset, rank := value-len(r), len(r)-1
	if value <= len(r) {
		if literals > 0 {
			value--
		}
		if offset = r[0] - 1; value < len(r) {
			offset, rank = r[value], value
		}
	}
	copy(r[1:rank+1], r[:rank])
	r[0] = offset
	return offset
}
