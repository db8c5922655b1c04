package cli

import (
	"fmt"
	"io"
	"strings"

	"harborline.example/harborline/app"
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
	Decider   string        `json:"decider,omitempty"`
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
	if run.Decider != client.NoDecider {
		v.Decider = run.Decider
	}
	for i, tried := range run.Legs {
		chain := draft.Legs[i].Chain
		leg := triedView{effectView: viewEffect(chain, tried.Result, nil), Fuel: tried.Fuel}
		for _, event := range tried.Events {
			leg.Events = append(leg.Events, eventView(event))
		}
		if tried.Code == client.NoHold.String() {
			leg.Reason = viewReason(chain, client.Reason{Cause: client.NoHold, Detail: tried.Detail})
		} else if tried.Code != "" {
			leg.Reason = viewReason(chain, client.Reason{Cause: client.Failed, Name: tried.Code, Detail: tried.Detail})
		}
		if len(draft.Legs) > 1 && chain != run.Decider {
			leg.Holds = tried.Holds
		}
		v.Legs = append(v.Legs, leg)
	}
	if at := run.Failure(); at >= 0 {
		v.Reason = v.Legs[at].Reason
	}
	v.Succeeded = v.Reason == nil
	return v
}

// missed reports whether a leg failed for the bundle's messages.
func missed(r *reasonView) bool { return r != nil && r.Code == app.ErrMessages.Code }

func (in *Invocation) printDryRun(s *client.Submission, run *client.DryRun) error {
	v := in.viewDryRun(s.Draft(), run)
	err := in.Print(v, func(w io.Writer) {
		if v.Succeeded {
			fmt.Fprintf(w, "Dry run at slot %d: every leg succeeds. Nothing was sent.\n", v.Slot)
		} else {
			fmt.Fprintf(w, "Dry run at slot %d: the leg on %s fails. Nothing was sent.\n", v.Slot, v.Reason.Chain)
		}
		for _, leg := range v.Legs {
			if missed(leg.Reason) && !missed(v.Reason) {
				fmt.Fprintf(w, "  %-10s lacks a message, which may be because the leg on %s fails\n", leg.Chain, v.Reason.Chain)
			} else if leg.Reason != nil {
				fmt.Fprintf(w, "  %-10s %s\n", leg.Chain, leg.Reason)
			} else if in.writeEffect(w, leg.effectView); len(leg.Holds) > 0 {
				fmt.Fprintf(w, "  %-10s holds keys in %s\n", "", someOf(leg.Holds))
			}
		}
		in.writeMessages(w, v.Messages)
		if v.Decider != "" {
			fmt.Fprintf(w, "the leg on %s decides\n", v.Decider)
		}
		fmt.Fprintln(w, strings.Replace(v.Limits, " and the", "\nand the", 1))
	})
	if err == nil && !v.Succeeded {
		return exitWith(exitAborted)
	}
	return err
}
