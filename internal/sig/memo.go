package sig

import "sync"

// memoGeneration is how many signatures a Memo remembers at least: a second of 40 busy chains.
const memoGeneration = 8192

// Memo remembers recent signatures that held, for those that cover many statements and so come again and again. It
// is safe for concurrent use, and its zero value is empty.
type Memo struct {
	mu         sync.Mutex
	young, old map[signed]bool
}

// Verify is Batch.Verify, but checks a signature only if it has not held before, and only once.
func (m *Memo) Verify(b *Batch) []bool {
	valid := make([]bool, len(b.claims))
	var unknown Batch
	position := map[signed]int{} // in unknown
	m.mu.Lock()
	for i, c := range b.claims {
		valid[i] = m.young[c.signed] || m.old[c.signed]
		if _, queued := position[c.signed]; !valid[i] && !queued {
			position[c.signed], unknown.claims = unknown.Len(), append(unknown.claims, c)
		}
	}
	m.mu.Unlock()
	if unknown.Len() == 0 {
		return valid
	}
	held := unknown.Verify()
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.young == nil || len(m.young) >= memoGeneration {
		m.young, m.old = map[signed]bool{}, m.young
	}
	for i, c := range b.claims {
		if !valid[i] && held[position[c.signed]] {
			valid[i], m.young[c.signed] = true, true
		}
	}
	return valid
}
