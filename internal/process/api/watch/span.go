package watch

import (
	"bytes"
	"encoding/hex"
	"hash/maphash"
	"slices"
	"sync"
	"time"
	"weak"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/merkle"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/wire"
)

// position is the start of a page of a slot.
type position struct {
	slot wire.Slot
	page uint32
}

func (p position) before(q position) bool {
	return p.slot < q.slot || (p.slot == q.slot && p.page < q.page)
}

// key stands for an account in hex, or for the name of an event. Two with the same key only cost a watch a look in vain.
type key uint32

// keyOfAll is that of the watches without a filter.
const keyOfAll key = 0

// seed keeps anyone from choosing accounts with the keys of others.
var seed = maphash.MakeSeed()

const accountDigits = 2 * len(sig.PublicKey{})

func keyOfAccount(account *sig.PublicKey) key {
	var digits [accountDigits]byte
	hex.Encode(digits[:], account[:])
	return key(maphash.Bytes(seed, digits[:]))
}

func keyOfEvent(name string) key { return key(maphash.String(seed, name)) }

// filing is a watch's place among those of its feed that have one key. The feed's mutex guards the place.
type filing struct {
	key key
	at  uint32
}

// keysOf returns distinct keys of which each outcome that a filter keeps has one.
func keysOf(f *wire.Filter) (keys []filing) {
	if f.KeepsAll() {
		return []filing{{key: keyOfAll}}
	} else if f.Account != (sig.PublicKey{}) {
		return []filing{{key: keyOfAccount(&f.Account)}}
	}
	for _, name := range f.Events {
		if k := (filing{key: keyOfEvent(name)}); !slices.Contains(keys, k) {
			keys = append(keys, k)
		}
	}
	return keys
}

// entry says that an outcome, by its leaf, has a key. Entries sort by key.
type entry uint64

func entryOf(k key, leaf int) entry { return entry(k)<<32 | entry(leaf) }

func (e entry) key() key { return key(e >> 32) }

// span is a signed span, with what its watches share. It is safe for concurrent use.
type span struct {
	statement    wire.Span
	signed, data []byte
	came         time.Time
	offset       int            // of its end, among the bytes of its feed
	index        func() []entry // sorted

	mu sync.Mutex
	// decoded lasts until the next garbage collection. It takes several times the memory of data, and is mostly needed at once.
	decoded weak.Pointer[outcomes]
}

type outcomes struct {
	list []wire.Listed
	tree func() merkle.Tree
}

func newSpan(reply *gateway.SpanReply) *span {
	s := &span{statement: reply.Span.Statement, signed: codec.Encode(&reply.Span), data: reply.Data, came: time.Now()}
	s.index = sync.OnceValue(func() []entry { return indexOf(s.outcomes().list) })
	return s
}

func (s *span) end() position { return position{s.statement.Until + 1, s.statement.NextPage} }

func (s *span) outcomes() *outcomes {
	s.mu.Lock()
	defer s.mu.Unlock()
	o := s.decoded.Value()
	if o == nil {
		pages, _ := wire.SplitSpan(s.data) // a quorum signed it; if all of them lie, the client finds out
		list := s.statement.List(pages)
		o = &outcomes{list, sync.OnceValue(func() merkle.Tree { return wire.SpanTree(list) })}
		s.decoded = weak.Make(o)
	}
	return o
}

// indexOf has each outcome's signer, the names of its events, and all that looks like an account in them.
func indexOf(list []wire.Listed) []entry {
	index := make([]entry, 0, 4*len(list))
	for leaf := range list {
		index = append(index, entryOf(keyOfAccount(&list[leaf].Signer), leaf))
		for _, event := range list[leaf].Outcome.Events {
			index = append(index, entryOf(keyOfEvent(event.Name), leaf))
			for text := range bytes.SplitSeq(event.Data, []byte(`"`)) {
				if len(text) == accountDigits {
					index = append(index, entryOf(key(maphash.Bytes(seed, text)), leaf))
				}
			}
		}
	}
	slices.Sort(index)
	return slices.Compact(index)
}

// leavesWith returns those of the outcomes that have one of some keys, in ascending order.
func (s *span) leavesWith(keys []filing) (leaves []uint32) {
	index := s.index()
	for i := range keys {
		k := keys[i].key
		for at, _ := slices.BinarySearch(index, entryOf(k, 0)); at < len(index) && index[at].key() == k; at++ {
			leaves = append(leaves, uint32(index[at]))
		}
	}
	slices.Sort(leaves)
	return slices.Compact(leaves)
}

// matches returns the encoded wire.Matches of those of some leaves that a filter keeps, or nil if it keeps none.
func (s *span) matches(f *wire.Filter, leaves []uint32) []byte {
	if len(leaves) == 0 {
		return nil
	}
	o, keeps := s.outcomes(), f.Matcher()
	if leaves = slices.DeleteFunc(leaves, func(leaf uint32) bool { return !keeps(&o.list[leaf]) }); len(leaves) == 0 {
		return nil
	}
	return codec.Encode(wire.ProveMatches(o.list, o.tree(), leaves))
}
