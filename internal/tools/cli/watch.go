package cli

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/process/stall"
	"harborline.example/harborline/internal/protocol/wire"
)

const resumeHint = "To go on from here, add: --from-slot %s"

// filteredSilence is twice the longest pause between the empty spans of a filtered watch.
const filteredSilence = 2 * time.Minute

type watchedView struct {
	ID        client.ID        `json:"id"`
	Slot      client.Slot      `json:"slot"`
	Time      time.Time        `json:"time,omitzero"`
	Signer    client.PublicKey `json:"signer,omitzero"`
	Call      string           `json:"call,omitempty"`
	Committed bool             `json:"committed"`
	Reason    *reasonView      `json:"reason,omitempty"`
	effectView
	Cursor string `json:"cursor,omitempty"` // from which a watch gives this outcome's slot again
}

func watchCommand() *cobra.Command {
	var until uint64
	var start string
	var filter wire.Filter
	var wholeChain bool
	var count uint
	cmd := Online(&cobra.Command{
		Use:   "watch CHAIN [ACCOUNT]",
		Short: "Follow a chain's final outcomes and events, or one account's, verified",
		Example: "  harborline watch payments\n" +
			"  harborline watch payments bob\n" +
			"  harborline watch cards --event payout --from-slot 1200 --json",
		Args: cobra.RangeArgs(1, 2),
	}, func(in *Invocation, args []string) error {
		if in.stale != nil { // the stream would wait for the network in silence
			return in.stale
		}
		if _, err := in.chainID(args[0]); err != nil {
			return err
		}
		from, err := wire.ParseWatchCursor(strings.TrimLeft(start, "0"))
		if err != nil {
			return badInput("--from-slot: %v", err)
		}
		if filter.Account, err = in.optionalAccount(args[1:]); err != nil {
			return err
		}
		if err := filter.Check(); err != nil {
			return badInput("--event: %v", err)
		}
		asked, keeps := client.Filter{Account: filter.Account, Events: filter.Events}, filter.Matcher()
		if wholeChain {
			asked = client.Filter{}
		}
		if from.Slot == 0 { // so that there is always a slot to go on from
			cursor, err := in.client.CursorSince(in.ctx, in.began)
			if err != nil {
				return err
			}
			from, _ = wire.ParseCursor(cursor) // the client has made it
		}
		shown, patience := uint(0), in.timeout
		if !wholeChain && !filter.KeepsAll() {
			patience = max(patience, filteredSilence)
		}
		for span, err := range stall.Notice(in.client.FollowMatching(in.ctx, args[0], from.String(), asked), patience, func() {
			in.note("Still waiting for slot %d of %s. %s.", from.Slot, args[0], stall.Causes)
		}) {
			if code := client.CodeOf(err); code == client.CodeRolledBack || code == client.CodeOtherLog {
				return err
			} else if err != nil && in.ctx.Err() == nil {
				return fmt.Errorf("%w\n"+resumeHint, err, from)
			} else if err != nil {
				break
			}
			from, _ = wire.ParseCursor(span.Next) // the client has made it
			for _, o := range span.Outcomes {
				wanted := keeps(&wire.Listed{Call: wire.Call{Signer: o.Signer}, Outcome: wire.Outcome{Events: o.Events}})
				if !wanted || (until != 0 && uint64(o.Slot) > until) {
					continue
				}
				shown++
				v, again := viewWatched(span.Chain, o), from
				again.Slot = o.Slot
				v.Cursor = again.String()
				if err := in.Print(v, func(w io.Writer) { in.writeWatched(w, v) }); err != nil {
					in.note("The output failed: %v\n"+resumeHint, err, again)
					return exitWith(exitFailed)
				} else if shown == count {
					return nil
				}
			}
			if until != 0 && uint64(span.Until) >= until {
				return nil
			}
		}
		in.note(resumeHint, from)
		if count != 0 || until != 0 {
			return in.ctx.Err()
		}
		return nil // an interruption is the only end of this watch
	})
	cmd.Flags().StringVar(&start, "from-slot", "", "start at this slot, or at a cursor that an earlier watch has printed (default: the next)")
	cmd.Flags().Uint64Var(&until, "until-slot", 0, "stop after this slot")
	cmd.Flags().StringSliceVar(&filter.Events, "event", nil, "show only the outcomes that have an event of one of these names")
	cmd.Flags().BoolVar(&wholeChain, "whole-chain", false,
		"with an account, download all outcomes in place of its history")
	cmd.Flags().UintVar(&count, "count", 0, "stop after this many outcomes")
	return cmd
}

func viewWatched(chain string, o client.ChainOutcome) watchedView {
	return watchedView{
		o.ID, o.Slot, o.Time.UTC(), o.Signer, o.Method, o.Reason.Cause == client.Committed, viewReason(o.Culprit, o.Reason),
		viewEffect(chain, o.Result, o.Events), "",
	}
}

func (in *Invocation) writeWatched(w io.Writer, v watchedView) {
	if v.Committed {
		fmt.Fprintf(w, "slot %d committed %s\n", v.Slot, v.ID)
	} else {
		fmt.Fprintf(w, "slot %d aborted %s\n", v.Slot, v.ID)
	}
	if !v.Time.IsZero() {
		fmt.Fprintf(w, "  %s, %s by %s\n",
			v.Time.Format(time.RFC3339), safe(v.Call), in.listSigners([]client.PublicKey{v.Signer}))
	}
	if !v.Committed {
		fmt.Fprintf(w, "  %-10s %s\n", v.Reason.Chain, v.Reason)
	} else if len(v.Result)+len(v.Events) > 0 {
		in.writeEffect(w, v.effectView)
	}
}
