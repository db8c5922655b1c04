package simulate

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/bench/check"
	"harborline.example/harborline/internal/testing/bench/record"
)

// inspection is what the network says, once it is at rest, of all that happened.
type inspection struct {
	*run
	audit    *gateway.ReadReply
	roots    []record.Roots
	outcomes map[*submission][]gateway.ChainOutcome
	batches  map[wire.Place]*gateway.FetchReply
	open     []*string // the questions, each cleared by its answer
}

// inspect asks the questions, again if a stray certificate was ordered meanwhile, and checks the record.
func (r *run) inspect() {
	for {
		in := &inspection{
			run: r, outcomes: map[*submission][]gateway.ChainOutcome{}, batches: map[wire.Place]*gateway.FetchReply{},
		}
		for _, ask := range []func(){in.askState, in.askRoots, in.askOutcomes, in.askBatches, in.askState} {
			if ask(); !r.await(in.unanswered) {
				return
			}
		}
		migrating := func(s wire.SignedReading) bool { return in.refusedForMigration(&s.Statement) }
		if in.reachedAll(r.witness.lastBatch) && !slices.ContainsFunc(in.audit.Readings, migrating) {
			in.check()
			return
		}
	}
}

func (in *inspection) reachedAll(slot wire.Slot) bool {
	return !slices.ContainsFunc(in.roots, func(r record.Roots) bool { return r.Head < slot })
}

// insist asks a question again and again, until answered is called. That reports whether it was the first call.
func (in *inspection) insist(what string, ask func(answered func() bool)) {
	in.open = append(in.open, &what)
	var again func()
	again = func() {
		if what != "" {
			in.After(250*ms, again)
			ask(func() (first bool) {
				first, what = what != "", ""
				return first
			})
		}
	}
	again()
}

func (in *inspection) unanswered() string {
	if in.open = slices.DeleteFunc(in.open, func(what *string) bool { return *what == "" }); len(in.open) > 0 {
		return "there is no answer about " + *in.open[0]
	}
	return ""
}

func (in *inspection) askState() {
	in.insist("the final state", func(answered func() bool) {
		in.read(gateway.ReadRequest{}, in.honestChains, func(reply *gateway.ReadReply) {
			if answered() {
				in.audit = reply
			}
		})
	})
}

// askRoots also waits for every honest replica to catch up, so that no lookup is answered by two that lag.
func (in *inspection) askRoots() {
	slot := in.audit.Slot
	for _, m := range in.honest(wire.RoleExecutor) {
		in.insist(fmt.Sprintf("the roots of %s up to slot %d", m, slot), func(answered func() bool) {
			in.onGateway(func(_ *machine, g *gateway.Gateway) {
				g.Roots("", m.ID.Chain, 0, wire.MaxRoots, func(all []*wire.Roots, no *refusal.Error) {
					if no != nil {
						return
					}
					if roots := all[m.ID.Index]; roots != nil && roots.Head >= slot && answered() {
						in.roots = append(in.roots, record.Roots{
							Chain: m.ID.Chain, Replica: int(m.ID.Index), Head: roots.Head, Roots: roots.Roots,
						})
					}
				})
			})
		})
	}
}

// askOutcomes asks every honest chain about every id.
func (in *inspection) askOutcomes() {
	for _, s := range in.traffic.submissions {
		for _, chain := range in.honestLegs(s) {
			in.insist(fmt.Sprintf("submission %d on chain %d", s.plan.Number, chain), func(answered func() bool) {
				in.lookUp(s, chain, func(reply *gateway.LookupReply, no *refusal.Error) {
					if no != nil && no.Code == refusal.NotFound {
						answered()
					} else if no == nil && reply.Outcome != nil && answered() {
						in.outcomes[s] = append(in.outcomes[s], *reply.Outcome)
					}
				})
			})
		}
	}
}

func (in *inspection) askBatches() {
	asked := map[wire.Place]bool{}
	for _, s := range in.traffic.submissions {
		for _, c := range s.calls {
			if c.Saved == record.Never || asked[c.Place] || in.log.isGivenUp(c.Place) {
				continue
			}
			asked[c.Place] = true
			in.insist(fmt.Sprintf("the saved batch at %v", c.Place), func(answered func() bool) {
				in.onGateway(func(_ *machine, g *gateway.Gateway) {
					g.Fetch("", c.Place, nil, func(reply *gateway.FetchReply, no *refusal.Error) {
						if (no == nil || !no.Retryable()) && answered() {
							in.batches[c.Place] = reply
						}
					})
				})
			})
		}
	}
}

// check writes the run down as the benchmark would have, and has it checked.
func (in *inspection) check() {
	rec := &record.Record{Network: in.Network, Roots: in.roots, Audit: in.conserved()}
	for _, s := range in.traffic.submissions {
		if in.judge(s); in.broken() {
			return
		}
		rec.Submissions = append(rec.Submissions, in.row(rec, s))
	}
	for i, read := range in.reads {
		row := record.Read{Number: uint64(i), Provisional: read.mode == gateway.ReadProvisional}
		if read.mode == gateway.ReadFinal { // the other modes owe no freshness
			row.Sent = read.sent
		}
		var answers []record.Answer
		for _, signed := range read.reply.Readings {
			reading := signed.Statement
			if in.refusedForMigration(&reading) {
				continue
			}
			answers = append(answers, record.Answer{
				Chain: uint16(reading.Chain), Slot: reading.Slot, Provisional: reading.Provisional,
				Result: record.FingerprintOf(reading.Result),
			})
		}
		row.Answers = rec.Answers.Add(answers...)
		rec.Reads = append(rec.Reads, row)
	}
	report := check.Run(rec, in.traffic)
	for c, count := range report.Checked {
		in.result.Seen["checked/"+check.Check(c).String()] += count
	}
	for _, v := range report.Violations {
		in.fail(v.Check.String(), "%s", v.Detail)
	}
}

// refusedForMigration reports whether a reading rightly has no result, since its chain was migrating in its slot.
func (in *inspection) refusedForMigration(reading *wire.Reading) bool {
	return reading.Reason.Name == app.ErrMigrating.Code && in.log.twin(reading.Chain).migrating[reading.Slot]
}

// conserved adds up all purses. A chain that lies can pay what it does not have, so then there is no audit.
func (in *inspection) conserved() *record.Audit {
	if in.forged != 0 {
		return nil
	}
	audit, sum := &record.Audit{Accounts: purses * len(in.honestChains)}, 0
	for _, reading := range in.audit.Readings {
		var s state
		if audit.Flaw = json.Unmarshal(reading.Statement.Result, &s); audit.Flaw != nil {
			return audit
		}
		for _, purse := range s.Counters[:purses] {
			sum += int(purse)
		}
		if in.drops.uncontended { // every payment came from brim
			sum -= int(app.MaxCounter - firstSum - s.Counters[brim])
		}
	}
	if sum != audit.Accounts*firstSum {
		audit.Flaw = fmt.Errorf("the purses hold %d, and not %d", sum, audit.Accounts*firstSum)
	}
	return audit
}

// judge makes the checks of a submission that also hold if a gateway has mangled it.
func (in *inspection) judge(s *submission) {
	outcomes := in.outcomes[s]
	for _, o := range outcomes {
		chain := o.Attestation.Statement.Chain
		in.holds(trueAnswers, !slices.Contains(s.absent, chain),
			"submission %d has an outcome on chain %d, which signed its absence", s.plan.Number, chain)
	}
	for _, believed := range s.beliefs {
		in.holds(trueAnswers, believed == slices.ContainsFunc(outcomes, committed),
			"a client believes that submission %d committed: %t, but its honest chains say otherwise",
			s.plan.Number, believed)
	}
	for _, chain := range s.Header.Chains() {
		if len(s.calls) == 0 && !slices.Contains(s.sound, chain) {
			in.holds(malformedSkipped,
				!slices.ContainsFunc(outcomes, func(o gateway.ChainOutcome) bool {
					return o.Attestation.Statement.Chain == chain
				}),
				"submission %d has an outcome on chain %d, which got no well-formed entry of it", s.plan.Number, chain)
		}
	}
	if len(outcomes) == 0 {
		return
	}
	in.saw("outcome/" + outcomes[0].Outcome.Reason.Cause.String())
	if committed(outcomes[0]) && s.Header.Decider != 0 {
		in.saw("outcome/committed by a deciding leg")
	}
	if committed(outcomes[0]) && len(s.Header.Amounts) > 0 {
		in.saw("outcome/committed with an open amount")
		in.noteValue(s, outcomes[0].Outcome.Place)
	}
}

// noteValue gives the serial run the value that the log has for a committed bundle. Every honest chain must have moved
// just that much, whoever set it.
func (in *inspection) noteValue(s *submission, place wire.Place) {
	amount := s.Header.Amounts[0]
	s.plan.Values = in.log.values[ballot{s.id, place, amount.Setter}]
	sound := len(s.plan.Values) == 1 && amount.Min <= s.plan.Values[0] && s.plan.Values[0] <= amount.Max
	if in.holds(logRules, sound, "submission %d committed with %v for %+v", s.plan.Number, s.plan.Values, amount); !sound {
		s.plan.Values = nil
	}
}

func (in *inspection) row(rec *record.Record, s *submission) record.Submission {
	row := rec.Planned(s.plan, 0)
	row.ID, row.Chains = s.id, record.Chains{}
	for i, chain := range in.honestLegs(s) {
		row.Chains[i] = uint16(chain)
	}
	add := func(purpose record.Purpose, a record.Attempt, outcomes []gateway.ChainOutcome) {
		a.Outcomes = rec.Outcomes.Add(outcomeRows(rec, outcomes)...)
		if row.Attempts[purpose] = rec.Attempts.Add(a); len(outcomes) == 0 ||
			rec.Resolved(&row) != rec.Attempt(&row, purpose) {
			return
		}
		if o := outcomes[0].Outcome; in.mayFail(o) || theftMayFail(s, o) {
			row.Culprit, row.Failure = uint16(o.Culprit), rec.Code(o.Reason.Name)
		}
	}
	// The legs of a mangled submission may have several places, which the benchmark's checker takes for a violation.
	split := s.mangled || in.splitByLoss(s)
	for i := 0; i < len(s.calls) && !split; i++ {
		c := s.calls[i]
		a := c.Attempt
		if a.Fate == record.Refused && s.replayed {
			a.Fate = record.Unknown
		}
		if in.log.isGivenUp(c.Place) {
			a.Saved, a.Provisional, a.Place = record.Never, record.Never, wire.Place{}
		}
		if add(record.Purpose(i), a, in.wordsOf(s, c)); a.Saved != record.Never {
			row.Stored = max(row.Stored, stored(s, in.batches[c.Place]))
		}
	}
	lookup := record.Attempt{Saved: record.Never, Provisional: record.Never, Ended: in.Elapsed(), Fate: record.Absent}
	if len(in.outcomes[s]) > 0 {
		lookup.Fate = record.Final
	}
	add(record.Lookup, lookup, in.outcomes[s])
	return row
}

// splitByLoss reports whether a bundle has aborted in a batch that was given up, and in a later copy on the chains that took that batch
// as empty. Each call must then have been told each chain's one outcome.
func (in *inspection) splitByLoss(s *submission) bool {
	own := in.outcomes[s]
	lost := func(o gateway.ChainOutcome) bool { return in.log.isGivenUp(o.Outcome.Place) }
	kept := func(o gateway.ChainOutcome) bool { return !lost(o) }
	if slices.ContainsFunc(own, committed) || !slices.ContainsFunc(own, lost) || !slices.ContainsFunc(own, kept) {
		return false
	}
	for _, c := range s.calls {
		for _, told := range c.outcomes {
			in.holds(check.AtMostOnce.String(), slices.ContainsFunc(own, func(o gateway.ChainOutcome) bool {
				return o.Attestation.Statement.Chain == told.Attestation.Statement.Chain && reflect.DeepEqual(o.Outcome, told.Outcome)
			}), "submission %d was told %+v, which its chain no longer says", s.plan.Number, told.Outcome)
		}
	}
	return true
}

// wordsOf returns the outcomes that a call was told. For a chain that the log spoke for, it takes that chain's own at the
// end, so that such a commit is held to all that another is.
func (in *inspection) wordsOf(s *submission, c *call) []gateway.ChainOutcome {
	words := slices.Clone(c.outcomes)
	for _, own := range in.outcomes[s] {
		if c.byLog && !slices.ContainsFunc(c.outcomes, func(told gateway.ChainOutcome) bool {
			return told.Attestation.Statement.Chain == own.Attestation.Statement.Chain
		}) {
			words = append(words, own)
		}
	}
	return words
}

// mayFail reports whether an outcome is a failure that any submission may meet.
func (in *inspection) mayFail(o wire.Outcome) bool {
	return o.Reason.Cause == wire.Failed && (o.Culprit == in.forged || slices.Contains([]string{
		app.ErrInsufficient.Code, app.ErrOverflow.Code, app.ErrOutOfBounds.Code, app.ErrUnknownAmount.Code,
	}, o.Reason.Name) || (in.traffic.hasKeys() && (o.Reason.Name == app.ErrNotAuthorized.Code || o.Reason.Name == app.ErrOverCap.Code)))
}

func outcomeRows(rec *record.Record, outcomes []gateway.ChainOutcome) (rows []record.Outcome) {
	for _, proven := range outcomes {
		o, a := &proven.Outcome, &proven.Attestation.Statement
		rows = append(rows, record.Outcome{
			Chain: uint16(a.Chain), Slot: a.Slot, Index: proven.Index, Place: o.Place, Cause: o.Reason.Cause,
			Culprit: uint16(o.Culprit), Failure: rec.Code(o.Reason.Name),
			Effect: record.FingerprintOf(o.Result, o.Events...),
		})
	}
	return rows
}

// stored looks for every leg of a submission in its batch.
func stored(s *submission, batch *gateway.FetchReply) record.Stored {
	if batch == nil {
		return record.Lost
	}
	for i, leg := range s.Header.Legs {
		want := s.AppendEntry(nil, i)
		if !slices.ContainsFunc(batch.Sections, func(section gateway.Section) bool {
			return section.Chain == leg.Chain &&
				slices.ContainsFunc(wire.Entries(section.Data), func(e wire.Entry) bool {
					return bytes.Equal(codec.Encode(&e), want)
				})
		}) {
			return record.Altered
		}
	}
	return record.Intact
}
