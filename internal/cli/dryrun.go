package cli

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"harborline.example/harborline/client"
)

// dryRunLimits goes with every dry run, in words and in JSON.
const dryRunLimits = "Each leg ran alone on final state. Signatures, expiry, held keys and lag were not checked, " +
	"and the state and the time may differ when it is ordered."

type triedView struct {
	effectView
	Reason *reasonView `json:"reason,omitempty"`
	Fuel   int64       `json:"fuel"`
	Holds  []string    `json:"holds,omitempty"`
}

type dryRunView struct {
	DryRun    bool          `json:"dry_run"`
	Succeeded bool          `json:"succeeded"`
	Slot      client.Slot   `json:"slot"`
	Reason    *reasonView   `json:"reason,omitempty"`
	Legs      []triedView   `json:"legs"`
	Messages  []fileMessage `json:"messages,omitempty"`
	Warnings  []string      `json:"warnings,omitempty"`
	Limits    string        `json:"limits"`
}

func (in *Invocation) dryRun(s *client.Submission) error {
	run, err := in.client.Try(in.ctx, s)
	if err != nil {
		return err
	}
	return in.printDryRun(s, run)
}

func (in *Invocation) viewDryRun(draft client.Draft, run *client.DryRun) dryRunView {
	v := dryRunView{DryRun: true, Slot: run.Slot, Messages: viewMessages(run.Messages), Limits: dryRunLimits}
	for i, tried := range run.Legs {
		chain := draft.Legs[i].Chain
		leg := triedView{effectView: viewEffect(chain, tried.Result, nil), Fuel: tried.Fuel}
		for _, event := range tried.Events {
			leg.Events = append(leg.Events, eventView(event))
		}
		if tried.Code != "" {
			leg.Reason = viewReason(chain, client.Reason{Cause: client.Failed, Name: tried.Code, Detail: tried.Detail})
		}
		if len(draft.Legs) > 1 && chain != draft.Decider {
			leg.Holds = tried.Holds
		}
		if len(leg.Holds) > 0 && !in.holdsFor(chain, draft.Legs) {
			v.Warnings = append(v.Warnings, fmt.Sprintf("The leg on %s needs holds that this contended chain does not "+
				"grant to these chains. Expect no_hold, unless it is made the decider.", chain))
		}
		v.Legs = append(v.Legs, leg)
	}
	if at := run.Failure(); at >= 0 {
		v.Reason = v.Legs[at].Reason
	}
	v.Succeeded = v.Reason == nil
	return v
}

// holdsFor reports whether the registry lets a chain hold keys for a bundle with these legs.
func (in *Invocation) holdsFor(chain string, legs []client.Leg) bool {
	id, _ := in.chainID(chain)
	entry := in.client.Network().Chain(id)
	return !entry.Contended || !slices.ContainsFunc(legs, func(leg client.Leg) bool {
		other, _ := in.chainID(leg.Chain)
		return other != id && !slices.Contains(entry.HoldsFor, other)
	})
}

func (in *Invocation) printDryRun(s *client.Submission, run *client.DryRun) error {
	v := in.viewDryRun(s.Draft(), run)
	err := in.Print(v, func(w io.Writer) {
		if v.Succeeded {
			fmt.Fprintf(w, "Dry run at slot %d: every leg succeeds. Nothing was sent.\n", v.Slot)
		} else {
			fmt.Fprintf(w, "Dry run at slot %d: the leg on %s fails. Nothing was sent.\n", v.Slot, v.Reason.Chain)
		}
		for _, leg := range v.Legs {
			if leg.Reason != nil {
				fmt.Fprintf(w, "  %-10s %s\n", leg.Chain, leg.Reason)
			} else if in.writeEffect(w, leg.effectView); len(leg.Holds) > 0 {
				fmt.Fprintf(w, "  %-10s holds keys in %s\n", "", someOf(leg.Holds))
			}
		}
		in.writeMessages(w, v.Messages)
		fmt.Fprintln(w, strings.Join(append(v.Warnings, strings.Replace(v.Limits, " and the", "\nand the", 1)), "\n"))
	})
	if err == nil && !v.Succeeded {
		return exitWith(exitAborted)
	}
	return err
}
