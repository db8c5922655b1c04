package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
)

// MaxSponsors is the most that one chain names.
const MaxSponsors = 16

// MinLegBytesLimit is the lowest ChainOptions.MaxLegBytes. It has room for a short call with a pass.
const MinLegBytesLimit = 512

// ChainOptions are the parts of a chain's entry that a client needs for no signature or proof.
type ChainOptions struct {
	// Sponsors are those of whom each leg needs a Pass, if there are any.
	Sponsors []sig.PublicKey `json:"sponsors,omitempty"`
	// MaxLegBytes, unless zero, bounds an entry of the chain's sections.
	MaxLegBytes uint32     `json:"max_leg_bytes,omitempty"`
	EVM         EVMOptions `json:"evm,omitzero"`
	// KeysFrom, unless zero, is the chain whose accounts' keys this one inherits. It takes no other call until its owner has sent them.
	KeysFrom ChainID `json:"keys_from,omitempty"`
	// Unknown has the options that later releases add, encoded. Clients hash them and go on. Nodes admit none.
	Unknown []byte `json:"unknown,omitempty"`
}

// EVMOptions are all zero unless the chain runs the EVM.
type EVMOptions struct {
	ChainID      uint64 `json:"chain_id"`     // as in EIP-155; no two chains of a network may share one
	BlockMillis  uint32 `json:"block_millis"` // the least time between blocks, or zero for a block in each slot
	GasPerSecond uint64 `json:"gas_per_second"`
}

// Bounds and defaults of EVMOptions.
const (
	MaxEVMChainID       = 1<<52 - 20 // the most that MetaMask takes
	DefaultBlockMillis  = 250
	MaxBlockMillis      = 1000
	DefaultGasPerSecond = 2_000_000_000
	MinGasPerSecond     = 1_000_000
)

// RunsEVM reports whether the network has the chain, with an EVM id.
func (n *Network) RunsEVM(chain ChainID) bool {
	return n.HasChain(chain) && n.Chain(chain).Options.EVM.ChainID != 0
}

// checkEVM holds a chain's EVMOptions to their rules. old is the entry that it replaces.
func (r *roster) checkEVM(old *entry, o EVMOptions) error {
	switch {
	case old != nil && (o.ChainID != old.Options.EVM.ChainID || o.BlockMillis != old.Options.EVM.BlockMillis):
		return errors.New("a chain's EVM id and its time between blocks never change")
	case o == EVMOptions{}:
		return nil
	case o.ChainID == 0 || o.ChainID > MaxEVMChainID:
		return fmt.Errorf("an EVM chain needs an id from 1 to %d", MaxEVMChainID)
	case o.BlockMillis > MaxBlockMillis:
		return fmt.Errorf("an EVM chain's blocks are at most %d ms apart", MaxBlockMillis)
	case o.GasPerSecond < MinGasPerSecond:
		return fmt.Errorf("an EVM chain needs a budget of at least %d gas a second", MinGasPerSecond)
	}
	if at := slices.IndexFunc(r.chains, func(e *entry) bool { return e.Options.EVM.ChainID == o.ChainID }); old == nil && at >= 0 {
		return fmt.Errorf("%s has the EVM id %d", r.chains[at].Name, o.ChainID)
	}
	return nil
}

// checkKeysFrom holds a chain's KeysFrom to its rules. old is the entry that it replaces.
func (r *roster) checkKeysFrom(old *entry, o ChainOptions) error {
	switch {
	case old != nil && o.KeysFrom != old.Options.KeysFrom:
		return errors.New("the chain that another inherits keys from never changes")
	case old != nil || o.KeysFrom == 0:
		return nil
	case !r.lineup.rules.Since6():
		return fmt.Errorf("version %d of the rules has no chain that waits for inherited keys", r.lineup.rules)
	case int(o.KeysFrom) > len(r.chains):
		return fmt.Errorf("there is no chain %d to inherit keys from", o.KeysFrom)
	case o.EVM.ChainID != 0 || r.chains[o.KeysFrom-1].Options.EVM.ChainID != 0:
		return errors.New("an EVM chain neither inherits keys nor passes them on")
	}
	return nil
}

// IsZero reports whether no option is set.
func (o ChainOptions) IsZero() bool {
	return len(o.Sponsors) == 0 && o.MaxLegBytes == 0 && o.EVM == EVMOptions{} && o.KeysFrom == 0 && len(o.Unknown) == 0
}

func (o ChainOptions) check() error {
	if len(o.Unknown) > 0 { // an owner would otherwise rely on a guard that is not there
		return errors.New("this release admits no unknown options of a chain")
	}
	if o.MaxLegBytes != 0 && o.MaxLegBytes < MinLegBytesLimit {
		return fmt.Errorf("a chain's limit on a leg is at least %d bytes", MinLegBytesLimit)
	}
	for i, key := range o.Sponsors {
		if key == (sig.PublicKey{}) || sig.KindOf(&key) != sig.Ed25519 || slices.Contains(o.Sponsors[:i], key) || i == MaxSponsors {
			return fmt.Errorf("a chain's sponsors are at most %d different Ed25519 keys", MaxSponsors)
		}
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
	o.codeLater(c)
}

// keysFromMark begins KeysFrom, which is among the bytes that the clients of earlier releases take for unknown options.
const keysFromMark, keysFromBytes = 'k', 5

func (o *ChainOptions) codeLater(c *codec.Coder) {
	later := o.Unknown
	if o.KeysFrom != 0 {
		later = append(binary.BigEndian.AppendUint32([]byte{keysFromMark}, uint32(o.KeysFrom)), later...)
	}
	if c.Bytes(&later, MaxHistoryBytes); !c.Decoding() {
		return
	}
	if o.KeysFrom, o.Unknown = 0, later; len(later) >= keysFromBytes && later[0] == keysFromMark {
		o.KeysFrom = ChainID(binary.BigEndian.Uint32(later[1:]))
	}
	if o.KeysFrom != 0 {
		o.Unknown = append([]byte(nil), later[keysFromBytes:]...)
	}
}

func (ch *Chain) codeWithOptions(c *codec.Coder) {
	ch.Code(c)
	codec.Uint(c, &ch.StateLimit)
	if ch.Options.Code(c); ch.Options.IsZero() {
		c.Fail("a change of this kind sets an option")
	}
}
