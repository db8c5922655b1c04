package resolve_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/big"
	"reflect"
	"slices"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
)

func (w *richWorld) check(seen map[string]uint64) error {
	commits, locked := map[wire.ID][]final{}, int64(0)
	for _, c := range w.chains[1:] {
		id := c.config.Chain
		if err := errors.Join(w.checkEnds(c, seen), w.checkSerial(c)); err != nil {
			return fmt.Errorf("chain %d: %w", id, err)
		}
		for _, f := range c.history {
			if f.Reason.Cause == wire.Committed {
				commits[f.ID] = append(commits[f.ID], f)
			}
		}
		if !w.wild {
			before, after := audit(c.config, w.first[id]), audit(c.config, c.dense.state)
			if new(big.Int).Add(after.Value, big.NewInt(after.Locked)).Cmp(before.Value) != 0 ||
				slices.ContainsFunc(after.Net, func(n int64) bool { return n != 0 }) {
				return fmt.Errorf("chain %d: value changed from %+v to %+v", id, before, after)
			}
			locked += after.Locked
		}
	}
	for id, finals := range commits {
		if len(finals) != len(w.all[id].legs) ||
			slices.ContainsFunc(finals, func(f final) bool { return f.slot != finals[0].slot }) {
			return errNotAtomic
		}
	}
	if locked != 0 {
		return fmt.Errorf("the chains' locked value adds up to %d", locked)
	}
	return nil
}

// checkEnds requires that all work has ended, once and in time.
func (w *richWorld) checkEnds(c *chain, seen map[string]uint64) error {
	stats := c.dense.Stats()
	if stats.OpenLegs|stats.RefusedLegs|stats.Waiting|stats.Provisional|stats.BacklogBytes|stats.HeldKeys|
		stats.LargeCallBytes != 0 {
		return fmt.Errorf("it hangs: %+v", stats)
	}
	seen["group legs"] += stats.SharedLegs
	seen["rollbacks"] += stats.Rollbacks
	seen["copies"] += uint64(len(c.copies))
	once := map[wire.ID]bool{}
	for _, f := range c.history {
		limit := w.params.Deadline
		if len(w.all[f.ID].legs) == 1 {
			limit += w.params.ReportAge
		}
		if once[f.ID] || f.slot-f.Place.Slot > limit {
			return fmt.Errorf("a second or a late outcome %+v", f)
		}
		once[f.ID] = true
		seen[f.Reason.Cause.String()]++
	}
	return nil
}

// checkSerial runs a chain's calls one by one, in the order of their outcomes.
func (w *richWorld) checkSerial(c *chain) error {
	serial, past := maps.Clone(w.first[c.config.Chain]), keyHistory{}
	for _, f := range c.history {
		s := w.all[f.ID]
		refused := f.Reason.Cause == wire.Failed && len(s.legs) == 1 && !w.wild
		if f.Reason.Cause != wire.Committed && !refused {
			continue
		}
		leg, ran := s.legs[c.config.Chain], w.settingOf(c, f)
		host := &recorder{resolve.NewOverlay(serial), map[string]resolve.Mode{}}
		run := func(rules wire.Rules) app.Result {
			program := c.config.App
			if w.wild {
				program = wilds[ran.Version-1]
			}
			return program.MachineUnder(rules).DecodeCallWithin(leg.Method, leg.Args, math.MaxInt).Run(host, app.Invocation{
				Chain: c.config.Chain, Time: ran.Time, Signer: leg.Signer, Messages: s.header.Messages,
			})
		}
		matches := func(r app.Result) bool {
			return refused == (r.Err != nil) && (!refused || r.Err.Code == f.Reason.Name) &&
				bytes.Equal(r.Value, f.Result) && reflect.DeepEqual(r.Events, f.Events)
		}
		result := run(ran.Rules)
		if !matches(result) {
			return fmt.Errorf("%s %s ended as %+v %s, but serially as %w %s",
				leg.Method, leg.Args, f.Reason, f.Result, result.Err, result.Value)
		}
		if !refused {
			serial.Apply(host.Writes())
		}
		if w.wild {
			if err := past.add(ran, result.ReadTime, host.modes); err != nil {
				return fmt.Errorf("%s, final in slot %d: %w", leg.Args, f.slot, err)
			}
		}
	}
	if !reflect.DeepEqual(serial, c.dense.state) {
		return errors.New("final state is not that of the serial run")
	}
	return nil
}

// settingOf is that of a call's last run: a leg's last yes, a transaction's provisional run, or else its final slot.
func (w *richWorld) settingOf(c *chain, f final) wildResult {
	if len(w.all[f.ID].legs) > 1 || w.confirmed(c, f.ID) {
		return c.lastRun[f.ID]
	}
	ran := wildResult{Legacy: f.slot < w.switchAt, Rules: w.rulesAt(f.slot)}
	if w.wild {
		_ = json.Unmarshal(f.Result, &ran)
	}
	ran.Time = f.time
	return ran
}

// confirmed reports whether a transaction's last provisional run became final, because the run of the deciding leg
// under it did.
func (w *richWorld) confirmed(c *chain, id wire.ID) bool {
	later := map[wire.ID]bool{}
	for _, p := range slices.Backward(c.announced) {
		if later[id] && p.Reason.Cause == wire.Committed && w.all[p.ID].header.Decider == c.config.Chain {
			return !later[p.ID] && slices.ContainsFunc(c.history, func(f final) bool {
				return f.ID == p.ID && f.Reason.Cause == wire.Committed
			})
		}
		later[p.ID] = true
	}
	return false
}

// recorder notes how a call uses each key.
type recorder struct {
	*resolve.Overlay
	modes map[string]resolve.Mode
}

func (r *recorder) note(key string, mode resolve.Mode) {
	if before, ok := r.modes[key]; ok && before != mode {
		mode = resolve.Exclusive
	}
	r.modes[key] = mode
}

func (r *recorder) Get(key string) []byte {
	r.note(key, resolve.Read)
	return r.Overlay.Get(key)
}

func (r *recorder) Set(key string, value []byte) {
	r.note(key, resolve.Exclusive)
	r.Overlay.Set(key, value)
}

func (r *recorder) Change(key string, delta int64) *app.Error {
	r.note(key, resolve.Count)
	return r.Overlay.Change(key, delta)
}

// keyHistory has, for each key and mode, the latest time and version of the calls so far under the newest rules.
type keyHistory map[resolve.Hold]wildResult

// add refuses a call that would take the time, the version or the rules back after one that it conflicts with.
func (h keyHistory) add(ran wildResult, readTime bool, modes map[string]resolve.Mode) error {
	for use, latest := range h {
		if mode, ok := modes[use.Key]; ok && (mode != use.Mode || mode == resolve.Exclusive) &&
			(ran.Legacy || ran.Version < latest.Version || (readTime && ran.Time < latest.Time)) {
			return fmt.Errorf("it ran in %+v, after a use of %s in %+v", ran, use.Key, latest)
		}
	}
	for key, mode := range modes {
		if use := (resolve.Hold{Key: key, Mode: mode}); !ran.Legacy {
			h[use] = wildResult{Version: max(h[use].Version, ran.Version), Time: max(h[use].Time, ran.Time)}
		}
	}
	return nil
}
