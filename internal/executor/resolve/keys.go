package resolve

import (
	"hash/maphash"

	"harborline.example/harborline/app"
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
	linked   bool // it is in the table, and not only in a run's record

	stacking
	hold
	value []byte // if supposed: the key's in the scene that a leg is running in
}

// keyTable holds the cells, and with them the slot's writes to final state.
type keyTable struct {
	base    State
	seed    maphash.Seed // against chosen collisions; no result depends on it
	buckets []*cell
	count   int
	written []*cell   // in the order that they were first written
	loose   []*cell   // those that may have to be unloaded or dropped
	spare   *cellPool // takes those that are dropped

	rescheduled []rescheduling
	stateBytes  int64 // of final state with this slot's writes, as its limit counts them
}

func newKeyTable(spare *cellPool) keyTable {
	return keyTable{seed: maphash.MakeSeed(), buckets: make([]*cell, 32), spare: spare}
}

func (t *keyTable) hash(key string) uint64 { return maphash.String(t.seed, key) }

func (t *keyTable) bucket(hash uint64) **cell { return &t.buckets[hash&uint64(len(t.buckets)-1)] }

// find returns a key's cell, or nil. It changes nothing.
func (t *keyTable) find(key string, hash uint64) *cell {
	k := *t.bucket(hash)
	for k != nil && (k.hash != hash || k.key != key) {
		k = k.next
	}
	return k
}

// get returns a key's cell, and makes one if need be.
func (t *keyTable) get(key string) *cell {
	hash := t.hash(key)
	k := t.find(key, hash)
	if k == nil {
		k = t.spare.take(key, hash)
		t.add(k)
	}
	return k
}

// add takes the cell of a key that has none.
func (t *keyTable) add(k *cell) {
	t.count++
	if 4*t.count > len(t.buckets) {
		t.grow()
	}
	k.linked = true
	t.link(k)
	t.loosen(k)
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
		t.keepLoaded(k, t.base.Get(k.key))
	}
	return k.final
}

// Get implements State. Unlike read, it keeps nothing.
func (t *keyTable) Get(key string) []byte {
	if k := t.find(key, t.hash(key)); k != nil && k.loaded {
		return k.final
	}
	return t.base.Get(key)
}

func (t *keyTable) keepLoaded(k *cell, final []byte) {
	k.final, k.loaded = final, true
	t.loosen(k)
}

func (t *keyTable) write(k *cell, value []byte) {
	t.stateBytes += stateBytes(k.key, value) - stateBytes(k.key, t.read(k))
	if app.IsAppointmentKey(k.key) {
		t.rescheduled = append(t.rescheduled, rescheduling{k.key, k.final, value})
	}
	k.final, k.loaded = value, true
	if !k.written {
		k.written, t.written = true, append(t.written, k)
	}
}

// flush ends a slot, and returns its writes.
func (t *keyTable) flush() (writes []Write) {
	if len(t.written) > 0 {
		writes = make([]Write, len(t.written))
	}
	for i, k := range t.written {
		writes[i], k.written = Write{k.key, k.final}, false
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
		k.loose = false
		if k.written {
			continue
		}
		k.final, k.loaded = nil, false
		if !k.held && k.users == 0 {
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
	t.spare.put(k)
}

// cellPool keeps cells for reuse.
type cellPool struct {
	first *cell
	count int
}

func (p *cellPool) put(k *cell) {
	if p.count < maxSpare {
		k.next, p.first, p.count = p.first, k, p.count+1
	}
}

func (p *cellPool) take(key string, hash uint64) *cell {
	k := p.first
	if k == nil {
		return &cell{key: key, hash: hash}
	}
	p.first, p.count = k.next, p.count-1
	k.key, k.hash, k.linked = key, hash, false
	return k
}
