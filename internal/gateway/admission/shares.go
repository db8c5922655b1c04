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
// the caller has left, so one that floods always leaves room for the others.
type shares struct {
	held int
	// backlog is what the stage gets done in the time that work now takes.
	backlog int
	// Invariant: each map's values are positive, and sum to held.
	callers map[Caller]int
	members map[uint64]int
	// refused has those callers that were refused since they last held nothing, or the window last opened.
	refused map[Caller]bool
}

type verdict uint8

const (
	fits verdict = iota
	callerFull
	memberFull // the member is at its bound, and has a large part of its caller's work
)

func newShares() shares {
	return shares{callers: map[Caller]int{}, members: map[uint64]int{}, refused: map[Caller]bool{}}
}

// judge lets a member's first leg pass the limit by its own cost, so no size is shut out.
func (s *shares) judge(c charge, limit int) verdict {
	if s.held+c.cost <= limit/2 {
		return fits
	}
	caller, member := s.callers[c.caller], s.members[c.member]
	switch room := s.room(c.caller, limit); {
	case room > 0 && (member == 0 || member+c.cost <= memberFactor*room):
		return fits
	case member > 1 && member*memberFactor > caller:
		return memberFull
	}
	return callerFull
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
	s.held += c.cost
	s.callers[c.caller] += c.cost
	s.members[c.member] += c.cost
}

func (s *shares) remove(c charge) {
	s.held -= c.cost
	subtract(s.callers, c.caller, c.cost)
	subtract(s.members, c.member, c.cost)
	if len(s.refused) > 0 && s.callers[c.caller] == 0 {
		delete(s.refused, c.caller)
	}
}

func subtract[K comparable](held map[K]int, key K, cost int) {
	switch left := held[key] - cost; {
	case left > 0:
		held[key] = left
	case left == 0:
		delete(held, key)
	default:
		panic("admission: a claim was given back twice")
	}
}
