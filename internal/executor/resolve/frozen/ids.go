package frozen

import (
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
)

// Remembers reports whether an id that has not expired is used up.
func (c *Chain) Remembers(id wire.ID, expiry wire.Time) bool { return c.ids.Has(id, expiry) }

// IDs returns all remembered ids and marks without copying them. Later steps do not change the chunks.
func (c *Chain) IDs() []resolve.IDChunk { return c.ids.Chunks() }
