package machine

import (
	"slices"

	"github.com/holiman/uint256"

	"harborline.example/harborline/app"
	"harborline.example/harborline/evm/record"
)

// A leg that does not decide says yes before it knows other legs' open amounts, and must then succeed with any value, on the keys
// that it holds. No contract can promise that. So such a leg settles in two steps that cannot fail it:
//
//  1. Its credits add the values to words of the state.
//  2. Its Then calls run, and can pay those out. They are first tried at the amounts' two bounds, and the leg holds all that
//     they use in those trials. With the real values, a call that would use anything else is left out.
//
// The trials are repeated at the commit. All that they read has been held since, so they come to the same.

// bounds gives the values of the trials. A value of zero would seldom show which keys a payment writes.
var bounds = [...]func(app.Amount) uint64{
	func(a app.Amount) uint64 { return min(max(a.Min(), 1), a.Max()) },
	app.Amount.Max,
}

// credit adds an amount, times a unit, to the word at a key, modulo 2^256.
type credit struct {
	key    string
	amount app.Amount
	unit   *uint256.Int
}

func (c *credit) write(state record.State, value uint64) record.Write {
	sum := uint256.NewInt(value)
	if sum.Mul(sum, c.unit).Add(sum, state.Word(c.key)); sum.IsZero() {
		return record.Write{Key: c.key}
	}
	return record.Write{Key: c.key, Value: sum.Bytes()}
}

// reach is what a leg's trials have used.
type reach struct {
	read, written map[string]bool
	counters      []counter
}

// settlement is one way of settling a leg, which has changed nothing yet.
type settlement struct {
	*legRun
	reach   *reach
	trial   bool // it widens the reach, and is not bound by it
	strayed bool
	changes map[string][]byte

	records record.Records
	results []record.CallResult
}

func (r *legRun) settle() error {
	used := &reach{read: map[string]bool{}, written: map[string]bool{}}
	var trials []*settlement
	for _, bound := range bounds {
		trials = append(trials, r.settleWith(bound, used, true))
	}
	if err := apply(r.ctx, &record.Record{Adds: used.holdsOnCounters()}); err != nil {
		return err
	}
	actual := r.settleWith(r.ctx.ValueAtCommit, used, false)
	for _, trial := range trials {
		for i := range trial.results {
			actual.results[i].Gas = max(actual.results[i].Gas, trial.results[i].Gas)
		}
	}
	r.result.Then = actual.results
	for _, rec := range actual.records {
		if err := r.keep(rec); err != nil {
			return err
		}
	}
	return nil
}

func (r *legRun) settleWith(valueOf func(app.Amount) uint64, used *reach, trial bool) *settlement {
	s := &settlement{legRun: r, reach: used, trial: trial, changes: map[string][]byte{}}
	var credited record.Record
	for _, c := range r.credits {
		w := c.write(s.get, valueOf(c.amount))
		s.changes[w.Key], credited.Writes = w.Value, append(credited.Writes, w)
	}
	if len(r.credits) > 0 {
		s.take(&Effect{Record: credited})
	}
	spare := r.spare
	for i := range r.Then {
		s.strayed = false
		effect, err := r.runOn(s.get, &r.Then[i], &spare, Options{bundle: new(recordedBundle)})
		if err != nil || s.strayed || (!trial && !used.covers(effect)) {
			s.results = append(s.results, record.CallResult{Failed: true})
			continue
		}
		s.results = append(s.results, resultOf(effect))
		s.take(effect)
	}
	return s
}

func (s *settlement) get(key string) []byte {
	if value, changed := s.changes[key]; changed {
		return value
	}
	if s.trial {
		s.reach.read[key] = true
	} else if !s.reach.read[key] {
		s.strayed = true
		return nil
	}
	value := s.ctx.Read(key)
	for i := range s.records { // a counter is read only if a contract asks for it, since that holds it for this leg alone
		for _, a := range s.records[i].Adds {
			if a.Key == key {
				count, _ := app.DecodeCounter(value)
				value = app.EncodeCounter(count + a.Amount)
			}
		}
	}
	return value
}

func (s *settlement) take(e *Effect) {
	s.records = append(s.records, e.Record)
	for _, w := range e.Record.AllWrites(s.get) {
		s.changes[w.Key] = w.Value
		if !s.reach.written[w.Key] {
			s.reach.written[w.Key] = true
			s.ctx.Set(w.Key, s.ctx.Read(w.Key)) // which holds it
		}
	}
	for _, a := range e.acts {
		if added, ok := a.(adding); ok && !slices.Contains(s.reach.counters, added.counter) {
			s.reach.counters = append(s.reach.counters, added.counter)
		}
	}
}

// holdsOnCounters adds nothing to each of the chain's counters that a call within the reach may add to.
func (r *reach) holdsOnCounters() []record.Add {
	adds := []record.Add{{Key: record.FeesKey}}
	for _, c := range r.counters {
		for limb := range record.Limbs {
			adds = append(adds, record.Add{Key: record.LimbKey(c.owner, c.name, limb)})
		}
	}
	return adds
}

func (r *reach) covers(e *Effect) bool {
	return (e.Record.Prepaid == 0 || r.written[record.PurseKey(e.Record.From)]) &&
		!slices.ContainsFunc(e.Record.Writes, func(w record.Write) bool { return !r.written[w.Key] }) &&
		!slices.ContainsFunc(e.acts, func(a act) bool {
			added, ok := a.(adding)
			return ok && !slices.Contains(r.counters, added.counter)
		})
}
