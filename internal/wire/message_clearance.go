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

// AskContact has a gateway call a storage node. It answers with a Fitness that says whether it has lately heard that node.
type AskContact struct {
	Request uint64
	Storage uint8
}

// Code implements codec.Value.
func (m *AskContact) Code(c *codec.Coder) {
	codec.Uint(c, &m.Request)
	codec.Uint(c, &m.Storage)
}
