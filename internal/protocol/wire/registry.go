package wire

import (
	"fmt"
	"hash"
	"slices"
	"time"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
)

// GenesisVersion is the newest version of a genesis. A network starts with the Rules of its genesis's version.
const GenesisVersion = uint8(NewestRules)

// CommonGenesisVersion is that of a new network's genesis, unless it states Quorums: the newest that clients of release 0.5.0 read.
// The first block then switches to the RollingRules, and later ones follow once the nodes are ready.
const CommonGenesisVersion = uint8(5)

// Genesis founds a network. Its digest is the network's id, and it is all that a client has to trust.
type Genesis struct {
	Version uint8  `json:"version"`
	Name    string `json:"name"`
	Params  Params `json:"params"`
	Registry
	Admins Admins `json:"admins,omitzero"`
	// Quorums has its name in the file for the Go clients of release 0.5.0, which refuse an unknown field by quoting its name.
	Quorums Quorums `json:"quorums_need_release_0_6,omitzero"`
	// Drill marks the file of a copy on which a recovery is rehearsed. The id does not cover it.
	Drill bool `json:"drill,omitempty"`
}

// checkVersion refuses fields that the id of a genesis of this version does not cover.
func (g *Genesis) checkVersion() error {
	hasOptions := slices.ContainsFunc(g.Chains, func(ch Chain) bool { return !ch.Options.IsZero() })
	if !Rules(g.Version).Since4() && (hasOptions || g.Params.ObjectionSeconds != 0 || g.Params.SteadySlots) {
		return fmt.Errorf("version %d has no objection_seconds or steady_slots, and no options of a chain", g.Version)
	}
	return nil
}

// Admins is the network's policy: so many of these keys must approve a new chain or a change of members.
// Without keys, none is admitted.
type Admins struct {
	Keys      []sig.PublicKey `json:"keys"`
	Threshold uint8           `json:"threshold"`
}

// Params are the rules that every node must share.
type Params struct {
	// Deadline (K): a bundle ordered in slot s is resolved by slot s + Deadline.
	Deadline Slot `json:"deadline_slots"`
	// ReportAge (R): the log admits a report for slot s until slot s + ReportAge.
	ReportAge Slot `json:"report_age_slots"`
	// Patience (P) is how long a call may wait for younger holders.
	Patience Slot `json:"patience_slots"`
	// Heartbeat (C): a chain with unreported work reports in every slot that is a multiple of this.
	Heartbeat Slot `json:"heartbeat_slots"`
	// BatchLife is how far past the slot that orders a batch its last slot may be.
	BatchLife Slot `json:"batch_life_slots"`
	// SlotMicros is the time between slots under full load.
	SlotMicros uint32 `json:"slot_micros"`
	// LifetimeSeconds is how far a submission's expiry may lie past the time of the slot that orders it.
	LifetimeSeconds uint32 `json:"lifetime_seconds"`
	// StorageGroups is how many groups the genesis's storage nodes form.
	StorageGroups uint8 `json:"storage_groups"`
	// ObjectionSeconds is how long a chain's owner may object to one that the admins appoint, or zero for the default.
	// Only a genesis of version 4 or later can state it, and it is the Genesis that codes it.
	ObjectionSeconds uint32 `json:"objection_seconds,omitempty"`
	// SteadySlots keeps slots from coming sooner under a light load. It is coded likewise.
	// It is off because it doubles the waits there. Turn it on to save up to two fifths of the CPU time that such a load
	// takes (journal/light-load.md).
	SteadySlots bool `json:"steady_slots,omitempty"`
}

// DefaultParams are those of a new network.
func DefaultParams() Params {
	return Params{
		Deadline: 200, ReportAge: 80, Patience: 20, Heartbeat: 10,
		BatchLife: 500, SlotMicros: 16_000, LifetimeSeconds: 600, StorageGroups: 1,
	}
}

// WithInterval returns the parameters for another SlotMicros. If that is shorter, every number of slots
// grows so that it lasts as long as before. If it is longer they stay, since a report still takes some slots to land.
func (p Params) WithInterval(micros uint32) Params {
	if micros < p.SlotMicros {
		for _, slots := range p.slotCounts() {
			*slots = *slots * Slot(p.SlotMicros) / Slot(micros)
		}
	}
	p.SlotMicros = micros
	return p
}

func (p *Params) slotCounts() []*Slot {
	return []*Slot{&p.Deadline, &p.ReportAge, &p.Patience, &p.Heartbeat, &p.BatchLife}
}

// GrantedLife is how far ahead of the newest slot a gateway sets a batch's last slot. A storage node may have to wait
// that long after a start, so slow slots make it no longer than the default, while a batch still has time to land.
func GrantedLife(p Params) Slot {
	usual := DefaultParams()
	return min(p.BatchLife, max(p.ReportAge, usual.BatchLife*Slot(usual.SlotMicros)/Slot(p.SlotMicros)))
}

// IdleInterval is the time between slots while nothing is open or pending.
const IdleInterval = 250 * time.Millisecond

// MaxStretch is how many times SlotInterval busy sequencers may leave between slots under load.
const MaxStretch = 3

// maxHaste is how many slots may come in one SlotInterval while the load is light.
const maxHaste = 4

// LeastGap is the least time between any two slots.
func (p Params) LeastGap() time.Duration {
	if p.SteadySlots {
		return p.SlotInterval()
	}
	return p.SlotInterval() / maxHaste
}

// SlotInterval is SlotMicros as a duration.
func (p Params) SlotInterval() time.Duration { return time.Duration(p.SlotMicros) * time.Microsecond }

// StretchOf is by how much an interval is longer than the least. It tells every node that machines are short of CPU time.
func (p Params) StretchOf(interval time.Duration) time.Duration { return interval - p.SlotInterval() }

// Lifetime is LifetimeSeconds as a duration.
func (p Params) Lifetime() time.Duration { return time.Duration(p.LifetimeSeconds) * time.Second }

// Registry lists the network's nodes and chains.
type Registry struct {
	Sequencers []Member  `json:"sequencers"`
	Storage    []Member  `json:"storage"`
	Gateways   []Gateway `json:"gateways"`
	Chains     []Chain   `json:"chains"`
}

// Member is one node.
type Member struct {
	Key     sig.PublicKey `json:"key"`
	Address string        `json:"address"` // host:port, for other nodes
}

// Gateway is a node that clients talk to.
type Gateway struct {
	Member
	URL   string `json:"url"`
	Quota uint64 `json:"quota_bytes_per_second"`
}

// Chain is one application chain.
type Chain struct {
	Name       string   `json:"name"`
	App        string   `json:"app"`
	AppVersion uint32   `json:"app_version"` // the first
	Genesis    sig.Hash `json:"genesis"`     // ChainGenesisDigest of the application's genesis data
	Executors  []Member `json:"executors"`
	Quota      uint64   `json:"quota_bytes_per_second"`
	// Contended marks a chain with hot keys. Clients make its leg the deciding one.
	Contended bool `json:"contended,omitempty"`
	// HoldsFor lists the chains for whose bundles a contended chain holds keys exclusively.
	HoldsFor []ChainID `json:"holds_for,omitempty"`
	// Owner signs the chain's changes. Without one, the admins do.
	Owner    sig.PublicKey `json:"owner,omitzero"`
	Upgrades []Upgrade     `json:"upgrades,omitempty"` // past and coming, by ascending slot
	// StateLimit is in bytes, or zero for the default. Only a change can state one, and it is the Change that codes it.
	StateLimit uint64 `json:"state_limit_bytes,omitempty"`
	// Options are likewise coded by the Change, or by a genesis of version 4 or later.
	Options ChainOptions `json:"options,omitzero"`
}

// Upgrade says that a chain runs a version of its application from a slot on.
type Upgrade struct {
	Slot    Slot   `json:"slot"`
	Version uint32 `json:"version"`
}

// Owned reports whether the chain has an owner. Anyone can sign for the zero key, so it stands for none.
func (ch *Chain) Owned() bool { return ch.Owner != sig.PublicKey{} }

// UpgradesUpTo lists the upgrades that have happened by a slot.
func (ch *Chain) UpgradesUpTo(slot Slot) []Upgrade {
	past := ch.Upgrades
	for len(past) > 0 && past[len(past)-1].Slot > slot {
		past = past[:len(past)-1]
	}
	return slices.Clip(past)
}

// VersionAt is the version of the application that runs a slot.
func (ch *Chain) VersionAt(slot Slot) uint32 {
	if past := ch.UpgradesUpTo(slot); len(past) > 0 {
		return past[len(past)-1].Version
	}
	return ch.AppVersion
}

// Default quotas, in bytes a second.
const (
	DefaultChainQuota   = 192 << 20
	DefaultGatewayQuota = 256 << 20
)

// ChainGenesisDigest commits to the data from which an application builds its first state.
func ChainGenesisDigest(data []byte) sig.Hash {
	return sig.DigestBytes(chainGenesisTag, data)
}

// NewChainGenesisDigest is ChainGenesisDigest for data that comes in pieces.
func NewChainGenesisDigest() hash.Hash { return sig.NewDigest(chainGenesisTag) }

const chainGenesisTag = "harborline/chain-genesis/1"

const maxAddressBytes = 512

// Code implements codec.Value.
func (g *Genesis) Code(c *codec.Coder) {
	c.VersionUpTo(&g.Version, GenesisVersion)
	c.String(&g.Name, MaxNameBytes)
	g.Params.Code(c)
	g.Registry.Code(c)
	g.Admins.Code(c)
	if Rules(g.Version).Since4() {
		codec.Uint(c, &g.Params.ObjectionSeconds)
		c.Bool(&g.Params.SteadySlots)
		for i := range g.Chains {
			g.Chains[i].Options.Code(c)
		}
	}
	if Rules(g.Version) >= quorumRules {
		g.Quorums.Code(c)
	}
}

// Code implements codec.Value.
func (p *Params) Code(c *codec.Coder) {
	for _, slots := range p.slotCounts() {
		codec.Uint(c, slots)
	}
	codec.Uint(c, &p.SlotMicros)
	codec.Uint(c, &p.LifetimeSeconds)
	codec.Uint(c, &p.StorageGroups)
}

// Code implements codec.Value.
func (r *Registry) Code(c *codec.Coder) {
	codec.List(c, &r.Sequencers, MaxMembers)
	codec.List(c, &r.Storage, MaxMembers)
	codec.List(c, &r.Gateways, MaxMembers)
	codec.List(c, &r.Chains, MaxChains)
}

// Code implements codec.Value.
func (m *Member) Code(c *codec.Coder) {
	m.Key.Code(c)
	c.String(&m.Address, maxAddressBytes)
}

// Code implements codec.Value.
func (g *Gateway) Code(c *codec.Coder) {
	g.Member.Code(c)
	c.String(&g.URL, maxAddressBytes)
	codec.Uint(c, &g.Quota)
}

// Code implements codec.Value.
func (ch *Chain) Code(c *codec.Coder) {
	c.String(&ch.Name, MaxNameBytes)
	c.String(&ch.App, MaxNameBytes)
	codec.Uint(c, &ch.AppVersion)
	ch.Genesis.Code(c)
	codec.List(c, &ch.Executors, MaxMembers)
	codec.Uint(c, &ch.Quota)
	c.Bool(&ch.Contended)
	codec.Uints(c, &ch.HoldsFor, MaxChains)
	ch.Owner.Code(c)
	codec.List(c, &ch.Upgrades, MaxUpgrades)
}

// Code implements codec.Value.
func (u *Upgrade) Code(c *codec.Coder) {
	codec.Uint(c, &u.Slot)
	codec.Uint(c, &u.Version)
}
