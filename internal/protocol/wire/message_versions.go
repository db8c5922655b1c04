package wire

import "harborline.example/harborline/internal/base/codec"

// AskVersions asks an executor which versions of its chain's application its program has.
type AskVersions struct{ Request uint64 }

// Versions answers AskVersions.
type Versions struct {
	Request   uint64
	Versions  []uint32
	Migrating []uint32 // those among them that have a migration
}

// MaxVersions is the most that a chain can ever run.
const MaxVersions = MaxUpgrades + 1

// Code implements codec.Value.
func (a *AskVersions) Code(c *codec.Coder) { codec.Uint(c, &a.Request) }

// Code implements codec.Value.
func (v *Versions) Code(c *codec.Coder) {
	codec.Uint(c, &v.Request)
	codec.Uints(c, &v.Versions, MaxVersions)
	codec.Uints(c, &v.Migrating, MaxVersions)
}
