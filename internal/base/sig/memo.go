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
	byPrefix := map[[8]byte]int{}          // of its signature: the last claim added to unknown
	position := make([]int, len(b.claims)) // in unknown
	m.mu.Lock()
	for i := range b.claims {
		c := &b.claims[i]
		if valid[i] = m.young[c.signed] || m.old[c.signed]; valid[i] {
			continue
		}
		prefix := [8]byte(c.signature[:])
		at, seen := byPrefix[prefix]
		if position[i] = at; !seen || unknown.claims[at].signed != c.signed {
			position[i], byPrefix[prefix] = unknown.Len(), unknown.Len()
			unknown.Grow(len(b.claims) - i)
			unknown.claims = append(unknown.claims, *c)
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
		if m.young, m.old = m.old, m.young; m.young == nil {
			m.young = map[signed]bool{}
		}
		clear(m.young)
	}
	for i := range b.claims {
		if !valid[i] && held[position[i]] {
			valid[i], m.young[b.claims[i].signed] = true, true
		}
	}
	return valid
}
