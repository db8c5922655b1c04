// Package executor turns an application into a program that runs its chain.
//
//	func main() { executor.Main(tickets.New()) }
//
// By default each executor is a process of its own, so an application that loops or crashes stops only its own chain. A shared
// executor runs many chains at once, so an application must keep nothing in variables of its package.
package executor

import (
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"strconv"

	"github.com/spf13/cobra"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/process/daemon"
)

// Main is the whole of a chain's program, and does not return. Its command "node FOLDER" runs the executor in a folder
// that "harborline chain" made, "versions" describes the applications as JSON, and "check CHAIN-ID" builds the first
// state from the genesis data on standard input.
//
// Pass every version that the chain has run or will run, oldest first. The log says which one runs each slot, and
// replaying it needs them all. The program exits with status 3 where it lacks one, if it has changed a table's layout,
// if a migration fails, or if its executor is replaced.
func Main(first *app.Application, later ...*app.Application) {
	versions := append([]*app.Application{first}, later...)
	root := &cobra.Command{Use: filepath.Base(os.Args[0]), Short: "The executor of " + first.Name() + " chains"}
	root.CompletionOptions.DisableDefaultCmd = true
	root.AddCommand(daemon.Command(daemon.InZone(daemon.Chain(versions...))), &cobra.Command{
		Use: "versions", Short: "Describe the versions that this program carries, as JSON", Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			var all []app.Description
			for _, version := range versions {
				all = append(all, version.Describe())
			}
			return json.NewEncoder(os.Stdout).Encode(all)
		},
	}, checkCommand(versions))
	os.Exit(daemon.ExitStatus(root.Execute()))
}

func checkCommand(versions []*app.Application) *cobra.Command {
	return &cobra.Command{
		Use: "check CHAIN-ID < DATA", Short: "Say whether a chain could start from some genesis data",
		Args: cobra.ExactArgs(1), SilenceUsage: true,
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := daemon.EnterUTC(); err != nil {
				return err
			}
			id, err := strconv.ParseUint(args[0], 10, 32)
			if err != nil {
				return err
			}
			if err := daemon.CheckTables(versions...); err != nil {
				return err
			}
			data, err := io.ReadAll(cmd.InOrStdin())
			if err == nil {
				_, err = resolve.Genesis(versions[0], app.ChainID(id), data)
			}
			return err
		},
	}
}
