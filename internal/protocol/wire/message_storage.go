package wire

import (
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
)

// Shard is one storage node's part of a section, with its proof under the section's root.
type Shard struct {
	Data  []byte
	Proof []sig.Hash
}

// IndexedShard is a shard and the storage node that it was made for.
type IndexedShard struct {
	Index uint8
	Shard
}

// Store hands a storage node its shards of a batch, one for each section, and then any second ones. A Shard without a proof is a small
// section itself, whose second is empty. A Store may be sent again.
type Store struct {
	Header BatchHeader
	Shards []Shard
	Feed   *Feed // or nil
}

// Receipt answers Store once the shards are on disk. Where nodes are far apart it also goes to a near sequencer.
type Receipt struct {
	Root      sig.Hash
	Signature sig.Signature // of ReceiptDigest
	MACs      sig.MACs      // of the same, for the sequencers
}

// SeatReceipt is a receipt that a sequencer relays, with the seat of its signer.
type SeatReceipt struct {
	Seat uint8
	Receipt
}

// StorageCause says why a storage node gives no receipt, or no shard that it has stored.
type StorageCause uint8

// The causes. Zero is none.
const (
	StorageBusy        StorageCause = iota + 1 // a queue is at its limit
	StorageCatchingUp                          // the node has to rebuild shards first, or may have to
	StorageDiskFull                            // the node goes on by itself when there is room
	StorageOutOfWindow                         // the batch's last slot has passed, or is too far ahead
	StorageMalformed                           // the shards do not match the header, or the header the registry
	StorageNotFound                            // the node never signed for such a section, or it was never ordered
	StoragePacked                              // it comes with shards, which the node has made from a pack
	// StorageUnreadable is told only to a search for lost batches: too few chunks are left to read the section from a pack. In place of
	// shards it lists the stripes that could change that, whose holders have neither given their chunk nor called it lost.
	StorageUnreadable
)

func (c StorageCause) String() string {
	names := [...]string{"none", "busy", "catching up", "disk full", "out of window", "malformed", "not found", "packed", "unreadable"}
	if int(c) >= len(names) {
		return "unknown"
	}
	return names[c]
}

// StoreRefused answers a Store that gets no receipt for now. One may still follow, with or without a resend.
// A storage node or sequencer whose disk is full also sends one each second, with no root.
type StoreRefused struct {
	Root  sig.Hash
	Cause StorageCause
}

// MaxAskedSections is the most sections in one AskShards.
const MaxAskedSections = 256

// SectionName names a section.
type SectionName struct {
	Slot  Slot // that ordered the batch; an archived one is found only by it
	Batch sig.Hash
	Chain ChainID
}

// AskShards asks a storage node for its shards of some sections. Anyone may put it as a question, and then gets only their indexes.
type AskShards struct {
	Request  uint64
	Sections []SectionName
	// One asks for only one shard of each, in a group whose nodes keep two.
	One bool
	// Enough asks a node that has to read a section from a pack for as many shards as rebuild it. Release 0.6.0 passes over it.
	Enough bool
	// Audit has the node read its whole stripes of those slots afterwards. Release 0.6.0 passes over it.
	Audit bool
}

// Shards answers AskShards, section by section.
type Shards struct {
	Request uint64
	Answers []ShardAnswer
}

// ShardAnswer holds a cause, or else the node's own shards. A node cannot rebuild those of an invalid
// section, so it holds and sends enough of the others' to show that the section is invalid.
type ShardAnswer struct {
	Cause  StorageCause
	Shards []IndexedShard
}

// Holdings is what a storage node tells the others of its group each second.
type Holdings struct {
	// Vouches says that the sender has its shards of every batch up to the slot Complete, and can read them.
	Vouches  bool
	Complete Slot
	// Witness says that the sender knows of all the batches that it has taken. Taken grows with each of them, and
	// those that it took before that count reached Decided were ordered or had expired by the slot Head.
	Witness        bool
	Taken, Decided uint64
	Head           Slot
	// Asks is set by a node that has just started, and wants the receiver's Holdings at once.
	Asks bool
	// Key is the sender's, and Start a number that it drew at its start.
	Key   sig.PublicKey
	Start uint64
	// Answers is the receiver's Start, if it has asked. First then says that the sender has run since the receiver's key
	// got its seat, and has heard of no other start.
	Answers uint64
	First   bool
	// The sender signs for no batch whose last slot is up to Closed, and asks the same of the receiver up to WishesClosed. Up to
	// ClosedAndDecided that is on its disk, and all that it has taken were ordered or had expired by the slot Head.
	Closed, WishesClosed, ClosedAndDecided Slot
}

// Rush is a Hurry that allows the beat of a light load. A storage node sends it while it waits out its old receipts.
type Rush struct{}

// Code implements codec.Value.
func (*Rush) Code(*codec.Coder) {}

// AskOpen asks a gateway for its OpenBatches. A storage node sends it after a start.
type AskOpen struct{ Request uint64 }

// OpenBatches answers AskOpen. The gateway's batches that can still be ordered after the slot Head have last slots from
// Earliest to Latest. Both are zero if it has none.
type OpenBatches struct {
	Request                uint64
	Head, Earliest, Latest Slot
}

// AskFitness asks a node whether it can be relied on. An executor can if it keeps up. A sequencer or storage node can if it
// is ready, and has all that it should up to Slot.
type AskFitness struct {
	Request uint64
	Slot    Slot
}

// MaxUnreadDays is how long a storage node or sequencer may leave an archived file unread. Only a read shows rot.
const MaxUnreadDays = 90

// Fitness answers AskFitness.
type Fitness struct {
	Request uint64
	Fit     bool
	// ArchiveFault says that the node is not ready, since its archive is unchecked or silent, or has lost what it still lacks.
	ArchiveFault bool
	// Unheard says that a storage node would be fit, if a quorum of its group had heard of its start.
	Unheard bool
	// ArchiveCrowded says that more nodes of its committee use its archive than may fail together.
	ArchiveCrowded bool
	// ArchiveUnreadDays is how long the archived file that the node read longest ago has gone unread.
	ArchiveUnreadDays uint32
	// Backfilling says that the node takes part in new work, and is unfit only for its gap.
	Backfilling bool
	// Packed says that a storage node's group has an ordered pack, which takes more members to rebuild than a batch.
	Packed bool
	// Migration is that of an executor which keeps up. It is not fit until the migration has ended.
	Migration Migration
	// Zone is that of the node's settings, if they name one.
	Zone string
	// Knows are the newest rules of the node's program.
	Knows Rules
	// HoldsPast says that a storage node's group has grown, and that the node has a stripe of all that was saved before.
	HoldsPast bool
}

// Code implements codec.Value.
func (a *AskOpen) Code(c *codec.Coder) { codec.Uint(c, &a.Request) }

// Code implements codec.Value.
func (o *OpenBatches) Code(c *codec.Coder) {
	codec.Uint(c, &o.Request)
	codec.Uint(c, &o.Head)
	codec.Uint(c, &o.Earliest)
	codec.Uint(c, &o.Latest)
}

// Code implements codec.Value.
func (a *AskFitness) Code(c *codec.Coder) {
	codec.Uint(c, &a.Request)
	codec.Uint(c, &a.Slot)
}

// Code implements codec.Value.
func (f *Fitness) Code(c *codec.Coder) {
	codec.Uint(c, &f.Request)
	c.Bool(&f.Fit)
	c.Bool(&f.ArchiveFault)
	c.Bool(&f.Unheard)
	c.Bool(&f.ArchiveCrowded)
	codec.Uint(c, &f.ArchiveUnreadDays)
	c.Bool(&f.Backfilling)
	c.Bool(&f.Packed)
	f.Migration.Code(c)
	codeZone(c, &f.Zone)
	codec.Uint(c, &f.Knows)
	c.Mark('p', &f.HoldsPast)
}

// Code implements codec.Value.
func (s *Shard) Code(c *codec.Coder) {
	c.Bytes(&s.Data, MaxBatchBytes)
	CodeProof(c, &s.Proof)
}

// Code implements codec.Value.
func (s *IndexedShard) Code(c *codec.Coder) {
	codec.Uint(c, &s.Index)
	s.Shard.Code(c)
}

// Code implements codec.Value.
func (s *Store) Code(c *codec.Coder) {
	c.Borrow()
	s.Header.Code(c)
	codec.List(c, &s.Shards, 2*MaxChains)
	codec.Optional(c, &s.Feed)
}

// Code implements codec.Value.
func (r *Receipt) Code(c *codec.Coder) {
	r.Root.Code(c)
	r.Signature.Code(c)
	r.MACs.Code(c)
}

// Code implements codec.Value.
func (r *SeatReceipt) Code(c *codec.Coder) {
	codec.Uint(c, &r.Seat)
	r.Receipt.Code(c)
}

// Code implements codec.Value.
func (r *StoreRefused) Code(c *codec.Coder) {
	r.Root.Code(c)
	codec.Uint(c, &r.Cause)
}

// Code implements codec.Value.
func (s *SectionName) Code(c *codec.Coder) {
	codec.Uint(c, &s.Slot)
	s.Batch.Code(c)
	codec.Uint(c, &s.Chain)
}

// Code implements codec.Value.
func (a *AskShards) Code(c *codec.Coder) {
	codec.Uint(c, &a.Request)
	codec.List(c, &a.Sections, MaxAskedSections)
	c.Bool(&a.One)
	c.Mark('e', &a.Enough)
	c.Mark('a', &a.Audit)
}

// Code implements codec.Value.
func (s *Shards) Code(c *codec.Coder) {
	codec.Uint(c, &s.Request)
	codec.List(c, &s.Answers, MaxAskedSections)
}

// Code implements codec.Value.
func (a *ShardAnswer) Code(c *codec.Coder) {
	codec.Uint(c, &a.Cause)
	codec.List(c, &a.Shards, MaxMembers)
}

// Code implements codec.Value.
func (h *Holdings) Code(c *codec.Coder) {
	c.Bool(&h.Vouches)
	codec.Uint(c, &h.Complete)
	c.Bool(&h.Witness)
	codec.Uint(c, &h.Taken)
	codec.Uint(c, &h.Decided)
	codec.Uint(c, &h.Head)
	c.Bool(&h.Asks)
	h.Key.Code(c)
	codec.Uint(c, &h.Start)
	codec.Uint(c, &h.Answers)
	c.Bool(&h.First)
	codec.Uint(c, &h.Closed)
	codec.Uint(c, &h.WishesClosed)
	codec.Uint(c, &h.ClosedAndDecided)
}
