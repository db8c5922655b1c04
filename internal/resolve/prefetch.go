package resolve

import (
	"hash/maphash"
	"strings"
)

// Prefetcher is a State that can be told of keys that may soon be read. It must not keep them. No result depends on it.
type Prefetcher interface{ Prefetch(keys [][]byte) }

// prefetchEntries is how many calls are guessed for at once.
const prefetchEntries = 16

// prefetch has the processor wait for the memory of several entries at once, and not for each in turn.
func (c *Chain) prefetch(final State, entries []Entry) {
	if len(entries) > 1 {
		c.ids.prefetch(entries)
		c.guesser.prefetch(final, entries)
	}
}

// prefetch returns a sum of what it read, or the compiler would drop the reads.
//
//go:noinline
func (s *idSet) prefetch(entries []Entry) (read byte) {
	var seconds [prefetchEntries]uint64
	for i := range entries {
		seconds[i] = secondOf(entries[i].Header.Expiry)
	}
	at, found := s.search(seconds[0])
	if !found || s.buckets[at].table == nil {
		return 0
	}
	b := s.buckets[at]
	var homes [prefetchEntries]uint64
	for i := range entries {
		homes[i] = maphash.Bytes(s.seed, entries[i].ID[:idBytes]) & uint64(len(b.table)-1)
	}
	for i := range entries {
		if other := b.table[homes[i]]; other != 0 && seconds[i] == b.second {
			read += b.at(int(other - 1))[0]
		}
	}
	return read
}

// guesser guesses the key that a call will read: its signer's, in the table in which the last call read its own.
type guesser struct {
	prefix string
	keys   [prefetchEntries][]byte
}

func (g *guesser) learn(it *item, touches []touch) {
	for i := range touches {
		if prefix, own := strings.CutSuffix(touches[i].key, string(it.signer[:])); own {
			g.prefix = prefix
			return
		}
	}
}

func (g *guesser) prefetch(final State, entries []Entry) {
	p, ok := final.(Prefetcher)
	if !ok || g.prefix == "" {
		return
	}
	for i := range entries {
		g.keys[i] = append(append(g.keys[i][:0], g.prefix...), entries[i].Leg.Signer[:]...)
	}
	p.Prefetch(g.keys[:len(entries)])
}
