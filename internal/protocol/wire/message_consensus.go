package wire

import (
	"errors"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
)

// Limits of the messages between sequencers.
const (
	MaxViewsAtOnce   = 1024 // entries of each list in AskViews and Views
	MaxHistoryAtOnce = 256  // slots in History
)

// Proposal is a leader's block for its view. It is not signed: only the link says who sent it.
type Proposal struct {
	Block          Block
	Receipts       [][]Endorsement // a quorum for each batch, or none for one that is proposed on a hint; then for each list of signers
	Evidence       Evidence        // a quorum for each report, or fewer for one that is proposed on a hint
	ReceiptMACs    [][]sig.MACs    // that came with Receipts, for the voters that were sent no certificate
	Train          Train
	IntervalMicros uint32 // the time between trains that the leader thinks the machines need
}

// Vote is a signed ballot.
type Vote struct {
	Ballot      Ballot
	Endorsement Endorsement
}

// DoubleVote proves that a sequencer has voted to notarize two blocks in one view.
type DoubleVote struct{ First, Second Vote }

// HeldBack tells a leader that a vote waits for its block's time.
type HeldBack struct{ View View }

// AskClock asks a peer for a ClockReading.
type AskClock struct {
	Time Time // by which the sender judges blocks
}

// ClockReading answers AskClock.
type ClockReading struct {
	Slot Slot // the sender's last
	Time Time // by its machine's clock
	// Ceiling is the time of a recent block, carried on by the machine's uptime. A wrong clock does not move it.
	Ceiling Time
	// BehindMicros is how far the time by which the sender judges blocks was behind that of the question.
	BehindMicros uint64
}

// VoteMACs goes ahead of a vote to finalize. It has the ballot's MACs for the followers that the block concerns.
type VoteMACs struct {
	View              View
	Storage, Gateways sig.MACs
	Chains            []ChainMACs // ascending
}

// ChainMACs are those for a chain's executors. A shared executor has one MAC, under the first of its chains.
type ChainMACs struct {
	Chain ChainID
	MACs  sig.MACs
}

// Decision is a quorum of votes for one ballot: a notarization, a nullification or a finalization.
type Decision struct {
	Ballot Ballot
	Votes  []Endorsement
}

// Gathered is the decision that a leader has made of the votes for its block.
type Gathered struct {
	Decision
	Heard MemberSet // those who have voted in the view so far, by the sender's word
}

// AskViews asks a peer what it knows of the views past the sender's last slot.
type AskViews struct {
	Nonce   uint64 // of the sender's start
	Joining bool   // the sender does not sign yet, and wants its nonce in a block
	View    View   // the one that the sender is in
	From    View   // the first of interest
	Have    []sig.Hash
	Forgot  View // the last in which the sender's key may have cast votes that are lost with a disk, or zero
}

// Views answers AskViews.
type Views struct {
	Nonce     uint64 // the asker's
	Signing   bool
	Blank     bool  // the sender's disk has no trace of this network, not even the mark of a new one
	Epoch     Epoch // in which the sender votes
	Slot      Slot  // the sender's last
	Next      View  // if not zero, the answer stopped short of this view
	Decisions []Decision
	Blocks    []Block // by ascending view
	Votes     []Vote  // the asker's own, if it is joining
}

// FinalBlock is a slot with its proof.
type FinalBlock struct {
	Block    Block
	Finality Finality
}

// Verify checks that the block is final, and that its body is the header's.
func (f *FinalBlock) Verify(n *Network) error {
	if f.Block.Body.Digest() != f.Block.Header.Body {
		return errors.New("the body is not the one that its header commits to")
	}
	return f.Finality.Verify(n, &f.Block.Header)
}

// AskHistory asks for the slots from this one on.
type AskHistory struct {
	From Slot
	// Bytes ends the answer after the slot that passes it. Zero leaves that to the answerer.
	Bytes uint32
}

// History answers AskHistory with consecutive slots, or with none if the sender lacks the first.
type History struct {
	Slots []FinalBlock
	Last  Slot // the sender's
}

// RelayedReceipts carries receipts from the sequencer that storage nodes gave them to, to the others.
type RelayedReceipts struct{ Receipts []SeatReceipt }

func codeQuorum(c *codec.Coder, quorum *[]Endorsement) { codec.List(c, quorum, MaxMembers) }

func codeQuorumMACs(c *codec.Coder, macs *[]sig.MACs) { codec.List(c, macs, MaxMembers) }

// Code implements codec.Value.
func (p *Proposal) Code(c *codec.Coder) {
	p.Block.Code(c)
	codec.Each(c, &p.Receipts, MaxBlockBatches, codeQuorum)
	p.Evidence.Code(c)
	codec.Each(c, &p.ReceiptMACs, MaxBlockBatches, codeQuorumMACs)
	p.Train.Code(c)
	codec.Uint(c, &p.IntervalMicros)
}

// Code implements codec.Value.
func (v *Vote) Code(c *codec.Coder) {
	v.Ballot.Code(c)
	v.Endorsement.Code(c)
}

// Code implements codec.Value.
func (g *Gathered) Code(c *codec.Coder) {
	g.Decision.Code(c)
	g.Heard.Code(c)
}

// Code implements codec.Value.
func (d *DoubleVote) Code(c *codec.Coder) {
	d.First.Code(c)
	d.Second.Code(c)
}

// Code implements codec.Value.
func (h *HeldBack) Code(c *codec.Coder) { codec.Uint(c, &h.View) }

// Code implements codec.Value.
func (a *AskClock) Code(c *codec.Coder) { codec.Uint(c, &a.Time) }

// Code implements codec.Value.
func (r *ClockReading) Code(c *codec.Coder) {
	codec.Uint(c, &r.Slot)
	codec.Uint(c, &r.Time)
	codec.Uint(c, &r.Ceiling)
	codec.Uint(c, &r.BehindMicros)
}

// Code implements codec.Value.
func (v *VoteMACs) Code(c *codec.Coder) {
	codec.Uint(c, &v.View)
	v.Storage.Code(c)
	v.Gateways.Code(c)
	codec.Each(c, &v.Chains, MaxChains, func(c *codec.Coder, m *ChainMACs) {
		codec.Uint(c, &m.Chain)
		m.MACs.Code(c)
	})
}

// Code implements codec.Value.
func (d *Decision) Code(c *codec.Coder) {
	d.Ballot.Code(c)
	codeQuorum(c, &d.Votes)
}

// Code implements codec.Value.
func (a *AskViews) Code(c *codec.Coder) {
	codec.Uint(c, &a.Nonce)
	c.Bool(&a.Joining)
	codec.Uint(c, &a.View)
	codec.Uint(c, &a.From)
	codec.List(c, &a.Have, MaxViewsAtOnce)
	forgot := a.Forgot != 0
	if c.Mark('f', &forgot); forgot {
		if codec.Uint(c, &a.Forgot); a.Forgot == 0 {
			c.Fail("a mark without a forgotten view")
		}
	}
}

// Code implements codec.Value.
func (v *Views) Code(c *codec.Coder) {
	codec.Uint(c, &v.Nonce)
	c.Bool(&v.Signing)
	c.Bool(&v.Blank)
	codec.Uint(c, &v.Epoch)
	codec.Uint(c, &v.Slot)
	codec.Uint(c, &v.Next)
	codec.List(c, &v.Decisions, MaxViewsAtOnce)
	codec.List(c, &v.Blocks, MaxViewsAtOnce)
	codec.List(c, &v.Votes, MaxViewsAtOnce)
}

// Code implements codec.Value.
func (f *FinalBlock) Code(c *codec.Coder) {
	f.Block.Code(c)
	f.Finality.Code(c)
}

// Code implements codec.Value.
func (a *AskHistory) Code(c *codec.Coder) {
	codec.Uint(c, &a.From)
	codec.Uint(c, &a.Bytes)
}

// Code implements codec.Value.
func (h *History) Code(c *codec.Coder) {
	codec.List(c, &h.Slots, MaxHistoryAtOnce)
	codec.Uint(c, &h.Last)
}

// Code implements codec.Value.
func (r *RelayedReceipts) Code(c *codec.Coder) { codec.List(c, &r.Receipts, MaxList) }
