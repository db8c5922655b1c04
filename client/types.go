package client

import (
	"os"
	"path/filepath"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

type (
	// Key is a private key.
	//
	// Its definition:
	//
	//	type Key [64]byte
	//
	//	// Public returns the key's public half.
	//	func (*Key) Public() PublicKey
	//
	//	// Seed returns the key's secret.
	//	func (*Key) Seed() Seed
	//
	//	// Sign signs a digest. The same digest always gives the same signature.
	//	func (*Key) Sign(digest Hash) Signature
	Key = sig.Key
	// Seed is the secret from which a Key is derived.
	//
	// Its definition:
	//
	//	type Seed [32]byte
	//
	//	// MarshalText writes hex.
	//	func (Seed) MarshalText() ([]byte, error)
	//
	//	// UnmarshalText reads hex.
	//	func (*Seed) UnmarshalText(text []byte) error
	Seed = sig.Seed
	// PublicKey names a user or a node.
	//
	// Its definition:
	//
	//	type PublicKey [32]byte
	//
	//	// MarshalText writes hex.
	//	func (PublicKey) MarshalText() ([]byte, error)
	//
	//	func (PublicKey) String() string
	//
	//	// UnmarshalText reads hex.
	//	func (*PublicKey) UnmarshalText(text []byte) error
	//
	//	// Verify checks one signature. A Batch is cheaper for several.
	//	func (PublicKey) Verify(digest Hash, signature Signature) bool
	PublicKey = sig.PublicKey
	// Signature is an Ed25519 signature.
	//
	// Its definition:
	//
	//	type Signature [64]byte
	Signature = sig.Signature
	// Hash is a SHA-256 digest.
	//
	// Its definition:
	//
	//	type Hash [32]byte
	//
	//	// MarshalText writes hex.
	//	func (Hash) MarshalText() ([]byte, error)
	//
	//	func (Hash) String() string
	//
	//	// UnmarshalText reads hex.
	//	func (*Hash) UnmarshalText(text []byte) error
	Hash = sig.Hash
	// ID names a submission.
	//
	// Its definition:
	//
	//	type ID [32]byte
	//
	//	// MarshalText writes hex.
	//	func (ID) MarshalText() ([]byte, error)
	//
	//	func (ID) String() string
	//
	//	// UnmarshalText reads hex.
	//	func (*ID) UnmarshalText(text []byte) error
	ID = wire.ID
	// Slot numbers the final blocks from 1.
	//
	// Its definition:
	//
	//	type Slot uint64
	Slot = wire.Slot
	// ChainID is a chain's position in the registry, from 1.
	//
	// Its definition:
	//
	//	type ChainID uint32
	ChainID = wire.ChainID
	// Place is where a submission was ordered.
	//
	// Its definition:
	//
	//	type Place struct {
	//		Slot  Slot
	//		Batch uint16
	//	}
	Place = wire.Place
	// Cause says how a submission ended.
	//
	// Its definition:
	//
	//	type Cause uint8
	//
	//	// Retryable reports whether the same calls may succeed in a new submission, with nothing else changed.
	//	func (Cause) Retryable() bool
	//
	//	func (Cause) String() string
	Cause = wire.Cause
	// Reason is a Cause with the application's error, if there is one. The error's code is the field Name.
	//
	// Its definition:
	//
	//	type Reason struct {
	//		Cause  Cause
	//		Name   string // the application's stable error code, if Cause is Failed
	//		Detail string // for people
	//	}
	//
	//	// Valid returns the reason without any bytes that are not text, which a lying chain may put in its verdict.
	//	func (Reason) Valid() Reason
	Reason = wire.Reason
	// Event is something that a committed call announced.
	//
	// Its definition:
	//
	//	type Event struct {
	//		Name string
	//		Data []byte // JSON
	//	}
	Event = wire.Event
	// SlotRoot is a chain's state root after a slot.
	//
	// Its definition:
	//
	//	type SlotRoot struct {
	//		Slot Slot
	//		Root Hash
	//	}
	SlotRoot = wire.SlotRoot
	// Genesis founds a network, and is all that a client has to trust.
	//
	// Its definition:
	//
	//	type Genesis struct {
	//		Version uint8
	//		Name    string
	//		Params  Params
	//		Registry
	//		Admins Admins
	//		// Quorums has its name in the file for the Go clients of release 0.5.0, which refuse an unknown field by quoting its name.
	//		Quorums Quorums
	//		// Drill marks the file of a copy on which a recovery is rehearsed. The id does not cover it.
	//		Drill bool
	//	}
	//
	//	// SmallestGroup is the size of the smallest storage group of the genesis.
	//	func (*Genesis) SmallestGroup() int
	//
	//	// Params are the rules that every node must share.
	//	type Params struct {
	//		// Deadline (K): a bundle ordered in slot s is resolved by slot s + Deadline.
	//		Deadline Slot
	//		// ReportAge (R): the log admits a report for slot s until slot s + ReportAge.
	//		ReportAge Slot
	//		// Patience (P) is how long a call may wait for younger holders.
	//		Patience Slot
	//		// Heartbeat (C): a chain with unreported work reports in every slot that is a multiple of this.
	//		Heartbeat Slot
	//		// BatchLife is how far past the slot that orders a batch its last slot may be.
	//		BatchLife Slot
	//		// SlotMicros is the time between slots under full load.
	//		SlotMicros uint32
	//		// LifetimeSeconds is how far a submission's expiry may lie past the time of the slot that orders it.
	//		LifetimeSeconds uint32
	//		// StorageGroups is how many groups the genesis's storage nodes form.
	//		StorageGroups uint8
	//		// ObjectionSeconds is how long a chain's owner may object to one that the admins appoint, or zero for the default.
	//		// Only a genesis of version 4 or later can state it, and it is the Genesis that codes it.
	//		ObjectionSeconds uint32
	//		// SteadySlots keeps slots from coming sooner under a light load. It is coded likewise.
	//		// It is off because it doubles the waits there. Turn it on to save up to two fifths of the CPU time that such a load
	//		// takes (journal/light-load.md).
	//		SteadySlots bool
	//	}
	//
	//	// Registry lists the network's nodes and chains.
	//	type Registry struct {
	//		Sequencers []Member
	//		Storage    []Member
	//		Gateways   []Gateway
	//		Chains     []Chain
	//	}
	//
	//	// Quorums are those that a genesis states in place of the usual ones.
	//	type Quorums struct {
	//		Sequencers Bounds
	//		// Storage is stated for the smallest group of the genesis.
	//		Storage Bounds
	//	}
	//
	//	// Gateway is a node that clients talk to.
	//	type Gateway struct {
	//		Member
	//		URL   string
	//		Quota uint64
	//	}
	//
	//	// Bounds are the quorum and the bound on liars of a committee of one size.
	//	type Bounds struct {
	//		Size   uint8
	//		Quorum uint8
	//		Liars  uint8
	//	}
	Genesis = wire.Genesis
	// Network is a checked Genesis.
	//
	// Its definition:
	//
	//	type Network struct {
	//		ID      Hash
	//		Genesis *Genesis
	//		Params  Params
	//	}
	//
	//	// Admins returns those who approve changes.
	//	func (*Network) Admins() Admins
	//
	//	// Chain returns a chain's entry in the registry.
	//	func (*Network) Chain(id ChainID) *Chain
	//
	//	// ChainCount is the highest ChainID.
	//	func (*Network) ChainCount() int
	//
	//	// ChainNamed finds a chain.
	//	func (*Network) ChainNamed(name string) (ChainID, bool)
	//
	//	// HasChain reports whether the registry lists a chain. Chain and Executors take only those that it does.
	//	func (*Network) HasChain(id ChainID) bool
	//
	//	// Revision counts a chain's changes since the genesis or its registration.
	//	func (*Network) Revision(id ChainID) uint32
	//
	//	// Suspended reports whether the admins have suspended a chain.
	//	func (*Network) Suspended(id ChainID) bool
	//
	//	// Params are the rules that every node must share.
	//	type Params struct {
	//		// Deadline (K): a bundle ordered in slot s is resolved by slot s + Deadline.
	//		Deadline Slot
	//		// ReportAge (R): the log admits a report for slot s until slot s + ReportAge.
	//		ReportAge Slot
	//		// Patience (P) is how long a call may wait for younger holders.
	//		Patience Slot
	//		// Heartbeat (C): a chain with unreported work reports in every slot that is a multiple of this.
	//		Heartbeat Slot
	//		// BatchLife is how far past the slot that orders a batch its last slot may be.
	//		BatchLife Slot
	//		// SlotMicros is the time between slots under full load.
	//		SlotMicros uint32
	//		// LifetimeSeconds is how far a submission's expiry may lie past the time of the slot that orders it.
	//		LifetimeSeconds uint32
	//		// StorageGroups is how many groups the genesis's storage nodes form.
	//		StorageGroups uint8
	//		// ObjectionSeconds is how long a chain's owner may object to one that the admins appoint, or zero for the default.
	//		// Only a genesis of version 4 or later can state it, and it is the Genesis that codes it.
	//		ObjectionSeconds uint32
	//		// SteadySlots keeps slots from coming sooner under a light load. It is coded likewise.
	//		// It is off because it doubles the waits there. Turn it on to save up to two fifths of the CPU time that such a load
	//		// takes (journal/light-load.md).
	//		SteadySlots bool
	//	}
	Network = wire.Network
	// Chain is a chain's entry in the registry.
	//
	// Its definition:
	//
	//	type Chain struct {
	//		Name       string
	//		App        string
	//		AppVersion uint32 // the first
	//		Genesis    Hash   // ChainGenesisDigest of the application's genesis data
	//		Executors  []Member
	//		Quota      uint64
	//		// Contended marks a chain with hot keys. Clients make its leg the deciding one.
	//		Contended bool
	//		// HoldsFor lists the chains for whose bundles a contended chain holds keys exclusively.
	//		HoldsFor []ChainID
	//		// Owner signs the chain's changes. Without one, the admins do.
	//		Owner    PublicKey
	//		Upgrades []Upgrade // past and coming, by ascending slot
	//		// StateLimit is in bytes, or zero for the default. Only a change can state one, and it is the Change that codes it.
	//		StateLimit uint64
	//		// Options are likewise coded by the Change, or by a genesis of version 4 or later.
	//		Options ChainOptions
	//	}
	//
	//	// Owned reports whether the chain has an owner. Anyone can sign for the zero key, so it stands for none.
	//	func (*Chain) Owned() bool
	//
	//	// UpgradesUpTo lists the upgrades that have happened by a slot.
	//	func (*Chain) UpgradesUpTo(slot Slot) []Upgrade
	//
	//	// VersionAt is the version of the application that runs a slot.
	//	func (*Chain) VersionAt(slot Slot) uint32
	//
	//	// ChainOptions are the parts of a chain's entry that a client needs for no signature or proof.
	//	type ChainOptions struct {
	//		// Sponsors are those of whom each leg needs a Pass, if there are any.
	//		Sponsors []PublicKey
	//		// MaxLegBytes, unless zero, bounds an entry of the chain's sections.
	//		MaxLegBytes uint32
	//		EVM         EVMOptions
	//		// KeysFrom, unless zero, is the chain whose accounts' keys this one inherits. It takes no other call until its owner has sent them.
	//		KeysFrom ChainID
	//		// Unknown has the options that later releases add, encoded. Clients hash them and go on. Nodes admit none.
	//		Unknown []byte
	//	}
	//
	//	// EVMOptions are all zero unless the chain runs the EVM.
	//	type EVMOptions struct {
	//		ChainID      uint64 // as in EIP-155; no two chains of a network may share one
	//		BlockMillis  uint32 // the least time between blocks, or zero for a block in each slot
	//		GasPerSecond uint64
	//	}
	Chain = wire.Chain
)

// The causes. All but Committed mean that the submission had no effect on any chain.
const (
	Committed = wire.Committed
	Failed    = wire.Failed    // the application refused a call
	TimedOut  = wire.TimedOut  // a verdict was still missing at the deadline, or overdue while other calls waited
	Lagging   = wire.Lagging   // one of its chains was too far behind when it was ordered
	Conflict  = wire.Conflict  // a call waited too long for a held key
	Busy      = wire.Busy      // a chain reached a limit on open or waiting work
	NoHold    = wire.NoHold    // a leg needs a hold that its chain does not grant to this bundle's chains
	StateFull = wire.StateFull // a call would take its chain's state past its limit
	Overtaken = wire.Overtaken // a leg that was sent later in the same lane reached the log first
	Disputed  = wire.Disputed  // the bundle's chains give different reasons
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
		_ = n.RestoreAsClient(saved) // gateways have it too
	}
	return n, err
}
