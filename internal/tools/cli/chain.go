package cli

import (
	"cmp"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"harborline.example/harborline"
	"harborline.example/harborline/apps"
	"harborline.example/harborline/apps/payments"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/tools/scaffold"
)

func chainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "chain",
		Short:   "Write, register, run and change a chain of your own",
		Example: "  harborline chain new tickets\n  harborline chain run tickets",
	}
	cmd.AddCommand(
		chainNewCommand(), chainUpdateCommand(), chainRunCommand(), chainListCommand(), chainRegisterCommand(),
		chainSetCommand(), chainUpgradeCommand(), chainReplaceCommand(), chainNewExecutorCommand(),
		chainSuspendCommand(), chainResumeCommand(), chainAppointCommand(), chainObjectCommand(), chainTakeOverCommand(),
		chainCheckpointCommand(), chainInheritCommand(),
		signChangeCommand("chain", "tickets"), submitChangeCommand("chain", "tickets"),
	)
	return cmd
}

func checkChainName(name string) error {
	if !wire.ValidChainName(name) {
		return badInput("%q is no name: give a small letter, then up to 62 more, or digits or hyphens", name)
	}
	return nil
}

func chainNewCommand() *cobra.Command {
	var checkout string
	cmd := Local(&cobra.Command{
		Use:     "new NAME",
		Short:   "Make a Go module in ./NAME with a small application, its tests and its program",
		Example: "  harborline chain new tickets\n  (cd tickets && go test)",
		Args:    cobra.ExactArgs(1),
	}, func(in *Invocation, args []string) (err error) {
		name := args[0]
		if err := checkChainName(name); err != nil {
			return err
		}
		module := scaffold.Module{Name: name, Payments: paymentsChain(in.Dir), Source: fs.FS(harborline.Source)}
		if checkout != "" {
			if module.Checkout, err = filepath.Abs(checkout); err != nil {
				return err
			}
			module.Source = os.DirFS(module.Checkout)
		}
		if err := module.Create(name); err != nil {
			return err
		}
		return in.Print(map[string]string{"module": name}, func(w io.Writer) {
			fmt.Fprintf(w, `Created %[1]s/, a chain that sells tickets. Its rules are in %[1]s/app.go.

  (cd %[1]s && go test)       tests it, with no network
  harborline chain run %[1]s  adds it to the network of "harborline up", and runs it
`, name)
		})
	})
	cmd.Flags().StringVar(&checkout, "source", "", "build against this checkout of Harborline, not a copy")
	return cmd
}

func chainUpdateCommand() *cobra.Command {
	return Local(&cobra.Command{
		Use:     "update [FOLDER]",
		Short:   "Bring a chain's module up to this program's version of Harborline",
		Example: "  harborline chain update tickets\n  (cd tickets && go test)",
		Args:    cobra.MaximumNArgs(1),
	}, func(in *Invocation, args []string) error {
		folder := "."
		if len(args) > 0 {
			folder = args[0]
		}
		checkout, err := scaffold.Update(folder, harborline.Source)
		if err != nil {
			return err
		}
		return in.Print(map[string]string{"module": folder, "checkout": checkout}, func(w io.Writer) {
			with := "this program's source"
			if checkout != "" {
				with = "the checkout in " + safe(checkout) + ", which is yours to update"
			}
			fmt.Fprintf(w, "%s now builds with %s.\nRun its tests, build it, and restart its executors one at a time.\n",
				safe(folder), with)
		})
	})
}

// paymentsChain is the number of the payments chain in the network in dir, or else in one that "up" would make.
func paymentsChain(dir string) wire.ChainID {
	if n, err := layout.LoadNetwork(dir); err == nil {
		if id, ok := n.ChainNamed(payments.Name); ok {
			return id
		}
	}
	return wire.ChainID(slices.Index(apps.Names(), payments.Name) + 1)
}

// listedChain is a chain as "chain list --json" shows it.
type listedChain struct {
	ID        wire.ChainID      `json:"id"`
	Revision  uint32            `json:"revision"`
	Running   uint32            `json:"running_version"`
	Suspended bool              `json:"suspended,omitempty"`
	Appointed *wire.Appointment `json:"appointed,omitempty"`
	wire.Chain
}

func chainListCommand() *cobra.Command {
	return Online(&cobra.Command{
		Use:     "list",
		Short:   "Show the registry's chains, verified from the genesis",
		Example: "  harborline chain list --json",
		Args:    cobra.NoArgs,
	}, func(in *Invocation, _ []string) error {
		slot, err := in.refresh()
		if err != nil {
			return err
		}
		var chains []listedChain
		for id, n := wire.ChainID(1), in.client.Network(); n.HasChain(id); id++ {
			chains = append(chains,
				listedChain{id, n.Revision(id), n.Chain(id).VersionAt(slot), n.Suspended(id), n.Appointed(id), *n.Chain(id)})
		}
		return in.failIfOld(in.Print(map[string]any{"slot": slot, "chains": chains}, func(w io.Writer) {
			showChains(w, slot, chains)
		}))
	})
}

func showChains(w io.Writer, slot wire.Slot, chains []listedChain) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ID\tCHAIN\tAPPLICATION\tVERSION\tEXECUTORS\tCONTENDED\tREVISION")
	for _, c := range chains {
		version := fmt.Sprint(c.Running)
		for _, u := range c.Upgrades[len(c.UpgradesUpTo(slot)):] {
			version += fmt.Sprintf(", %d from slot %d", u.Version, u.Slot)
		}
		fmt.Fprintf(table, "%d\t%s\t%q\t%s\t%d\t%t\t%d\n",
			c.ID, c.Name, c.App, version, len(c.Executors), c.Contended, c.Revision)
	}
	_ = table.Flush() // w is a buffer
	for _, c := range chains {
		if c.Suspended {
			fmt.Fprintf(w, "The admins have suspended %s.\n", c.Name)
		}
		if c.Appointed != nil {
			fmt.Fprintf(w, "The admins have appointed %s.\n", c.Appointed.Describe(c.Name))
		}
	}
}

// home is where executors' folders go.
func home(in *Invocation) string { return cmp.Or(in.Dir, ".") }
