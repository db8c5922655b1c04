package wire

import (
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/base/spans"
)

// AskDebts asks a storage node which ordered batches it lacks, from a slot on. Anyone may ask.
type AskDebts struct{ From Slot }

// AskLacked is an AskDebts that also covers the batches which were given up.
type AskLacked struct{ AskDebts }

// Debts answers AskDebts with all that the node knows it lacks up to the slot Through. It has no answer if that is zero.
type Debts struct {
	Through Slot
	More    bool // it lacks batches of later slots too
	Batches []LostBatch
	Striped []Pack // of which it has a stripe, sound or not, and which may have some of those batches
	// AllStriped says that it has no other such stripe. Release 0.6.0 never says so, and leaves out those that it could not read.
	AllStriped bool
	// Unstriped has the slots of the packs whose stripes it may lack, and whose batches it does not owe. Release 0.6.0 names none.
	Unstriped spans.Set[Slot]
}

// AskBody asks a sequencer for the Body of a block that is not final. Anyone may ask.
type AskBody struct{ Block sig.Hash }

// AskUnheld asks a storage node about the batches of a block that is not final, and so in none of its debts. Anyone may ask.
type AskUnheld struct {
	Slot  Slot
	Roots []sig.Hash
}

// Unheld answers AskUnheld with those of which the node has no shard. One that cannot tell gives no answer.
type Unheld struct{ Roots []sig.Hash }

// AskSavedState asks an executor which state it would go on from, if an era kept the log up to an end. Anyone may ask.
type AskSavedState struct {
	Chain ChainID
	Final Slot
	Tail  []sig.Hash // of the blocks after that
}

// SavedState answers AskSavedState. An executor that cannot read its disk gives no answer.
type SavedState struct {
	Slot Slot // zero for the genesis
	// Later says to ask again, as when a checkpoint is about to be saved. That deletes older ones.
	Later bool
}

// CheckpointPieceBytes is the length of every piece of a checkpoint's file but the last.
const CheckpointPieceBytes = 256 << 10

// AskCheckpointPiece asks a peer for a piece of the file that a Checkpoint names. A peer without that file stays silent.
type AskCheckpointPiece struct {
	Slot   Slot
	File   sig.Hash
	Offset uint64
}

// CheckpointPiece answers AskCheckpointPiece.
type CheckpointPiece struct {
	AskCheckpointPiece
	Data []byte
}

// Code implements codec.Value.
func (a *AskDebts) Code(c *codec.Coder) { codec.Uint(c, &a.From) }

// Code implements codec.Value.
func (d *Debts) Code(c *codec.Coder) {
	codec.Uint(c, &d.Through)
	c.Bool(&d.More)
	codec.List(c, &d.Batches, MaxList)
	codec.List(c, &d.Striped, MaxList)
	c.Mark('a', &d.AllStriped)
	unstriped := len(d.Unstriped) > 0
	if c.Mark('u', &unstriped); unstriped {
		if d.Unstriped.Code(c); len(d.Unstriped) == 0 || !d.Unstriped.Sound() {
			c.Fail("the slots without a stripe are no set")
		}
	}
}

// Code implements codec.Value.
func (a *AskBody) Code(c *codec.Coder) { a.Block.Code(c) }

// Code implements codec.Value.
func (a *AskUnheld) Code(c *codec.Coder) {
	codec.Uint(c, &a.Slot)
	codec.List(c, &a.Roots, MaxBlockBatches)
}

// Code implements codec.Value.
func (u *Unheld) Code(c *codec.Coder) { codec.List(c, &u.Roots, MaxBlockBatches) }

// Code implements codec.Value.
func (a *AskSavedState) Code(c *codec.Coder) {
	codec.Uint(c, &a.Chain)
	codec.Uint(c, &a.Final)
	codec.List(c, &a.Tail, MaxTail)
}

// Code implements codec.Value.
func (s *SavedState) Code(c *codec.Coder) {
	codec.Uint(c, &s.Slot)
	c.Bool(&s.Later)
}

// Code implements codec.Value.
func (a *AskCheckpointPiece) Code(c *codec.Coder) {
	codec.Uint(c, &a.Slot)
	a.File.Code(c)
	codec.Uint(c, &a.Offset)
}

// Code implements codec.Value.
func (p *CheckpointPiece) Code(c *codec.Coder) {
	p.AskCheckpointPiece.Code(c)
	c.Bytes(&p.Data, CheckpointPieceBytes)
}
