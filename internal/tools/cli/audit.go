package cli

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/tools/audit"
)

// maxAuditParallel stays below the fetches that one gateway takes.
const maxAuditParallel = 96

func auditCommand() *cobra.Command {
	var from, to client.Slot
	var parallel int
	cmd := Online(&cobra.Command{
		Use:   "audit",
		Short: "Check the stored log against its certificates, and rebuild every saved batch",
		Long: "Check the stored log against its certificates, and rebuild every saved batch, from disks " +
			"and archives.\n" +
			"It trusts only the genesis file. Exit code 0: all is sound. 6: something could not be read or rebuilt,\n" +
			"or without --to the newest slot is over a minute old. 8: something does not match its certificate.",
		Example: "  harborline audit\n  harborline audit --genesis net/genesis.json --from 120000 --json",
		Args:    cobra.NoArgs,
	}, func(in *Invocation, _ []string) error {
		if from == 0 || (to != 0 && to < from) {
			return badInput("--from must be at least 1, and not past --to")
		} else if parallel < 1 || parallel > maxAuditParallel {
			return badInput("--parallel must be from 1 to %d", maxAuditParallel)
		}
		newest, err := in.refresh()
		if err == nil {
			_, err = in.client.Network().ForTool()
		}
		if err != nil {
			return err
		} else if max(from, to) > newest {
			return cmp.Or(in.old, badInput("the newest slot is %d", newest))
		} else if to == 0 {
			return in.failIfOld(in.audit(audit.New(in.client, from, newest), parallel))
		}
		return in.audit(audit.New(in.client, from, to), parallel)
	})
	cmd.Flags().Uint64Var((*uint64)(&from), "from", 1, "the first slot")
	cmd.Flags().Uint64Var((*uint64)(&to), "to", 0, "the last slot (default the newest)")
	cmd.Flags().IntVar(&parallel, "parallel", 32, "slots to check at a time")
	return cmd
}

// auditView is what "audit --json" shows.
type auditView struct {
	audit.Report
	Acts []act `json:"acts"`
}

func (in *Invocation) audit(a *audit.Audit, parallel int) error {
	done := make(chan struct{})
	go func() {
		a.Run(in.ctx, parallel)
		close(done)
	}()
	showProgress(in.cmd.ErrOrStderr(), a, done)
	r := auditView{Report: a.Report()}
	r.Acts = actsIn(in.client.Network(), r.From, r.To)
	if err := in.Print(r, func(w io.Writer) { writeAudit(w, r) }); err != nil || r.Sound {
		return err
	}
	switch {
	case slices.ContainsFunc(r.Problems, func(p audit.Problem) bool { return p.Kind == audit.Unproven }):
		return exitWith(exitUnverified)
	case len(r.Problems) > 0:
		return exitWith(exitUnavailable)
	}
	return exitWith(exitFailed)
}

// showProgress draws a bar on a terminal, and elsewhere writes it as a line now and then.
func showProgress(w io.Writer, a *audit.Audit, done <-chan struct{}) {
	const width = 24
	every, line, began := 10*time.Second, "%s\n", time.Now()
	if f, ok := w.(*os.File); ok && term.IsTerminal(int(f.Fd())) {
		every, line = 100*time.Millisecond, "\r%s\x1b[K"
		defer fmt.Fprintf(w, line, "")
	}
	for tick := time.Tick(every); ; {
		select {
		case <-done:
			return
		case <-tick:
		}
		r := a.Report()
		share := float64(r.Slots) / float64(r.To-r.From+1)
		text := fmt.Sprintf("[%-*s] %3.0f%%  %d batches, %.1f MB", width, strings.Repeat("#", int(share*width)),
			100*share, r.Batches, float64(r.Bytes)/1e6)
		if len(r.Problems) > 0 {
			text += fmt.Sprintf(", %d failed", len(r.Problems))
		} else if share > 0 {
			text += fmt.Sprintf(", %s left", time.Duration(float64(time.Since(began))*(1/share-1)).Round(time.Second))
		}
		fmt.Fprintf(w, line, text)
	}
}

func writeAudit(w io.Writer, r auditView) {
	for _, a := range r.Acts {
		fmt.Fprintf(w, "Slot %d: %s.\n", a.Slot, a.Text)
	}
	for _, p := range r.Problems {
		place := fmt.Sprintf("Slot %d", p.Slot)
		if p.Batch != nil {
			place += fmt.Sprintf(", batch %d,", *p.Batch)
		}
		fmt.Fprintf(w, "%s is %s: %s\n", place, p.Kind, safe(p.Message))
	}
	fmt.Fprintf(w, "Verified %d slots, and rebuilt %d batches (%.1f MB).\n", r.Slots, r.Batches, float64(r.Bytes)/1e6)
	if r.Unlisted > 0 {
		fmt.Fprintf(w, "No list of signers was found for %d of those, so their certificates rest on the sequencers' votes.\n", r.Unlisted)
	}
	if r.GivenUp > 0 {
		fmt.Fprintf(w, "%d batches were given up by the admins, and were not looked for.\n", r.GivenUp)
	}
	if r.InvalidSections > 0 {
		fmt.Fprintf(w, "%d sections were wrongly coded by their gateway, and count as empty.\n", r.InvalidSections)
	}
	switch {
	case r.Sound:
		fmt.Fprintf(w, "Slots %d to %d are sound.\n", r.From, r.To)
	case len(r.Problems) > 0:
		fmt.Fprintf(w,
			"The audit failed. See that the nodes and their archives are up, then try again with --from %d.\n"+
				"If data is gone for good, see \"harborline loss show\".\n",
			min(r.Problems[0].Slot, r.Through+1))
	default:
		fmt.Fprintf(w, "The audit was interrupted. Go on with --from %d.\n", r.Through+1)
	}
}
