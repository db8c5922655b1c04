package wire

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"regexp"
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
)

// Limits on changes of the registry.
const (
	MaxAdmins       = 16
	MaxUpgrades     = 256     // a change lists so many of a chain's, the newest
	MaxChangeBytes  = 8 << 10 // one change, encoded
	MaxBlockChanges = 4       // their signatures are checked among a sequencer's events
	// MaxOwnerChanges is how often an owner may change a chain unaided, so that none can fill the history.
	MaxOwnerChanges = 100
	// MaxOwnerBytes is how large a chain's changes may grow together unaided, so that none takes the others' room.
	MaxOwnerBytes = 128 << 10
	// MaxHistoryBytes is how far owners may grow the registry unaided: some 50,000 changes of the usual size.
	MaxHistoryBytes = 16 << 20
	// AdminReserveBytes is how much further the admins could, under version 3 of the rules. They have no limit since.
	AdminReserveBytes = 4 << 20
)

// Why a change is refused.
var (
	ErrChange   = errors.New("the registry cannot take the change")
	ErrApproval = errors.New("the change lacks an approval")
	ErrQuorum   = errors.New("it would break a quorum")
)

var hostAndPort = regexp.MustCompile(`^[!-~]+:[0-9]{1,5}$`)

// The kinds of change.
const changeOfChain, changeOfSeat, changeOfAdmins, changeOfRules, changeOfSuspension uint8 = 1, 2, 3, 4, 5

// changeOfLimitedChain is a changeOfChain that is followed by a limit on state.
const changeOfLimitedChain uint8 = 6

const changeOfGroups uint8 = 7

// firstSizedKind and all later kinds code their bodies with Coder.Sized, so that a client can skip those that it does
// not know.
const firstSizedKind uint8 = 8

// changeOfChainWithOptions is a changeOfChain that is followed by a limit on state, which may be zero, and options.
const changeOfChainWithOptions uint8 = 8

const changeOfLoss, changeOfAppointment, changeOfCheckpoint uint8 = 9, 10, 11

// UnknownChange is one of a kind that a later release has added. Clients hash it and go on. Nodes admit none.
type UnknownChange struct {
	Kind uint8
	Body []byte
}

// Change has one of the fields from Chain on. That one gives a chain a new entry in the registry,
// or registers it under the next ChainID if its name is new.
type Change struct {
	// Revision is 0 for a registration, and then counts the chain's changes and checkpoints. All other changes
	// share one count, from 1. So a change applies at most once, and only to the entry that its signers saw.
	Revision uint32 `json:"revision"`
	// Expiry is the last slot time at which the log may admit it.
	Expiry      Time         `json:"expiry"`
	Chain       Chain        `json:"chain,omitzero"`
	Seat        *SeatChange  `json:"seat,omitempty"`
	Groups      *GroupChange `json:"storage_groups,omitempty"`
	Admins      *Admins      `json:"admins,omitempty"`
	Suspension  *Suspension  `json:"suspension,omitempty"`
	Loss        *Loss        `json:"loss,omitempty"`
	Appointment *Appointment `json:"appointment,omitempty"`
	Checkpoint  *Checkpoint  `json:"checkpoint,omitempty"`
	// Rules makes the change a switch to them. Only the sequencers make one, and it has no field but ClientFormat.
	Rules Rules `json:"rules,omitempty"`
	// ClientFormat is the one that clients need under those rules. Switches before version 4 state none.
	ClientFormat uint32 `json:"-"`
	// ChainRules is made by the sequencers too, and has no other field.
	ChainRules *ChainSwitch   `json:"chain_rules,omitempty"`
	Unknown    *UnknownChange `json:"-"`
	// Era makes the change the beginning of one. No block holds such a change, and it has no other field.
	Era *Era `json:"era,omitempty"`
}

// OfChain reports whether it is a chain's entry that changes.
func (c *Change) OfChain() bool {
	kind := c.kind()
	return kind == changeOfChain || kind == changeOfLimitedChain || kind == changeOfChainWithOptions
}

func (c *Change) kind() uint8 {
	switch {
	case c.Rules != 0:
		return changeOfRules
	case c.ChainRules != nil:
		return changeOfChainRules
	case c.Era != nil:
		return changeOfEra
	case c.Unknown != nil:
		return c.Unknown.Kind
	case c.Loss != nil:
		return changeOfLoss
	case c.Appointment != nil:
		return changeOfAppointment
	case c.Checkpoint != nil:
		return changeOfCheckpoint
	case c.Groups != nil:
		return changeOfGroups
	case c.Suspension != nil:
		return changeOfSuspension
	case c.Admins != nil:
		return changeOfAdmins
	case c.Seat != nil:
		return changeOfSeat
	case !c.Chain.Options.IsZero():
		return changeOfChainWithOptions
	case c.Chain.StateLimit != 0:
		return changeOfLimitedChain
	}
	return changeOfChain
}

// Digest is what the owner and the admins sign. That of a drill counts for nothing on the real network.
func (c *Change) Digest(n *Network) sig.Hash {
	if n.Genesis.Drill {
		return n.Digest("harborline/drill-change/1", c)
	}
	return c.realDigest(n)
}

func (c *Change) realDigest(n *Network) sig.Hash { return n.Digest("harborline/change/1", c) }

// Approval is an owner's or an admin's signature of a change.
type Approval struct {
	Key       sig.PublicKey
	Signature sig.Signature
}

// SignedChange is a change on its way into a block. Gateways send it to sequencers.
type SignedChange struct {
	Change    Change
	Approvals []Approval
	// Lapse is nil unless Network.NeedsLapse says otherwise. Client.ChangeRegistry adds it, and approvals do not cover it.
	Lapse *Lapse
}

// Approve signs the change, unless that key already has.
func (s *SignedChange) Approve(n *Network, key *sig.Key) {
	s.Approvals = withApproval(s.Approvals, key, s.Change.Digest(n))
}

func withApproval(approvals []Approval, key *sig.Key, digest sig.Hash) []Approval {
	if slices.ContainsFunc(approvals, func(a Approval) bool { return a.Key == key.Public() }) {
		return approvals
	}
	return append(approvals, Approval{key.Public(), key.Sign(digest)})
}

func (s *SignedChange) approvedBy(key sig.PublicKey) bool {
	return slices.ContainsFunc(s.Approvals, func(a Approval) bool { return a.Key == key })
}

// Verify checks every signature. Whether they are the right ones is for Network.Allows to say.
func (s *SignedChange) Verify(n *Network) error {
	err := verifyApprovals(s.Approvals, s.Change.Digest(n))
	if err != nil && n.Genesis.Drill { // its log begins with the real one
		err = verifyApprovals(s.Approvals, s.Change.realDigest(n))
	}
	return cmp.Or(err, s.Lapse.verify(n))
}

func verifyApprovals(approvals []Approval, digest sig.Hash) error {
	for _, a := range approvals {
		if !a.Key.Verify(digest, a.Signature) {
			return fmt.Errorf("%w: the signature of %s does not hold", ErrApproval, a.Key)
		}
	}
	return nil
}

// Allows holds a change to every rule but Verify, for the slot that would admit it and that slot's time.
func (n *Network) Allows(s *SignedChange, slot Slot, now Time) error {
	r, c := n.roster.Load(), &s.Change
	if c.IsSwitch() {
		return fmt.Errorf("%w: the sequencers switch the rules by themselves", ErrChange)
	}
	if c.Era != nil {
		return fmt.Errorf("%w: an era begins with a recovery, and not in a block", ErrChange)
	}
	if c.Unknown != nil {
		return fmt.Errorf("%w: this release knows no change of kind %d", ErrChange, c.Unknown.Kind)
	}
	if c.Expiry < now {
		return fmt.Errorf("%w: it has expired", ErrChange)
	}
	switch {
	case (c.Loss != nil || c.Appointment != nil || c.Checkpoint != nil) && !r.lineup.rules.Since4():
		return fmt.Errorf("%w: version %d of the rules has no such change", ErrChange, r.lineup.rules)
	case c.Checkpoint != nil:
		return cmp.Or(n.allowsCheckpoint(s, slot), n.checkLapse(s, slot))
	case c.OfChain():
		return n.allowsEntry(s, slot, now)
	}
	err := r.checkLineup(c)
	if err == nil && c.Loss != nil {
		err = r.checkLoss(c.Loss, slot)
	}
	if err == nil && c.Appointment != nil {
		err = r.checkAppointment(c.Appointment, now.Add(n.Params.ObjectionPeriod()))
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrChange, err)
	}
	return cmp.Or(n.checkAdmins(s, c.needsAdminsFor()), n.checkCountersigned(s), n.checkLapse(s, slot))
}

// allowsEntry is Allows for a change of a chain's entry.
func (n *Network) allowsEntry(s *SignedChange, slot Slot, now Time) error {
	r, c := n.roster.Load(), &s.Change
	old, chain := r.named(c.Chain.Name), c.Chain
	if r.lineup.rules.Since4() {
		chain = old.completed(chain, slot)
	}
	err := r.checkRoom(old, c)
	if err == nil && r.lineup.rules.guardsRegistry() {
		err = r.checkNewExecutors(old, &chain)
	}
	if err == nil && r.lineup.rules.Since4() {
		err = r.checkUnreserved(&chain)
	}
	if err == nil {
		err = r.checkEntry(old, &chain)
	}
	if err == nil {
		err = r.checkSuccession(old, &chain, slot)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrChange, err)
	}
	if old, err = r.asOwnedAt(old, s, now); err != nil {
		return err
	}
	return cmp.Or(n.checkApprovals(old, &chain, s), n.checkJoining(old, &chain, s), n.checkCountersigned(s))
}

// guardsRegistry reports whether owners are kept from other nodes' keys and addresses, and from the last of the room.
func (r Rules) guardsRegistry() bool { return r.Since3() }

func (r *roster) checkRoom(old *entry, c *Change) error {
	room := MaxHistoryBytes
	if r.lineup.rules.Since4() {
		room = math.MaxInt
	} else if r.lineup.rules.guardsRegistry() {
		room += AdminReserveBytes
	}
	switch size := len(codec.Encode(c)); {
	case old == nil && c.Revision != 0:
		return fmt.Errorf("there is no chain named %q", c.Chain.Name)
	case old != nil && c.Revision == 0:
		return fmt.Errorf("the name %q is taken", c.Chain.Name)
	case old != nil && c.Revision != old.revision+1:
		return fmt.Errorf("it is revision %d of %s, which is at revision %d", c.Revision, old.Name, old.revision)
	case size > MaxChangeBytes:
		return fmt.Errorf("it has %d bytes, and the limit is %d", size, MaxChangeBytes)
	case r.bytes+size > room || (old == nil && len(r.chains) == MaxChains):
		return errors.New("the registry is full")
	}
	return nil
}

// checkNewExecutors keeps a chain's new keys and addresses off those of the nodes that all chains share.
func (r *roster) checkNewExecutors(old *entry, chain *Chain) error {
	for i, member := range chain.Executors {
		var before Member
		replaces := old != nil && i < len(old.Executors)
		if replaces {
			before = old.Executors[i]
		}
		if (!replaces || member.Key != before.Key) && (member.Vacant() || r.lineup.everListed(member.Key)) {
			return fmt.Errorf("the key of executor %d is zero, or is or was another node's", i)
		}
		if member.Address == before.Address {
			continue
		}
		if other, taken := r.seatAt(member.Address); taken {
			return fmt.Errorf("a %s has the address %s", other.Role, member.Address)
		}
		if address, err := netip.ParseAddrPort(member.Address); err == nil && address.Addr().Unmap().IsUnspecified() {
			return fmt.Errorf("executor %d needs the address of a machine, not %s", i, member.Address)
		}
	}
	return nil
}

// lacksRoomUnaided reports whether a chain's change is past the bytes that its owner may use alone.
func (r *roster) lacksRoomUnaided(old *entry, c *Change) bool {
	own := len(codec.Encode(c))
	if r.bytes+own > MaxHistoryBytes {
		return true
	}
	for e := old; e != nil && e.admitted != 0; e = e.before {
		own += len(codec.Encode(&r.amendments[e.ref.Changes-1].Change))
	}
	return own > MaxOwnerBytes
}

// checkEntry holds a chain's entry to the rules that bind the genesis too. old is the entry that it replaces.
func (r *roster) checkEntry(old *entry, chain *Chain) error {
	if !ValidChainName(chain.Name) {
		return fmt.Errorf("the chain name %q must match %s", chain.Name, chainName)
	}
	if len(chain.Executors) == 0 {
		return fmt.Errorf("%s needs at least one executor", chain.Name)
	}
	for i := range chain.Executors {
		if err := r.checkKey(old, chain, i); err != nil {
			return err
		}
	}
	last := Upgrade{Version: chain.AppVersion}
	for _, u := range chain.Upgrades {
		if u.Slot <= last.Slot || u.Version == last.Version {
			return fmt.Errorf("each upgrade of %s needs a later slot and another version than the one before",
				chain.Name)
		}
		last = u
	}
	return errors.Join(checkStateLimit(chain), chain.Options.check(), r.checkEVM(old, chain.Options.EVM), r.checkKeysFrom(old, chain.Options))
}

// checkSuccession keeps the past as it was: nothing may change that a slot up to this one depended on.
func (r *roster) checkSuccession(old *entry, chain *Chain, slot Slot) error {
	for i, member := range chain.Executors {
		kept := old != nil && i < len(old.Executors) && old.Executors[i] == member
		if !kept && !hostAndPort.MatchString(member.Address) {
			return fmt.Errorf("executor %d needs an address with a host and a port, not %q", i, member.Address)
		}
		// An executor that replays the log would otherwise meet its own replacement, and stop. A shared one has never stopped.
		if old != nil && !old.lists(member.Key) && old.everListed(member.Key) && len(r.seats[member.Key]) == 0 {
			return fmt.Errorf("the key of executor %d has been replaced, and cannot return", i)
		}
	}
	var past []Upgrade
	switch {
	case old == nil && (chain.App == "" || !chain.Owned()):
		return errors.New("a new chain needs an application and an owner")
	case old == nil:
	case chain.App != old.App || chain.AppVersion != old.AppVersion || chain.Genesis != old.Genesis:
		return errors.New("a chain's application, first version and genesis never change")
	case len(chain.Executors) != len(old.Executors):
		return errors.New("the number of a chain's executors never changes")
	default:
		past = old.UpgradesUpTo(slot)
	}
	if !slices.Equal(chain.UpgradesUpTo(slot), past) {
		return fmt.Errorf("upgrades can be added or withdrawn only after slot %d", slot)
	}
	return nil
}

// checkApprovals wants the owner's for every change, and the admins' for what uses up the network's resources.
func (n *Network) checkApprovals(old *entry, next *Chain, s *SignedChange) error {
	owning, admins := next, "a new chain"
	if old != nil {
		switch owning = &old.Chain; {
		case !old.Owned():
			admins = "a chain without an owner"
		case next.Quota != old.Quota: // a lower one can hold up batches on their way, which other chains share
			admins = "another quota"
		case n.Appointed(n.roster.Load().names[old.Name]) != nil: // an objection must not need those who appointed
			admins = ""
		case s.Change.Revision > MaxOwnerChanges:
			admins = "a chain that has changed this often"
		case n.Rules().guardsRegistry() && n.roster.Load().lacksRoomUnaided(old, &s.Change):
			admins = "a chain that has used up its room in the registry"
		default:
			admins = ""
		}
	}
	if owning.Owned() && !s.approvedBy(owning.Owner) {
		return fmt.Errorf("%w: that of the owner, %s", ErrApproval, owning.Owner)
	}
	if admins == "" {
		return nil
	}
	return n.checkAdmins(s, admins)
}

func (n *Network) checkAdmins(s *SignedChange, what string) error {
	policy := n.Admins()
	switch have := s.approvalsOf(policy.Keys); {
	case policy.Threshold == 0:
		return fmt.Errorf("%w: %s needs the admins, and this network has none", ErrApproval, what)
	case have < int(policy.Threshold):
		return fmt.Errorf("%w: %s needs %d of the admins, and has %d", ErrApproval, what, policy.Threshold, have)
	}
	return nil
}

// Code implements codec.Value.
func (c *Change) Code(coder *codec.Coder) { c.code(coder, false) }

func (c *Change) code(coder *codec.Coder, inEra bool) {
	kind := c.kind()
	codec.Uint(coder, &kind)
	codec.Uint(coder, &c.Revision)
	codec.Uint(coder, &c.Expiry)
	switch kind {
	case changeOfChain:
		c.Chain.Code(coder)
	case changeOfLimitedChain:
		c.Chain.Code(coder)
		if codec.Uint(coder, &c.Chain.StateLimit); c.Chain.StateLimit == 0 {
			coder.Fail("a limit on state is not zero")
		}
	case changeOfChainWithOptions:
		coder.Sized(MaxHistoryBytes, codec.Func(c.Chain.codeWithOptions))
	case changeOfSeat:
		made(coder, &c.Seat).Code(coder)
	case changeOfGroups:
		made(coder, &c.Groups).Code(coder)
	case changeOfAdmins:
		made(coder, &c.Admins).Code(coder)
	case changeOfLoss:
		coder.Sized(MaxLossBytes, made(coder, &c.Loss))
	case changeOfAppointment:
		coder.Sized(MaxChangeBytes, made(coder, &c.Appointment))
	case changeOfCheckpoint:
		coder.Sized(MaxChangeBytes, made(coder, &c.Checkpoint))
	case changeOfRules:
		if codec.Uint(coder, &c.Rules); c.Rules == 0 {
			coder.Fail("there are no rules of version 0")
		}
		if c.Rules.Since4() {
			codec.Uint(coder, &c.ClientFormat)
		}
	case changeOfChainRules:
		coder.Sized(MaxHistoryBytes, made(coder, &c.ChainRules))
	case changeOfEra:
		if inEra {
			coder.Fail("an era cannot hold another")
			return
		} else if coder.Decoding() {
			c.Era = new(Era)
		}
		coder.Sized(MaxEraBytes, c.Era)
	case changeOfSuspension:
		made(coder, &c.Suspension).Code(coder)
	default:
		if kind < firstSizedKind {
			coder.Fail("unknown kind of change")
		}
		if coder.Decoding() {
			c.Unknown = &UnknownChange{Kind: kind}
		}
		coder.Bytes(&c.Unknown.Body, MaxHistoryBytes)
	}
}

// made returns a part of a change, which it first allocates for a decoder.
func made[T any](c *codec.Coder, part **T) *T {
	if c.Decoding() {
		*part = new(T)
	}
	return *part
}

// Code implements codec.Value.
func (a *Approval) Code(c *codec.Coder) {
	a.Key.Code(c)
	a.Signature.Code(c)
}

// Code implements codec.Value.
func (s *SignedChange) Code(c *codec.Coder) {
	s.Change.Code(c)
	codec.List(c, &s.Approvals, 2*MaxAdmins) // the old admins, and as many new ones
	if kind := s.Change.kind(); kind == changeOfLoss || kind == changeOfCheckpoint {
		codec.Optional(c, &s.Lapse)
	}
}
