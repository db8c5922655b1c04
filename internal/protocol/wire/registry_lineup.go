package wire

import (
	"errors"
	"fmt"
	"net/url"
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
)

// MaxLineupChanges bounded the changes of seats, admins and suspensions together, before version 4 of the rules.
const MaxLineupChanges = 4096

// ErrRetired stops a node whose key has lost its seat. Starting it again does not help.
var ErrRetired = errors.New("the registry no longer lists this node's key")

// SeatChange gives a sequencer's, storage node's or gateway's seat a new entry. An index one past the last adds a
// seat, and an entry that is all zero leaves a gateway's seat vacant. Only gateways have a URL and a quota.
type SeatChange struct {
	Role  Role  `json:"role"`
	Index uint8 `json:"index"`
	Gateway
}

// ID names the seat.
func (c *SeatChange) ID() NodeID { return NodeID{Role: c.Role, Index: c.Index} }

// Vacant reports whether nobody holds the seat. Anyone can sign for the zero key, so it stands for none.
func (m Member) Vacant() bool { return m.Key == sig.PublicKey{} }

// lineup is one revision of the part of the registry that no chain's owner has a say in.
type lineup struct {
	committees [RoleExecutor]*Committee // by role
	grouping
	quorums      Quorums
	gateways     []Gateway
	admins       Admins
	rules        Rules
	late         lateness
	suspended    []ChainID
	losses       *admittedLoss
	appointments *admittedAppointment
	lossyEra     uint32 // the changes of the registry that the last era completed which may have lost slots
	// epoch counts the changes of a sequencer's key, and storageEpoch those that Network.StorageEpoch does.
	epoch        Epoch
	storageEpoch uint32
	network      sig.Hash   // the ID, which names the first era
	eras         []begunEra // the later ones
	landmarks    sig.Hash   // chains those so far
	version
	before *lineup
}

func firstLineup(id sig.Hash, g *Genesis) *lineup {
	l := &lineup{network: id, quorums: g.Quorums, admins: g.Admins, rules: Rules(g.Version)}
	l.setMembers(RoleSequencer, g.Sequencers)
	l.setMembers(RoleStorage, g.Storage)
	l.setGateways(g.Gateways)
	l.grouping = firstGrouping(l.committees[RoleStorage], g.Params.StorageGroups, g.Quorums.Storage)
	return l
}

// setMembers leaves the storage groups to its caller. Only they, and not all storage nodes together, have a quorum that counts.
func (l *lineup) setMembers(role Role, members []Member) {
	if l.committees[role] = newCommittee(role, 0, members); role == RoleSequencer {
		l.committees[role].Thresholds = l.quorums.Sequencers.At(len(members))
	} else if role == RoleStorage {
		l.committees[role].Thresholds = l.quorums.Storage.At(len(members))
	}
}

func (l *lineup) setGateways(gateways []Gateway) {
	var members []Member
	for _, gateway := range gateways {
		members = append(members, gateway.Member)
	}
	l.gateways, l.committees[RoleGateway] = gateways, newCommittee(RoleGateway, 0, members)
}

// at returns the revision in force in a slot.
func (l *lineup) at(slot Slot) *lineup {
	for l.before != nil && l.admitted >= slot {
		l = l.before
	}
	return l
}

// entry returns a seat's, which is zero if there is no such seat.
func (l *lineup) entry(id NodeID) (entry Gateway) {
	switch c := l.committees[id.Role]; {
	case int(id.Index) >= c.Size():
	case id.Role == RoleGateway:
		entry = l.gateways[id.Index]
	default:
		entry.Member = c.Members[id.Index]
	}
	return entry
}

// each visits the seats that are held.
func (l *lineup) each(visit func(NodeID, Member)) {
	for _, c := range l.committees[RoleSequencer:] {
		for i, member := range c.Members {
			if !member.Vacant() {
				visit(c.Nodes[i], member)
			}
		}
	}
}

func (l *lineup) everListed(key sig.PublicKey) (listed bool) {
	for ; l != nil && !listed; l = l.before {
		l.each(func(_ NodeID, m Member) { listed = listed || m.Key == key })
	}
	return listed
}

func (l *lineup) changed(c *Change, v version) *lineup {
	next := *l
	next.version, next.before = v, l
	switch c.kind() {
	case changeOfRules, changeOfChainRules: // they take no revision, so that changes on their way stay valid
		next.switchRules(c, v.admitted)
		next.revision = l.revision
	case changeOfSuspension:
		next.suspended = c.Suspension.applyTo(l.suspended)
	case changeOfLoss:
		next.losses = &admittedLoss{c.Loss, v.admitted, l.losses}
	case changeOfAppointment:
		next.appointments = &admittedAppointment{c.Appointment, v.ref.Changes, l.appointments}
	case changeOfAdmins:
		next.admins = *c.Admins
	case changeOfGroups:
		next.regroup(c.Groups)
	case changeOfSeat:
		next.seat(c.Seat)
	default: // an UnknownChange
		next.revision = l.revision
	}
	return &next
}

func (l *lineup) seat(s *SeatChange) {
	newKey := l.entry(s.ID()).Key != s.Key
	l.setMembers(s.Role, withItem(l.committees[s.Role].Members, s.Index, s.Member))
	switch {
	case s.Role == RoleGateway:
		l.gateways = withItem(l.gateways, s.Index, s.Gateway)
	case newKey && s.Role == RoleSequencer:
		l.epoch++
	case newKey:
		l.storageEpoch++
	}
	if s.Role == RoleStorage {
		l.seated(l.committees[RoleStorage], s.Index)
	}
}

func withItem[T any](list []T, index uint8, item T) []T {
	return slices.Concat(list[:index], []T{item}, list[min(int(index)+1, len(list)):])
}

// checkLineup holds a change of a seat, the storage groups, the admins or a suspension to every rule but the approvals.
func (r *roster) checkLineup(c *Change) error {
	switch l := r.lineup; {
	case c.Revision != l.revision+1:
		return fmt.Errorf("it is revision %d of the members, who are at revision %d", c.Revision, l.revision)
	case l.epoch >= maxEpoch && c.Seat != nil && c.Seat.Role == RoleSequencer:
		return errors.New("the sequencers have changed as often as a view can count")
	case c.Revision > MaxLineupChanges && !l.rules.Since4():
		return fmt.Errorf("the members have changed %d times, which is the limit", MaxLineupChanges)
	case c.Loss != nil || c.Appointment != nil: // their decoders bound them, and their other rules depend on the slot
		return nil
	case len(codec.Encode(c)) > MaxChangeBytes:
		return fmt.Errorf("it has over %d bytes, which is the limit", MaxChangeBytes)
	case c.Groups != nil:
		return r.checkGroups(c.Groups)
	case c.Suspension != nil:
		return r.checkSuspension(c.Suspension)
	case c.Admins == nil:
		return r.checkSeat(c.Seat)
	case len(c.Admins.Keys) == 0:
		return errors.New("the network must keep an admin")
	}
	return c.Admins.check()
}

// checkSeatEntry holds a change of a seat to the rules that bind an era too.
func (r *roster) checkSeatEntry(s *SeatChange) error {
	committee, old := r.lineup.committees[s.Role], r.lineup.entry(s.ID())
	switch size := committee.Size(); {
	case int(s.Index) > size || s.Index >= MaxMembers || (s.Role == RoleSequencer && int(s.Index) == size):
		return fmt.Errorf("there is no %s:%d, and it cannot be added", s.Role, s.Index)
	case s.Gateway == old:
		return errors.New("it changes nothing")
	case s.Role != RoleGateway && (s.URL != "" || s.Quota != 0):
		return errors.New("only a gateway has a URL or a quota")
	case s.Vacant():
		return checkRemoval(committee, s)
	case s.Role == RoleGateway && !validURL(s.URL):
		return fmt.Errorf("a gateway needs a URL such as https://gateway.example:7400, not %q", s.URL)
	case !hostAndPort.MatchString(s.Address) || s.Address != old.Address:
		if err := r.checkAddress(s.ID(), s.Address); err != nil {
			return err
		}
	}
	if s.Key == old.Key {
		return nil
	}
	return r.checkNewKey(s.Key)
}

func (r *roster) checkSeat(s *SeatChange) error {
	committee := r.lineup.committees[s.Role]
	if err := r.checkSeatEntry(s); err != nil || s.Vacant() || s.Key == r.lineup.entry(s.ID()).Key {
		return err
	}
	// A new holder starts with nothing, so the others have to be a quorum without it.
	t := committee.Thresholds
	if s.Role == RoleStorage {
		p := r.lineup.position(s.Index)
		t = r.lineup.quorums.Storage.At(max(r.lineup.groups[p.group].Size(), int(p.index)+1))
	}
	if s.Role != RoleGateway && t.Absent == 0 {
		return fmt.Errorf("%w: all %d %s seats would be needed while the new node catches up", ErrQuorum, t.Quorum, s.Role)
	}
	return nil
}

// checkAddress refuses one that is malformed, or that another seat has.
func (r *roster) checkAddress(seat NodeID, address string) error {
	if !hostAndPort.MatchString(address) {
		return fmt.Errorf("a node needs an address with a host and a port, not %q", address)
	} else if other, taken := r.seatAt(address); taken && other != seat {
		return fmt.Errorf("another %s has the address %s", other.Role, address)
	}
	return nil
}

func (r *roster) checkNewKey(key sig.PublicKey) error {
	if _, taken := r.seats[key]; taken || r.lineup.everListed(key) {
		return errors.New("the key is or was another node's; a key is seated only once")
	}
	return nil
}

func checkRemoval(committee *Committee, s *SeatChange) error {
	switch {
	case s.Role != RoleGateway:
		return fmt.Errorf("%w: a %s seat can be given to another node, but not removed", ErrQuorum, s.Role)
	case s.Gateway != Gateway{}:
		return errors.New("a gateway needs a key")
	case len(committee.Held()) == 1:
		return fmt.Errorf("%w: it is the last gateway", ErrQuorum)
	}
	return nil
}

func validURL(text string) bool {
	u, err := url.Parse(text)
	return err == nil && (u.Scheme == "http" || u.Scheme == "https") && u.Hostname() != ""
}

// seatAt finds the sequencer, storage node or gateway with an address.
func (r *roster) seatAt(address string) (seat NodeID, found bool) {
	r.lineup.each(func(id NodeID, m Member) {
		if m.Address == address {
			seat, found = id, true
		}
	})
	return seat, found
}

func (n *Network) lineup() *lineup { return n.roster.Load().lineup }

// EverListed reports whether a key has, or once had, a seat.
func (n *Network) EverListed(key sig.PublicKey) bool {
	r := n.roster.Load()
	return r.lineup.everListed(key) || slices.ContainsFunc(r.chains, func(e *entry) bool { return e.everListed(key) })
}

// EverInLineup reports whether a key has, or once had, the seat of a sequencer, a storage node or a gateway.
func (n *Network) EverInLineup(key sig.PublicKey) bool { return n.lineup().everListed(key) }

// LineupRevision counts the changes of seats, admins and suspensions.
func (n *Network) LineupRevision() uint32 { return n.lineup().revision }

// Admins returns those who approve changes.
func (n *Network) Admins() Admins { return n.lineup().admins }

// Epoch counts the changes of a sequencer's key, and the eras.
func (n *Network) Epoch() Epoch { return n.lineup().epoch }

// StorageEpoch counts the changes of who signs for new batches: of a group's keys or size, and of the groups in use.
func (n *Network) StorageEpoch() uint32 { return n.lineup().storageEpoch }

// SequencersOf returns those whose votes make a header final. It fails if the header's view is not of the epoch
// that its slot lies in, as far as n knows: so a retired committee cannot speak of later slots. It also fails if an era's record
// keeps another block for that slot, whatever votes the header had in the lost log.
func (n *Network) SequencersOf(h *BlockHeader) (*Committee, error) {
	l := n.lineup().at(h.Slot)
	if kept, named := n.keptBlock(h.Slot); l.epoch != h.View.Epoch() || h.Slot == 0 || (named && h.Hash() != kept) {
		return nil, ErrEpoch
	}
	return l.committees[RoleSequencer], nil
}

// Entry returns the present entry of a sequencer's, storage node's or gateway's seat, as a change would state it.
func (n *Network) Entry(id NodeID) SeatChange {
	return SeatChange{id.Role, id.Index, n.lineup().entry(id)}
}

// Code implements codec.Value.
func (c *SeatChange) Code(coder *codec.Coder) {
	if codec.Uint(coder, &c.Role); c.Role < RoleSequencer || c.Role > RoleGateway {
		coder.Fail("the role is not one of sequencer, storage and gateway")
	}
	codec.Uint(coder, &c.Index)
	c.Gateway.Code(coder)
}

// Code implements codec.Value.
func (a *Admins) Code(c *codec.Coder) {
	codec.List(c, &a.Keys, MaxAdmins)
	codec.Uint(c, &a.Threshold)
}
