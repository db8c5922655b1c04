// Package record holds what a run's clients sent and got. Checks and figures are computed from it alone.
//
// A run has millions of submissions, and a pause of the generator would count as the network's latency. So the
// rows hold no pointers, which the garbage collector would have to follow: texts are numbered, results are
// fingerprints, and calls are made again from a submission's number when they are needed. During a run each row
// has one writer at a time; readers wait until all of its record's attempts have ended.
package record

import (
	"math"
	"sync"
	"time"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/bench/traffic"
)

// Time is the time since the load began.
type Time = time.Duration

// Never is the time of what did not happen.
const Never Time = math.MaxInt64

// Record is one run, or one sheet of it. A benchmark's sheets are checked and dropped in turn. Each has some consecutive
// submissions and reads of one generator, but for the last, which has what is known of the run as a whole.
type Record struct {
	Network     *wire.Network
	Submissions []Submission // in the order in which they were due
	Attempts    Table[Attempt]
	Outcomes    Table[Outcome]
	Reads       []Read
	Answers     Table[Answer]

	// Partial says that others sent submissions too, so that the chains' histories cannot be replayed.
	Partial bool
	// Until is a time before which no row of a later sheet was sent.
	Until Time
	// NewSlots are the times at which clients first heard of a slot newer than any before.
	NewSlots Table[Time]
	Outages  []Outage
	OpenLegs []OpenLegs
	Roots    []Roots
	Watchers []Watcher
	Audit    *Audit // nil if none was made

	codes struct {
		sync.RWMutex
		numbers map[string]Code
		texts   []string
	}
}

// Purpose is why an attempt was made.
type Purpose uint8

// The purposes.
const (
	First  Purpose = iota
	Copy           // the same bytes, through another gateway
	Lookup         // a question about the id, after the others have ended
	purposes
)

// Submission is one distinct submission, with what must become of it.
type Submission struct {
	Number    uint64 // in the traffic
	ID        wire.ID
	NotBefore wire.Time
	Expiry    wire.Time
	Due       Time
	Lane      uint32
	Size      uint32
	Attempts  [purposes]Span
	Chains    Chains
	Culprit   uint16 // the chain whose leg must fail with Failure, or zero if it is valid
	Failure   Code
	Tight     bool // it may also commit, if its account has the funds
	Hot       bool
	Stored    Stored
}

// Planned makes the row of a submission that has not been signed yet.
func (r *Record) Planned(plan *traffic.Plan, due Time) Submission {
	s := Submission{
		Number: plan.Number, Due: due, Hot: plan.Hot, Culprit: uint16(plan.Culprit), Failure: r.Code(plan.FailureCode),
		Tight: plan.Tight,
	}
	for i, leg := range plan.Legs {
		s.Chains[i] = uint16(leg.Chain)
	}
	return s
}

// Chains is a short list of chains, ended by a zero.
type Chains [wire.MaxLegs]uint16

// List returns the chains.
func (c *Chains) List() []uint16 {
	n := 0
	for n < len(c) && c[n] != 0 {
		n++
	}
	return c[:n]
}

// Bundle reports whether the submission has several legs.
func (s *Submission) Bundle() bool { return s.Chains[1] != 0 }

// Expects reports whether an outcome is a right one.
func (s *Submission) Expects(o *Outcome) bool {
	if o.Cause == wire.Committed {
		return s.Culprit == 0 || s.Tight
	}
	return s.Culprit != 0 && o.Cause == wire.Failed && o.Culprit == s.Culprit && o.Failure == s.Failure
}

// Stored is what came of reading a submission back from storage.
type Stored uint8

// The results of reading back.
const (
	NotRead Stored = iota
	Intact
	Altered
	Lost
)

// Fate is how an attempt ended.
type Fate uint8

// The fates.
const (
	Unknown Fate = iota // the client gave up, or was still waiting
	Final
	Refused
	Expired // it did not commit before its expiry
	Absent  // a lookup found that the id has taken no place so far
	Pending // a lookup found that it has a place, but no outcome
)

// Attempt is one call of the client library, its own retries included.
type Attempt struct {
	Sent, Saved, Provisional, Ended Time
	Place                           wire.Place // where it was saved
	Outcomes                        Span       // if Final
	Error                           Code       // otherwise
	Fate                            Fate
	// ByLog has an outcome for which the log has spoken in place of a chain. The sender has its answer, but the checks need
	// the chain's own word, so the Fate stays Unknown.
	ByLog Span
	// Milestones are the gateway's word of how many microseconds after their arrival the bytes were accepted,
	// sealed, certified, saved, provisional and final. One that was skipped is zero.
	Milestones [6]uint32
}

// Outcome is what one chain said of a submission.
type Outcome struct {
	Slot    wire.Slot // in which it became final
	Place   wire.Place
	Effect  Fingerprint // of the result and the events
	Index   uint32      // in the chain's history of that slot
	Chain   uint16
	Culprit uint16
	Failure Code
	Cause   wire.Cause
}

// Read is one read, of one chain or of several at one slot.
type Read struct {
	Number           uint64
	Due, Sent, Ended Time
	Answers          Span // one for each question, or none if the read failed
	Chains           Chains
	Error            Code
	Provisional      bool // what was asked for
}

// Answer is one chain's part of a read.
type Answer struct {
	Slot        wire.Slot
	Result      Fingerprint // zero if the application refused the query
	Chain       uint16
	Provisional bool // the label
}

// Roots is a stretch of one replica's roots without gaps. A root stands until the next one, or until Head.
type Roots struct {
	Chain   wire.ChainID
	Replica int
	Head    wire.Slot
	Roots   []wire.SlotRoot
}

// OpenLegs is what one replica said of its chain's open legs.
type OpenLegs struct {
	At        Time
	Chain     wire.ChainID
	Now, Most uint32 // the most is since the replica started
}

// Audit is the count of all value on all chains, made once the network was at rest.
type Audit struct {
	Accounts int
	Flaw     error
	Probes   []Probe
}

// Probe is one of an audit's queries.
type Probe struct {
	Question wire.Question
	Answer
}

// Attempt returns a submission's attempt of one purpose, or nil.
func (r *Record) Attempt(s *Submission, purpose Purpose) *Attempt {
	if s.Attempts[purpose].Count == 0 {
		return nil
	}
	return r.Attempts.At(s.Attempts[purpose].First)
}

// Begin notes a new attempt.
func (r *Record) Begin(s *Submission, purpose Purpose, now Time) *Attempt {
	s.Attempts[purpose] = r.Attempts.Add(Attempt{Sent: now, Saved: Never, Provisional: Never, Ended: Never})
	return r.Attempt(s, purpose)
}

// AttemptsOf iterates over a submission's attempts, in the order of their purposes.
func (r *Record) AttemptsOf(s *Submission) func(yield func(*Attempt) bool) {
	return func(yield func(*Attempt) bool) {
		for purpose := range purposes {
			if a := r.Attempt(s, purpose); a != nil && !yield(a) {
				return
			}
		}
	}
}

// Resolved returns the first of a submission's attempts that got its outcome, or nil.
func (r *Record) Resolved(s *Submission) *Attempt {
	for a := range r.AttemptsOf(s) {
		if a.Fate == Final {
			return a
		}
	}
	return nil
}

// SavedAt returns a place at which a client was told that a submission is saved. An outcome says so too.
func (r *Record) SavedAt(s *Submission) (wire.Place, bool) {
	for a := range r.AttemptsOf(s) {
		if a.Saved != Never {
			return a.Place, true
		}
		if a.Fate == Final {
			return r.Verdict(a).Place, true
		}
	}
	return wire.Place{}, false
}

// AddSaved takes in at most so many of a sheet's saved submissions, evenly spread, with only what it takes to read them back.
func (r *Record) AddSaved(sheet *Record, most int) {
	for row := 0; row < len(sheet.Submissions); row += (len(sheet.Submissions)-1)/most + 1 {
		s := sheet.Submissions[row]
		if place, saved := sheet.SavedAt(&s); saved {
			s.Attempts = [purposes]Span{First: r.Attempts.Add(Attempt{Place: place})}
			s.Stored = NotRead
			r.Submissions = append(r.Submissions, s)
		}
	}
}

// AllRefused reports whether a submission was sent, and refused each time.
func (r *Record) AllRefused(s *Submission) bool {
	first, again := r.Attempt(s, First), r.Attempt(s, Copy)
	return first != nil && first.Fate == Refused && (again == nil || again.Fate == Refused)
}

// Verdict is the first outcome of an attempt that is Final.
func (r *Record) Verdict(a *Attempt) *Outcome { return r.Outcomes.At(a.Outcomes.First) }

// LastSlots has the slot of each chain's last outcome.
type LastSlots map[wire.ChainID]wire.Slot

// Note takes in an outcome.
func (l LastSlots) Note(chain wire.ChainID, slot wire.Slot) { l[chain] = max(l[chain], slot) }
