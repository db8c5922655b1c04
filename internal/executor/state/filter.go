package state

import (
	"math/bits"
	"unsafe"

	"github.com/cespare/xxhash/v2"
)

const wordBytes, pageWords = 8, hugeBytes / 8

// filter is a Bloom filter that has all of a key's bits in one word.
type filter struct {
	pages [][]uint64
	words uint64
}

func newFilter(bytes int) *filter {
	f := &filter{words: uint64(bytes/wordBytes + 1)}
	for range f.words / pageWords {
		f.pages = append(f.pages, unsafe.Slice((*uint64)(unsafe.Pointer(&hugePage(f)[0])), pageWords))
	}
	f.pages = append(f.pages, make([]uint64, f.words%pageWords))
	return f
}

// locate returns a word that is valid while the filter is reachable.
func (f *filter) locate(key []byte) (word *uint64, mask uint64) {
	const bitsPerKey = 5
	hash := xxhash.Sum64(key)
	index, _ := bits.Mul64(hash, f.words)
	for i := range bitsPerKey {
		mask |= 1 << (hash >> (6 * i) % 64)
	}
	return &f.pages[index/pageWords][index%pageWords], mask
}

func (f *filter) add(key []byte) {
	word, mask := f.locate(key)
	*word |= mask
}

func (f *filter) mayHave(key []byte) bool {
	word, mask := f.locate(key)
	return *word&mask == mask
}
