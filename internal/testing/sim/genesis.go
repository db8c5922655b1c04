package sim

import (
	"fmt"
	"math/rand/v2"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// Shape is the size of a network. Executors is for each chain.
type Shape struct{ Sequencers, Storage, Gateways, Chains, Executors int }

// FullShape has committees of the usual sizes.
var FullShape = Shape{Sequencers: 7, Storage: 12, Gateways: 2, Chains: 3, Executors: 3}

// SmallShape has the smallest committees that bear a liar each.
var SmallShape = Shape{Sequencers: 4, Storage: 4, Gateways: 1, Chains: 2, Executors: 3}

// ThreeZones are the quorums with which 9 sequencers and 12 storage nodes go on without a third of each.
var ThreeZones = wire.Quorums{Sequencers: wire.Bounds{Size: 9, Quorum: 6, Liars: 2}, Storage: wire.Bounds{Size: 12, Quorum: 8, Liars: 3}}

// InThreeZones makes up a network with those quorums, and otherwise of the FullShape.
func InThreeZones(edits ...func(*wire.Genesis)) *wire.Network {
	shape := FullShape
	shape.Sequencers = int(ThreeZones.Sequencers.Size)
	return NewNetwork(shape, append(edits, func(g *wire.Genesis) { g.SetQuorums(ThreeZones) })...)
}

// Key is the key of a seat in every made-up network.
func Key(id wire.NodeID) *sig.Key {
	return sig.NewKey(sig.Seed(sig.DigestBytes("harborline/sim-key/1", fmt.Append(nil, id))))
}

// Unique is an edit for a network on real sockets. All made-up networks have the same keys, and ports are soon given out again,
// so without it a node of another test could pass for one of this network.
func Unique(g *wire.Genesis) { g.Name = fmt.Sprint("sim-", rand.Uint64()) }

// NewNetwork makes up a network whose chains are named "chain-1" and so on, and have empty genesis data. It has
// the default parameters, but slots of 10 ms, by which scripts count. The edits are applied to its genesis first.
func NewNetwork(shape Shape, edits ...func(*wire.Genesis)) *wire.Network {
	members := func(role wire.Role, chain wire.ChainID, n int) (list []wire.Member) {
		for i := range n {
			list = append(list, wire.Member{Key: Key(wire.NodeID{Role: role, Index: uint8(i), Chain: chain}).Public()})
		}
		return list
	}
	g := &wire.Genesis{Version: wire.GenesisVersion, Name: "sim", Params: wire.DefaultParams()}
	g.Params.SlotMicros = 10_000
	g.Sequencers = members(wire.RoleSequencer, 0, shape.Sequencers)
	g.Storage = members(wire.RoleStorage, 0, shape.Storage)
	for _, member := range members(wire.RoleGateway, 0, shape.Gateways) {
		g.Gateways = append(g.Gateways, wire.Gateway{Member: member, Quota: wire.DefaultGatewayQuota})
	}
	for id := wire.ChainID(1); int(id) <= shape.Chains; id++ {
		g.Chains = append(g.Chains, wire.Chain{
			Name: fmt.Sprintf("chain-%d", id), Genesis: wire.ChainGenesisDigest(nil), Quota: wire.DefaultChainQuota,
			Executors: members(wire.RoleExecutor, id, shape.Executors),
		})
	}
	for _, edit := range edits {
		edit(g)
	}
	return must(wire.NewNetwork(g))
}
