package query

import (
	"hash/maphash"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/base/metric"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
)

// A hot key serves only a few legs in a round, and those that wait too long for it abort. So a gateway asks for a ticket before it
// saves a bundle that may hold one. A dry run finds the leg's keys, and the ticket is granted while each of them has room.

const (
	// A key has room for firstTickets until outcomes show how many it serves within the patience. With leastTickets one leg is
	// always ready for the next round, and mostTickets fill half of the places at a contended chain's key.
	firstTickets, leastTickets, mostTickets = 4, 2, 48
	// On an EVM chain, each leg that waits takes its whole limit from the budget of gas in every round.
	mostEVMTickets = 16
	// A ticket lapses so long after it was asked for, in case its gateway has gone.
	ticketLife = 3 * wire.TicketWait
	// All legs whose keys are unknown count as writing unknownKey.
	unknownKey = 0
)

// ticketKey is a key's hash, with a signer for the room that one signer has there: its legs form no group, so the key serves
// fewer of them.
type ticketKey struct {
	key    uint64
	signer sig.PublicKey
}

// keyRoom lasts for as long as a ticket needs it.
type keyRoom struct {
	ticketKey
	users, writers, granted, limit, most int
	byCaller                             map[readKey]int // its granted tickets; only for unknownKey
}

// full keeps a caller from holding more of unknownKey's room than stays free, since others' legs may need none of its keys.
func (k *keyRoom) full(caller readKey) bool {
	return k.granted >= k.limit || k.byCaller[caller] >= max(k.limit-k.granted, leastTickets)
}

// count adds to the granted tickets.
func (k *keyRoom) count(caller readKey, more int) {
	if k.granted += more; k.byCaller == nil {
		return
	}
	if k.byCaller[caller] += more; k.byCaller[caller] == 0 {
		delete(k.byCaller, caller)
	}
}

// learn takes the slots from a leg's place to its outcome, and how many tickets were out when it got its own.
func (k *keyRoom) learn(out int, slots, patience wire.Slot, cause wire.Cause) {
	served := min(max(out*int(patience)/int(max(slots, 1)), leastTickets), k.most)
	switch {
	case cause == wire.Busy:
		k.limit = max(k.limit/2, leastTickets)
	case slots > patience:
		k.limit = served
	case cause == wire.Committed:
		k.limit = max(k.limit, served)
	}
}

type ticketState uint8

const (
	ticketRehearsing ticketState = iota
	ticketWaiting
	ticketGranted
	ticketEnded
)

// ticket is shared by all gateways that ask for its id.
type ticket struct {
	id       wire.ID
	state    ticketState
	since    time.Time
	sender   ticketSender // that asked first
	gateways []uint8      // that have not given it back
	before   *ticket      // its sender's last that was waiting. Its gateway would not let this one pass that
	uses     []keyUse
	fuel     int // that its leg burns each time that it runs again
	stake    int // its part of tickets.staked, once it is granted
}

type ticketSender struct {
	caller readKey
	signer sig.PublicKey
}

type keyUse struct {
	*keyRoom
	writes bool
	out    int // tickets, with this one, when it was granted
}

// heavyFuel is what its leg would burn past its allowance if it were granted now. It runs again for each leg that it waits behind.
func (t *ticket) heavyFuel() int {
	ahead := 0
	for _, u := range t.uses {
		ahead = max(ahead, u.granted)
	}
	return max(ahead*t.fuel-resolve.DefaultLimits()[resolve.HeavyCalls], 0)
}

// fits also heeds the chain's pace of heavy calls, which a quick key can outrun. A caller may stake as much of that as stays free.
func (s *tickets) fits(t *ticket) bool {
	return (t.before == nil || t.before.state != ticketWaiting) &&
		!slices.ContainsFunc(t.uses, func(u keyUse) bool { return u.full(t.sender.caller) }) &&
		t.heavyFuel() <= max(resolve.MaxHeavyFuel-s.heavyFuel-s.staked-s.stakedBy[t.sender.caller], 0)
}

// ticketLine is one caller's waiting tickets, oldest first.
type ticketLine struct {
	caller  readKey
	tickets []*ticket
	tried   int // of those, in this turn
}

// tickets grants them, to callers in turn.
type tickets struct {
	*base
	reads *reads
	seed  maphash.Seed // only the equality of hashes matters

	byID      map[wire.ID]*ticket
	byAge     []*ticket
	byGateway map[uint8]int
	rooms     map[ticketKey]*keyRoom
	newest    map[ticketSender]*ticket // that waits
	lines     []*ticketLine            // the one whose turn it is comes first
	byCaller  map[readKey]*ticketLine
	freed     bool // a ticket has ended since the lines were served

	heavyFuel int // of the last slot's output
	staked    int // that of the granted tickets, which is yet to come
	stakedBy  map[readKey]int

	answers                    [wire.MaxMembers]*wire.Tickets // of this turn, by gateway
	answered                   wire.MemberSet
	waitingGauge, grantedGauge prometheus.Gauge
}

func newTickets(b *base, reads *reads, family metric.Family) *tickets {
	return &tickets{
		base: b, reads: reads, seed: maphash.MakeSeed(), stakedBy: map[readKey]int{},
		byID: map[wire.ID]*ticket{}, byGateway: map[uint8]int{},
		rooms: map[ticketKey]*keyRoom{}, newest: map[ticketSender]*ticket{}, byCaller: map[readKey]*ticketLine{},
		waitingGauge: family.Gauge("waiting_tickets", "Bundles that wait in gateways for room at this chain's keys."),
		grantedGauge: family.Gauge("granted_tickets", "Bundles that were given room at this chain's keys, and have no outcome yet."),
	}
}

func (s *tickets) ask(gateway uint8, m *wire.AskTickets) {
	for _, id := range m.Returned {
		if t := s.byID[id]; t != nil {
			if t.gateways = slices.DeleteFunc(t.gateways, func(g uint8) bool { return g == gateway }); len(t.gateways) == 0 {
				s.end(t)
			}
		}
	}
	for i := range m.Wanted {
		switch t := s.byID[m.Wanted[i].ID]; {
		case t != nil:
			if !slices.Contains(t.gateways, gateway) {
				t.gateways = append(t.gateways, gateway)
			}
			s.tell(t, gateway)
		case s.byGateway[gateway] < 2*wire.MaxOpenTickets:
			inputBytes := wire.MaxQueryBytes // of a leg without a dry run, unless its gateway says more
			if i < len(m.InputBytes) {
				inputBytes = max(inputBytes, int(min(m.InputBytes[i], wire.MaxSubmissionBytes)))
			}
			s.open(gateway, m.Wanted[i], inputBytes)
		}
	}
}

// open takes a copy, since a pointer would keep the whole message.
func (s *tickets) open(gateway uint8, w wire.TicketRequest, inputBytes int) {
	t := &ticket{id: w.ID, since: s.Now(), sender: ticketSender{readKey{gateway, w.Caller}, w.Signer}, gateways: []uint8{gateway}}
	s.byID[t.id] = t
	s.byGateway[gateway]++
	s.replica.WhenFree(func() { s.passIfCopy(t, w.Expiry) })
	if t.state == ticketEnded {
		return
	}
	if len(w.Trial) == 0 {
		t.fuel = resolve.FuelToRepeat(inputBytes)
		s.write(t, unknownKey)
		s.enter(t)
		return
	}
	r := new(rehearsal)
	r.done = func(ran, failed bool) {
		switch t.fuel = resolve.FuelToRepeat(len(w.Trial)) + r.fuel; {
		case t.state == ticketEnded:
		case !ran: // its gateway asks another executor
			s.end(t)
		case failed:
			s.write(t, unknownKey)
			s.enter(t)
		default:
			s.useKeys(t, r)
			s.enter(t)
		}
	}
	s.reads.rehearse(gateway, &w, r)
}

// passIfCopy grants and ends the ticket of a bundle that has had its outcome. A copy comes to no key, and anyone can send one.
func (s *tickets) passIfCopy(t *ticket, expiry wire.Time) {
	chain := s.replica.Chain()
	if _, open := chain.Open(t.id); t.state == ticketEnded || open || !chain.Remembers(t.id, expiry) {
		return
	}
	if t.state != ticketGranted {
		s.grant(t)
	}
	s.end(t)
}

// useKeys counts a key that is only read if others want to write it.
func (s *tickets) useKeys(t *ticket, r *rehearsal) {
	for _, key := range r.written {
		s.write(t, maphash.String(s.seed, key))
	}
	for _, key := range r.read {
		if k := (ticketKey{key: maphash.String(s.seed, key)}); s.rooms[k] != nil && s.rooms[k].writers > 0 && !slices.Contains(r.written, key) {
			s.use(t, k, false)
		}
	}
}

func (s *tickets) write(t *ticket, key uint64) {
	s.use(t, ticketKey{key: key}, true)
	s.use(t, ticketKey{key, t.sender.signer}, true)
}

func (s *tickets) use(t *ticket, key ticketKey, writes bool) {
	room := s.rooms[key]
	if room == nil {
		room = &keyRoom{ticketKey: key, limit: firstTickets, most: mostTickets}
		if s.Network.RunsEVM(s.Self.Chain) {
			room.most = mostEVMTickets
		}
		if key.signer != (sig.PublicKey{}) { // whoever comes first must not take all
			room.limit = leastTickets
		} else if key.key == unknownKey {
			room.byCaller = map[readKey]int{}
		}
		s.rooms[key] = room
	}
	if room.users++; writes {
		room.writers++
	}
	t.uses = append(t.uses, keyUse{keyRoom: room, writes: writes})
}

// enter grants a ticket whose keys are known, or has it wait.
func (s *tickets) enter(t *ticket) {
	if len(t.uses) == 0 {
		s.grant(t)
		s.end(t)
		return
	}
	if s.byAge, t.before = append(s.byAge, t), s.newest[t.sender]; s.fits(t) {
		s.grant(t)
		return
	}
	line := s.byCaller[t.sender.caller]
	if line == nil {
		line = &ticketLine{caller: t.sender.caller}
		s.byCaller[line.caller], s.lines = line, append(s.lines, line)
	}
	t.state, s.newest[t.sender], line.tickets = ticketWaiting, t, append(line.tickets, t)
	s.waitingGauge.Inc()
	s.tell(t, t.gateways...)
}

func (s *tickets) stopWaiting(t *ticket) {
	if t.before = nil; t.state != ticketWaiting {
		return
	}
	if s.waitingGauge.Dec(); s.newest[t.sender] == t {
		delete(s.newest, t.sender)
	}
}

func (s *tickets) grant(t *ticket) {
	s.stopWaiting(t)
	t.stake = t.heavyFuel()
	s.addStake(t.sender.caller, t.stake)
	for i := range t.uses {
		t.uses[i].count(t.sender.caller, 1)
		t.uses[i].out = t.uses[i].granted
	}
	t.state = ticketGranted
	s.grantedGauge.Inc()
	s.tell(t, t.gateways...)
}

func (s *tickets) addStake(caller readKey, fuel int) {
	s.staked += fuel
	if s.stakedBy[caller] += fuel; s.stakedBy[caller] == 0 {
		delete(s.stakedBy, caller)
	}
}

func (s *tickets) end(t *ticket) {
	if s.stopWaiting(t); t.state == ticketGranted {
		s.grantedGauge.Dec()
	}
	for _, u := range t.uses {
		if t.state == ticketGranted {
			u.count(t.sender.caller, -1)
		}
		if u.writes {
			u.writers--
		}
		if u.users--; u.users == 0 {
			delete(s.rooms, u.ticketKey)
		}
	}
	delete(s.byID, t.id)
	s.addStake(t.sender.caller, -t.stake)
	s.byGateway[t.sender.caller.gateway]--
	t.state, t.uses, s.freed = ticketEnded, nil, s.freed || len(t.uses) > 0
}

func (s *tickets) tell(t *ticket, gateways ...uint8) {
	if t.state == ticketRehearsing {
		return
	}
	for _, gateway := range gateways {
		if s.answered.Add(gateway) {
			s.answers[gateway] = new(wire.Tickets)
		}
		if a := s.answers[gateway]; t.state == ticketGranted {
			a.Granted = append(a.Granted, t.id)
		} else {
			a.Queued = append(a.Queued, t.id)
		}
	}
}

// slotRan ends the tickets of the bundles that a slot has resolved.
func (s *tickets) slotRan(out *resolve.Output) {
	s.heavyFuel = out.HeavyFuel
	for i := 0; i < len(out.Outcomes) && len(s.byID) > 0; i++ {
		o := &out.Outcomes[i]
		t := s.byID[o.ID]
		if t == nil {
			continue
		}
		if t.state == ticketGranted {
			for _, u := range t.uses {
				u.learn(u.out, out.Slot-o.Place.Slot, s.Network.Params.Patience, o.Reason.Cause)
			}
		} else { // a copy takes no room
			s.grant(t)
		}
		s.end(t)
	}
}

func (s *tickets) endTurn(now time.Time) {
	for len(s.byAge) > 0 && (s.byAge[0].state == ticketEnded || now.Sub(s.byAge[0].since).Abs() >= ticketLife) {
		if s.byAge[0].state != ticketEnded {
			s.end(s.byAge[0])
		}
		s.byAge[0], s.byAge = nil, s.byAge[1:]
	}
	if s.freed {
		s.serve()
	}
	for index := range s.answered.All() {
		s.Send(s.answers[index], gateway(index))
		s.answers[index] = nil
	}
	s.freed, s.answered = false, wire.MemberSet{}
}

// serve grants each caller one ticket in turn, for as long as any fits.
func (s *tickets) serve() {
	var passed []*ticketLine // those that had no turn come first
	for len(s.lines) > 0 {
		line := s.lines[0]
		s.lines = s.lines[1:]
		if at := slices.IndexFunc(line.tickets[line.tried:], func(t *ticket) bool { return t.state == ticketWaiting && s.fits(t) }); at >= 0 {
			line.tried += at + 1
			s.grant(line.tickets[line.tried-1])
			s.lines = append(s.lines, line)
			continue
		}
		line.tickets, line.tried = slices.DeleteFunc(line.tickets, func(t *ticket) bool { return t.state != ticketWaiting }), 0
		if len(line.tickets) > 0 {
			passed = append(passed, line)
		} else {
			delete(s.byCaller, line.caller)
		}
	}
	s.lines = passed
}
