package consensus

import (
	"errors"
	"slices"
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

// stall is the time without a finalization from which a joining node concludes that too few sign.
func (e *Engine) stall() time.Duration {
	return max(2*wire.IdleInterval, 2*wire.MaxStretch*e.cfg.Network.Params.SlotInterval(), 4*e.Timeout())
}

// joining is the rule for every start. A node cannot tell an old disk from a current one, so it signs nothing until
// a block with its fresh nonce is final. The view that finalized that block was decided after the start, so every
// vote of an earlier life lies at or below the floor, or is one of the few to notarize that were cast ahead of it,
// or abandons the floor's own view and so can never count (spent.go).
//
// If too few sign for that to happen, it falls back on what its disk knows of its votes, once all but f of the committee
// have answered. An old disk that goes unnoticed then counts as one of the f faults. If the disk is not trusted, all must
// answer, and the node keeps out of the views that it may have forgotten (forgotten.go).
// Storage must agree too (fence.go), and nobody may prove a later slot (rollcall.go).
type joining struct {
	signing bool
	// securing and secured say that all that was missing has been written, and that it is on disk.
	securing, secured bool
	nonce             uint64
	nonceIn           wire.Slot // a final slot that has it, and that the node is about to leap over
	trusted           bool      // the journal is neither empty, damaged nor shown to be old
	restored          bool      // from a backup, so the node must not fall back
	damaged           bool
	unread            bool     // some of the damage is bytes that the disk has refused, and may yet give
	explained         []string // the reasons to wait that have been logged
	answers           []answer
	// remembers is the floor at the start. Past it, the journal of a current disk has every vote of this key.
	remembers wire.View
	// abstains is the last view in which an earlier life may have voted ahead of the floor. No block that it voted
	// for there can be notarized, since each passes over the one with the nonce. So when a view times out, which
	// may be for want of this vote, the node can give up abstaining.
	abstains wire.View
	// forgot is the last view in which a lost disk may have held a vote. It is zero unless the node has fallen back without one.
	forgot wire.View

	started, progressed, joined time.Time
}

type answer uint8

const (
	unanswered answer = iota
	answeredSigning
	answeredJoining
	answeredBlank // which is joining too
)

// Unreadable stands for a stretch of the journal that the disk refuses to read.
var Unreadable = new(Record)

// One fault can keep many nodes from reading their journals for a while, so those must not count as lost.
var errUnread = errors.New("the journal cannot be read, and too few sequencers sign to do without it; " +
	"check the disk, then restart, or empty the data folder if the disk is lost")

// Restore takes the journal's records in order, and nil or Unreadable for a stretch of damage.
func (e *Engine) Restore(r *Record) {
	if e.join.noteRecord(r); r == nil {
		return
	}
	e.raiseFloor(r.Floor)
	for i := range r.Blocks {
		if block := &r.Blocks[i]; block.Header.View > e.Final().View {
			if c := e.hold(block); c != nil {
				c.journaled = true
			}
		}
	}
	for i := range r.Decisions {
		if d := &r.Decisions[i]; e.isNews(d) {
			e.note(d)
		}
	}
	for i := range r.Votes {
		if v := &r.Votes[i]; v.Ballot.View > e.Final().View {
			e.release(e.own(v))
		}
	}
}

// noteRecord takes what a record of the journal, or a stretch of damage, says of the disk.
func (j *joining) noteRecord(r *Record) {
	if r == nil || r == Unreadable {
		j.trusted, j.damaged, j.unread = false, true, j.unread || r == Unreadable
		return
	}
	j.damaged = j.damaged && !r.Joined
	j.unread = j.unread && j.damaged
	j.trusted = r.Trusted && !j.damaged
}

// Start begins to follow the log. newDisk says that the journal is empty because the network is new.
func (e *Engine) Start(newDisk bool) {
	now := e.cfg.Now()
	e.join.trusted = (e.join.trusted || newDisk) && !e.join.restored
	e.join.nonce, e.join.answers = max(e.cfg.Rand().Uint64(), 1), make([]answer, e.committee.Size())
	e.join.answers[e.cfg.Self.Index] = answeredJoining
	e.join.started, e.join.progressed, e.join.remembers = now, now, e.floor
	e.pace.entered = now
	e.nonces[e.cfg.Self.Index] = e.join.nonce
	e.persist(func() {})
	e.commitFinalized()
}

// recall takes a vote of this key that came back from a peer, with a signature that holds. If the journal lacks
// it, the disk is old.
func (e *Engine) recall(v *wire.Vote) {
	if e.join.signing || !e.forgot(v.Ballot) {
		return
	}
	e.distrust(v.Ballot.View)
	e.gate(v)
}

// audit takes the finalization of a fetched slot, before that is committed. No peer keeps the votes of a final view
// apart from it, so nothing else can show that the disk lacks one.
func (e *Engine) audit(d *wire.Decision) {
	signed := slices.ContainsFunc(d.Votes, func(v wire.Endorsement) bool { return v.Index == e.cfg.Self.Index })
	if signed && !e.join.signing && e.join.trusted && d.Ballot.View > e.join.remembers && e.forgot(d.Ballot) {
		e.distrust(d.Ballot.View)
		e.persist(func() {})
	}
}

func (e *Engine) distrust(forgotten wire.View) {
	if e.join.trusted {
		e.cfg.Log.Warn("a peer holds a vote that this disk lacks, so the disk is old", "view", forgotten)
	}
	e.join.trusted = false
}

func (e *Engine) forgot(b wire.Ballot) bool {
	r := e.rounds[b.View]
	return b.View > e.Final().View && e.votesIn(b.View) && (r == nil || r.polls[b.Kind].own == nil)
}

const orRecover = `, or if they are lost, run "harborline recover"`

// explainWait says once why a joining node waits, if the log has not gone on for a while.
func (e *Engine) explainWait(now time.Time, reason string) {
	if !slices.Contains(e.join.explained, reason) && e.reached(now, e.join.progressed.Add(maxTimeout)) {
		e.join.explained = append(e.join.explained, reason)
		e.cfg.Log.Warn(reason)
	}
}

// mustWait reports whether the node may not fall back, whatever its peers say.
func (e *Engine) mustWait(now time.Time) bool {
	switch {
	case e.join.restored:
		e.explainWait(now, "this node's data is from a backup, so it will not restart the log: start the other sequencers"+orRecover)
	case e.lacksHandover(): // its epoch is over, so votes could only make a second log
		e.explainWait(now, "the registry has a change of sequencers that is in the log of none that answers: start those that have it"+orRecover)
	case !e.lostLogIsStale(now):
		e.explainWait(now, "the recovery may have lost slots, so the log goes on once the last of them is a minute old")
	default:
		return false
	}
	return true
}

func (e *Engine) tryFallback(now time.Time) {
	if e.join.signing || e.mustWait(now) {
		return
	}
	var counts [answeredBlank + 1]int
	for _, a := range e.join.answers {
		counts[a]++
	}
	if missing := counts[unanswered]; missing > 0 {
		// Even if the answers so far would do, the others get a moment, and the slots that are known to be final are
		// fetched first: any of those may show the disk to be old.
		if !e.join.trusted || missing > e.committee.Absent || e.floor > e.Final().View ||
			!e.reached(now, e.join.started.Add(e.Timeout())) {
			return
		}
	}
	if !e.passesFence(counts[answeredBlank], now) || !e.seated { // a key that is seated later also says why the log stands
		return
	}
	if !e.passesRollCall(counts[answeredSigning], counts[unanswered], now) {
		return
	}
	joining := counts[answeredJoining] + counts[answeredBlank]
	if joining > e.committee.Absent || e.join.forgot != 0 || e.reached(now, e.join.progressed.Add(e.stall())) {
		if e.join.unread {
			e.cfg.Stop(errUnread)
			return
		}
		if e.join.trusted || e.passesForgotten() {
			e.metrics.fallbacks.Inc()
			e.recallTip()
			e.startSigning()
		}
	}
}

// recallTip covers the votes to finalize that a lost disk held and no peer has kept. If one helped to make a slot final,
// the other voters' journals hold that view's notarization, and their answers have brought it.
func (e *Engine) recallTip() {
	e.tip = max(e.tip, e.join.forgot)
	for view := range e.rounds {
		if _, notarized := e.notarized(view); notarized {
			e.tip = max(e.tip, view)
		}
	}
}

func (e *Engine) joinByNonce() {
	e.join.abstains, e.join.forgot = e.floor+e.pace.depth(), 0
	e.startSigning()
}

func (e *Engine) startSigning() {
	e.join.signing, e.join.trusted, e.record.Joined = true, true, true
	e.nonces[e.cfg.Self.Index], e.again = 0, true
	e.join.joined = e.cfg.Now()
	e.pace.joined()
	e.metrics.signing.Set(1)
	e.persist(func() {})
}

func (e *Engine) stopAbstaining() {
	if e.join.abstains >= e.view {
		e.join.abstains = 0
		e.metrics.fallbacks.Inc()
	}
}
