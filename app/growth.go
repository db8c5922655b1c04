package app

import "harborline.example/harborline/internal/protocol/wire"

const (
	// StateBytesPerKey is what the limit on state counts for each key, besides its bytes and its value's.
	StateBytesPerKey = wire.StateBytesPerKey
	// StateReserveBytes is how far AllowGrowth can take a chain's state past its limit.
	StateReserveBytes = 256 << 20
)

// GrowthHost is a Host that holds calls to a limit on state.
type GrowthHost interface {
	AllowGrowth(bytes uint16, repeatable bool)
}

// AllowGrowth lets the call grow a full state by so many more bytes, out of StateReserveBytes.
//
// It is for a call that ends something, such as a refund that needs a new key. Anyone who can repeat such growth while the
// state is full can use the reserve up.
func (c *Context) AllowGrowth(bytes uint16) { allowGrowth(c.host, bytes, false) }

// AllowRepeatableGrowth is AllowGrowth for a call that can be repeated without end. It draws only on the first half of the reserve.
func (c *Context) AllowRepeatableGrowth(bytes uint16) { allowGrowth(c.host, bytes, true) }

// AllowGrowth implements GrowthHost.
func (h *holdRecorder) AllowGrowth(bytes uint16, repeatable bool) {
	allowGrowth(h.Host, bytes, repeatable)
}

func allowGrowth(host Host, bytes uint16, repeatable bool) {
	if limited, ok := host.(GrowthHost); ok {
		limited.AllowGrowth(bytes, repeatable)
	}
}
