package resolve

import "iter"

// index finds values by a hash that the caller has taken, with a seed against chosen collisions. Unlike a map, it keeps no keys,
// and one hash serves for several searches. It has open addressing, and is at most half full.
type index[T any] struct {
	slots []indexed[T] // a power of two of them
	count int
}

type indexed[T any] struct {
	hash  uint64
	value *T // nil if the slot is free
}

func newIndex[T any]() index[T] { return index[T]{slots: make([]indexed[T], 8)} }

func (x *index[T]) slot(at uint64) *indexed[T] { return &x.slots[at&uint64(len(x.slots)-1)] }

// next returns the first value with a hash from a slot on, or nil, and the slot after it. A search begins at the hash.
func (x *index[T]) next(hash, from uint64) (*T, uint64) {
	for ; ; from++ {
		if s := x.slot(from); s.value == nil || s.hash == hash {
			return s.value, from + 1
		}
	}
}

func (x *index[T]) add(hash uint64, value *T) {
	if x.count++; 2*x.count > len(x.slots) {
		old := x.slots
		x.slots = make([]indexed[T], 2*len(old))
		for _, s := range old {
			if s.value != nil {
				x.place(s)
			}
		}
	}
	x.place(indexed[T]{hash, value})
}

func (x *index[T]) place(s indexed[T]) {
	at := s.hash
	for x.slot(at).value != nil {
		at++
	}
	*x.slot(at) = s
}

// remove takes out a value that the index has. It moves back each later one whose search would otherwise stop at the hole.
func (x *index[T]) remove(hash uint64, value *T) {
	hole, mask := hash, uint64(len(x.slots)-1)
	for ; x.slot(hole).value != value; hole++ {
		if x.slot(hole).value == nil {
			panic("resolve: an index lacks what is to be removed from it")
		}
	}
	for at := hole + 1; x.slot(at).value != nil; at++ {
		if s := x.slot(at); (at-s.hash)&mask >= (at-hole)&mask {
			*x.slot(hole), hole = *s, at
		}
	}
	*x.slot(hole) = indexed[T]{}
	x.count--
}

// all goes in an order that differs between replicas.
func (x *index[T]) all() iter.Seq[*T] {
	return func(yield func(*T) bool) {
		for _, s := range x.slots {
			if s.value != nil && !yield(s.value) {
				return
			}
		}
	}
}

// pool keeps unused values for reuse, the newest first, since that is likeliest to be in the cache.
type pool[T any] []*T

func (p *pool[T]) put(value *T) {
	if len(*p) < maxSpare {
		*p = append(*p, value)
	}
}

// next returns those that the next few takes will.
func (p *pool[T]) next(count int) []*T { return (*p)[max(len(*p)-count, 0):] }

func (p *pool[T]) take() *T {
	last := len(*p) - 1
	if last < 0 {
		return new(T)
	}
	value := (*p)[last]
	*p = (*p)[:last]
	return value
}
