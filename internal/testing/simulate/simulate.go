// Package simulate runs the production cores of all four roles together from one seed, and holds them to the
// network's promises.
//
// The seed draws a network, its liars, its traffic and its faults. A storm of faults is followed by a calm, in which
// only the liars go on, and in which every node must recover and every submission end. A witness checks each message
// of an honest node as it is sent; what clients were told goes to the benchmark's checker at the end.
//
// A run stays within the fault model: any number of nodes may be down or cut off, but liars and lost disks together
// never pass what their committee bears. Some seeds go further, with disasters from which the admins must be able to
// recover (disasters.go). So every violation is a bug. Nothing here may depend on map order, since a
// seed has to replay.
package simulate

import (
	"errors"
	"fmt"
	"io"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"time"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// The checks that only a simulation can make. The others are those of package check.
const (
	noConflictingVotes = "no_conflicting_votes" // by one honest key
	durableBeforeSent  = "durable_before_sent"  // a vote or a receipt
	votesOnProofs      = "votes_on_proofs"      // an honest vote follows a quorum's receipts for all that its block and the ancestors order
	oneLog             = "one_log"              // each slot has one block, and each batch one slot
	logRules           = "log_rules"            // slots link up, are not post-dated, and admit no late report or flood
	sameWord           = "same_word"            // honest replicas sign the same roots, outcomes and reports
	sameAsTwin         = "same_as_twin"         // and the same as an executor that never runs ahead
	sendersOrder       = "senders_order"        // a sender's calls that depend on each other commit in the order of the log
	orderOfSending     = "order_of_sending"     // a call is overtaken just if a later one of its sender was ordered first
	keysAuthority      = "keys_authority"       // a key acts for an account just while the chain lists it
	accountReturns     = "account_returns"      // to its recovery key, whatever a thief does
	scheduledOnce      = "scheduled_once"       // a scheduled call commits at most once, not early, and not after it was replaced
	errandOnce         = "errand_once"          // an errand commits once or lapses once
	errandWhole        = "errand_whole"         // a party acts just in its errand's own bundle, on all its chains
	onlyFinal          = "only_final"           // what an executor tells or stores, but for reports and provisional answers
	dropsAbortNothing  = "drops_abort_nothing"  // dropped blocks alone make no report miss the log
	onlyAHint          = "only_a_hint"          // nor does an executor take itself to be behind for them
	savedWhenFinal     = "saved_when_final"     // a client hears "saved" only of a final slot
	trueAnswers        = "true_answers"         // a client believes honest answers, and only true ones
	malformedSkipped   = "malformed_skipped"    // a miscoded or badly signed entry has no outcome
	noNeedlessStop     = "no_needless_stop"     // an honest node stops only for its disk, and never panics
	progressReturns    = "progress_returns"     // once the faults have ended
	eraKeeps           = "era_keeps"            // all that was final, if enough honest sequencers are left or its record says so
	lostStaysLost      = "lost_stays_lost"      // no client verifies a slot or an outcome that a recovery has given up
	exactIndex         = "exact_index"          // a follower with a cursor ends with just the chain's outcomes
	switchesWhenReady  = "switches_when_ready"  // the rules, once all nodes know them, or a quorum has for the upgrade's patience
	knownRules         = "known_rules"          // an executor runs no slot under any others
	sameTrace          = "same_trace"           // from the same seed
	runEnds            = "run_ends"             // within a sweep's limit of real time
)

// patience is how long each step of the calm may take.
const patience = 20 * time.Second

// A range of seeds has intrigues: a thief, scheduled calls that schedule and unschedule each other, or both.
const firstIntrigue, lastIntrigue = 400_000_000, 499_999_999

func hasIntrigues(seed uint64) bool { return seed >= firstIntrigue && seed <= lastIntrigue }

// Violation is a broken check.
type Violation struct{ Check, Detail string }

// Result is what came of one seed.
type Result struct {
	Seed       uint64
	Setup      string // the network and its liars
	Violations []Violation
	// Seen counts the faults that did harm, the lies told, the rare paths taken and the cases checked.
	Seen map[string]int
	// Trace digests every message and its time.
	Trace uint64
}

// Replay is the command that runs the seed again.
func (r *Result) Replay() string { return fmt.Sprintf("go run ./cmd/harborline-sim run %d", r.Seed) }

func (r *Result) String() string {
	text := fmt.Sprintf("seed %d: %s\n", r.Seed, r.Setup)
	for _, v := range r.Violations {
		text += fmt.Sprintf("  broke %s: %s\n", v.Check, v.Detail)
	}
	if len(r.Violations) > 0 {
		text += fmt.Sprintf("  replay: %s\n", r.Replay())
	}
	return text
}

// run is one seed's world.
type run struct {
	*sim.World
	result        *Result
	givenUp       *atomic.Bool // by the sweep, from another goroutine
	machines      []*machine
	byNode        map[*sim.Node]*machine
	calmAt        time.Duration
	weather       weather
	witness       *witness
	log           *finalLog
	drops         *drops
	finalOnly     []bool                     // what each start of an executor draws from
	absences      bool                       // executors are kept from the log for long
	onDisk        bool                       // executors may have too little memory for their states
	clocksSetBack bool                       // so slots may be dated long ago
	clocksBehind  time.Duration              // the last time in the calm that a sequencer doubted a step forward
	invented      int                        // submissions, for forged proposals
	registry      *wire.Network              // as the log has amended it
	successors    map[sig.PublicKey]*sig.Key // the keys that may be given a seat
	shared        []wire.Member              // the shared executors
	processes     map[sig.PublicKey]*process // of those
	everSuspended map[wire.ChainID]bool
	traffic       *source
	carried       map[wire.ID]*wire.Submission // that place or carry errands; nil in a run without any
	lastToken     uint32                       // of an errand
	reads         []*read                      // that a client believed
	client        *believer
	logReader     *logReader
	rollout       *rollout // nil unless the run has one
	packs         *packing // nil in a run whose packs have the usual length

	honestChains []wire.ChainID
	gateways     []*machine // the honest ones
	crook        *crook     // nil unless a gateway lies
	swindler     *swindler  // likewise
	forged       wire.ChainID

	// These are set only in a run with disasters.
	disaster     *disaster // the one that is under way
	hoarder      *hoarder
	indexer      *indexer
	registryFile []byte                 // that the operators have given to clients
	lastLoss     wire.Slot              // that made a chain take batches as empty
	twinsBefore  map[wire.ChainID]*twin // as they were until that slot
	stranded     []wire.ChainID         // that have lost batches which they ran, and every state with their effects
}

// Run simulates one seed. log, unless it is nil, takes the faults and the nodes' logs.
func Run(seed uint64, log io.Writer) *Result { return runUnless(new(atomic.Bool), seed, log) }

func runUnless(givenUp *atomic.Bool, seed uint64, log io.Writer) *Result {
	r := newRun(seed, log)
	r.givenUp = givenUp
	if err := contain(r.play); err != nil {
		r.fail(noNeedlessStop, "%v", err)
	}
	r.result.Trace = r.Trace()
	return r.result
}

var errStuck = errors.New("a call did not return")

// contain runs f on a goroutine of its own, and returns its panic. A call of the application that stands for an endless
// loop ends that goroutine, which gives errStuck.
func contain(f func()) error {
	ended := make(chan error)
	go func() {
		err := errStuck
		defer func() {
			if cause := recover(); cause != nil {
				err = fmt.Errorf("panic: %v\n%s", cause, debug.Stack())
			}
			ended <- err
		}()
		f()
		err = nil
	}()
	return <-ended
}

func (r *run) play() {
	r.castLiars()
	r.addNodes()
	r.scheduleUpgrade()
	r.scheduleTraffic()
	r.scheduleRobbery()
	r.scheduleErrands()
	r.scheduleFaults()
	r.supervise()
	r.auditCheckpoints()
	if hasDisasters(r.result.Seed) {
		r.hoarder, r.indexer = newHoarder(r), newIndexer(r)
		r.spreadEras()
		r.sufferDisasters()
	}
	r.runTo(r.calmAt)
	r.note("calm")
	if len(r.stranded) > 0 {
		r.tally()
		return
	}
	if r.recovers() && (r.packs == nil || r.packs.catchUp()) {
		r.inspect()
	}
	if r.indexer != nil {
		r.indexer.check()
	}
	if r.packs != nil && !r.broken() {
		r.packs.bearMargin()
	}
	r.tally()
}

func (r *run) recovers() bool {
	if r.rollout != nil && (!r.await(r.unreadyNode) || !r.await(r.unswitched)) { // a switch waits for nodes that work, and then stops some
		return false
	}
	return r.await(r.unreadyNode) && r.await(r.lostAccount) && r.callsEnd() && r.await(r.probe()) &&
		r.await(r.silentAlarm) && r.await(r.endlessErrand)
}

// await runs until lacking, which says what has yet to happen, says nothing.
func (r *run) await(lacking func() string) bool {
	start := r.Elapsed()
	return r.awaitSince(&start, lacking)
}

func (r *run) awaitSince(start *time.Duration, lacking func() string) bool {
	return r.lacksNothing(r.lacksInTheEnd(start, lacking))
}

func (r *run) lacksNothing(what string) bool {
	if what != "" {
		r.fail(progressReturns, "%s, %v after the last fault, at slot %d", what, r.Elapsed()-r.calmAt, r.witness.head)
	}
	return !r.broken()
}

// lacksInTheEnd runs until lacking says nothing, or a check fails. If the patience ends first, it returns what is still lacking.
func (r *run) lacksInTheEnd(start *time.Duration, lacking func() string) string {
	for ; !r.broken(); r.RunUntil(5*time.Millisecond, r.broken) {
		if what := lacking(); what == "" || r.Elapsed() > max(*start, r.clocksBehind)+patience {
			return what
		}
	}
	return ""
}

func (r *run) broken() bool {
	return len(r.result.Violations) > 0 || (r.givenUp != nil && r.givenUp.Load())
}
func (r *run) calm() bool { return r.Elapsed() >= r.calmAt }

func (r *run) fail(check, format string, args ...any) {
	detail := fmt.Sprintf("at %v, ", r.Elapsed()) + fmt.Sprintf(format, args...)
	r.note("broke %s %s", check, detail)
	if !slices.ContainsFunc(r.result.Violations, func(v Violation) bool { return v.Check == check }) {
		r.result.Violations = append(r.result.Violations, Violation{check, detail})
	}
}

// holds counts a case of a check, and fails it unless ok.
func (r *run) holds(check string, ok bool, format string, args ...any) {
	if r.saw("checked/" + check); !ok {
		r.fail(check, format, args...)
	}
}

func (r *run) saw(what string) { r.result.Seen[what]++ }

func (r *run) note(format string, args ...any) {
	if r.Log != nil {
		fmt.Fprintf(r.Log, "time=%v slot=%d %s\n", r.Elapsed(), r.witness.head, fmt.Sprintf(format, args...))
	}
}

func pick[T any](r *run, list ...T) T { return list[r.Rand.IntN(len(list))] }

func shuffled[T any](r *run, list []T) []T {
	list = slices.Clone(list)
	r.Rand.Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
	return list
}

// some draws from one to all of a list.
func some[T any](r *run, list []T) []T { return shuffled(r, list)[:1+r.Rand.IntN(len(list))] }
