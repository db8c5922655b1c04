package courier

import (
	"sync"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/protocol/wire"
)

// merger joins two streams of one chain's outcomes. Both are in order, and only the proven one is sure to be whole.
type merger struct {
	mu     sync.Mutex
	proven wire.Position   // of that stream's last outcome
	ahead  []wire.Position // of those that the other has brought since
}

// add passes on the outcomes that neither stream has brought before. Calls to take do not overlap.
func (m *merger) add(outcomes []client.ChainOutcome, proven bool, take func(*client.ChainOutcome)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for i := range outcomes {
		at := wire.Position{Slot: outcomes[i].Slot, Index: outcomes[i].Index}
		known := at.Compare(m.proven) <= 0
		if proven {
			for m.proven = at; len(m.ahead) > 0 && m.ahead[0].Compare(at) <= 0; m.ahead = m.ahead[1:] {
				known = known || m.ahead[0] == at
			}
		} else if !known {
			m.ahead = append(m.ahead, at)
		}
		if !known {
			take(&outcomes[i])
		}
	}
}
