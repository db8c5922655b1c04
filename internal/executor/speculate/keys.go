package speculate

import (
	"hash/maphash"
	"math/bits"
	"slices"
	"sort"
	"sync/atomic"
)

// key is what a slot knows of one. Most are only read, which takes no lock.
type key struct {
	name  string
	hash  uint64
	below [2]atomic.Pointer[key] // in the keyTable

	first   atomic.Pointer[[]byte] // its value in the State, once that has been read
	written atomic.Bool            // it has had a write. Set under the slot's mu, which the rest needs

	writes  []write // ascending
	readers []int   // ascending: the calls whose guesses have read it since it was written
	// surplus is how many more of its readers have gone on to write it than have not.
	surplus int
}

// write is what a call has left in a key, or its guess if the call has yet to have its turn.
type write struct {
	index   int // of the call, or -1 for what came before the first
	value   []byte
	guessed bool
	counted bool // the guess has only added to it, and so does not know the value
}

// keyTable is safe for concurrent use. It is a forest of binary tries by hash, with a key at each node. A sync.Map took a tenth of a swap.
type keyTable []atomic.Pointer[key]

var seed = maphash.MakeSeed()

func newKeyTable(keys int) keyTable { return make(keyTable, 1<<bits.Len(uint(keys))) }

func (t keyTable) get(name string) *key {
	hash := maphash.String(seed, name)
	at := &t[hash&uint64(len(t)-1)]
	for path := hash; ; path <<= 1 {
		if at.Load() == nil {
			at.CompareAndSwap(nil, &key{name: name, hash: hash})
		}
		k := at.Load()
		if k.hash == hash && k.name == name {
			return k
		}
		at = &k.below[path>>63]
	}
}

// readersWrite reports whether a guess that reads the key is expected to write it too.
func (k *key) readersWrite() bool { return k.surplus >= 0 }

// writesBefore counts those of the calls before one.
func (k *key) writesBefore(index int) int {
	return sort.Search(len(k.writes), func(i int) bool { return k.writes[i].index >= index })
}

// lastBefore returns nil if no earlier call has a write.
func (k *key) lastBefore(index int) *write {
	if count := k.writesBefore(index); count > 0 {
		return &k.writes[count-1]
	}
	return nil
}

// put reports whether the call's write had that value already.
func (k *key) put(w write) (same bool) {
	at := k.writesBefore(w.index)
	if at == len(k.writes) || k.writes[at].index != w.index {
		k.writes = slices.Insert(k.writes, at, w)
		k.written.Store(true)
		return false
	}
	same = !k.writes[at].counted && sameValue(k.writes[at].value, w.value)
	k.writes[at] = w
	return same
}

// dropGuessed reports whether a call had a guessed write.
func (k *key) dropGuessed(index int) bool {
	at := k.writesBefore(index)
	had := at < len(k.writes) && k.writes[at].index == index && k.writes[at].guessed
	if had {
		k.writes = slices.Delete(k.writes, at, at+1)
	}
	return had
}

func from(ascending []int, least int) []int {
	at, _ := slices.BinarySearch(ascending, least)
	return ascending[at:]
}

func with(ascending []int, index int) []int {
	if at, found := slices.BinarySearch(ascending, index); !found {
		return slices.Insert(ascending, at, index)
	}
	return ascending
}
