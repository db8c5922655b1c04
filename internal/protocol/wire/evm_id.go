package wire

import (
	"encoding/binary"

	"harborline.example/harborline/internal/base/sig"
)

// DefaultEVMID differs between networks, so that no transaction counts on two. It has 31 bits, as some tools need.
// The package for viem checks ids by the same rule.
func DefaultEVMID(network sig.Hash, chain ChainID) uint64 {
	const first, count = 100_000_000, 2_000_000_000
	return first + binary.BigEndian.Uint64(network[:])%count + uint64(chain)
}

// HasSharedEVMID reports whether a chain has an id that releases before 0.5.0 gave by default, on every network alike.
func (n *Network) HasSharedEVMID(chain ChainID) bool {
	const before = 484200
	id := n.Chain(chain).Options.EVM.ChainID
	return id > before && id <= before+MaxChains
}

// EVMID is the one for which wallets sign a chain's transactions, or zero unless it is an EVM chain. Those have no room for a drill's
// mark, so a drill has ids of its own.
func (n *Network) EVMID(chain ChainID) uint64 {
	if n.RunsEVM(chain) && n.SigningID() != n.ID {
		return DefaultEVMID(n.SigningID(), chain)
	}
	return n.Chain(chain).Options.EVM.ChainID
}

// DrillEVMID is EVMID in a drill's own slots, and otherwise zero. In a real slot the real chain has refused a transaction with that id,
// so a drill's replay must too.
func (n *Network) DrillEVMID(chain ChainID, slot Slot) uint64 {
	if last, known := n.lastRealSlot(); known && slot > last.Slot {
		return n.EVMID(chain)
	}
	return 0
}

// DrillBegan is the first of a drill's own slots, or 0 on a real network.
func (n *Network) DrillBegan() Slot {
	if last, known := n.lastRealSlot(); known {
		return last.Slot + 1
	}
	return 0
}
