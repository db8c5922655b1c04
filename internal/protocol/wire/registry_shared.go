package wire

import (
	"cmp"
	"fmt"
	"slices"

	"harborline.example/harborline/internal/base/sig"
)

// A shared executor is one process with a seat in several chains. Each of those lists its key and its address, so the key speaks
// for exactly the chains that list it. No chain lists a key twice, so a chain's seats are in different processes.

// MaxSharedSeats is how many chains may list one key.
const MaxSharedSeats = 256

// Seats lists those of a key, by chain. Only a shared executor has several. The caller must not change the list.
func (n *Network) Seats(key sig.PublicKey) []NodeID { return n.roster.Load().seats[key] }

// Seat finds the node that owns a key. For a shared executor that is the first of its Seats.
func (n *Network) Seat(key sig.PublicKey) (NodeID, bool) {
	if seats := n.Seats(key); len(seats) > 0 {
		return seats[0], true
	}
	return NodeID{}, false
}

// OwnSeat is Seat for a process that runs one chain. If others have come to list its key by mistake, it keeps the seat that it had first.
func (n *Network) OwnSeat(key sig.PublicKey) (NodeID, bool) {
	r := n.roster.Load()
	seats := r.executorSeats(key)
	if len(seats) < 2 {
		return n.Seat(key)
	}
	since := func(seat NodeID) uint32 {
		e := r.chain(seat.Chain)
		for e.before != nil && e.before.lists(key) {
			e = e.before
		}
		return e.ref.Changes
	}
	return slices.MinFunc(seats, func(a, b NodeID) int { return cmp.Compare(since(a), since(b)) }), true
}

// SeatIn finds a key among a chain's executors. The chain need not exist.
func (n *Network) SeatIn(chain ChainID, key sig.PublicKey) (NodeID, bool) {
	if e := n.roster.Load().chain(chain); e != nil {
		for i := range e.Executors {
			if e.Executors[i].Key == key {
				return e.committee.Nodes[i], true
			}
		}
	}
	return NodeID{}, false
}

// Processes lists the first seat of each key, in the order of Nodes.
func (n *Network) Processes() []NodeID {
	n = n.Clone()
	return slices.DeleteFunc(n.Nodes(), func(id NodeID) bool {
		first, _ := n.Seat(n.Member(id).Key)
		return id.Role == RoleExecutor && id != first
	})
}

// ProcessCount counts the keys that have a seat.
func (n *Network) ProcessCount() int { return len(n.roster.Load().seats) }

// ExecutorProcesses counts the keys of all chains' executors.
func (n *Network) ExecutorProcesses() int { return n.roster.Load().executorKeys }

// seatExecutor and unseatExecutor replace a key's list, since other rosters share it.
func (r *roster) seatExecutor(key sig.PublicKey, id NodeID) {
	seats := r.executorSeats(key)
	if len(seats) == 0 {
		r.executorKeys++
	}
	at, _ := slices.BinarySearchFunc(seats, id, func(a, b NodeID) int { return cmp.Compare(a.Chain, b.Chain) })
	r.seats[key] = slices.Insert(slices.Clip(seats), at, id)
}

func (r *roster) unseatExecutor(key sig.PublicKey, chain ChainID) {
	seats := slices.DeleteFunc(slices.Clone(r.executorSeats(key)), func(id NodeID) bool { return id.Chain == chain })
	if r.seats[key] = seats; len(seats) == 0 {
		delete(r.seats, key)
		r.executorKeys--
	}
}

func (r *roster) executorSeats(key sig.PublicKey) []NodeID {
	if seats := r.seats[key]; len(seats) > 0 && seats[0].Role == RoleExecutor {
		return seats
	}
	return nil
}

// shareTables has a new committee check signatures with the tables that other chains have of the same keys.
func (r *roster) shareTables(c *Committee) {
	for i, member := range c.Members {
		if seats := r.executorSeats(member.Key); len(seats) > 0 {
			c.keys[i] = r.chain(seats[0].Chain).committee.keys[seats[0].Index]
		}
	}
}

// checkKey holds a chain's executor to the other seats of its key. old is the entry that the chain's replaces.
func (r *roster) checkKey(old *entry, chain *Chain, index int) error {
	member, others := chain.Executors[index], 0
	taken := slices.ContainsFunc(chain.Executors[:index], func(m Member) bool { return m.Key == member.Key })
	for _, seat := range r.seats[member.Key] {
		switch other := r.chain(seat.Chain); {
		case other != nil && other == old:
			taken = taken || int(seat.Index) != index
		case other == nil || !r.lineup.rules.Since4():
			taken = true
		case other.Executors[seat.Index].Address != member.Address:
			return fmt.Errorf("executor %d of %s has the key of one of %s, so it needs that one's address, %s",
				index, chain.Name, other.Name, other.Executors[seat.Index].Address)
		default:
			others++
		}
	}
	if taken {
		return fmt.Errorf("executor %d of %s and another node share a key", index, chain.Name)
	} else if others >= MaxSharedSeats {
		return fmt.Errorf("executor %d of %s has a seat in %d other chains, which is the limit", index, chain.Name, others)
	}
	return nil
}

// checkJoining wants, for each executor that a chain comes to share, the approval of the owner of a chain that has it already.
// Otherwise anyone could send a chain's traffic down another operator's links.
func (n *Network) checkJoining(old *entry, next *Chain, s *SignedChange) error {
	r := n.roster.Load()
	for i, member := range next.Executors {
		seats := r.executorSeats(member.Key)
		if len(seats) == 0 || (old != nil && old.lists(member.Key)) {
			continue
		}
		if !slices.ContainsFunc(seats, func(seat NodeID) bool {
			if host := r.chain(seat.Chain); host.Owned() {
				return s.approvedBy(host.Owner)
			}
			return n.checkAdmins(s, "") == nil
		}) {
			return fmt.Errorf("%w: executor %d also runs %s, so the owner of that or of another of its chains must sign too",
				ErrApproval, i, r.chain(seats[0].Chain).Name)
		}
	}
	return nil
}
