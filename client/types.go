package client

import (
	"os"
	"path/filepath"

	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
)

type (
	// Key is a private key.
	Key = sig.Key
	// Seed is the secret from which a Key is derived.
	Seed = sig.Seed
	// PublicKey names a user or a node.
	PublicKey = sig.PublicKey
	// Signature is an Ed25519 signature.
	Signature = sig.Signature
	// Hash is a SHA-256 digest.
	Hash = sig.Hash
	// ID names a submission.
	ID = wire.ID
	// Slot numbers the final blocks from 1.
	Slot = wire.Slot
	// ChainID is a chain's position in the registry, from 1.
	ChainID = wire.ChainID
	// Place is where a submission was ordered.
	Place = wire.Place
	// Cause says how a submission ended.
	Cause = wire.Cause
	// Reason is a Cause with the application's error, if there is one.
	Reason = wire.Reason
	// Event is something that a committed call announced.
	Event = wire.Event
	// SlotRoot is a chain's state root after a slot.
	SlotRoot = wire.SlotRoot
	// Genesis founds a network, and is all that a client has to trust.
	Genesis = wire.Genesis
	// Network is a checked Genesis.
	Network = wire.Network
	// Chain is a chain's entry in the registry.
	Chain = wire.Chain
)

// The causes. All but Committed mean that the submission had no effect on any chain.
const (
	Committed = wire.Committed
	Failed    = wire.Failed
	TimedOut  = wire.TimedOut
	Lagging   = wire.Lagging
	Conflict  = wire.Conflict
	Busy      = wire.Busy
	NoHold    = wire.NoHold
	StateFull = wire.StateFull
	Disputed  = wire.Disputed
)

// Limits of a submission.
const (
	MaxSubmissionBytes = wire.MaxSubmissionBytes
	MaxLegs            = wire.MaxLegs
	MaxAmounts         = wire.MaxAmounts
)

// GenerateKey returns a random key.
func GenerateKey() *Key { return sig.GenerateKey() }

// NewKey derives a key from its seed.
func NewKey(seed Seed) *Key { return sig.NewKey(seed) }

// ParseNetwork reads the contents of a genesis file.
func ParseNetwork(genesisJSON []byte) (*Network, error) { return wire.ParseGenesis(genesisJSON) }

// LoadNetwork reads a genesis file, and the proven changes in the file "registry" beside it, if that is there and
// holds. They let a client start when all the gateways of the genesis have gone.
func LoadNetwork(path string) (*Network, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	n, err := ParseNetwork(data)
	if saved, missing := os.ReadFile(filepath.Join(filepath.Dir(path), wire.RegistryFile)); err == nil &&
		missing == nil {
		_ = n.Restore(saved) // gateways have it too
	}
	return n, err
}
