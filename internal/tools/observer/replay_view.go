package observer

import (
	"cmp"
	"encoding/json"
	"fmt"
	"strings"

	"harborline.example/harborline/app"
	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/executor/resolve"
)

type replayView struct {
	ID        client.ID       `json:"id"`
	Chain     string          `json:"chain"`
	Ordered   client.Slot     `json:"ordered_slot"`
	Slot      client.Slot     `json:"slot"`
	Committed bool            `json:"committed"`
	Reason    *reasonView     `json:"reason,omitempty"`
	Result    json.RawMessage `json:"result,omitempty"`
	Runs      []runView       `json:"runs"`
}

type reasonView struct {
	Chain  string `json:"chain,omitempty"`
	Cause  string `json:"cause,omitempty"`
	Code   string `json:"code,omitempty"`
	Detail string `json:"detail,omitempty"`
}

type runView struct {
	Slot     client.Slot `json:"slot"`
	Trial    bool        `json:"trial"`
	Steps    []stepView  `json:"steps"`
	WaitsFor *keyView    `json:"waits_for,omitempty"`
	Error    *reasonView `json:"error,omitempty"`
	Panic    string      `json:"panic,omitempty"`
}

// keyView has a key of no table, like each value of one, as a string of hex.
type keyView struct {
	Table string          `json:"table,omitempty"`
	Key   json.RawMessage `json:"key"`
}

type stepView struct {
	Did string `json:"did"`
	keyView
	Before json.RawMessage `json:"before"`
	After  json.RawMessage `json:"after"`
	Amount int64           `json:"amount,omitempty"`
	Error  *reasonView     `json:"error,omitempty"`
}

func viewReplay(entries app.Entries, outcome *client.Outcome, leg *client.LegOutcome, runs []resolve.TracedRun) *replayView {
	v := &replayView{outcome.ID, leg.Chain, leg.Place.Slot, leg.Slot, outcome.Committed(), nil, nil, []runView{}}
	if v.Result = leg.Result; len(leg.Result) > 0 && !json.Valid(leg.Result) {
		v.Result = jsonOrHex(nil, leg.Result)
	}
	if r := outcome.Reason; !v.Committed {
		v.Reason = &reasonView{outcome.Culprit, r.Cause.String(), r.Name, r.Detail}
	}
	for _, run := range runs {
		shown := runView{Slot: run.Slot, Trial: run.Trial, Steps: []stepView{}, Error: viewError(run.Result.Err), Panic: run.Result.Panic}
		for _, step := range run.Steps {
			shown.Steps = append(shown.Steps, viewStep(entries, step))
		}
		if run.WaitsFor != "" {
			shown.Error, shown.WaitsFor = nil, new(viewStep(entries, resolve.Step{Key: run.WaitsFor}).keyView)
		}
		v.Runs = append(v.Runs, shown)
	}
	return v
}

func viewError(e *app.Error) *reasonView {
	if e == nil {
		return nil
	}
	return &reasonView{Code: e.Code, Detail: e.Detail}
}

func viewStep(entries app.Entries, s resolve.Step) stepView {
	before, after := entries.Show([]byte(s.Key), s.Before), entries.Show([]byte(s.Key), s.After)
	v := stepView{
		Did: "read", keyView: keyView{after.Table, jsonOrHex(after.Key, []byte(s.Key))}, Before: jsonOrHex(before.Value, s.Before),
		After: jsonOrHex(after.Value, s.After), Amount: max(s.Delta, -s.Delta), Error: viewError(s.Err),
	}
	switch {
	case s.Mode == resolve.Count && s.Delta < 0:
		v.Did = "take"
	case s.Mode == resolve.Count:
		v.Did = "add"
	case s.Mode == resolve.Exclusive && len(s.After) == 0:
		v.Did = "delete"
	case s.Mode == resolve.Exclusive:
		v.Did = "write"
	}
	return v
}

func jsonOrHex(shown, raw []byte) json.RawMessage {
	if shown != nil {
		return shown
	} else if len(raw) == 0 {
		return json.RawMessage("null")
	}
	return fmt.Appendf(nil, `"%#x"`, raw)
}

func (r *reasonView) String() string {
	return strings.TrimSuffix(cmp.Or(r.Code, r.Cause)+": "+r.Detail, ": ")
}

func (k keyView) text() string { return strings.TrimSpace(k.Table + " " + string(k.Key)) }

// String shows the last run that was no trial, or else the last.
func (v *replayView) String() string {
	var w strings.Builder
	if fmt.Fprintf(&w, "On %s it was ordered in slot %d, and ", v.Chain, v.Ordered); v.Committed {
		fmt.Fprintf(&w, "committed in slot %d.\n", v.Slot)
	} else {
		fmt.Fprintf(&w, "aborted in slot %d, due to %s: %s\n", v.Slot, cmp.Or(v.Reason.Chain, v.Chain), v.Reason)
	}
	if len(v.Runs) == 0 {
		return w.String() + "The call never ran, so it read and wrote nothing.\n"
	}
	run := v.Runs[len(v.Runs)-1]
	for _, other := range v.Runs {
		if !other.Trial {
			run = other
		}
	}
	if len(v.Runs) > 1 {
		fmt.Fprintf(&w, "It ran %d times, which --json shows. This is its last run, in slot %d:\n", len(v.Runs), run.Slot)
	}
	for _, s := range run.Steps {
		switch fmt.Fprintf(&w, "  %-6s %s: ", s.Did, s.text()); {
		case s.Error != nil:
			fmt.Fprintf(&w, "%d, but it has %s: %s\n", s.Amount, s.value(s.Before), s.Error.Code)
		case s.Did == "read":
			fmt.Fprintln(&w, s.value(s.Before))
		default:
			fmt.Fprintln(&w, s.value(s.Before), "->", s.value(s.After))
		}
	}
	switch {
	case run.WaitsFor != nil:
		fmt.Fprintf(&w, "It had to wait for %s, which a bundle held.\n", run.WaitsFor.text())
	case run.Panic != "":
		fmt.Fprintf(&w, "It panicked: %s\n", run.Panic)
	case run.Error != nil:
		fmt.Fprintf(&w, "It returned the error %s\n", run.Error)
	case len(v.Result) > 0:
		fmt.Fprintf(&w, "It returned %s\n", v.Result)
	}
	if !v.Committed {
		w.WriteString("Nothing that it wrote took effect.\n")
	}
	return w.String()
}

func (s *stepView) value(shown json.RawMessage) string {
	if string(shown) != "null" {
		return string(shown)
	} else if s.Did == "add" || s.Did == "take" {
		return "0"
	}
	return "nothing"
}
