package wire

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
)

// Role is a kind of node.
type Role uint8

// The roles.
const (
	RoleSequencer Role = iota + 1
	RoleStorage
	RoleGateway
	RoleExecutor
)

func (r Role) String() string {
	return [...]string{"", "sequencer", "storage", "gateway", "executor"}[r]
}

// MarshalText writes the role's name.
func (r Role) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText reads a role's name.
func (r *Role) UnmarshalText(text []byte) error {
	for *r = RoleSequencer; *r <= RoleExecutor; *r++ {
		if r.String() == string(text) {
			return nil
		}
	}
	*r = 0
	return fmt.Errorf("%q is not a role", text)
}

// NodeID is a node's seat in the registry. Chain is zero unless the node is an executor.
type NodeID struct {
	Role  Role
	Index uint8
	Chain ChainID
}

// Endorsement is the signature of a committee's member.
type Endorsement struct {
	Index     uint8
	Signature sig.Signature
}

// Code implements codec.Value.
func (e *Endorsement) Code(c *codec.Coder) {
	codec.Uint(c, &e.Index)
	e.Signature.Code(c)
}

// Committee is the nodes of one role, or the executors of one chain.
type Committee struct {
	Nodes   []NodeID
	Members []Member
	Thresholds
	keys []sig.KnownKey
}

// Standby reports whether an executor's seat is outside the quorum of primaries, which normally answer for the chain.
// The seats differ from chain to chain.
func (c *Committee) Standby(index uint8) bool {
	return (int(index)+int(c.Nodes[0].Chain))%c.Size() >= c.Quorum
}

// ErrNoQuorum says that signatures do not speak for their committee.
var ErrNoQuorum = errors.New("the signatures are not a valid quorum")

func newCommittee(role Role, chain ChainID, members []Member) *Committee {
	c := &Committee{Members: members, Thresholds: Bounds{}.At(len(members))}
	if role == RoleExecutor {
		c.Thresholds = ExecutorThresholds(len(members))
	}
	for i, m := range members {
		c.Nodes = append(c.Nodes, NodeID{Role: role, Index: uint8(i), Chain: chain})
		c.keys = append(c.keys, sig.Know(m.Key))
	}
	return c
}

// Size is the number of members.
func (c *Committee) Size() int { return len(c.Nodes) }

// Held lists the seats that are not vacant.
func (c *Committee) Held() []NodeID {
	held := make([]NodeID, 0, c.Size())
	for i, id := range c.Nodes {
		if !c.Members[i].Vacant() {
			held = append(held, id)
		}
	}
	return held
}

// Key returns a member's key.
func (c *Committee) Key(index uint8) sig.KnownKey { return c.keys[index] }

// Queue adds a quorum's signatures of digest to batch. It fails unless they are exactly Quorum members, in
// ascending order.
func (c *Committee) Queue(batch *sig.Batch, digest sig.Hash, quorum []Endorsement) error {
	if !c.isQuorum(quorum) {
		return ErrNoQuorum
	}
	for _, e := range quorum {
		batch.AddKnown(c.keys[e.Index], digest, e.Signature)
	}
	return nil
}

func (c *Committee) isQuorum(quorum []Endorsement) bool {
	for i, e := range quorum {
		if int(e.Index) >= c.Size() || (i > 0 && e.Index <= quorum[i-1].Index) {
			return false
		}
	}
	return len(quorum) == c.Quorum
}

// Verify checks that a quorum signed digest.
func (c *Committee) Verify(digest sig.Hash, quorum []Endorsement) error {
	var batch sig.Batch
	if c.Queue(&batch, digest, quorum) != nil || !batch.AllValid() {
		return ErrNoQuorum
	}
	return nil
}

// With maxSmallCommittee sequencers, MACs are already two thirds of a proposal (journal/large-committees.md).
const maxSmallCommittee = 19

// Large reports whether the sequencers are too many for MACs, and for giving each of them whatever is late. A MAC for each member
// that goes to each member costs bytes by the square of their number. Only speed depends on it.
func (c *Committee) Large() bool {
	return c.Size() > maxSmallCommittee && c.Nodes[0].Role == RoleSequencer
}

// Vouch returns a digest's MAC for each member, or none if they are Large. Sent along with a signature, they spare the members its check.
func (c *Committee) Vouch(pairs *sig.Pairs, digest sig.Hash) sig.MACs {
	if c.Large() {
		return nil
	}
	macs := make(sig.MACs, 0, c.Size()*len(sig.MAC{}))
	for _, member := range c.Members {
		macs = pairs.Append(macs, member.Key, &digest)
	}
	return macs
}

// Meet returns pairs that have their secrets with the members, so that the first load does not wait for those.
func (c *Committee) Meet(pairs *sig.Pairs) *sig.Pairs {
	for _, member := range c.Members {
		pairs.Meet(member.Key)
	}
	return pairs
}

// Vouched reports whether a quorum, as Queue wants it, made MACs of digest for the receiver with this index. That
// convinces the receiver alone, and does not show that the signatures hold.
func (c *Committee) Vouched(
	pairs *sig.Pairs, receiver uint8, digest sig.Hash, quorum []Endorsement, macs []sig.MACs,
) bool {
	if !c.isQuorum(quorum) || len(macs) != len(quorum) {
		return false
	}
	for i, e := range quorum {
		if !pairs.Verify(c.Members[e.Index].Key, &digest, macs[i].For(int(receiver))) {
			return false
		}
	}
	return true
}

// Tally gathers the signatures of one digest, one for each member, in the order that Verify wants.
type Tally []Endorsement

// Add takes a signature, and reports whether its member is new.
func (t *Tally) Add(e Endorsement) bool {
	at, found := t.find(e.Index)
	if !found {
		*t = slices.Insert(*t, at, e)
	}
	return !found
}

// Has reports whether a member has signed.
func (t Tally) Has(index uint8) bool {
	_, found := t.find(index)
	return found
}

func (t Tally) find(index uint8) (int, bool) {
	return slices.BinarySearchFunc(t, index, func(e Endorsement, i uint8) int { return cmp.Compare(e.Index, i) })
}

// Quorum returns a copy of just enough signatures to speak for c, or nil if there are too few.
func (t Tally) Quorum(c *Committee) []Endorsement {
	if len(t) < c.Quorum {
		return nil
	}
	return slices.Clone(t[:c.Quorum])
}
