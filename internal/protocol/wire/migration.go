package wire

import "harborline.example/harborline/internal/base/codec"

// Migration is how far a chain has come with migrating its state. It is zero while the chain is not migrating.
type Migration struct {
	Since         Slot   // in which calls stopped
	Step          uint32 // the running one, counted from 1
	Visited, Left uint64 // that step's entries
}

// Active reports whether the chain is migrating.
func (m Migration) Active() bool { return m.Step != 0 }

// Code implements codec.Value.
func (m *Migration) Code(c *codec.Coder) {
	codec.Uint(c, &m.Since)
	codec.Uint(c, &m.Step)
	codec.Uint(c, &m.Visited)
	codec.Uint(c, &m.Left)
}
