// Command harborline-sim runs whole networks from seeds, under faults and with liars, and checks every promise.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/signal"
	"runtime/debug"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"harborline.example/harborline/internal/testing/simulate"
)

var errBroken = errors.New("a check was broken")

func main() {
	debug.SetGCPercent(400) // a run's heap is small and short-lived
	root := &cobra.Command{
		Use: "harborline-sim", Short: "Simulate Harborline under faults, and check its promises", SilenceUsage: true,
	}
	root.AddCommand(runCommand(), sweepCommand(), plantCommand(), buildFastCommand())
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := root.ExecuteContext(ctx)
	if stop(); err != nil {
		os.Exit(1)
	}
}

func runCommand() *cobra.Command {
	var verbose bool
	cmd := &cobra.Command{
		Use: "run SEED", Short: "Run one seed", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			seed, err := strconv.ParseUint(args[0], 10, 64)
			if err != nil {
				return fmt.Errorf("the seed must be a whole number, not %q", args[0])
			}
			var log io.Writer
			if verbose {
				log = cmd.OutOrStdout()
			}
			result := simulate.Run(seed, log)
			printSeen(cmd.OutOrStdout(), result.Seen)
			fmt.Fprintf(cmd.OutOrStdout(), "%strace %016x\n", result, result.Trace)
			if len(result.Violations) > 0 {
				return errBroken
			}
			return nil
		},
	}
	cmd.Flags().BoolVarP(&verbose, "verbose", "v", false, "print the faults and the nodes' logs")
	return cmd
}

func sweepCommand() *cobra.Command {
	var first, seeds uint64
	var until []string
	var limit time.Duration
	cmd := &cobra.Command{
		Use: "sweep", Short: "Run a range of seeds on all cores", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			ctx, stop := context.WithCancel(cmd.Context())
			defer stop()
			out := cmd.OutOrStdout()
			summary := simulate.Sweep(ctx, first, seeds, limit, func(result *simulate.Result) {
				fmt.Fprint(out, result)
				if slices.ContainsFunc(result.Violations, func(v simulate.Violation) bool {
					return slices.Contains(until, v.Check)
				}) {
					stop()
				}
			})
			printSeen(out, summary.Seen)
			if fmt.Fprintf(out, "%d seeds from %d, %d failed\n",
				summary.Seeds, first, summary.Failed); summary.Failed > 0 {
				return errBroken
			}
			return cmd.Context().Err()
		},
	}
	cmd.Flags().Uint64Var(&first, "first", 1, "the first seed")
	cmd.Flags().Uint64Var(&seeds, "seeds", 100, "how many seeds to run")
	cmd.Flags().DurationVar(&limit, "limit", 2*time.Minute, "fail a seed that takes longer than this in real time")
	cmd.Flags().StringSliceVar(&until, "until", nil, "start no seed after one has broken any of these `checks`")
	return cmd
}

func printSeen(out io.Writer, seen map[string]int) {
	for _, what := range slices.Sorted(maps.Keys(seen)) {
		fmt.Fprintf(out, "%12d  %s\n", seen[what], what)
	}
}
