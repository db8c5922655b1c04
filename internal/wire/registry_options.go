package wire

import (
	"fmt"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/sig"
)

// MaxSponsors is the most that one chain names.
const MaxSponsors = 16

// ChainOptions are the parts of a chain's entry that a client needs for no signature or proof.
type ChainOptions struct {
	// Sponsors are those of whom each leg needs a Pass, if there are any.
	Sponsors []sig.PublicKey `json:"sponsors,omitempty"`
	// MaxLegBytes, unless zero, bounds an entry of the chain's sections.
	MaxLegBytes uint32     `json:"max_leg_bytes,omitempty"`
	EVM         EVMOptions `json:"evm,omitzero"`
	// Unknown has the options that later releases add, encoded. Clients hash them and go on. Nodes admit none.
	Unknown []byte `json:"unknown,omitempty"`
}

// EVMOptions are all zero unless the chain runs the EVM.
type EVMOptions struct {
	ChainID      uint64 `json:"chain_id"`     // as in EIP-155; no two chains of a network may share one
	BlockMillis  uint32 `json:"block_millis"` // the least time between blocks, or zero for a block in each slot
	GasPerSecond uint64 `json:"gas_per_second"`
}

// IsZero reports whether no option is set.
func (o ChainOptions) IsZero() bool { return o.firstSet() == "" }

func (o ChainOptions) firstSet() string {
	switch {
	case len(o.Sponsors) > 0:
		return "sponsors"
	case o.MaxLegBytes != 0:
		return "max_leg_bytes"
	case o.EVM != EVMOptions{}:
		return "evm"
	case len(o.Unknown) > 0:
		return "unknown"
	}
	return ""
}

// check refuses every option, since no node acts on any. An owner would otherwise rely on a guard that is not there.
func (o ChainOptions) check() error {
	if name := o.firstSet(); name != "" {
		return fmt.Errorf("a chain's option %q is %w", name, ErrUnsupported)
	}
	return nil
}

// Code implements codec.Value.
func (o *ChainOptions) Code(c *codec.Coder) {
	codec.List(c, &o.Sponsors, MaxSponsors)
	codec.Uint(c, &o.MaxLegBytes)
	codec.Uint(c, &o.EVM.ChainID)
	codec.Uint(c, &o.EVM.BlockMillis)
	codec.Uint(c, &o.EVM.GasPerSecond)
	c.Bytes(&o.Unknown, MaxHistoryBytes)
}

func (ch *Chain) codeWithOptions(c *codec.Coder) {
	ch.Code(c)
	codec.Uint(c, &ch.StateLimit)
	if ch.Options.Code(c); ch.Options.IsZero() {
		c.Fail("a change of this kind sets an option")
	}
}
