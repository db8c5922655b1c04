package watch

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"sync/atomic"

	"harborline.example/harborline/evm/port/ethereum"
	"harborline.example/harborline/internal/base/durable"
)

// memoryFile is in the guardian's folder.
const memoryFile = "checked.json"

// memory carries the newest statement that the guardian has computed over a restart, until it has read the port's history again.
type memory struct {
	*Port
	earlier ethereum.Statement // from the process before
	stored  ethereum.Statement
	// outdated is set once the reading has come as far as earlier, or to the present.
	outdated atomic.Bool
}

// load takes a missing or damaged file for an empty one, which only costs a veto.
func (m *memory) load(p *Port) {
	if text, err := os.ReadFile(filepath.Join(p.Folder, memoryFile)); err != nil || json.Unmarshal(text, &m.earlier) != nil {
		m.earlier = ethereum.Statement{}
	}
	m.Port, m.stored = p, m.earlier
}

func (m *memory) has(s ethereum.Statement) bool { return !m.outdated.Load() && s == m.earlier }

// keep empties the file when a reading ends, since a recovery may have taken the statement back.
func (m *memory) keep(ctx context.Context) error {
	var newest ethereum.Statement
	if h := m.history.Load(); h != nil {
		if newest = h.marks[h.Number].Statement; h.Number >= m.earlier.Number {
			m.outdated.Store(true)
		}
	}
	if !m.outdated.Load() || newest == m.stored || ctx.Err() != nil {
		return ctx.Err()
	}
	path := filepath.Join(m.Folder, memoryFile)
	text, err := json.Marshal(newest)
	if err == nil {
		err = durable.WriteFile(path, text, 0o644)
	}
	if err != nil {
		m.stored = ethereum.Statement{}
		return os.RemoveAll(path) // a full volume must not keep an old one, and keepLeaves reports it
	}
	m.stored = newest
	return nil
}
