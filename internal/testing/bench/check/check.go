// Package check holds the record of a run to the network's promises. It has no clock or socket, and trusts
// nothing of the nodes' code but the applications, which it runs one call at a time on plain maps.
//
// Each check has a name and counts the cases that it examined, so that one which saw nothing shows as such.
package check

import (
	"fmt"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/bench/record"
	"harborline.example/harborline/internal/testing/bench/traffic"
)

// Check is one thing that must hold.
type Check int

// The checks.
const (
	SavedData       Check = iota // what was called saved comes back from storage, byte for byte
	StagesInTurn                 // saved, provisional and final come in that order, and agree on the place
	RefusedNoEffect              // what was refused has no outcome
	ExpectedOutcome              // a valid call never fails, and a bundle with a failing leg never commits
	AllOrNone                    // all chains agree on whether a bundle committed
	AtMostOnce                   // copies get the first one's outcome
	OneSlot                      // a bundle commits in the same slot on all its chains
	NoHang                       // what is saved resolves, within K slots or K+R for a transaction
	SerialReplay                 // running the committed calls in order gives the same results
	FinalReads                   // a final read equals that replay at its slot
	FreshReads                   // and is not older than any outcome told before it began
	ReadLabels                   // a read has the label asked for, and one slot on all its chains
	ValueConserved               // the chains together hold the value that they began with
	SameRoots                    // replicas have the same root for every slot
	checks
)

var names = [checks]string{
	"saved_data", "stages_in_turn", "refused_no_effect", "expected_outcome", "all_or_none", "at_most_once",
	"one_slot", "no_hang", "serial_replay", "final_reads", "fresh_reads", "read_labels", "value_conserved",
	"same_roots",
}

func (c Check) String() string { return names[c] }

// MarshalText writes the name.
func (c Check) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// maxExamples is how many violations of one check a report describes. It counts them all.
const maxExamples = 10

// Violation is one case that broke a check.
type Violation struct {
	Check  Check  `json:"check"`
	Detail string `json:"detail"`
}

// Report is what the checks found.
type Report struct {
	Checked, Broken [checks]int
	Violations      []Violation
}

// Source makes a run's submissions and reads again from their numbers, and the chains as they began.
type Source interface {
	Plan(number uint64) *traffic.Plan
	Read(number uint64) traffic.Read
	NewModel(chain wire.ChainID) (*traffic.Model, error)
}

// Merge adds what other checks have found.
func (r *Report) Merge(other *Report) {
	examples := r.Broken
	for _, v := range other.Violations {
		if examples[v.Check]++; examples[v.Check] <= maxExamples {
			r.Violations = append(r.Violations, v)
		}
	}
	for check := range checks {
		r.Checked[check] += other.Checked[check]
		r.Broken[check] += other.Broken[check]
	}
}

// job is one goroutine's share of the work.
type job struct {
	*record.Record
	Report
}

// breaks counts a case, and reports whether it is one that the caller must pass to fail.
func (r *Report) breaks(check Check, holds bool) bool {
	r.Checked[check]++
	return !holds
}

// Require counts a case, and describes it if it does not hold.
func (r *Report) Require(check Check, holds bool, format string, args ...any) {
	if r.Checked[check]++; !holds {
		r.fail(check, format, args...)
	}
}

func (r *Report) fail(check Check, format string, args ...any) {
	if r.Broken[check]++; r.Broken[check] <= maxExamples {
		r.Violations = append(r.Violations, Violation{Check: check, Detail: fmt.Sprintf(format, args...)})
	}
}

func (c *job) blame(check Check, s *record.Submission, format string, args ...any) {
	c.fail(check, "submission %d (%s) %s", s.Number, s.ID, fmt.Sprintf(format, args...))
}

func (c *job) chain(id uint16) string {
	if !c.Network.HasChain(wire.ChainID(id)) {
		return fmt.Sprintf("chain %d", id)
	}
	return c.Network.Chain(wire.ChainID(id)).Name
}

func (c *job) audit() {
	if c.Audit == nil {
		return
	}
	c.Checked[ValueConserved] += c.Audit.Accounts
	if c.Audit.Flaw != nil {
		c.fail(ValueConserved, "%v", c.Audit.Flaw)
	}
}
