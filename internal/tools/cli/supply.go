package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/client/books"
	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/base/textfile"
)

func supplyCommand() *cobra.Command {
	var chains []string
	var censusPath string
	var first map[string]int64
	cmd := Online(&cobra.Command{
		Use:   "supply [ASSET]",
		Short: "Check that an asset's holdings on all chains add up to its supply, verified",
		Long: "Check that an asset's holdings on all chains add up to its supply, at one slot. Without an asset it counts the banks' own\n" +
			"unit. It finds the accounts in each chain's history, so without --census it reads all of that.",
		Example: "  harborline supply usd@2\n  harborline supply --chains payments,cards",
		Args:    cobra.MaximumNArgs(1),
	}, func(in *Invocation, args []string) error {
		var asset bank.Asset
		if len(args) > 0 {
			asset = bank.Asset(args[0])
		}
		for _, chain := range chains {
			if _, err := in.chainID(chain); err != nil {
				return err
			}
		}
		for chain, value := range first {
			if _, err := in.chainID(chain); err != nil {
				return err
			} else if value < 0 {
				return badInput("--first needs an amount of 0 or more")
			}
		}
		report, err := in.auditBooks(censusPath, asset, chains)
		if err == nil {
			err = in.addFirstValues(report, first)
		}
		if errors.Is(err, app.ErrBadArguments) || errors.Is(err, bank.ErrNoSuchAsset) {
			return badInput("%s", safe(err.Error()))
		} else if err != nil {
			return err
		}
		if err := in.Print(report, func(w io.Writer) { in.writeBooks(w, report) }); err != nil || len(report.Faults) == 0 {
			return err
		}
		return &failure{Code: "books_differ", Message: "the books do not balance", exit: exitFailed, told: true}
	})
	cmd.Flags().StringSliceVar(&chains, "chains", nil, "the chains to examine, with commas, besides the asset's home (default all)")
	cmd.Flags().StringVar(&censusPath, "census", "", "keep the accounts in this `file`, so that the next run reads only newer history")
	cmd.Flags().StringToInt64Var(&first, "first", nil, "`CHAIN=AMOUNT`: what an old chain began with, if its genesis data does not list it all")
	return cmd
}

func (in *Invocation) auditBooks(censusPath string, asset bank.Asset, chains []string) (*books.Report, error) {
	census := books.Census{Patience: in.timeout}
	if censusPath == "" {
		return census.Audit(in.ctx, in.client, asset, chains...)
	}
	if text, err := textfile.Read(censusPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	} else if err == nil && (json.Unmarshal(text, &census) != nil || census.Chains == nil) {
		return nil, badInput("%s is not a census: name a new file", censusPath)
	}
	report, err := census.Audit(in.ctx, in.client, asset, chains...)
	if err != nil {
		return nil, err
	}
	text, err := json.Marshal(census)
	if err != nil {
		return nil, err
	}
	return report, durable.WriteFile(censusPath, text, 0o644)
}

func (in *Invocation) writeBooks(w io.Writer, r *books.Report) {
	table, last := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0), "SENT LESS RECEIVED"
	if r.Asset != "" {
		fmt.Fprintf(w, "%s has a supply of %d. Its issuer is %s.\n", r.Asset, r.Supply, in.keys.nameOf(r.Issuer))
		last = "EXPECTED"
	}
	fmt.Fprintln(table, "CHAIN\tACCOUNTS\tFOUND\t"+last)
	for _, l := range r.Chains {
		switch {
		case l.Found == nil && l.Expected > 0:
			fmt.Fprintf(table, "%s\t\tnot examined\t%d\n", l.Chain, l.Expected)
		case l.Found == nil, l.OwnBooks && l.Found.Sign() == 0 && l.Expected == 0:
		case l.OwnBooks:
			fmt.Fprintf(table, "%s\tits own books\t%d\t%d\n", l.Chain, l.Found, l.Expected)
		case r.Asset != "":
			fmt.Fprintf(table, "%s\t%d\t%d\t%d\n", l.Chain, l.Accounts, l.Found, l.Expected)
		default:
			fmt.Fprintf(table, "%s\t%d\t%d\t%d\n", l.Chain, l.Accounts, l.Found, l.Locked)
		}
	}
	_ = table.Flush() // w is a buffer
	fmt.Fprintf(w, "Found %d in all at slot %d, verified.\n", r.Found, r.Slot)
	for _, gap := range r.Unchecked {
		fmt.Fprintf(w, "Not checked: %s.\n", gap)
	}
	for _, fault := range r.Faults {
		fmt.Fprintf(w, "The books do not balance: %s.\n", fault)
	}
}
