// Package executor turns an application into a program that runs its chain.
//
//	func main() { executor.Main(tickets.New()) }
//
// Each executor is a process of its own, so an application that loops or crashes stops only its own chain.
package executor

import (
	"encoding/json"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/daemon"
)

// Main is the whole of a chain's program, and does not return. The program has two commands: "node FOLDER" runs the
// executor in a folder that "harborline chain" made, and "versions" describes the applications as JSON.
//
// Pass every version that the chain has run or will run, oldest first. The log says which one runs each slot, and
// replaying it needs them all. The program exits with status 3 where it lacks one, or if its executor is replaced.
func Main(first *app.Application, later ...*app.Application) {
	versions := append([]*app.Application{first}, later...)
	root := &cobra.Command{Use: filepath.Base(os.Args[0]), Short: "The executor of " + first.Name() + " chains"}
	root.CompletionOptions.DisableDefaultCmd = true
	root.AddCommand(daemon.Command(versions...), &cobra.Command{
		Use: "versions", Short: "Describe the versions that this program carries, as JSON", Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			var all []app.Description
			for _, version := range versions {
				all = append(all, version.Describe())
			}
			return json.NewEncoder(os.Stdout).Encode(all)
		},
	})
	os.Exit(daemon.ExitStatus(root.Execute()))
}
