package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"time"

	"harborline.example/harborline/app"
	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/executor/dryrun"
)

// reasonView says why something failed.
type reasonView struct {
	Chain     string `json:"chain,omitempty"`
	Cause     string `json:"cause"`
	Code      string `json:"code,omitempty"`
	Detail    string `json:"detail,omitempty"`
	Retryable bool   `json:"retryable"`
}

var causeWords = map[string]string{
	client.TimedOut.String():  "it gave no verdict in time",
	client.Lagging.String():   "it is too far behind to take bundles",
	client.Conflict.String():  "another bundle held a key for too long",
	client.Busy.String():      "it has too much unresolved work",
	client.NoHold.String():    "it holds no keys for these chains, so its leg must be the deciding one",
	client.StateFull.String(): "its state is at its limit",
	client.Overtaken.String(): "a call that was sent later reached it first",
	client.Disputed.String():  "its chains give different reasons, so none is believed",
}

func viewReason(chain string, r client.Reason) *reasonView {
	if r.Cause == client.Committed {
		return nil
	}
	return &reasonView{chain, r.Cause.String(), r.Name, r.Detail, r.Cause.Retryable()}
}

func (r *reasonView) String() string {
	return safe(fmt.Sprintf("%s (%s)", cmp.Or(r.Code, r.Cause), cmp.Or(r.Detail, causeWords[r.Cause])))
}

type eventView struct {
	Name string          `json:"name"`
	Data json.RawMessage `json:"data,omitempty"`
}

// effectView is what a call returned and announced.
type effectView struct {
	Chain  string          `json:"chain"`
	Result json.RawMessage `json:"result,omitempty"`
	Events []eventView     `json:"events,omitempty"`
	// FromLog says that the chain is silent, so that its result and events are not known.
	FromLog bool `json:"from_log,omitempty"`
}

func viewEffect(chain string, result []byte, events []client.Event) effectView {
	v := effectView{Chain: chain, Result: rawJSON(result)}
	for _, event := range events {
		v.Events = append(v.Events, eventView{event.Name, rawJSON(event.Data)})
	}
	return v
}

func (in *Invocation) writeEffect(w io.Writer, v effectView) {
	result := "ok"
	if v.FromLog {
		result = "committed, as the log proves. The chain gives no result yet"
	} else if len(v.Result) > 0 && in.runsEVM(v.Chain) {
		result = in.readableEVMResult(v.Result)
	} else if len(v.Result) > 0 {
		result = in.readable(v.Result)
	}
	fmt.Fprintf(w, "  %-10s %s\n", v.Chain, result)
	for _, event := range v.Events {
		fmt.Fprintf(w, "  %-10s event %s %s\n", "", safe(event.Name), in.readable(event.Data))
	}
}

type placeView struct {
	Slot  client.Slot `json:"slot"`
	Batch uint16      `json:"batch"`
}

// committedLeg is a committed leg. A lookup that asks one chain does not learn its signer and call.
type committedLeg struct {
	effectView
	Signer client.PublicKey `json:"signer,omitzero"`
	Call   string           `json:"call,omitempty"`
}

type outcomeView struct {
	ID        client.ID      `json:"id"`
	Committed bool           `json:"committed"`
	Place     placeView      `json:"place"`
	Slot      client.Slot    `json:"slot"`
	Time      time.Time      `json:"time,omitzero"` // the first leg's that has one
	Reason    *reasonView    `json:"reason,omitempty"`
	Legs      []committedLeg `json:"legs,omitempty"`
	// Recorded is the reason in the log, if that only followed from Reason.
	Recorded *reasonView `json:"recorded_reason,omitempty"`
	// Stages is set only by lookup.
	Stages *stagesView `json:"stages,omitempty"`
}

// traceBlame passes an abort on to the leg whose failure in the dry run left the bundle without a message.
func (v *outcomeView) traceBlame(legs []client.Leg, tried []app.Tried) {
	if v.Committed {
		return
	}
	culprit := slices.IndexFunc(legs, func(leg client.Leg) bool { return leg.Chain == v.Reason.Chain })
	if at := dryrun.Starver(tried, culprit, v.Reason.Code); at >= 0 {
		cause := client.Reason{Cause: client.Failed, Name: tried[at].Code, Detail: tried[at].Detail}
		v.Reason, v.Recorded = viewReason(legs[at].Chain, cause), v.Reason
	}
}

func viewOutcome(o *client.Outcome) outcomeView {
	v := outcomeView{
		ID: o.ID, Committed: o.Committed(), Place: placeView(o.Place), Slot: o.Slot,
		Reason: viewReason(o.Culprit, o.Reason),
	}
	for _, leg := range o.Legs {
		if v.Time.IsZero() {
			v.Time = leg.Time.UTC()
		}
		if v.Committed {
			effect := viewEffect(leg.Chain, leg.Result, leg.Events)
			effect.FromLog = leg.FromLog
			v.Legs = append(v.Legs, committedLeg{effect, leg.Signer, leg.Method})
		}
	}
	return v
}

// submit sends s, and prints its outcome.
func (in *Invocation) submit(s *client.Submission) error { return in.submitAndTell(s, nil, nil) }

// submitAndTell also passes on a gateway's word that s is saved. tried is the dry run that found its messages, if one did.
func (in *Invocation) submitAndTell(s *client.Submission, tried []app.Tried, saved func(client.Place)) error {
	if err := in.addPasses(s); err != nil {
		return err
	}
	defer in.outlastHangUp()()
	sent := time.Now()
	outcome, err := in.awaitOutcome(s, saved)
	if err != nil {
		return sendFailure(s, err)
	}
	v := viewOutcome(outcome)
	v.traceBlame(s.Draft().Legs, tried)
	return in.printOutcome(v, fmt.Sprintf(", after %d ms", time.Since(sent).Milliseconds()))
}

func (in *Invocation) awaitOutcome(s *client.Submission, saved func(client.Place)) (*client.Outcome, error) {
	if err := in.ctx.Err(); err != nil {
		return nil, err
	}
	var outcome *client.Outcome
	ended := make(chan error, 1)
	final := func(o *client.Outcome, err error) { outcome = o; ended <- err }
	if err := in.client.Send(s, client.Watch{Saved: saved, Unproven: true, Final: final}); err != nil {
		return nil, err
	}
	select {
	case err := <-ended:
		return outcome, err
	case <-in.ctx.Done():
		return nil, in.ctx.Err()
	}
}

func (in *Invocation) printOutcome(v outcomeView, took string) error {
	in.printDone(v, func(w io.Writer) {
		if v.Committed {
			fmt.Fprintf(w, "Committed in slot %d%s.\n", v.Slot, took)
		} else {
			fmt.Fprintf(w, "Aborted in slot %d%s. No chain was changed.\n", v.Slot, took)
			fmt.Fprintf(w, "  %-10s %s\n", v.Reason.Chain, v.Reason)
			if v.Recorded != nil {
				fmt.Fprintf(w, "  That leg failed in the dry run and sent no message, so the log records %s on %s.\n",
					v.Recorded.Code, v.Recorded.Chain)
			}
			if v.Reason.Retryable {
				fmt.Fprintln(w, "  The same calls may succeed if they are built and sent again.")
			}
		}
		for _, leg := range v.Legs {
			in.writeEffect(w, leg.effectView)
		}
		if v.Stages != nil {
			v.Stages.write(w)
		}
		fmt.Fprintf(w, "id %s\n", v.ID)
	})
	if !v.Committed {
		return &failure{exit: exitAborted, Retryable: v.Reason.Retryable, told: true}
	}
	return nil
}
