package admission

// charge is what a leg takes of one window. The member is its sender in a chain's window, and its chain in the
// gateway's. Each caller has its own members.
type charge struct {
	caller Caller
	member uint64
	cost   int
}

// shares is who holds how much of a window.
//
// A caller may fill what the others leave free, and may always have an equal share. So a caller with any number of
// keys takes nothing from a caller that wants less. Within a caller, a member may hold memberFactor times the room that
// the caller has left, so one that floods always leaves room for the others. A limit can fall below what that
// member holds, so the others together may always hold as much as it does.
type shares struct {
	held, legs int
	// backlog is what the stage gets done in the time that work now takes.
	backlog int
	// Invariant: each map's costs are positive, and sum to held.
	callers map[Caller]int
	members map[uint64]holding
	// refused has those callers that were refused since they last held nothing, or the window last opened.
	refused map[Caller]bool
	// heaviest has, of a caller's members that have come to a bound, the one that held most.
	heaviest map[Caller]uint64
}

type holding struct{ cost, legs int }

type verdict uint8

const (
	fits verdict = iota
	callerFull
	memberFull // the member is at its bound, and has a large part of its caller's work
)

func newShares() shares {
	return shares{
		callers: map[Caller]int{}, members: map[uint64]holding{}, refused: map[Caller]bool{}, heaviest: map[Caller]uint64{},
	}
}

// judge lets a member's first leg pass the limit by its own cost, so no size is shut out.
func (s *shares) judge(c charge, limit int) verdict {
	if s.held+c.cost <= limit/2 {
		return fits
	}
	caller, member := s.callers[c.caller], s.members[c.member].cost
	switch room := s.room(c.caller, limit); {
	case room > 0 && (member == 0 || member+c.cost <= memberFactor*room):
		return fits
	case s.outweighed(c):
		return fits
	case member > 1 && member*memberFactor > caller:
		s.noteHeavy(c)
		return memberFull
	}
	return callerFull
}

// hasShareOf reports whether a charge's member holds an equal share of a cost, or more.
func (s *shares) hasShareOf(c charge, cost int) bool {
	return s.members[c.member].cost*len(s.members) >= cost
}

// outweighed reports whether another member holds at least half of what the caller would.
func (s *shares) outweighed(c charge) bool {
	heaviest, known := s.heaviest[c.caller]
	return known && heaviest != c.member && s.callers[c.caller]+c.cost <= 2*s.members[heaviest].cost
}

// noteHeavy takes a member that holds something.
func (s *shares) noteHeavy(c charge) {
	if other, known := s.heaviest[c.caller]; !known || s.members[other].cost < s.members[c.member].cost {
		s.heaviest[c.caller] = c.member
	}
}

// room is what is left for a caller.
func (s *shares) room(caller Caller, limit int) int {
	callers, held := len(s.callers), s.callers[caller]
	if held == 0 {
		callers++
	}
	shared := limit
	// While a flood's first backlog drains, even a caller with a modest rate holds more than its share of the limit.
	if callers > 1 && !s.refused[caller] {
		shared = max(limit, s.backlog)
	}
	return max(limit-s.held, shared/callers-held)
}

func (s *shares) add(c charge) {
	s.held, s.legs = s.held+c.cost, s.legs+1
	s.callers[c.caller] += c.cost
	member := s.members[c.member]
	s.members[c.member] = holding{member.cost + c.cost, member.legs + 1}
}

func (s *shares) remove(c charge) {
	switch member := s.members[c.member]; {
	case member.cost < c.cost:
		panic("admission: a claim was given back twice")
	case member.legs == 1:
		delete(s.members, c.member)
	default:
		s.members[c.member] = holding{member.cost - c.cost, member.legs - 1}
	}
	s.held, s.legs = s.held-c.cost, s.legs-1
	if s.callers[c.caller] -= c.cost; s.callers[c.caller] == 0 {
		delete(s.callers, c.caller)
		delete(s.refused, c.caller)
		delete(s.heaviest, c.caller)
	}
}
