package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"harborline.example/harborline/client"
)

type readingView struct {
	Chain  string          `json:"chain"`
	Query  string          `json:"query"`
	Slot   client.Slot     `json:"slot"`
	Root   client.Hash     `json:"root"`
	Result json.RawMessage `json:"result,omitempty"`
	Reason *reasonView     `json:"reason,omitempty"`
}

type snapshotView struct {
	Label    string        `json:"label"`
	Verified bool          `json:"verified"`
	Slot     client.Slot   `json:"slot"`
	Readings []readingView `json:"readings"`
}

func readCommand() *cobra.Command {
	var options client.ReadOptions
	cmd := observable(&cobra.Command{
		Use:   "read CHAIN[,CHAIN...] QUERY [FIELD=VALUE... | JSON | @FILE] [+ CHAIN QUERY ...]",
		Short: "Ask one or several chains, verified, all at one final slot",
		Example: "  harborline read payments,points balance account=alice\n" +
			"  harborline read payments balance account=alice + exchange positions account=alice",
		Args: cobra.MinimumNArgs(2),
	}, "", func(in *Invocation, words []string) error {
		if in.cmd.Flags().Changed("slot") && options.Exactly == 0 {
			return badInput("--slot must be 1 or more")
		}
		queries, err := in.parseQueries(words)
		if err != nil {
			return err
		}
		snapshot, err := in.reader().Read(in.ctx, options, queries...)
		if err != nil {
			return err
		}
		return in.printSnapshot(queries, snapshot)
	})
	flags := cmd.Flags()
	flags.BoolVar(&options.Provisional, "provisional", false, "include work that may yet be rolled back")
	flags.Uint64Var((*uint64)(&options.Exactly), "slot", 0, "read the state after exactly this recent slot")
	flags.Uint64Var((*uint64)(&options.AtLeast), "at-least", 0, "read the state after this slot or a later one")
	cmd.MarkFlagsMutuallyExclusive("provisional", "slot", "at-least")
	return cmd
}

func (in *Invocation) parseQueries(words []string) (queries []client.Query, err error) {
	var chains []string
	for words = append(slices.Clone(words), "+"); len(words) > 0; {
		end := slices.Index(words, "+")
		if end < 2 {
			return nil, badInput("a chain and a query must stand on each side of a +")
		}
		args, err := in.parseArgs(words[2:end])
		if err != nil {
			return nil, err
		}
		for chain := range strings.SplitSeq(words[0], ",") {
			chains, queries = append(chains, chain),
				append(queries, client.Query{Chain: chain, Name: words[1], Args: args})
		}
		words = words[end+1:]
	}
	err = in.describe(chains...)
	for i := 0; i < len(queries) && err == nil; i++ {
		q := &queries[i]
		q.Args, err = in.argsFor(q.Chain, q.Name, in.described[q.Chain].Queries, q.Args)
	}
	return queries, err
}

func (in *Invocation) printSnapshot(queries []client.Query, snapshot *client.Snapshot) error {
	v := snapshotView{Label: "final", Verified: !snapshot.Provisional, Slot: snapshot.Slot}
	heading := fmt.Sprintf("Final and verified, at slot %d.", v.Slot)
	if in.observer != nil {
		v.Verified, heading = false, fmt.Sprintf("Final at slot %d, on the observer's word.", v.Slot)
	}
	if snapshot.Provisional {
		v.Label, heading = "provisional",
			fmt.Sprintf("PROVISIONAL, at slot %d or later: it may be rolled back.", v.Slot)
	}
	for i, r := range snapshot.Readings {
		v.Readings = append(v.Readings,
			readingView{r.Chain, queries[i].Name, r.Slot, r.Root, rawJSON(r.Result), viewReason(r.Chain, r.Reason)})
	}
	err := in.Print(v, func(w io.Writer) {
		fmt.Fprintln(w, heading)
		for _, r := range v.Readings {
			if r.Reason != nil {
				fmt.Fprintf(w, "  %-10s refused: %s\n", r.Chain, r.Reason)
			} else {
				in.writeEffect(w, effectView{Chain: r.Chain, Result: r.Result})
			}
		}
	})
	if err == nil && slices.ContainsFunc(v.Readings, func(r readingView) bool { return r.Reason != nil }) {
		return exitWith(exitAborted)
	}
	return err
}
