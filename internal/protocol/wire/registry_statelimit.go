package wire

import (
	"cmp"
	"fmt"
)

// A chain's state counts the bytes of each key and value, and StateBytesPerKey for their place in the index and the
// Merkle tree.
const (
	StateBytesPerKey  = 64
	DefaultStateLimit = 2 << 30
	// MaxStateLimit has an executor keep up to some 16,000 files of pages open.
	MaxStateLimit = 128 << 30
	// MaxScaledState bounds what grows with a state by itself: its default limit, and the room for ids. Results depend on it.
	MaxScaledState = 12 << 30
	// StateWarningShare of the limit is where executors and the status begin to warn.
	StateWarningShare = 0.8
)

// DefaultStateLimitFor is the limit of a chain whose entry states none, given what it held when the limit came into
// force. It leaves room to a chain that was upgraded, or whose genesis is large.
func DefaultStateLimitFor(held uint64) uint64 {
	return max(DefaultStateLimit, min(2*held, MaxScaledState), held+held/8)
}

// StateUsage is a chain's state and its limit, in bytes. The limit is zero while there is none.
type StateUsage struct{ Bytes, Limit uint64 }

// Nearing reports whether it is time to warn.
func (u StateUsage) Nearing() bool {
	return u.Limit > 0 && float64(u.Bytes) >= StateWarningShare*float64(u.Limit)
}

// StateUsageOf takes an executor's figures, and the registry's limit if that states one.
func (n *Network) StateUsageOf(id ChainID, told StateUsage) StateUsage {
	return StateUsage{told.Bytes, cmp.Or(n.Chain(id).StateLimit, told.Limit)}
}

// checkStateLimit binds nodes alone. A limit has 64 bits, and clients take any.
func checkStateLimit(chain *Chain) error {
	if chain.StateLimit > MaxStateLimit {
		return fmt.Errorf("a limit on state can be at most %d GiB", MaxStateLimit>>30)
	}
	return nil
}
