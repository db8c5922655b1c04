// Package executor is the node that computes one chain from the log. This package only joins its parts:
//
//	follower -> ingest    -> run                  -> recovery
//	slices      sections,    calls and reports,      checkpoints, history,
//	            checked      then roots and results  snapshots
//	proposed                 ahead
//	slices                   calls, reports and outcomes
//
// Handlers record, and EndTurn moves every part as far as it can go. Each part's queue is bounded, and a full one holds
// up the part before it, down to pausing the follower. A small slot runs among the events, and a large one beside
// them. Package standby says when a replica may leave checks and answers to its peers.
//
// An executor has two cursors. The replica follows only final slots, and all that is stored or read comes from it.
// Package ahead runs proposed slots on a fork, from which come only reports and outcomes that name their basis.
//
// So what an executor signs is a function of the final log, or of a basis that the statement names. Pushes, proposals,
// timing, restarts and snapshots decide only when it signs, and which slots with empty slices it hears of. So after
// a crash it at worst signs the same statements again, unless its program was changed. Against that, outcomes wait for
// a note on its disk; reports do not. It trusts the
// sequencers' and the storage nodes' quorums, and a quorum of its own chain's executors for a snapshot or for a
// section's signatures. It trusts no gateway, no proposal and no single peer, and checks its own disk,
// also against the log.
package executor

import (
	"errors"
	"fmt"
	"time"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/ahead"
	"harborline.example/harborline/internal/executor/ingest"
	"harborline.example/harborline/internal/executor/query"
	"harborline.example/harborline/internal/executor/recovery"
	"harborline.example/harborline/internal/executor/replica"
	"harborline.example/harborline/internal/executor/run"
	"harborline.example/harborline/internal/executor/standby"
	"harborline.example/harborline/internal/follower"
	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/resolve"
	"harborline.example/harborline/internal/resolve/versioned"
	"harborline.example/harborline/internal/retrieval"
	"harborline.example/harborline/internal/timing"
	"harborline.example/harborline/internal/wire"
)

// Why an executor stops. Starting the same program again does not help.
var (
	ErrVersion    = replica.ErrVersion
	ErrMigration  = resolve.ErrMigration
	ErrUnfaithful = run.ErrUnfaithful
	ErrOutvoted   = recovery.ErrOutvoted
	ErrOtherLog   = follower.ErrSecondLog
	ErrReplaced   = fmt.Errorf("%w: the chain's owner has replaced this executor", wire.ErrRetired)
)

const (
	// maxQueuedSlots pauses the follower, until half of them have run.
	maxQueuedSlots = 512
	// backlogSlots is how many final slots must wait for proposed ones to get no time.
	backlogSlots = 4
	// maxHeld is how many questions wait until the state is checked. Older ones are dropped, and asked again.
	// So is one about more than maxHeldIDs.
	maxHeld, maxHeldIDs = 64, 4096
)

type executor struct {
	node.Config
	env     *stoppable
	program replica.Program
	clock   *run.Clock
	stretch run.Stretch
	duty    *standby.Duty
	fetcher *retrieval.Fetcher
	inbox   *ingest.Inbox
	outbox  *run.Outbox
	results *run.Results
	room    *run.Room
	courier *recovery.Courier
	acts    *acts

	// These are nil until the disk has been read.
	keeper   *recovery.Keeper
	witness  *run.Witness
	runner   *run.Runner
	guard    *ahead.Guard
	ahead    *ahead.Runner
	follower *follower.Follower
	reporter *run.Reporter
	queries  *query.Service

	held []func() // questions that wait until the state is checked

	// through is the newest slot whose header has been seen. What is in force in later ones is not known.
	through wire.Slot
	changes uint32 // of the registry when it was last looked at
	inRow   bool   // the last slice had batches, and followed another within two slots
	// missesNews says that there is a newer slot to be had: the last one came late, or another node has called since.
	missesNews bool
	// withholding says that results and reports are kept back. It follows the duty at the start of EndTurn.
	withholding bool
}

// stoppable remembers that some part has stopped the node.
type stoppable struct {
	node.Env
	stopped bool
	forRedo bool // and not for a fault, so its state is worth saving
}

func (s *stoppable) Stop(err error) {
	if !s.stopped {
		s.stopped, s.forRedo = true, errors.As(err, new(*wire.RedoError))
		s.Env.Stop(err)
	}
}

// Start builds the executor of the seat cfg.Self. genesis returns the chain's genesis data, and is
// called from a Work whenever the state has to be built from it. The core is not Ready until it has caught up.
//
// Among application and others must be the chain's first version. The executor stops where it needs one that is not.
func Start(
	cfg node.Config, application app.Machine, genesis func() ([]byte, error), others ...app.Machine,
) (node.Core, error) {
	if cfg.Self.Role != wire.RoleExecutor || !cfg.Network.HasChain(cfg.Self.Chain) {
		return nil, fmt.Errorf("the seat %+v is not an executor's", cfg.Self)
	}
	chain, program := cfg.Network.Chain(cfg.Self.Chain), append(replica.Program{application}, others...)
	first := program.Find(chain, chain.AppVersion)
	if first == nil {
		return nil, program.Lacks(chain, chain.AppVersion, "from its genesis")
	}
	rules := versioned.ConfigFor(cfg.Network, cfg.Self.Chain, cfg.Network.Registered(cfg.Self.Chain), first)
	env := &stoppable{Env: cfg.Env}
	cfg.Env = env
	e := &executor{
		Config: cfg, env: env, program: program, clock: run.NewClock(cfg), duty: standby.New(cfg),
		fetcher: retrieval.NewFetcher(cfg), outbox: run.NewOutbox(cfg), room: run.NewRoom(cfg),
		courier: recovery.NewCourier(cfg), acts: newActs(cfg),
	}
	e.inbox = ingest.New(cfg, rules.App, e.fetcher, e.duty)
	e.results = run.NewResults(cfg, e.outbox)
	e.open(replica.Origin{Rules: rules, Entry: chain, Data: genesis})
	return e, nil
}

// open reads the disk, and then starts following the log.
func (e *executor) open(origin replica.Origin) {
	var f folder
	var err error
	e.Work(func() { err = f.open(e.Config, origin, e.program, e.acts.redos) }, func() {
		if f.missing != nil {
			e.courier.Fetch(f.missing, func() { e.open(origin) })
			return
		}
		keeper, loaded, witness, guard := f.keeper, f.loaded, f.witness, f.guard
		e.keeper, e.witness, e.guard = keeper, witness, guard
		if errors.Is(err, wire.ErrLaterEra) {
			e.Log.Warn("this executor waits to be told of the network's era", "error", err)
			return
		} else if err != nil {
			e.Stop(err)
			return
		}
		e.runner = run.NewRunner(e.Config, e.program, e.inbox, e.clock, witness, e)
		e.follower = follower.New(e.Config, follower.Options{
			Topic: e.Self.Chain, After: loaded.Last.Slot, Deliver: e.deliver,
			Remedy: "start all of the chain's executors with empty data folders",
			Show:   func(p *wire.ProvenSlice) { e.ahead.Show(p) }, Drop: func(after wire.Slot) { e.ahead.Drop(after) },
		})
		e.follower.Require(witness.Mark())
		e.reporter = run.NewReporter(e.Config, e.follower)
		e.ahead = ahead.New(e.Config, e.program, e.inbox, e.runner, e.reporter, e.results, guard)
		e.queries = query.New(e.Config, answerable{e.runner, keeper, e}, e.outbox)
		e.install(loaded)
		keeper.Start(e.runner, e.fetcher)
		e.clock.Probe()
		// The offset keeps the executors of one machine from writing at the same moment.
		e.After(time.Duration(e.Rand().Int64N(int64(recovery.ChoresEvery))), func() {
			node.Every(e, recovery.ChoresEvery, e.chores)
			e.chores()
		})
	})
}

// install goes on from a loaded state.
func (e *executor) install(r *replica.Replica) {
	e.runner.Install(r)
	if e.WatchCalls != nil {
		e.WatchCalls(r.Chain)
	}
	e.ahead.Discard()
	e.reporter.Resume(r.Last.Slot, false)
	e.queries.ForgetWatchers()
	if e.follower.Head() < r.Last.Slot {
		e.follower.Skip(r.Last.Slot)
	}
}

func (e *executor) chores() {
	e.runner.WhenFree(func() {
		e.keeper.NeedSnapshot(e.inbox.GivenUp())
		e.keeper.Chores()
		e.room.Review(e.runner.Replica().Chain, e.follower.Time())
	})
	e.guard.Chores()
	if e.runner.Stalled() {
		e.Log.Warn("the disk has not taken the note of what is answered, so outcomes wait")
	}
	if !e.clock.Known() || e.runner.Behind() {
		e.clock.Probe()
	}
}

func (e *executor) running() bool { return e.runner != nil && !e.env.stopped }

// Receive implements node.Core.
func (e *executor) Receive(from wire.NodeID, m wire.Message) {
	if from.Role == wire.RoleExecutor && from.Chain == e.Self.Chain {
		e.courier.Receive(from, m)
	}
	if !e.running() {
		return
	}
	switch m := m.(type) {
	case *wire.ProvenSlice:
		e.follower.Receive(from, m)
	case *wire.Unfollow:
		e.follower.Restarted(from)
	case *wire.ProposedSlice:
		e.follower.ReceiveProposed(from, m)
	case *wire.FoundSlice:
		forFollower, forRead := e.follower.Found(from, &m.ProvenSlice), e.queries.TakeSlice(from, &m.ProvenSlice)
		if !e.keeper.TakeSlice(from, &m.ProvenSlice) && !forFollower && !forRead {
			e.clock.Receive(from, &m.ProvenSlice)
		}
	case *wire.Hurry:
		e.missesNews = e.missesNews || from.Role == wire.RoleSequencer
	case *wire.Shards:
		e.fetcher.Receive(from, m)
	default:
		if from.Role == wire.RoleGateway {
			e.fromGateway(from, m)
		} else if from.Role == wire.RoleExecutor && from.Chain == e.Self.Chain {
			e.fromPeer(from, m)
		}
	}
}

func (e *executor) fromGateway(from wire.NodeID, m wire.Message) {
	switch m := m.(type) {
	case *wire.Push:
		e.inbox.Push(from.Index, m)
		if m.Provisional {
			e.results.AskProvisional(from.Index)
		}
	case *wire.FollowSpans:
		e.results.Follow(from.Index)
	case *wire.TakeOver:
		e.takeOver(from)
	case *wire.AskFitness:
		e.Send(e.fitness(m), from)
	case *wire.AskVersions:
		e.Send(e.program.Versions(m.Request, e.Network.Chain(e.Self.Chain)), from)
	default:
		e.answer(from, m)
	}
}

func (e *executor) answer(gateway wire.NodeID, question wire.Message) {
	if e.checked() {
		e.queries.Receive(gateway, question)
	} else if ask, ok := question.(*wire.AskOutcomes); !ok || len(ask.IDs) <= maxHeldIDs {
		e.hold(func() { e.answer(gateway, question) })
	}
}

// Respond implements node.Respondent.
func (e *executor) Respond(question wire.Message, answer func(wire.Message)) {
	if _, ok := question.(*wire.AskLogState); !ok {
		answer(nil)
		return
	}
	state := &wire.LogState{Era: e.Network.Era(), Clock: wire.TimeOf(e.Now())}
	if e.runner != nil {
		state.Slot, state.Time = e.runner.Ran(), e.runner.Time()
		state.Complete, state.Owed = state.Slot, uint64(e.inbox.Len())
		if next := e.inbox.Next(); next != nil { // the slots before that have nothing for the chain
			state.Complete = next.Slot - 1
		}
	}
	answer(state)
}

func (e *executor) fromPeer(from wire.NodeID, m wire.Message) {
	switch m := m.(type) {
	case *wire.WellFormed:
		e.duty.Hear(from.Index, m)
	case *wire.TakeOver:
		e.takeOver(from)
	case *wire.Snapshot, *wire.SnapshotPart, *wire.SignedRoot: // these ask for nothing
		e.keeper.Receive(from, m)
	default:
		e.whenChecked(func() { e.keeper.Receive(from, m) })
	}
}

// checked reports whether the state is taken to be of the log. Otherwise nothing may be run or told.
func (e *executor) checked() bool { return !e.follower.Doubted() }

// whenChecked runs an event that may tell of the state, once that is known to be of the log.
func (e *executor) whenChecked(event func()) {
	if e.checked() {
		event()
	} else {
		e.hold(event)
	}
}

func (e *executor) hold(event func()) { e.held = append(e.held[max(len(e.held)+1-maxHeld, 0):], event) }

func (e *executor) takeOver(from wire.NodeID) {
	e.duty.TakeOver(from.Role.String())
	e.missesNews = true
}

func (e *executor) deliver(p *wire.ProvenSlice) {
	e.witness.Delivered(e.follower.Mark())
	e.noteRegistry(&p.Header)
	e.inRow = len(p.Slice.Batches) > 0 && p.Slice.Prev+2 >= p.Header.Slot
	e.clock.Delivered(p.Header.Time)
	e.missesNews = e.clock.Late(p.Header.Time)
	e.inbox.Add(p, e.clock.Local(p.Header.Time))
	e.stretch.Delivered(p, e.Network.Params)
	e.reporter.Delivered(p, e.stretch.Get())
	e.ahead.Delivered(p)
	e.duty.Delivered(p.Slice.Reports, e.stretch.Get())
	if e.clock.Stale(p.Header.Time) {
		e.keeper.SeekSnapshot()
	}
}

// noteRegistry follows a verified header, whose registry the network has learnt.
func (e *executor) noteRegistry(header *wire.BlockHeader) {
	e.through = max(e.through, header.Slot)
	if header.Registry.Changes <= e.changes {
		return
	}
	e.changes = header.Registry.Changes
	if e.Network.Member(e.Self).Key != e.Key.Public() {
		e.Stop(ErrReplaced)
		return
	}
	chain := e.Network.Chain(e.Self.Chain)
	for _, u := range chain.Upgrades {
		if u.Slot > e.runner.Ran() && e.program.Find(chain, u.Version) == nil {
			e.Log.Warn("this program lacks a coming version, and will stop there", "version", u.Version, "slot", u.Slot)
		}
	}
}

// SlotRan implements run.Observer. The report does not wait for the root.
func (e *executor) SlotRan(s *run.Slot) {
	if err := e.ahead.Confirm(s.Output); err != nil {
		e.Stop(err)
		return
	}
	if s.Report != nil && !e.withholding {
		fresh := s.Fresh && s.Slot >= e.witness.Slot()
		e.reporter.Send(s.Report, fresh)
		if fresh {
			e.duty.Reported(s.Slot)
		}
	}
	s.Watchers = e.queries.TakeWatchers(s.Output)
	if s.Fresh && !e.withholding {
		e.queries.Copies(s.Copies)
	}
}

// SlotFinal implements run.Observer.
func (e *executor) SlotFinal(s *run.Slot) {
	e.keeper.Keep(s.Changes, s.NewIDs, s.Record)
	if e.withholding {
		e.results.Withhold(s)
	} else {
		e.results.Send(s)
	}
}

// EndTurn implements node.Core. A quiet chain's slot takes three turns in one wakeup: its sections are checked after
// the first, it runs and reports in the second, and its root and results follow in the third.
func (e *executor) EndTurn() time.Time {
	if err := e.acts.review(); err != nil {
		e.Stop(err)
	}
	if !e.running() {
		return time.Time{}
	}
	now := e.Now()
	if !e.checked() {
		e.steerFollower(now)
		return time.Time{}
	}
	held := e.held
	e.held = nil
	for _, event := range held {
		event()
	}
	e.duty.Review(now)
	e.followDuty()
	if e.mayRunAhead() {
		e.ahead.Prepare()
	}
	fetchAt := e.inbox.EndTurn(now, e.checkMode())
	more, err := e.runSlots(now)
	if err != nil {
		e.Stop(err)
		return time.Time{}
	}
	if e.inbox.CanWiden() {
		more = now
	}
	aheadAt := e.runAhead()
	e.runner.Finalize(e.keeper.Holds())
	e.resendReports(now)
	answerAt := e.queries.EndTurn(now)
	if !e.queries.AnswersSoon() {
		e.outbox.EndTurn()
	}
	e.keeper.EndTurn(now)
	e.steerFollower(now)
	return timing.Earliest(more, aheadAt, fetchAt, answerAt, e.resendAt(), e.duty.EndTurn(now, e.inbox.Unvouched()))
}

// followDuty catches up on what was kept back, when a standby takes over.
func (e *executor) followDuty() {
	if e.withholding && !e.duty.Resting() {
		e.results.Release()
		e.reporter.Resume(e.runner.Ran(), true)
	}
	e.withholding = e.duty.Resting()
}

func (e *executor) runSlots(now time.Time) (deadline time.Time, err error) {
	if e.runner.Busy() || e.queries.HoldsState() {
		return time.Time{}, nil
	}
	if snapshot := e.keeper.Snapshot(); snapshot != nil {
		e.install(snapshot)
	}
	if e.keeper.Holds() {
		return time.Time{}, nil
	}
	return e.runner.Run(now)
}

// wantsProposals reports whether this replica should be shown proposed slices.
func (e *executor) wantsProposals() bool {
	if e.RunAhead == node.NeverAhead || e.withholding || e.runner.Behind() || e.runner.OwesWitness() {
		return false
	}
	return e.RunAhead == node.AlwaysAhead || e.follower.Wide()
}

func (e *executor) mayRunAhead() bool { return e.wantsProposals() && e.inbox.Len() < backlogSlots }

// runAhead comes after the final slots have had their turn.
func (e *executor) runAhead() (deadline time.Time) {
	if e.runner.Busy() {
		return time.Time{}
	}
	e.ahead.Settle()
	if !e.mayRunAhead() {
		return time.Time{}
	}
	return e.ahead.Run()
}

// unhurried reports whether this is a standby at rest, and no question waits for a slot that has not run.
func (e *executor) unhurried() bool { return e.withholding && e.queries.Awaited(e.runner.Ran()) == 0 }

func (e *executor) checkMode() ingest.Mode {
	switch {
	case e.unhurried():
		return ingest.Vouched
	case e.withholding || e.runner.Behind() || e.duty.PeersVouch():
		return ingest.Ordered
	case e.stretch.Get() > e.Network.Params.SlotInterval()/4:
		return ingest.Thrifty
	default:
		return ingest.Eager
	}
}

// resendAt is zero while a slot runs, since that decides which reports are unconfirmed.
func (e *executor) resendAt() time.Time {
	if e.runner.Busy() {
		return time.Time{}
	}
	return e.reporter.Due()
}

func (e *executor) resendReports(now time.Time) {
	switch {
	case !timing.Due(e.resendAt(), now):
	case e.withholding:
		e.reporter.Resend(nil)
	case e.runner.OwesWitness() || (e.inbox.Len() > 0 && e.runner.Behind()):
		e.reporter.Postpone()
	default:
		e.reporter.Resend(e.runner.Replica().Chain.Unconfirmed())
	}
}

// nextStep is the slot of the next timer or upgrade, or 0. Waiting for a slot keeps the network at full pace, so an
// upgrade counts only once it is as near as a timer can be.
func (e *executor) nextStep() wire.Slot {
	return e.runner.Replica().Chain.NextStepUpTo(e.Network, e.follower.Head()+e.Network.Params.Deadline)
}

// steerFollower asks for the slots that a timer or a question needs, and says whether one is due.
func (e *executor) steerFollower(now time.Time) {
	f, queued := e.follower, e.inbox.Len()
	if queued >= maxQueuedSlots {
		f.Pause(true)
	} else if queued <= maxQueuedSlots/2 {
		f.Pause(false)
	}
	f.SetAhead(e.wantsProposals())
	f.SetLazy(e.unhurried() && !e.inbox.Unheard(now))
	if e.runner.Busy() {
		return // its timers are not known until the slot has run
	}
	// Only a newer slot can show that there is nothing more to run.
	if queued == 0 && (e.runner.Behind() || (e.runner.Replaying() && !e.runner.Idle())) {
		f.Wake(f.Head() + 1)
	}
	timer, asked := e.nextStep(), e.queries.Awaited(f.Head())
	// Asking costs a message. While slices come in a row, the next will pass the timer anyway, or else the follower
	// probes after a short silence. A standby at rest can wait for either.
	if !e.inRow && !e.withholding && timer > f.Head() && (asked == 0 || timer < asked) {
		f.Wake(timer)
	} else {
		f.Wake(asked)
	}
	f.Expect(timer != 0 || asked != 0 || e.missesNews || e.inbox.AwaitsOrder(now))
}

// answers reports whether new calls get their outcomes from this executor. A doubt of the follower's ends once slots come.
func (e *executor) answers() bool {
	return !e.runner.Behind() && !e.runner.Stalled()
}

// fitness asks less than Ready, since new calls need no checkpoints or history.
func (e *executor) fitness(ask *wire.AskFitness) *wire.Fitness {
	answer := &wire.Fitness{Request: ask.Request}
	if e.answers() { // or else the migration may be an old one that it replays
		answer.Migration = e.runner.Migration()
		answer.Fit = !answer.Migration.Active()
	}
	return answer
}

// Ready implements node.Core.
func (e *executor) Ready() bool {
	return e.running() && e.answers() && e.keeper.Whole() && !e.runner.Migration().Active()
}

// Close implements node.Core.
func (e *executor) Close() (err error) {
	if e.keeper != nil {
		err = e.keeper.Close(e.running() || (e.runner != nil && e.env.forRedo))
	}
	if e.witness != nil {
		err = errors.Join(err, e.witness.Close())
	}
	if e.guard != nil {
		err = errors.Join(err, e.guard.Close())
	}
	return err
}
