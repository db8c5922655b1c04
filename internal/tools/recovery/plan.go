package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// Why there is no plan.
var (
	ErrNoLog = errors.New("no sequencer that answers proves any slot of the log")
	// ErrNeedless says that the log runs, and that ordinary changes can mend whatever is wrong.
	ErrNeedless = errors.New("the log is running, so there is nothing to recover")
	// ErrBegun says that the present era has no slot yet, and that another would be no better.
	ErrBegun  = errors.New("a new era has begun already")
	ErrClocks = errors.New("the clocks disagree")
)

// Wishes are the admins' part of a plan.
type Wishes struct {
	// Seats get these keys, addresses and URLs.
	Seats []wire.SeatChange
	// LoseAfter, unless zero, is the last slot to keep. It counts only if it is that of the survey's End, or of one of its Cuts.
	LoseAfter wire.Slot
	// StoppedAt, unless zero, is a time after which the lost log has had no slot.
	StoppedAt wire.Time
	// Clock, unless zero, is the time on the admins' machine at the end of the survey.
	Clock wire.Time
	Nonce sig.Hash
}

// Plan is a recovery that nobody has signed, with what the admins should know before they do.
type Plan struct {
	*wire.Recovery
	// Kept is the registry after the last kept block.
	Kept *wire.Network
	// Ahead are the survivors that have read slots which are not kept.
	Ahead []Survivor
	// Shortages keep the new era from working. A plan that has any must not be signed.
	Shortages []Shortage
	// Undecided says that each of the survey's Cuts costs something, and that the wishes name none. The plan is then that for the
	// last, and must not be signed before the admins have chosen.
	Undecided bool
}

// Shortage says that so many of these silent nodes must come back or be replaced.
type Shortage struct {
	Needed int
	Of     []wire.NodeID
}

// Plan keeps all that any survivor proves, unless the wishes name another end. If slots are lost in any case, it has the last end
// that is free.
func (s *Survey) Plan(w Wishes) (*Plan, error) {
	end := s.End
	if s.inVain() {
		return nil, wire.ErrOverrun
	} else if end == nil {
		return nil, ErrNoLog
	}
	if s.Runs && !s.beyondChanges(end.Network) {
		return nil, ErrNeedless
	}
	if err := s.checkClocks(w.Clock); err != nil {
		return nil, err
	}
	lossless := s.Runs || s.lossless(end) // a running log is paused, and planned again, before anything is signed
	at := slices.IndexFunc(s.Cuts, func(c Cut) bool { return c.Last().Slot == w.LoseAfter })
	if at < 0 && !lossless {
		at = s.lastFree()
	}
	if at >= 0 && s.Cuts[at].End != end {
		end, lossless = s.Cuts[at].End, false
	}
	era := wire.Era{Kept: *end.LogEnd, Time: s.Now(), Lossless: lossless, Nonce: w.Nonce}
	var err error
	if era.Changes, err = s.seatChanges(end, w.Seats); err != nil {
		return nil, err
	}
	if s.awaitsFirstSlot(end, &era) {
		return nil, ErrBegun
	}
	if !lossless {
		sequencers := end.Network.Sequencers()
		era.Unwitnessed = sequencers.Size()-len(s.silent(end.Network, sequencers.Nodes, new(wire.Era))) <= sequencers.Absent
		if era.LostUntil, err = s.lostUntil(w.StoppedAt); err != nil {
			return nil, err
		}
	}
	p := &Plan{Kept: end.Network, Undecided: len(s.Cuts) > 0 && at < 0 && !lossless}
	if p.Recovery, err = s.Network.PlanRecovery(era, end.Amendments); err != nil {
		return nil, err
	}
	if err := s.checkRetired(p); err != nil {
		return nil, err
	}
	s.assess(p)
	return p, nil
}

// lastFree returns an index of Cuts, or -1.
func (s *Survey) lastFree() int {
	for i, cut := range slices.Backward(s.Cuts) {
		if cut.Free() {
			return i
		}
	}
	return -1
}

// checkRetired refuses a plan that takes their seats from nodes which answer, and whose data the others may need.
func (s *Survey) checkRetired(p *Plan) error {
	if !s.keeps(p, func(v Survivor) bool { return v.Tip.View() >= p.Era.Kept.View() }) {
		return errors.New("the plan replaces every sequencer that holds the end of the log; replace those later")
	}
	if slices.ContainsFunc(s.Survivors, holdsThePast) && !s.keeps(p, holdsThePast) {
		return errors.New("the plan replaces every sequencer that holds all the earlier slots; replace those later")
	}
	retired := s.Retired(p)
	rest := &Survey{Network: s.Network, End: s.End, Survivors: slices.DeleteFunc(slices.Clone(s.Survivors), func(v Survivor) bool {
		return slices.Contains(retired, v.ID)
	})}
	gaps := rest.Gaps()
	for group := range p.Kept.GroupCount() {
		c := p.Kept.Group(group)
		at := slices.IndexFunc(retired, func(id wire.NodeID) bool { return slices.Contains(c.Nodes, id) })
		enough := c.Size()-len(rest.silent(p.Kept, c.Nodes, new(wire.Era))) >= c.Quorum &&
			!slices.ContainsFunc(gaps, func(g Gap) bool { return g.Group == group })
		if at >= 0 && !enough && p.Kept.EverUsed(group) {
			return fmt.Errorf("the plan replaces storage nodes that answer, such as %s, and the others may need their batches; "+
				"replace those later", p.Kept.Name(retired[at]))
		}
	}
	return nil
}

// Retired lists the seats whose holders answer, and that a plan gives to other keys.
func (s *Survey) Retired(p *Plan) (seats []wire.NodeID) {
	for _, seat := range Seats(&p.Era) {
		if holder := s.Of(p.Kept, seat.ID()); holder != nil && holder.Key != seat.Key {
			seats = append(seats, seat.ID())
		}
	}
	return seats
}

// beyondChanges reports whether a running log needs a recovery all the same.
func (s *Survey) beyondChanges(n *wire.Network) bool {
	for group := range n.GroupCount() {
		// A replacement needs a quorum that has all its past. Nodes that lack stripes may never get them without the silent ones' seats.
		c := n.Group(group)
		unfit := slices.DeleteFunc(slices.Clone(c.Nodes), func(id wire.NodeID) bool { return s.Of(n, id) != nil && !s.Of(n, id).Lacks })
		if len(unfit) > c.Absent && len(s.silent(n, c.Nodes, new(wire.Era))) > 0 && n.EverUsed(group) {
			return true
		}
	}
	return len(s.Cuts) > 0 || s.Renounced() || len(s.running(wire.RoleGateway)) == 0
}

// Renounced reports whether a sequencer has left the present era for one that the admins have signed, and not begun.
func (s *Survey) Renounced() bool {
	return slices.ContainsFunc(s.Survivors, func(v Survivor) bool {
		if v.Renounced == nil || v.Renounced.Era.Rank(s.Network).Compare(s.Network.EraRank()) <= 0 {
			return false
		}
		_, err := v.Renounced.Check(s.Network)
		return err == nil
	})
}

// lossless reports whether no block past an end can have been final. Each quorum of voters has one of those that vouch, if they
// are more than may be absent. They may be on old disks without knowing it, so other nodes that have read further outweigh them.
func (s *Survey) lossless(end *End) bool {
	n := end.Network
	count := func(c *wire.Committee, counts func(*Survivor) bool) int {
		return len(slices.DeleteFunc(slices.Clone(c.Nodes), func(id wire.NodeID) bool { return s.Of(n, id) == nil || !counts(s.Of(n, id)) }))
	}
	ahead := func(v *Survivor) bool { return v.Slot > end.Last().Slot && v.Era == s.Network.Era() }
	for group := range n.GroupCount() {
		if c := n.Group(group); count(c, ahead) > c.Liars {
			return false
		}
	}
	for chain := wire.ChainID(1); n.HasChain(chain); chain++ {
		if c := n.Executors(chain); count(c, ahead) >= c.Quorum {
			return false
		}
	}
	if s.WitnessPast(end) != nil {
		return false
	}
	vouches := func(v *Survivor) bool { return v.Whole && v.Notarized <= end.View() }
	return len(Undone(s.Network, end.Last().Slot)) == 0 && count(n.Sequencers(), vouches) > n.Sequencers().Absent
}

// WitnessPast returns a gateway or an executor that proves a final block past an end, or nil. One is enough, since a quorum of
// sequencers has signed its proof. Only the present epoch counts: an earlier era may have given its blocks up already.
func (s *Survey) WitnessPast(end *End) *Survivor {
	n := s.Network
	for i, v := range s.Survivors {
		if d := v.Finalization; d != nil && d.Ballot.Kind == wire.Finalize && d.Ballot.View > end.View() &&
			d.Ballot.View.Epoch() == n.Epoch() && n.Sequencers().Verify(d.Ballot.Digest(n), d.Votes) == nil {
			return &s.Survivors[i]
		}
	}
	return nil
}

// Undone lists the known changes that blocks after a slot have admitted.
func Undone(n *wire.Network, after wire.Slot) []wire.Amendment {
	return slices.DeleteFunc(slices.Clone(n.Amendments()), func(a wire.Amendment) bool { return a.Slot <= after })
}

// EndedAppointments lists those that stand after an era's kept block, and that it ends.
func EndedAppointments(kept *wire.Network, era *wire.Era) (ended []*wire.Appointment) {
	for chain := wire.ChainID(1); !era.Lossless && kept.HasChain(chain); chain++ {
		if a := kept.Appointed(chain); a != nil {
			ended = append(ended, a)
		}
	}
	return ended
}

// seatChanges are those that are wished, and those of an era that the plan takes the place of. A node that got its seat
// in a lost slot keeps it too, if it answers and the earlier holder does not.
func (s *Survey) seatChanges(end *End, wished []wire.SeatChange) (changes []wire.Change, _ error) {
	kept := end.Network
	if begun := s.begunAfter(end); begun != nil {
		wished = slices.Concat(wished, Seats(begun))
	}
	seats := slices.Concat(kept.Sequencers().Nodes, kept.Storage().Nodes, kept.Gateways().Nodes)
	for _, w := range wished {
		if !slices.Contains(seats, w.ID()) {
			return nil, fmt.Errorf("the log that is kept has no seat %s", kept.Name(w.ID()))
		}
	}
	for _, id := range seats {
		entry := kept.Entry(id)
		if at := slices.IndexFunc(wished, func(w wire.SeatChange) bool { return w.ID() == id }); at >= 0 {
			entry.Member, entry.URL = wished[at].Member, wished[at].URL
		} else if now, was := s.Of(s.Network, id), s.Of(kept, id); now != nil && now.Member == s.Network.Member(id) && (was == nil || was == now) {
			entry = s.Network.Entry(id)
		}
		if entry != kept.Entry(id) {
			changes = append(changes, wire.Change{Seat: &entry})
		}
	}
	return changes, nil
}

// begunAfter returns the present era if it begins after this end, and so has no slot yet.
func (s *Survey) begunAfter(end *End) *wire.Era {
	if eras := s.Network.Eras(); len(eras) > 0 && eras[len(eras)-1].Kept.Last().Hash() == end.Last().Hash() {
		return eras[len(eras)-1]
	}
	return nil
}

// awaitsFirstSlot reports whether the present era is like the planned one, and only needs time or its new nodes.
func (s *Survey) awaitsFirstSlot(end *End, planned *wire.Era) bool {
	n, era := s.Network, s.begunAfter(end)
	if era == nil || !slices.Equal(Seats(era), Seats(planned)) || s.Renounced() {
		return false
	}
	voters := slices.DeleteFunc(slices.Clone(n.Sequencers().Nodes), func(id wire.NodeID) bool {
		if v := s.Of(n, id); v != nil {
			return v.Restored
		}
		return !Replaces(era, id)
	})
	return len(voters) >= n.Sequencers().Quorum && len(s.shortages(n, era)) == 0
}

// Seats lists those that an era changes.
func Seats(era *wire.Era) (seats []wire.SeatChange) {
	for _, c := range era.Changes {
		if c.Seat != nil {
			seats = append(seats, *c.Seat)
		}
	}
	return seats
}

// Replaces reports whether an era changes a seat.
func Replaces(era *wire.Era, seat wire.NodeID) bool {
	return slices.ContainsFunc(Seats(era), func(s wire.SeatChange) bool { return s.ID() == seat })
}

// lostUntil covers the slots that any survivor has read. It takes a time in the future only as far as storage confirms that
// the log was ahead of the clocks.
func (s *Survey) lostUntil(stoppedAt wire.Time) (wire.Time, error) {
	now, proven := s.Now(), s.End.Last().Time
	if stoppedAt > max(now, proven) {
		return 0, errors.New("the log cannot have stopped in the future")
	}
	until, credible := max(cmp.Or(stoppedAt, now), proven), now
	if read := s.readByStorage(); read > now {
		credible = read.Add(clockSlack)
	}
	for _, v := range s.Survivors {
		until = max(until, min(v.Time, credible))
	}
	return until, nil
}

// readByStorage is the latest time of the log that an honest storage node has come to.
func (s *Survey) readByStorage() (latest wire.Time) {
	for group := range s.End.Network.GroupCount() {
		c := s.End.Network.Group(group)
		latest = max(latest, s.nthBy(s.End, c, c.Liars+1, func(l *wire.LogState) uint64 { return uint64(l.Time) }).Time)
	}
	return latest
}

func holdsThePast(v Survivor) bool {
	return v.ID.Role == wire.RoleSequencer && v.Tip != nil && !v.Lacks
}

// HasAllUpTo reports whether some sequencer holds every slot up to one.
func (s *Survey) HasAllUpTo(slot wire.Slot) bool {
	return slices.ContainsFunc(s.Survivors, func(v Survivor) bool { return holdsThePast(v) && v.Tip.Last().Slot >= slot })
}

// keeps reports whether one of the new era's sequencers has slots, and holds what the others will need of it.
func (s *Survey) keeps(p *Plan, holds func(Survivor) bool) bool {
	return slices.ContainsFunc(s.Survivors, func(v Survivor) bool {
		if v.ID.Role != wire.RoleSequencer || v.Tip == nil || !holds(v) {
			return false
		}
		seated := p.Kept.Member(v.ID).Key
		for _, seat := range Seats(&p.Era) {
			if seat.ID() == v.ID {
				seated = seat.Key
			}
		}
		return seated == v.Key
	})
}

func (s *Survey) assess(p *Plan) {
	last := p.Era.Kept.Last().Slot
	for _, v := range s.Survivors {
		if v.Slot > last && !s.Runs {
			p.Ahead = append(p.Ahead, v)
		}
	}
	p.Shortages = s.shortages(p.Kept, &p.Era)
}

func (s *Survey) silent(n *wire.Network, seats []wire.NodeID, era *wire.Era) []wire.NodeID {
	return slices.DeleteFunc(slices.Clone(seats), func(id wire.NodeID) bool { return s.Of(n, id) != nil || Replaces(era, id) })
}

func (s *Survey) shortages(n *wire.Network, era *wire.Era) (all []Shortage) {
	need := func(seats []wire.NodeID, quorum int) {
		if silent := s.silent(n, seats, era); len(seats)-len(silent) < quorum {
			all = append(all, Shortage{quorum - len(seats) + len(silent), silent})
		}
	}
	need(n.Sequencers().Nodes, n.Sequencers().Quorum)
	for _, group := range n.GroupsInUse() {
		need(n.Group(group).Nodes, n.Group(group).Quorum)
	}
	need(n.Gateways().Held(), 1)
	return all
}
