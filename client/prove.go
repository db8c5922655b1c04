package client

import (
	"context"
	"slices"

	"harborline.example/harborline/internal/protocol/proof"
)

// KeyProof shows what one key of a chain's state holds under a root. Anyone who knows that root can check it, without the network.
// Its key, value and path are byte slices, which JSON has in hex.
type KeyProof struct {
	Chain string    `json:"chain"`
	Slot  Slot      `json:"slot"`
	Root  Hash      `json:"root"` // the chain's, after that slot
	Key   proof.Hex `json:"key"`
	Value proof.Hex `json:"value"` // empty if the key has none
	Path  proof.Hex `json:"path"`
}

// Verify checks the key and the value against the root. Whether that is the chain's root for the slot is for its caller to know.
func (p *KeyProof) Verify() error {
	answer := proof.KeyAnswer{Value: p.Value, Path: p.Path}
	if err := answer.Verify(p.Root, p.Key); err != nil {
		return newError(CodeUnverified, "%v", err)
	}
	return nil
}

// ProveKey returns the verified proof of a key in final state, under a root that the chain's executors have signed. The key is as
// it is stored, which the method Key of a table or of counters gives.
func (c *Client) ProveKey(ctx context.Context, options ReadOptions, chain string, key []byte) (*KeyProof, error) {
	if options.Provisional || len(key) == 0 {
		return nil, newError(CodeMalformed, "a proof needs a key, and is of final state")
	}
	snapshot, err := c.Read(ctx, options, Query{Chain: chain, Name: proof.KeyQuery, Args: proof.KeyQuestion{Key: key}})
	if err != nil {
		return nil, err
	}
	reading, answer := &snapshot.Readings[0], proof.KeyAnswer{}
	if err := reading.Decode(&answer); err != nil {
		return nil, err
	}
	p := &KeyProof{Chain: reading.Chain, Slot: reading.Slot, Root: reading.Root, Key: slices.Clone(key), Value: answer.Value, Path: answer.Path}
	if err := p.Verify(); err != nil {
		return nil, err
	}
	return p, nil
}
