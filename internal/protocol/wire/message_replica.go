package wire

import (
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
)

// SignedRoot is the sender's word for its chain's root after a slot.
type SignedRoot struct {
	SlotRoot
	Signature sig.Signature // of RootDigest
}

// RootDigest is what an executor signs for its peers.
func RootDigest(n *Network, chain ChainID, root SlotRoot) sig.Hash {
	return n.EraDigest("harborline/root/1", codec.Func(func(c *codec.Coder) {
		codec.Uint(c, &chain)
		root.Code(c)
	}))
}

// SectionDigests are a section's root and the digest of its data, as package dispersal computes them.
type SectionDigests struct{ Root, Data sig.Hash }

// WellFormed says that the sender has itself coded these sections and checked every entry, and all are.
type WellFormed struct {
	Sections []SectionDigests
	// LateMillis is the greatest age that a slot has reached before the sender could answer for it, since its last WellFormed.
	LateMillis uint16
}

// MaxWellFormed is the most sections in one WellFormed.
const MaxWellFormed = 256

// AskSignedRoot asks for the SignedRoot of a slot. An executor that does not have that root stays silent.
type AskSignedRoot struct{ Slot Slot }

// AskSnapshot asks for an offer of the newest state that the executor has on disk.
type AskSnapshot struct{}

// Snapshot answers AskSnapshot. None of it is to be believed: the parts count only if they give a root that a
// quorum signed for the slot.
type Snapshot struct {
	Slot  Slot
	Parts uint32
	Bytes uint64 // of all parts, at most
	// Effort estimates what it takes to run the chain from genesis to Slot, and LoadEffort to load the snapshot.
	Effort, LoadEffort uint64
}

// AskSnapshotPart asks for one part of an offered snapshot, which stays on offer while it is being asked for.
// An Index past the last is a marker. Its answer has no Data, and follows the parts that were asked for before it.
type AskSnapshotPart struct {
	Slot  Slot
	Index uint32
}

// SnapshotPart answers AskSnapshotPart.
type SnapshotPart struct {
	AskSnapshotPart
	Data []byte
}

// AskRecords asks for the records of the slots up to Until, newest first. The executor picks how many, and Offset is
// how many bytes of those the asker has. It wants Length more.
type AskRecords struct {
	Until  Slot
	Offset uint64
	Length uint32
}

// Records answers AskRecords. It has no Data if the executor keeps nothing that old. Each record commits to the
// root before it, so the root at Until vouches for them all.
type Records struct {
	AskRecords
	Data []byte
	More bool // the executor picked more than this
}

// Code implements codec.Value.
func (a *AskRecords) Code(c *codec.Coder) {
	codec.Uint(c, &a.Until)
	codec.Uint(c, &a.Offset)
	codec.Uint(c, &a.Length)
}

// Code implements codec.Value.
func (r *Records) Code(c *codec.Coder) {
	r.AskRecords.Code(c)
	c.Bytes(&r.Data, MaxFrameBytes)
	c.Bool(&r.More)
}

// Code implements codec.Value.
func (r *SignedRoot) Code(c *codec.Coder) {
	r.SlotRoot.Code(c)
	r.Signature.Code(c)
}

// Code implements codec.Value.
func (d *SectionDigests) Code(c *codec.Coder) {
	d.Root.Code(c)
	d.Data.Code(c)
}

// Code implements codec.Value.
func (w *WellFormed) Code(c *codec.Coder) {
	codec.List(c, &w.Sections, MaxWellFormed)
	codec.Uint(c, &w.LateMillis)
}

// Code implements codec.Value.
func (a *AskSignedRoot) Code(c *codec.Coder) { codec.Uint(c, &a.Slot) }

// Code implements codec.Value.
func (*AskSnapshot) Code(*codec.Coder) {}

// Code implements codec.Value.
func (s *Snapshot) Code(c *codec.Coder) {
	codec.Uint(c, &s.Slot)
	codec.Uint(c, &s.Parts)
	codec.Uint(c, &s.Bytes)
	codec.Uint(c, &s.Effort)
	codec.Uint(c, &s.LoadEffort)
}

// Code implements codec.Value.
func (a *AskSnapshotPart) Code(c *codec.Coder) {
	codec.Uint(c, &a.Slot)
	codec.Uint(c, &a.Index)
}

// Code implements codec.Value.
func (p *SnapshotPart) Code(c *codec.Coder) {
	p.AskSnapshotPart.Code(c)
	c.Bytes(&p.Data, MaxFrameBytes)
}
