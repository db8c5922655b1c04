// Command harborline runs the nodes of a Harborline network, and talks to one.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"harborline.example/harborline/internal/daemon"
)

// localDir is where the local network lives, unless a flag says otherwise.
const localDir = ".harborline"

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := rootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "harborline",
		Short: "Application chains that share one order and one storage layer, with atomic bundles across them",
		// Usage helps with a wrong command line, which is found before this runs, and not with later errors.
		PersistentPreRun: func(cmd *cobra.Command, _ []string) { cmd.SilenceUsage = true },
	}
	root.SetOut(os.Stdout)
	root.AddCommand(upCommand(), demoCommand(), initCommand(), startCommand(), daemon.Command())
	return root
}
