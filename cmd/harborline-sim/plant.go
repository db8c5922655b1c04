package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"harborline.example/harborline/internal/testing/simulate/plant"
)

func plantCommand() *cobra.Command {
	var bench bool
	cmd := &cobra.Command{
		Use: "plant [BUG...]", Short: "Plant known bugs one at a time, and see the checks catch each",
		Long: "Plant known bugs one at a time, and see the checks catch each.\n" +
			"Run it in the root of the source. It needs the Go tool, and changes no file there.",
		RunE: func(cmd *cobra.Command, names []string) error {
			bugs, err := chooseBugs(names)
			if err != nil {
				return err
			}
			dir, err := os.MkdirTemp("", "harborline-plant-")
			if err != nil {
				return err
			}
			defer os.RemoveAll(dir)
			var missed error
			try := func(by string, catch func(context.Context, string, string) (string, error)) {
				found, err := catch(cmd.Context(), ".", dir)
				if err != nil {
					found, missed = "MISSED: "+err.Error(), errors.New("a bug was not caught")
				}
				fmt.Fprintf(cmd.OutOrStdout(), "  %s: %s\n", by, found)
			}
			for _, bug := range bugs {
				fmt.Fprintln(cmd.OutOrStdout(), bug.Name)
				if bug.Test != "" {
					try("test", bug.RunTest)
				} else if try("simulator", bug.Simulate); bench && bug.Workload != "" {
					try("benchmark", bug.Bench)
				} else if bench {
					fmt.Fprintf(cmd.OutOrStdout(), "  benchmark: not run, since %s\n", bug.WhyNoWorkload)
				}
			}
			return missed
		},
	}
	cmd.Flags().BoolVar(&bench, "bench", true, "also run harborline-bench on real processes")
	return cmd
}

func buildFastCommand() *cobra.Command {
	return &cobra.Command{
		Use: "build-fast PROGRAM", Short: "Build a faster simulator, with hashes in place of signatures",
		Long: "Build a faster simulator, with hashes in place of signatures.\n" +
			"Run it in the root of the source. Its keys differ, so replay its seeds with it.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return plant.BuildFast(cmd.Context(), ".", args[0]) },
	}
}

func chooseBugs(names []string) ([]plant.Bug, error) {
	bugs, err := plant.Bugs()
	if err != nil || len(names) == 0 {
		return bugs, err
	}
	var known []string
	for _, bug := range bugs {
		known = append(known, bug.Name)
	}
	for _, name := range names {
		if !slices.Contains(known, name) {
			return nil, fmt.Errorf("there is no bug %q; choose from %v", name, known)
		}
	}
	return slices.DeleteFunc(bugs, func(bug plant.Bug) bool { return !slices.Contains(names, bug.Name) }), nil
}
