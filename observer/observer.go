// Package observer turns an application into a program that runs its chain, and with which anyone can observe that chain.
//
//	func main() { observer.Main(tickets.New()) }
//
// Such a program also links a client and the API's server. One that calls executor.Main links neither.
package observer

import (
	"context"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"harborline.example/harborline/app"
	"harborline.example/harborline/executor"
	"harborline.example/harborline/internal/tools/observer"
)

// Main is executor.Main with two more commands. "observe CHAIN" runs a read-only copy of a chain, which serves its reads, history and
// changes of state. "replay ID" shows what a past call read and wrote. The program exits with status 3 if its results differ
// from those of the chain's executors.
func Main(first *app.Application, later ...*app.Application) {
	if len(os.Args) > 1 && slices.Contains([]string{"node", "versions", "check"}, os.Args[1]) {
		executor.Main(first, later...)
	}
	root := &cobra.Command{
		Use:  filepath.Base(os.Args[0]),
		Long: "The program of " + first.Name() + ` chains. For their executors it also has "node FOLDER", "versions" and "check".`,
	}
	root.CompletionOptions.DisableDefaultCmd = true
	root.AddCommand(observer.Commands(observer.Carrying(append([]*app.Application{first}, later...)...))...)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	os.Exit(observer.ExitStatus(err))
}
