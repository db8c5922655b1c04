package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"harborline.example/harborline/app"
	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/errand"
	"harborline.example/harborline/internal/tools/courier"
)

func (in *Invocation) courierOf(c *client.Client, chain string) *courier.Courier {
	return &courier.Courier{Client: c, Home: chain, Tell: func(text string) { in.note("%s", text) }}
}

func courierCommand() *cobra.Command {
	var from string
	var standby bool
	cmd := remote(&cobra.Command{
		Use:   "courier CHAIN",
		Short: "Carry the errands that a chain's program places, until Ctrl-C",
		Long: "Carry the errands that a chain's program places, until Ctrl-C. A courier needs no key, funds or disk, and nobody has to\n" +
			"trust it. Where a chain has sponsors, name a key that has passes.",
		Example: "  harborline courier lend\n  harborline courier lend --standby --from runner --pass @passes",
		Args:    cobra.ExactArgs(1),
	}, func(in *Invocation, args []string) (err error) {
		in.serves = true
		if err := in.connect(); err != nil {
			return err
		}
		if in.awaitRegistry(args[0]); in.ctx.Err() != nil {
			return nil //nolint:nilerr // a signal is how a server ends
		} else if _, err := in.chainID(args[0]); err != nil {
			return err
		}
		c := in.courierOf(in.client, args[0])
		if standby {
			c.Wait = courier.StandbyWait
		}
		var given *credentials
		if from != "" {
			given, err = in.credentials(from)
		} else if in.cmd.Flags().Changed("pass") {
			err = badInput("a pass is for one key: name it with --from")
		}
		if err != nil {
			return err
		}
		in.note("Carrying the errands of %s. Ctrl-C stops that.", args[0])
		if given != nil {
			return given.run(c)
		}
		c.Run(in.ctx)
		return nil
	})
	cmd.Flags().StringVar(&from, "from", "", "the key that signs (default a new one each time)")
	cmd.Flags().StringArray("pass", nil, "a sponsor's pass for that key, or @FILE; repeatable (default $"+envPasses+")")
	cmd.Flags().BoolVar(&standby, "standby", false, fmt.Sprintf("leave each errand to other couriers for %v", courier.StandbyWait))
	return cmd
}

// carryLocalErrands is the standby courier of each chain that is registered from a local network's folder. The network's first
// chains place no errands, so until then it asks the nodes nothing.
func (in *Invocation) carryLocalErrands(ctx context.Context) {
	var couriers sync.WaitGroup
	var c *client.Client
	for last := client.ChainID(0); ctx.Err() == nil; {
		n, err := layout.LoadNetwork(in.Dir)
		for ; err == nil && n.HasChain(last+1); last++ {
			if n.Registered(last+1) == 0 {
				continue
			} else if c == nil {
				if c, err = client.New(n.Clone(), client.Options{}); err != nil {
					break
				}
			}
			standby := in.courierOf(c, n.Chain(last+1).Name)
			standby.Wait, standby.Tell = courier.StandbyWait, func(string) {} // the chain's executors need not run
			couriers.Go(func() { standby.Run(ctx) })
		}
		select {
		case <-ctx.Done():
		case <-time.After(time.Second):
		}
	}
	if couriers.Wait(); c != nil {
		_ = c.Close()
	}
}

// listedErrand is an errand as "errands --json" shows it.
type listedErrand struct {
	ID      client.Hash     `json:"id"`
	Account app.Account     `json:"account"`
	Until   time.Time       `json:"until"`
	Errand  json.RawMessage `json:"errand"`
	Failure string          `json:"failure,omitempty"` // of its dry run
	placed  *errand.Placed
}

func errandsCommand() *cobra.Command {
	var party string
	var limit int
	cmd := Online(&cobra.Command{
		Use:     "errands CHAIN",
		Short:   "List a chain's open errands, each with a dry run, or print a party's account",
		Example: "  harborline errands lend\n  harborline errands lend --party treasury",
		Args:    cobra.ExactArgs(1),
	}, func(in *Invocation, args []string) error {
		if _, err := in.chainID(args[0]); err != nil {
			return err
		} else if limit < 1 {
			return badInput("--limit must be positive")
		} else if home, _ := in.chainID(args[0]); party != "" {
			if in.runsEVM(args[0]) {
				party = strings.ToLower(party) // an address
			}
			account := app.PartyAccount(home, party)
			return in.Print(map[string]any{"account": account}, func(w io.Writer) { fmt.Fprintln(w, account) })
		}
		all := []listedErrand{}
		for e, err := range courier.Open(in.ctx, in.client, args[0]) {
			if err != nil {
				return err
			} else if len(all) == limit {
				in.note("There are older ones too. To see them, raise --limit.")
				break
			}
			all = append(all, listedErrand{ID: e.ID, Account: app.PartyAccount(e.Home, e.Party), Until: e.Until.Std().UTC(), Errand: e.Bytes, placed: e})
		}
		var runs errgroup.Group
		runs.SetLimit(defaultErrands)
		for i := range all {
			runs.Go(func() error {
				attempt := courier.Attempt{Placed: all[i].placed, Signer: errand.Board}
				if _, _, err := attempt.Prepare(in.ctx, in.client); err != nil {
					all[i].Failure = err.Error()
				}
				return nil
			})
		}
		_ = runs.Wait() // none fails
		return in.Print(all, func(w io.Writer) { in.showErrands(w, all) })
	})
	cmd.Flags().StringVar(&party, "party", "", "print the account of this party of the chain, which on an EVM chain is an address, and list nothing")
	cmd.Flags().IntVar(&limit, "limit", defaultErrands, "the most that are listed, newest first")
	return cmd
}

const defaultErrands = 50

func (in *Invocation) showErrands(w io.Writer, all []listedErrand) {
	if len(all) == 0 {
		fmt.Fprintln(w, "No errand is open.")
		return
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ID\tPARTY\tCHAINS\tUNTIL\tDRY RUN")
	for _, e := range all {
		var chains []string
		for _, id := range e.placed.Chains() {
			chains = append(chains, chainName(in.client.Network(), id))
		}
		run := "succeeds"
		if e.Failure != "" {
			run = safe(e.Failure)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", e.ID, safe(e.placed.Party), strings.Join(chains, ","), e.Until.Format(time.RFC3339), run)
	}
	_ = table.Flush() // w is a buffer
}
