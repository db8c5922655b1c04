package frozen

import (
	"hash/maphash"

	"harborline.example/harborline/internal/executor/resolve"
)

const (
	// maxLooseCells is how many cells that were only read may pile up in a slot before they are dropped.
	maxLooseCells = 1 << 14
	// maxSpare is how many unused cells, and how many items, are kept for reuse.
	maxSpare = 8192
)

// cell is all that the chain knows of one key, so that a use of the key takes a single look-up. It lasts until the
// slot ends, and for as long as the key has a holder, a waiter or a stacked user.
//
// A large slot's cells do not fit in the cache, so all that an undisputed use reads comes first, in two of its lines.
type cell struct {
	key  string
	hash uint64
	next *cell // in its bucket, or among the spare

	final    []byte // the key's final value, if loaded
	loaded   bool
	written  bool // in this slot
	loose    bool // it is in keyTable.loose
	held     bool // it has a holder or a waiter, and is counted in Chain.heldKeys
	supposed bool // a trial has given it a value

	run uint64 // the last that touched it
	at  int    // where in that run's touches

	stacking
	hold
	value []byte // if supposed: the key's in the scene that a leg is running in
}

// keyTable holds the cells, and with them the slot's writes to final state.
type keyTable struct {
	base    resolve.State
	seed    maphash.Seed // against chosen collisions; no result depends on it
	buckets []*cell
	count   int
	written []*cell // in the order that they were first written
	loose   []*cell // those that may have to be unloaded or dropped
	spare   *cell
	spares  int

	stateBytes int64 // of final state with this slot's writes, as its limit counts them
}

func newKeyTable() keyTable { return keyTable{seed: maphash.MakeSeed(), buckets: make([]*cell, 32)} }

func (t *keyTable) bucket(hash uint64) **cell { return &t.buckets[hash&uint64(len(t.buckets)-1)] }

// find returns a key's cell, or nil. It changes nothing.
func (t *keyTable) find(key string) (*cell, uint64) {
	hash := maphash.String(t.seed, key)
	k := *t.bucket(hash)
	for k != nil && (k.hash != hash || k.key != key) {
		k = k.next
	}
	return k, hash
}

// get returns a key's cell, and makes one if need be.
func (t *keyTable) get(key string) *cell {
	k, hash := t.find(key)
	if k != nil {
		return k
	}
	if t.count++; t.count > len(t.buckets) {
		t.grow()
	}
	if k = t.spare; k != nil {
		t.spare, t.spares = k.next, t.spares-1
	} else {
		k = new(cell)
	}
	k.key, k.hash = key, hash
	t.link(k)
	t.loosen(k)
	return k
}

func (t *keyTable) link(k *cell) {
	bucket := t.bucket(k.hash)
	k.next, *bucket = *bucket, k
}

func (t *keyTable) grow() {
	old := t.buckets
	t.buckets = make([]*cell, 2*len(old))
	for _, k := range old {
		for k != nil {
			next := k.next
			t.link(k)
			k = next
		}
	}
}

// loosen has the next sweep look at a cell.
func (t *keyTable) loosen(k *cell) {
	if !k.loose {
		k.loose, t.loose = true, append(t.loose, k)
	}
}

func (t *keyTable) read(k *cell) []byte {
	if !k.loaded {
		k.final, k.loaded = t.base.Get(k.key), true
		t.loosen(k)
	}
	return k.final
}

func (t *keyTable) write(k *cell, value []byte) {
	t.stateBytes += stateBytes(k.key, value) - stateBytes(k.key, t.read(k))
	if k.final, k.loaded = value, true; !k.written {
		k.written, t.written = true, append(t.written, k)
	}
}

// flush ends a slot, and returns its writes.
func (t *keyTable) flush() (writes []resolve.Write) {
	if len(t.written) > 0 {
		writes = make([]resolve.Write, len(t.written))
	}
	for i, k := range t.written {
		writes[i], k.written = resolve.Write{Key: k.key, Value: k.final}, false
		t.loosen(k)
	}
	clear(t.written)
	t.written, t.base = t.written[:0], nil
	t.sweep()
	return writes
}

// sweep forgets the values that were read, and drops the cells that nothing needs. No call may be running.
func (t *keyTable) sweep() {
	for _, k := range t.loose {
		if k.loose = false; k.written {
			continue
		}
		if k.final, k.loaded = nil, false; !k.held && k.users == 0 {
			t.drop(k)
		}
	}
	clear(t.loose)
	t.loose = t.loose[:0]
}

func (t *keyTable) drop(k *cell) {
	link := t.bucket(k.hash)
	for *link != k {
		link = &(*link).next
	}
	*link, t.count = k.next, t.count-1
	if t.spares < maxSpare {
		k.next, t.spare, t.spares = t.spare, k, t.spares+1
	}
}
