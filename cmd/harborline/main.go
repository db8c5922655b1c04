// Command harborline runs the nodes of a Harborline network, and talks to one.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"harborline.example/harborline/internal/base/release"
	"harborline.example/harborline/internal/process/daemon"
	"harborline.example/harborline/internal/process/roles"
	"harborline.example/harborline/internal/tools/cli"
)

func main() {
	roles.RunIfChild() // a node has exit statuses of its own
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	code := cli.Execute(ctx, rootCommand(), os.Args[1:])
	stop()
	os.Exit(code)
}

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:     "harborline",
		Version: release.Version(),
		Example: "  harborline up\n  harborline call payments transfer to=bob amount=30 --from alice",
		Short:   "Application chains that share one order and one storage layer, with atomic bundles across them",
	}
	root.SetOut(os.Stdout)
	root.AddCommand(cli.Commands()...)
	root.AddCommand(daemon.Command(roles.All))
	return root
}
