package packing

import (
	"bytes"
	"io"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// A pack is stranded if the slot that ordered it is lost, and is in no pack itself. Only the nodes' indexes then name it, and no walk back gets
// past it. A restore may make every index anew, so each start keeps these few entries in a file too, which backups take along.

const strandedFile = "packs-of-lost-slots"

// strandedPack is what the lost block said.
type strandedPack struct {
	wire.CatalogEntry
	prev wire.Slot
}

type strandedPacks []strandedPack

// Code implements codec.Value.
func (s *strandedPacks) Code(c *codec.Coder) {
	codec.Each(c, (*[]strandedPack)(s), math.MaxUint16, func(c *codec.Coder, p *strandedPack) {
		p.Code(c)
		codec.Uint(c, &p.prev)
	})
}

// sealed is the file's content.
func (s strandedPacks) sealed() []byte {
	sum := sig.Digest("harborline/stranded-packs/1", &s)
	return append(codec.Encode(&s), sum[:]...)
}

// keepStranded takes the index's packs that lost slots have ordered. The file's entries count only past the index's last pack.
func (c *Core) keepStranded(indexed strandedPacks) {
	if len(c.cfg.LostSlots) == 0 {
		return
	}
	g, path := &c.catalog, c.shelf.onDisk(strandedFile)
	saved := c.readStranded(path)
	c.stranded = slices.Concat(
		slices.DeleteFunc(indexed, func(p strandedPack) bool { return g.has(p.At) }),
		slices.DeleteFunc(slices.Clone(saved), func(p strandedPack) bool { return p.Pack.First <= g.packed() }))
	if len(c.stranded) == 0 || slices.Equal(c.stranded, saved) {
		return
	}
	if err := durable.Replace(c.cfg.FS, path, func(file vfs.File) error {
		_, err := file.Write(c.stranded.sealed())
		return err
	}); err != nil {
		c.cfg.Log.Warn("the packs that lost slots have ordered cannot be noted; the next start tries again", "error", err)
	}
}

// readStranded returns none if the file is missing or damaged. The node then depends on its peers' word.
func (c *Core) readStranded(path string) (saved strandedPacks) {
	file, err := c.cfg.FS.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	data, err := io.ReadAll(file)
	if err == nil {
		_, err = codec.DecodePrefix(data, &saved)
	}
	if err != nil || !bytes.Equal(data, saved.sealed()) {
		return nil
	}
	return saved
}

// strandedAt returns the pack of a lost slot, with a receipt of this seat's since it may have had one. later is as for walkBack.
func (c *Core) strandedAt(slot wire.Slot, later []walked) []wire.OrderedPack {
	for _, p := range c.stranded {
		if p.At == slot && (len(later) == 0 || later[len(later)-1].Pack.First == p.Pack.Last+1) {
			own := wire.PackReceipt{Endorsement: wire.Endorsement{Index: c.position}}
			return []wire.OrderedPack{{PackCertificate: wire.PackCertificate{Pack: p.Pack, Receipts: []wire.PackReceipt{own}}, Prev: p.prev}}
		}
	}
	return nil
}
