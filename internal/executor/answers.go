package executor

import (
	"cmp"

	"harborline.example/harborline/internal/executor/history"
	"harborline.example/harborline/internal/executor/query"
	"harborline.example/harborline/internal/executor/replica"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/executor/resolve/versioned"
	"harborline.example/harborline/internal/executor/run"
	"harborline.example/harborline/internal/protocol/wire"
)

// answerable shows a replicator's parts as a query.Replica.
type answerable struct {
	*run.Runner
	of *replicator
}

func (a answerable) CatchingUp() bool        { return a.of.inbox.Len() > 0 && a.Behind() }
func (a answerable) Readable() bool          { return a.Ran() <= a.of.through }
func (a answerable) Chain() *versioned.Chain { return a.Replica().Chain }
func (a answerable) Unresolved() bool        { return a.Summary().Unresolved }
func (a answerable) Doubt()                  { a.of.follower.Doubt() }
func (a answerable) Backfilling() bool       { return a.of.checkpointer.Backfilling() }

func (a answerable) rulesAt(slot wire.Slot) resolve.Config {
	rules, _ := a.of.program.Require(a.of.Network, a.of.Self.Chain, slot) // without an application, reads are refused
	return rules
}

func (a answerable) FinalState(slot wire.Slot) query.State {
	view, _ := a.ViewAt(slot)
	rules := a.rulesAt(slot)
	return query.State{
		Rules: rules, Store: replica.Reader(view), Size: view, Limit: cmp.Or(rules.StateLimit, a.Summary().DefaultStateLimit),
	}
}

func (a answerable) Keeps(slot wire.Slot) bool {
	_, kept := a.ViewAt(slot)
	_, known := a.MarkAt(min(slot, a.Final()))
	return kept && known
}

func (a answerable) ProvisionalState() query.State {
	if !a.Unresolved() {
		return a.FinalState(a.Ran())
	}
	state := a.Chain().Provisional(replica.Reader(a.Replica().State))
	return query.State{Rules: a.rulesAt(a.Ran()), Store: state}
}

func (a answerable) History(source history.Source) func(func(*history.View) error) error {
	unsaved := a.of.checkpointer.Unsaved()
	return func(use func(*history.View) error) error { return a.of.checkpointer.ReadHistory(unsaved, source, use) }
}

func (a answerable) Recall(into *history.Recalled, done func(error)) {
	a.of.checkpointer.RecallHistory(into, done)
}

func (a answerable) Progress() wire.Roots {
	most, outcomes := a.Totals()
	return wire.Roots{
		Since: a.of.checkpointer.HistorySince(), Head: a.Final(), OpenLegs: uint32(a.Chain().Stats().OpenLegs),
		MostOpenLegs: uint32(most), Outcomes: outcomes, State: a.Chain().StateUsage(),
	}
}
