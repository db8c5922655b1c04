package storage

import (
	"cmp"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/base/spans"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/storage/packing"
)

// This file says what the node holds of each slot. Until the log has ordered a pack of a slot, the node must have its shards of that
// slot's batches, which the index knows. From then on it must have its stripe, which the packing core knows, and no shard.

func (n *Node) startPacking() (err error) {
	var unread error
	ordered := func(yield func(wire.CatalogEntry) bool) { unread = n.index.checkPacks(yield) }
	if n.packs, err = packing.Start(n.cfg, (*packingHost)(n), ordered, n.index.checkpoint.Striped, n.index.checkpoint.Added); err != nil || !indexDamaged(unread) {
		return cmp.Or(err, unread)
	}
	n.warnOfIndex(unread) // it is replaced, and the log names them again
	n.books.broken = true
	return nil
}

// packingHost implements packing.Host.
type packingHost Node

func (h *packingHost) Slots() (head, newest wire.Slot) { return h.follower.Head(), (*Node)(h).newest() }

func (h *packingHost) Wake(slot wire.Slot) { h.follower.Wake(slot) }

func (h *packingHost) Awaited() wire.Slot {
	return max((*Node)(h).signedPacksUntil(), h.books.askedThrough)
}

func (h *packingHost) Lead() wire.Slot { return (*Node)(h).lead() }

func (h *packingHost) Signs() bool {
	n := (*Node)(h)
	return n.standing.placed && n.standing.signing && n.standing.introduced && !n.diskFull() && !n.follower.Doubted()
}

func (h *packingHost) Keys() []sig.PublicKey { return h.keys }

func (h *packingHost) EnteredTo() wire.Slot { return h.books.checkpoint.PackedTo }

func (h *packingHost) Entered(after wire.Slot, most int, done func([]wire.CatalogEntry)) {
	if h.books.broken {
		h.cfg.After(0, func() { done(nil) })
		return
	}
	var found []wire.CatalogEntry
	(*Node)(h).readIndex(func(x *index) (err error) {
		found, err = x.packsAfter(after, most)
		return err
	}, func(error) { done(found) })
}

func (h *packingHost) Unpacked() spans.Set[wire.Slot] { return h.books.checkpoint.unpacked() }

func (h *packingHost) AskOwn(ask *wire.AskShards, answer func(*wire.Shards)) {
	h.cfg.After(0, func() { (*Node)(h).serve(&read{from: h.cfg.Self, ask: ask, respond: answer}) })
}

// Spare leaves the disk's reserve twice, so that drafts never have live batches refused.
func (h *packingHost) Spare() uint64 { return h.room.Free() - min(h.room.Free(), 2*reserveBytes) }

func (h *packingHost) NeedRoom(needed bool) { h.room.Press(needed) }

func (h *packingHost) Tight() bool { return h.room.Tight() }

func (h *packingHost) ClaimArchive(done func(bool, error)) { h.archiver.Claim(done) }

// heldThrough is the slot up to which the node holds all that it should, whether or not any certificate counts on it.
func (n *Node) heldThrough() wire.Slot {
	return min(n.books.complete, n.packs.HeldThrough(), n.packs.KnownThrough())
}

// signedPacksUntil is the last slot that can order a pack with a receipt from before the start. It is zero until the node is placed.
func (n *Node) signedPacksUntil() wire.Slot {
	if s := &n.standing; !s.placed || n.neverSigned() || n.packs.SignedFrom() > n.oldNewest() {
		return s.target
	}
	p := n.cfg.Network.Params
	sooner := wire.GrantedLife(p) - packing.ReceiptLife(p) // than a receipt for a batch
	return max(n.standing.target+sooner, n.oldHorizon()) - sooner
}

// knowsSignedPacks reports whether the node knows of each pack that has a receipt from before its start, or ever will.
func (n *Node) knowsSignedPacks() bool {
	return (n.standing.placed || n.neverSigned()) && n.packs.KnownThrough() >= n.signedPacksUntil()
}

// holdsSignedPacks reports whether the node has each stripe that a certificate counts on.
func (n *Node) holdsSignedPacks() bool { return n.knowsSignedPacks() && !n.lacksStripes() }

// lacksStripes reports whether a stripe that a certificate counts on is lost, or yet to be checked, and the node does not owe
// the shards in its place.
func (n *Node) lacksStripes() bool {
	return !n.packs.HoldsSigned() || n.mustUnpack()
}
