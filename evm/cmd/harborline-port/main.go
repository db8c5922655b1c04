// Command harborline-port is the executor of a port, its wardens, its guardian and its relays. docs/build/port.md describes them.
package main

import (
	"context"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/spf13/cobra"

	"harborline.example/harborline/evm/port"
	"harborline.example/harborline/evm/port/watch"
	"harborline.example/harborline/executor"
	"harborline.example/harborline/internal/base/release"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/process/daemon"
	"harborline.example/harborline/internal/tools/cli"
	"harborline.example/harborline/internal/tools/observer"
)

func main() {
	sig.RecoverEthereum = crypto.Ecrecover
	if len(os.Args) > 1 && slices.Contains([]string{"node", "versions", "check"}, os.Args[1]) {
		executor.Main(port.New())
	}
	root := &cobra.Command{
		Use: "harborline-port", Version: release.Version(), Short: "Money from Ethereum on Harborline",
		Long: `Money from Ethereum on Harborline. Like any chain's program, it also has "node FOLDER", "versions" and "check".` +
			"\nIt trusts its wardens, and has had no outside audit: see docs/build/port.md. It links go-ethereum, which is under the GNU LGPL, version 3.",
		Example: "  harborline up\n  anvil --block-time 1 --slots-in-an-epoch 1\n  harborline-port up",
	}
	root.SetOut(os.Stdout)
	root.CompletionOptions.DisableDefaultCmd = true
	root.AddCommand(cli.ObserverCommands(observer.Carrying(port.New()))...)
	root.AddCommand(upCommand(), newKeyCommand(), deployCommand(), wardenCommand(), guardianCommand(), relayCommand(),
		statusCommand(), claimCommand(), exitCommand(), reconcileCommand())
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	code := cli.Execute(ctx, root, os.Args[1:])
	if stop(); watch.IsForGood(ended) {
		code = daemon.ExitForGood
	}
	os.Exit(code)
}

// ended is why a watcher has.
var ended error
