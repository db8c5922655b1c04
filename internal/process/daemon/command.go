package daemon

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"runtime"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"

	"harborline.example/harborline/internal/executor"
	"harborline.example/harborline/internal/process/host"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
)

// heapSampleBytes is how much a node allocates for each sample of /debug/pprof/heap. A sample walks a stack, which takes 20 µs with
// cold caches, so Go's 512 KiB cost over half a percent of all processor time.
const heapSampleBytes = 8 << 20

// Command is the "node" command, which package localnet expects of every program that uses it.
func Command(roles Roles) *cobra.Command {
	var supervised, verbose bool
	var files string
	cmd := &cobra.Command{
		Use:     "node FOLDER",
		Short:   "Run one node from its folder",
		Example: "  harborline node net/nodes/storage-4",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			cmd.SilenceUsage = true
			if files != "" {
				if err := layout.LinkFiles(args[0], files); err != nil {
					return fmt.Errorf("--files: %w", err)
				}
			}
			ctx, cancel := context.WithCancel(cmd.Context())
			defer cancel()
			options := &slog.HandlerOptions{Level: slog.LevelInfo}
			if verbose {
				options.Level = slog.LevelDebug
			}
			log := slog.New(slog.NewTextHandler(newLossyWriter(os.Stderr), options))
			signals := &stopper{log: log, cancel: cancel}
			signals.catch()
			defer func() { signals.release() }()
			signal.Ignore(syscall.SIGPIPE) // or Go would end the node at its next line of log once their reader has gone
			host.PreferHugePages()
			runtime.MemProfileRate = heapSampleBytes
			if supervised {
				go ExitWithSupervisor()
			}
			for {
				if err := Run(ctx, args[0], log, prometheus.NewRegistry(), signals.uncaught(ctx, roles)); !errors.Is(err, errAgain) {
					return err
				}
			}
		},
	}
	cmd.Flags().BoolVar(&supervised, "supervised", false, "exit when standard input closes")
	cmd.Flags().StringVar(&files, "files", "", "first link the node's key, settings and genesis from this `folder`, such as a mounted Secret")
	cmd.Flags().BoolVarP(&verbose, "verbose", "v", false, "log details")
	return cmd
}

// ExitWithSupervisor ends the process once its standard input closes.
func ExitWithSupervisor() {
	_, _ = io.Copy(io.Discard, os.Stdin)
	os.Exit(1)
}

// ExitForGood is the exit status of a node that it would not help to start again.
const ExitForGood = 3

// ExitStatus is that of a program whose Command ended with err.
func ExitStatus(err error) int {
	switch {
	case err == nil:
		return 0
	case errors.Is(err, executor.ErrVersion), errors.Is(err, executor.ErrMigration), errors.Is(err, ErrLayout),
		errors.Is(err, wire.ErrRetired), errors.Is(err, wire.ErrNewerRules):
		return ExitForGood
	}
	return 1
}
