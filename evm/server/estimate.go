package server

import (
	"encoding/json"
	"slices"

	"harborline.example/harborline/client"
	"harborline.example/harborline/evm/record"
)

// modestGas is what a call that states none is first tried with. A dry run waits for its turn by the gas that it may use.
const modestGas = 500_000

// prepareWithGas gives gas to the calls that state none. prepare makes a dry run of the legs as they then are.
func prepareWithGas(
	all []*estimate, prepare func() (*client.Submission, *client.DryRun, error),
) (*client.Submission, *client.DryRun, error) {
	if !slices.ContainsFunc(all, func(e *estimate) bool { return len(e.open) > 0 }) {
		return prepare()
	}
	with := func(gas uint64) (*client.Submission, *client.DryRun, error) {
		for _, e := range all {
			for _, call := range e.open {
				call.Gas = gas
			}
		}
		return prepare()
	}
	_, run, err := with(modestGas)
	if client.CodeOf(err) == client.CodeWouldAbort || (err == nil && slices.ContainsFunc(all, func(e *estimate) bool { return e.cramped(run) })) {
		_, run, err = with(0)
	}
	for i := 0; i < len(all) && err == nil; i++ {
		err = all[i].learn(run)
	}
	if err != nil {
		return nil, run, err
	}
	return prepare()
}

// estimate finds the gas of a leg's calls that state none. Without it the leg would count as a large one.
type estimate struct {
	position int
	leg      record.Leg
	open     map[int]*record.Call // by position among all its calls
}

func newEstimate(position int, args string) (*estimate, error) {
	e := &estimate{position: position, open: map[int]*record.Call{}}
	if err := decodeStrictly([]byte(args), &e.leg); err != nil {
		return nil, err
	}
	for i, call := range e.leg.AllCalls() {
		if call.Gas == 0 {
			e.open[i] = call
		}
	}
	return e, nil
}

// cramped reports whether more than modestGas might have changed a run. A call can catch an inner one that runs out, but has then
// spent most of what it had.
func (e *estimate) cramped(run *client.DryRun) bool {
	var result record.LegResult
	if json.Unmarshal(run.Legs[e.position].Result, &result) != nil {
		return true
	}
	for i, used := range slices.Concat(result.Calls, result.Then) {
		if e.open[i] != nil && (used.Failed || used.Gas == 0 || used.Gas > modestGas/2) {
			return true
		}
	}
	return false
}

// learn leaves room for the gas that a call may not pass on, and for two slots that are empty by the time that it runs.
func (e *estimate) learn(run *client.DryRun) error {
	const spareGas = 40_000
	var result record.LegResult
	if err := json.Unmarshal(run.Legs[e.position].Result, &result); err != nil {
		return err
	}
	for i, used := range slices.Concat(result.Calls, result.Then) {
		if call := e.open[i]; call != nil && used.Gas > 0 {
			call.Gas = used.Gas + used.Gas/8 + spareGas
		}
	}
	var total uint64
	for _, call := range e.leg.AllCalls() {
		total += call.Gas
	}
	for _, call := range e.open {
		if total > record.MaxLegGas { // then they have to share what is left
			call.Gas = 0
		}
	}
	return nil
}
