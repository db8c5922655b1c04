package wire

import (
	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/sig"
)

// The messages to and from storage nodes.
var storageMessages = kinds{20: of[Store], 21: of[Receipt]}

// Shard is one storage node's part of a section, with its proof under the section's root.
type Shard struct {
	Data  []byte
	Proof []sig.Hash
}

// Store hands a storage node its shards of a batch, one for each section. It may be sent again.
type Store struct {
	Header BatchHeader
	Shards []Shard
}

// Receipt answers Store once the shards are on disk.
type Receipt struct {
	Root      sig.Hash
	Signature sig.Signature // of ReceiptDigest
}

// Code implements codec.Value.
func (s *Shard) Code(c *codec.Coder) {
	c.Bytes(&s.Data, MaxBatchBytes)
	CodeProof(c, &s.Proof)
}

// Code implements codec.Value.
func (s *Store) Code(c *codec.Coder) {
	s.Header.Code(c)
	codec.List(c, &s.Shards, MaxChains)
}

// Code implements codec.Value.
func (r *Receipt) Code(c *codec.Coder) {
	r.Root.Code(c)
	r.Signature.Code(c)
}
