package client

import (
	"context"
	"errors"
	"time"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/process/api/amend"
	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

type (
	// Change registers a chain, gives a chain or a seat a new entry, replaces the admins, or suspends a chain.
	//
	// Its definition:
	//
	//	type Change struct {
	//		// Revision is 0 for a registration, and then counts the chain's changes and checkpoints. All other changes
	//		// share one count, from 1. So a change applies at most once, and only to the entry that its signers saw.
	//		Revision uint32
	//		// Expiry is the last slot time at which the log may admit it.
	//		Expiry      Time
	//		Chain       Chain
	//		Seat        *SeatChange
	//		Groups      *GroupChange
	//		Admins      *Admins
	//		Suspension  *Suspension
	//		Loss        *Loss
	//		Appointment *Appointment
	//		Checkpoint  *Checkpoint
	//		// Rules makes the change a switch to them. Only the sequencers make one, and it has no field but ClientFormat.
	//		Rules Rules
	//		// ClientFormat is the one that clients need under those rules. Switches before version 4 state none.
	//		ClientFormat uint32
	//		// ChainRules is made by the sequencers too, and has no other field.
	//		ChainRules *ChainSwitch
	//		Unknown    *UnknownChange
	//		// Era makes the change the beginning of one. No block holds such a change, and it has no other field.
	//		Era *Era
	//	}
	//
	//	// Digest is what the owner and the admins sign. That of a drill counts for nothing on the real network.
	//	func (*Change) Digest(n *Network) Hash
	//
	//	// IsSwitch reports whether a change is one of the log's rules or of some chains', which nobody signs.
	//	func (*Change) IsSwitch() bool
	//
	//	// OfChain reports whether it is a chain's entry that changes.
	//	func (*Change) OfChain() bool
	//
	//	// Time is microseconds since 1970.
	//	type Time uint64
	//
	//	// Loss is the admins' change that gives up ordered batches which storage cannot rebuild.
	//	type Loss struct {
	//		Spans   []LostSpan
	//		Batches []LostBatch
	//		Unrun   []Unrun
	//	}
	//
	//	// Appointment is the admins' change that lets an account take over a chain whose owner's key is lost.
	//	type Appointment struct {
	//		Chain ChainID
	//		Owner PublicKey // zero withdraws an appointment
	//		// From is a time of the log, at least the objection period after the slot that admits the appointment.
	//		From Time
	//	}
	//
	//	// Checkpoint is an owner's change that has every executor of a chain go on from one state, whatever it has computed itself.
	//	type Checkpoint struct {
	//		Chain ChainID
	//		// Slot is the last that the state has run. Slot 0 stands for the chain's genesis, which has no root and no file.
	//		Slot Slot
	//		Root Hash
	//		// File is the SHA-256 of the file that holds the state, and Bytes is its length.
	//		File  Hash
	//		Bytes uint64
	//		// NewResults lets the calls between Slot and this change have other results than they had, as long as the verdicts stay.
	//		// The batches among them that were given up count as empty.
	//		NewResults bool
	//		// Forfeit goes with NewResults, and frees the chain from its verdicts too. A bundle that has committed then runs if it still
	//		// can, and otherwise stands on its other chains alone. So the admins must sign too.
	//		Forfeit bool
	//	}
	//
	//	// Rules numbers the versions of all that decides what a slot may hold and what its calls do.
	//	type Rules uint8
	//
	//	// ChainSwitch brings late chains to the log's rules.
	//	type ChainSwitch struct {
	//		Rules  Rules
	//		Chains []ChainID // ascending
	//	}
	//
	//	// UnknownChange is one of a kind that a later release has added.
	//	type UnknownChange struct {
	//		Kind uint8
	//		Body []byte
	//	}
	//
	//	// Era is the record that begins one.
	//	type Era struct {
	//		Kept LogEnd
	//		// Time is when it was planned. Whoever knows of two eras goes by the later.
	//		Time Time
	//		// Lossless says that no slot past Kept was final, or can become so.
	//		Lossless bool
	//		// Unwitnessed says that too few sequencers are left to sign. The era then begins on the admins' word alone, and clients
	//		// must be given it by hand. Any other era needs the renunciations of more sequencers than may lie.
	//		Unwitnessed bool
	//		// Drill says that it was signed for a copy of the network. Only those whose genesis file says so too enter it.
	//		Drill bool
	//		// LostUntil is the latest time that a slot may have had which this recovery or an earlier one has lost, or zero.
	//		LostUntil Time
	//		// Dropped are the known eras that Kept does not lead through, as when one backup is restored twice.
	//		Dropped []DroppedEra
	//		// Changes give the seats of lost nodes to new ones. They have no revision or expiry.
	//		Changes []Change
	//		Nonce   Hash
	//	}
	//
	//	// LostSpan is every batch of one storage group in the slots from First through Last.
	//	type LostSpan struct {
	//		Group uint8
	//		First Slot
	//		Last  Slot
	//	}
	//
	//	// LostBatch is one batch, of a slot whose other batches are not lost.
	//	type LostBatch struct {
	//		Slot Slot
	//		Root Hash
	//	}
	//
	//	// Unrun says that from a slot on, a chain takes its sections of all the batches given up so far as empty.
	//	type Unrun struct {
	//		Chain ChainID
	//		From  Slot
	//	}
	//
	//	// LogEnd proves how far a log has come.
	//	type LogEnd struct {
	//		Final FinalHeader
	//		Tail  []BlockHeader // the blocks after Final, oldest first
	//		// Notarization has votes to notarize the last block of Tail, or a descendant of it.
	//		Notarization Finality
	//	}
	//
	//	// DroppedEra names an era, and the last slot that its log shares with the kept one.
	//	type DroppedEra struct {
	//		Name   Hash
	//		Shared Slot
	//	}
	//
	//	// FinalHeader is a header with its proof.
	//	type FinalHeader struct {
	//		Header   BlockHeader
	//		Finality Finality
	//	}
	//
	//	// BlockHeader heads a block.
	//	type BlockHeader struct {
	//		Slot    Slot
	//		View    View
	//		Parent  Hash      // the network's id, in slot 1
	//		Time    Time      // never before the parent's
	//		Lagging []ChainID // ascending: those with work older than ReportAge that no admitted report covers
	//		Topics  uint32    // the leaves under Slices: the overview, each chain, and from version 6 of the rules a brief
	//		Slices  Hash      // Merkle root over the slices, by topic
	//		Body    Hash
	//		// Registry includes this block's own changes, and so is the one in force in the next slot.
	//		Registry RegistryRef
	//	}
	//
	//	// Finality proves that a block is final: a quorum voted to finalize it, or the last of these descendants.
	//	type Finality struct {
	//		Descendants []BlockHeader
	//		Votes       []Endorsement
	//	}
	//
	//	// View numbers the rounds of consensus from 1.
	//	type View uint64
	//
	//	// RegistryRef commits to a registry: the genesis, and so many amendments.
	//	type RegistryRef struct {
	//		Changes uint32
	//		Digest  Hash // chains the amendments
	//		Outline Hash // commits to the registry's outlines; zero if it has none
	//	}
	//
	//	// Endorsement is the signature of a committee's member.
	//	type Endorsement struct {
	//		Index     uint8
	//		Signature Signature
	//	}
	Change = wire.Change
	// SignedChange is a Change with the approvals of its owner and the network's admins.
	//
	// Its definition:
	//
	//	type SignedChange struct {
	//		Change    Change
	//		Approvals []Approval
	//		// Lapse is nil unless Network.NeedsLapse says otherwise. Client.ChangeRegistry adds it, and approvals do not cover it.
	//		Lapse *Lapse
	//	}
	//
	//	// Approve signs the change, unless that key already has.
	//	func (*SignedChange) Approve(n *Network, key *Key)
	//
	//	// Verify checks every signature. Whether they are the right ones is for Network.Allows to say.
	//	func (*SignedChange) Verify(n *Network) error
	//
	//	// Approval is an owner's or an admin's signature of a change.
	//	type Approval struct {
	//		Key       PublicKey
	//		Signature Signature
	//	}
	//
	//	// Lapse proves that no submission which was ordered up to some slot can still commit at another place.
	//	type Lapse struct {
	//		// Ordered is that slot, or a later one.
	//		Ordered FinalHeader
	//		// Expired is over a lifetime later. The change is admitted over a deadline after it.
	//		Expired FinalHeader
	//	}
	//
	//	// FinalHeader is a header with its proof.
	//	type FinalHeader struct {
	//		Header   BlockHeader
	//		Finality Finality
	//	}
	//
	//	// BlockHeader heads a block.
	//	type BlockHeader struct {
	//		Slot    Slot
	//		View    View
	//		Parent  Hash      // the network's id, in slot 1
	//		Time    Time      // never before the parent's
	//		Lagging []ChainID // ascending: those with work older than ReportAge that no admitted report covers
	//		Topics  uint32    // the leaves under Slices: the overview, each chain, and from version 6 of the rules a brief
	//		Slices  Hash      // Merkle root over the slices, by topic
	//		Body    Hash
	//		// Registry includes this block's own changes, and so is the one in force in the next slot.
	//		Registry RegistryRef
	//	}
	//
	//	// Finality proves that a block is final: a quorum voted to finalize it, or the last of these descendants.
	//	type Finality struct {
	//		Descendants []BlockHeader
	//		Votes       []Endorsement
	//	}
	//
	//	// View numbers the rounds of consensus from 1.
	//	type View uint64
	//
	//	// Time is microseconds since 1970.
	//	type Time uint64
	//
	//	// RegistryRef commits to a registry: the genesis, and so many amendments.
	//	type RegistryRef struct {
	//		Changes uint32
	//		Digest  Hash // chains the amendments
	//		Outline Hash // commits to the registry's outlines; zero if it has none
	//	}
	//
	//	// Endorsement is the signature of a committee's member.
	//	type Endorsement struct {
	//		Index     uint8
	//		Signature Signature
	//	}
	SignedChange = wire.SignedChange
	// Upgrade says that a chain runs a version of its application from a slot on.
	//
	// Its definition:
	//
	//	type Upgrade struct {
	//		Slot    Slot
	//		Version uint32
	//	}
	Upgrade = wire.Upgrade
	// SeatChange is a sequencer's, storage node's or gateway's new entry.
	//
	// Its definition:
	//
	//	type SeatChange struct {
	//		Role  Role
	//		Index uint8
	//		Gateway
	//	}
	//
	//	// Role is a kind of node.
	//	type Role uint8
	//
	//	// Gateway is a node that clients talk to.
	//	type Gateway struct {
	//		Member
	//		URL   string
	//		Quota uint64
	//	}
	SeatChange = wire.SeatChange
	// GroupChange adds a storage group, or names those that take new batches.
	//
	// Its definition:
	//
	//	type GroupChange struct {
	//		// Add makes a new group of so many new seats.
	//		Add []Member
	//		// Use lists, in ascending order, the groups that take new batches. The others go on serving what they have.
	//		Use []uint32
	//	}
	GroupChange = wire.GroupChange
	// Suspension shuts a chain out of the log, or lets it back in.
	//
	// Its definition:
	//
	//	type Suspension struct {
	//		Chain     ChainID
	//		Suspended bool // false resumes the chain
	//	}
	Suspension = wire.Suspension
	// Admins is who approves changes.
	//
	// Its definition:
	//
	//	type Admins struct {
	//		Keys      []PublicKey
	//		Threshold uint8
	//	}
	Admins = wire.Admins
	// Member is a node's entry in the registry.
	//
	// Its definition:
	//
	//	type Member struct {
	//		Key     PublicKey
	//		Address string // host:port, for other nodes
	//	}
	//
	//	// Vacant reports whether nobody holds the seat. Anyone can sign for the zero key, so it stands for none.
	//	func (Member) Vacant() bool
	Member = wire.Member
)

// registryPatience bounds how long a near gateway's replies wait for the registry that they need. It doubles for
// one that has missed it, since many amendments take a while on a slow link.
const registryPatience = 2 * time.Second

// registry keeps the client's Network up to the gateways'.
type registry struct {
	network  *Network
	verifier *verifier
	allowFor func(*link, time.Duration) time.Duration
	learnt   func() // is called whenever the network may have changed
}

// refresh learns a gateway's registry, and returns what it says is its newest slot.
func (r *registry) refresh(ctx context.Context, l *link) (Slot, error) {
	reply, err := r.learn(ctx, l)
	if inFuture(wire.Time(reply.GetTimeUs())) {
		_, _ = r.verifier.judge(reply.GetFinalHeader()) // it notes the time, if that is proven
	}
	return Slot(reply.GetSlot()), err
}

// head learns a gateway's registry, and returns its newest final block, or zero if it proves none.
func (r *registry) head(ctx context.Context, l *link) (none proof.Tip, _ error) {
	reply, err := r.learn(ctx, l)
	n := r.network.Clone()
	var final wire.FinalHeader
	if err != nil || codec.Decode(reply.GetFinalHeader(), &final) != nil ||
		final.Header.Registry.Changes > n.Registry().Changes || final.Finality.Verify(n, &final.Header) != nil {
		return none, err
	}
	if inFuture(final.Header.Time) {
		_, _ = r.verifier.judge(reply.GetFinalHeader()) // it notes the time
	}
	return *proof.TipOf(n, &final.Header), nil
}

// confirmEra fails unless a recent final header shows that the era lasts. Without one, it asks the gateway.
func (r *registry) confirmEra(ctx context.Context, l *link, finalHeader []byte) error {
	if r.verifier.Current(r.verifier.now()) {
		return nil
	}
	if len(finalHeader) == 0 {
		reply, err := r.learn(ctx, l)
		if err != nil {
			return err
		}
		finalHeader = reply.GetFinalHeader()
	}
	if _, err := r.verifier.judge(finalHeader); err != nil {
		return unverified(l, err)
	}
	return nil
}

func (r *registry) learn(ctx context.Context, l *link) (*pb.RegistryResponse, error) {
	l.learning.Add(1)
	reply, err := amend.AsClient(onBytes(ctx, func(bytes int) {
		l.registryBytes.Add(int64(bytes))
		noteAnswered(ctx) // a spare would bring a second copy
	}), l.registry, r.network)
	l.learning.Add(-1)
	if reply.GetTimeUs() != 0 {
		noteLogTime(r.network, wire.Time(reply.GetTimeUs()))
	}
	switch {
	case errors.Is(err, wire.ErrNewerRules):
		return nil, &Error{Code: CodeOutdated, Message: err.Error()}
	case errors.Is(err, wire.ErrOtherEra):
		return nil, unreachable(errors.New("it is still in an earlier era"))
	case errors.Is(err, amend.ErrUnproven):
		return nil, unverified(l, err)
	}
	r.learnt()
	return reply, err
}

func (r *registry) refreshWithin(ctx context.Context, l *link, patience time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, r.allowFor(l, patience))
	defer cancel()
	_, err := r.refresh(ctx, l)
	return err
}

// keepUp learns the registry that a gateway says it has, since what it sends may be signed by new keys.
func (r *registry) keepUp(ctx context.Context, l *link, changes uint32, news []byte) error {
	if proven := new(wire.ProvenRegistry); len(news) > 0 && wire.DecodeUntrusted(news, proven) == nil {
		_ = r.network.LearnAsClient(proven) // if that fails, asking for the registry tells why
	}
	if changes > r.network.Registry().Changes {
		l.awaitRegistry(ctx)
	}
	if changes <= r.network.Registry().Changes {
		r.learnt() // another client of the same Network may have
		return nil
	}
	err := r.refreshWithin(ctx, l, registryPatience<<min(l.slowRegistry, maxDoublings))
	if errors.Is(err, context.DeadlineExceeded) {
		l.slowRegistry++
	}
	if err == nil && changes > r.network.Registry().Changes {
		err = unverified(l, errors.New("it cannot prove the registry that it claims"))
	}
	return err
}

// awaitRegistry waits for the calls that are getting the gateway's registry, while they bring bytes. Another would share their line.
func (l *link) awaitRegistry(ctx context.Context) {
	bytes, heard := l.registryBytes.Load(), time.Now()
	for began := heard; l.learning.Load() > 0 && ctx.Err() == nil && time.Since(heard) < longestGap && time.Since(began) < callPatience; {
		if time.Sleep(checkEvery); l.registryBytes.Load() != bytes {
			bytes, heard = l.registryBytes.Load(), time.Now()
		}
	}
}

// followHeader learns the registry if a gateway's final header has another. In a new era that need not have more amendments.
func (r *registry) followHeader(ctx context.Context, l *link, finalHeader []byte) error {
	var header wire.BlockHeader
	if _, err := codec.DecodePrefix(finalHeader, &header); err != nil || header.Registry == r.network.Registry() ||
		header.View.Epoch() == 0 {
		return nil //nolint:nilerr // a malformed header fails the answers that it comes with
	}
	return r.refreshWithin(ctx, l, registryPatience<<min(l.slowRegistry, maxDoublings))
}

// explain asks a gateway for its registry after an answer that did not verify. It returns nil if the registry is then another
// than it was, since the answer may have been signed by keys that were not known yet.
func (r *registry) explain(ctx context.Context, l *link, had wire.RegistryRef, doubt *Error) *Error {
	switch err := r.refreshWithin(ctx, l, registryPatience); {
	case CodeOf(err) == CodeOutdated:
		return &Error{Code: CodeOutdated, Message: wire.ErrNewerRules.Error()}
	case r.network.Registry() != had:
		return nil
	case CodeOf(err) == CodeUnverified: // which says more, as when an era must be given by hand
		return refusalIn(err)
	case err != nil && doubt.needsRegistry: // a gateway that broke before it could show its registry has not lied
		return unreachable(err)
	}
	return doubt
}

// ChangeRegistry sends a change, and returns the slot that admitted it, verified. It is in force from the next.
// Sending it again is safe. A change that the registry does not allow gives CodeChangeRefused.
func (c *Client) ChangeRegistry(ctx context.Context, change *SignedChange) (Slot, error) {
	if err := checkWhole(c.network); err != nil {
		return 0, err
	}
	way := c.routeTo(0)
	if seat := change.Change.Seat; seat != nil && seat.Role == wire.RoleGateway && int(seat.Index) == way.home.index {
		way.home = c.dispatcher.fleet().choice(way, 1) // a gateway does not give up its own seat
	}
	var open openChange
	try := func(ctx context.Context, l *link) (Slot, error) {
		proven, err := c.withLapse(ctx, l, change)
		if err != nil {
			return 0, err
		}
		if err := open.send(ctx, l, &pb.ChangeRegistryRequest{SignedChange: codec.Encode(proven)}); err != nil {
			return 0, err
		}
		if _, err := c.registry.refresh(ctx, l); err != nil {
			return 0, err
		}
		if slot := c.network.Admitted(&change.Change); slot != 0 {
			return slot, nil
		}
		return 0, unverified(l, errors.New("its registry does not have the change"))
	}
	slot, err := call(ctx, c.caller, way, try)
	if CodeOf(err) == CodeChangeRefused {
		return open.confirm(ctx, err, try)
	}
	return slot, err
}
