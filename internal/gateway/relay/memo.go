package relay

// memo loads each value once for all who want it, a bounded amount at a time, and keeps the latest.
type memo[K comparable, V any] struct {
	atOnce    int // the weight of the loads that may be open; others wait their turn
	keptBytes int

	kept    map[K]entry[V]
	byAge   []K
	bytes   int
	callers map[K][]func(*V)
	queue   []func()
	open    int
}

type entry[V any] struct {
	value *V
	bytes int
}

// entryBytes is what a kept value takes at least.
const entryBytes = 512

// loader calls loaded once, with nil if the value cannot be had now. A value with negative bytes is not kept.
type loader[V any] func(loaded func(value *V, bytes int))

func newMemo[K comparable, V any](atOnce, keptBytes int) *memo[K, V] {
	return &memo[K, V]{atOnce: atOnce, keptBytes: keptBytes, kept: map[K]entry[V]{}, callers: map[K][]func(*V){}}
}

func (m *memo[K, V]) find(key K) *V { return m.kept[key].value }

// get calls done with a value, which is shared and never changes, or with nil.
func (m *memo[K, V]) get(key K, weight int, load loader[V], done func(*V)) {
	if value := m.find(key); value != nil {
		done(value)
		return
	}
	if m.callers[key] = append(m.callers[key], done); len(m.callers[key]) > 1 {
		return
	}
	m.queue = append(m.queue, func() {
		m.open += weight
		load(func(value *V, bytes int) {
			if m.open -= weight; value != nil && bytes >= 0 {
				m.keep(key, value, bytes)
			}
			callers := m.callers[key]
			delete(m.callers, key)
			for _, done := range callers {
				done(value)
			}
			m.advance()
		})
	})
	m.advance()
}

func (m *memo[K, V]) advance() {
	for len(m.queue) > 0 && m.open < m.atOnce {
		start := m.queue[0]
		m.queue[0], m.queue = nil, m.queue[1:]
		start()
	}
}

func (m *memo[K, V]) keep(key K, value *V, bytes int) {
	if m.find(key) != nil {
		return
	}
	m.kept[key] = entry[V]{value, entryBytes + bytes}
	m.byAge, m.bytes = append(m.byAge, key), m.bytes+entryBytes+bytes
	for ; m.bytes > m.keptBytes; m.byAge = m.byAge[1:] {
		m.bytes -= m.kept[m.byAge[0]].bytes
		delete(m.kept, m.byAge[0])
	}
}
