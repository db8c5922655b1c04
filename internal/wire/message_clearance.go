package wire

import (
	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/sig"
)

// Cleared tells the sequencers that the sender has just found the nodes fit that a change of members relies on.
type Cleared struct {
	Change sig.Hash // its digest
}

// Code implements codec.Value.
func (m *Cleared) Code(c *codec.Coder) { m.Change.Code(c) }
