package wire

import (
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
)

// Cleared tells the sequencers that the sender has just found the nodes fit that a change of members relies on.
type Cleared struct {
	Change sig.Hash // its digest
}

// Code implements codec.Value.
func (m *Cleared) Code(c *codec.Coder) { m.Change.Code(c) }

// Readiness tells the sequencers which switches of the rules the sender has just found the nodes ready for. It replaces the last.
type Readiness struct {
	Rules  Rules     // the log's
	Topics []ChainID // the Overview for the log's switch to the next version, and each late chain for its own; ascending
}

// Code implements codec.Value.
func (m *Readiness) Code(c *codec.Coder) {
	codec.Uint(c, &m.Rules)
	codec.Uints(c, &m.Topics, MaxChains+1)
}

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
