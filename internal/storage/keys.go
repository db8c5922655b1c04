package storage

import (
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/protocol/wire"
)

// A seat's earlier holder may have been replaced for lying, so a node does not trust what that one has archived. But a node that
// changes its key goes on with its data. So keysFile lists the keys that have run on this disk.

const keysFile = "keys-held"

type ownKeys []sig.PublicKey

func (k *ownKeys) Code(c *codec.Coder) {
	c.Version(1)
	codec.List(c, (*[]sig.PublicKey)(k), wire.MaxList)
}

// recallKeys does without a file that cannot be read or written, since the other nodes can supply those batches.
func (n *Node) recallKeys() {
	if n.cfg.Archiving.Archive == nil && n.seatAdded() == 0 { // only an added seat has signed files on its disk
		n.keys = ownKeys{n.cfg.Key.Public()}
		return
	}
	path := n.cfg.FS.PathJoin(n.cfg.Dir, keysFile)
	if data, err := disklog.ReadFile(n.cfg.FS, path); err != nil || codec.Decode(data, &n.keys) != nil {
		n.keys = nil
	}
	if own := n.cfg.Key.Public(); !slices.Contains(n.keys, own) {
		n.keys = append(n.keys, own)
		_ = disklog.WriteFile(n.cfg.FS, path, codec.Encode(&n.keys))
	}
}

// foreign reports whether an earlier holder of the seat may have written what the archive has of a slot.
func (n *Node) foreign(slot wire.Slot) bool {
	return !n.trustsArchive && !slices.ContainsFunc(n.keys, func(key sig.PublicKey) bool { return n.seatHad(n.cfg.Self, key, slot-1) })
}

// trusts may run in a Work.
func (n *Node) trusts(p *page) bool {
	digest := p.digest()
	return n.trustsArchive || slices.ContainsFunc(n.keys, func(key sig.PublicKey) bool { return key.Verify(digest, p.Signature) })
}
