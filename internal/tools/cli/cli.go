// Package cli is the commands with which a user talks to a network, built on package client.
//
// It knows no application: a chain's self-description says how to read its arguments, and a dry run finds the
// messages between legs. Input that could mean two things is refused before anything is signed. Each command
// prints either words or, with --json, one JSON value a line, and its exit code tells a script what became of a
// submission. Text that came from a chain or a counterparty is escaped before it reaches a terminal.
package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"harborline.example/harborline/internal/base/system"
)

// Commands returns every command but that of a node.
func Commands() []*cobra.Command {
	return append(ObserverCommands(bundled),
		upCommand(), demoCommand(), chainCommand(), memberCommand(), statusCommand(), targetsCommand(),
		describeCommand(), keysCommand(), faucetCommand(), callCommand(), bundleCommand(),
		showCommand(), signCommand(), sendCommand(), readCommand(), proveCommand(), verifyCommand(),
		lookupCommand(), fetchCommand(), watchCommand(),
		historyCommand(), initCommand(), keygenCommand(), apiKeyCommand(), startCommand(), auditCommand(), lossCommand(),
		backupCommand(), restoreCommand(), pruneCommand(), recoverCommand(), accountCommand(), passCommand(), usageCommand(), supplyCommand(),
		changesCommand(), courierCommand(), errandsCommand(), manifestsCommand(), markNewCommand(),
	)
}

// Execute runs a command line, reports its error, and returns the exit code.
func Execute(ctx context.Context, root *cobra.Command, args []string) int {
	ran := false
	prepare(root, &ran)
	root.SilenceErrors, root.SilenceUsage = true, true
	root.SetArgs(args)
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	if !ran {
		err = badInput("%w\nSee: %s --help", err, cmd.CommandPath())
	}
	f := failureOf(err)
	asJSON, _ := cmd.Flags().GetBool("json")
	switch asJSON = asJSON || slices.Contains(args, "--json"); { // a wrong flag ends the parsing early
	case f.told:
	case !asJSON || writeJSON(root.OutOrStdout(), map[string]*failure{"error": f}) != nil:
		fmt.Fprintln(root.ErrOrStderr(), "Error:", escape(f.Message, "\n"))
	}
	return f.exit
}

// prepare holds every command's flags to the same rules. ran tells an error of a command from one of its command line.
func prepare(cmd *cobra.Command, ran *bool) {
	readAsTyped(cmd.Flags())
	if run := cmd.RunE; run != nil {
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			if err := refuseEmpty(cmd.Flags()); err != nil {
				return err
			}
			if *ran = true; system.IsWindows && needsNodes(cmd) {
				return badInput("%s: %w", cmd.CommandPath(), system.CheckNodes())
			}
			return run(cmd, args)
		}
	} else if cmd.HasParent() && !cmd.Runnable() { // left alone, a group would take a mistyped command for success
		cmd.Args, cmd.RunE = cobra.NoArgs, func(cmd *cobra.Command, _ []string) error { return cmd.Help() }
	}
	for _, child := range cmd.Commands() {
		prepare(child, ran)
	}
}

// needsNodes reports whether a command runs a node or an observer, or works on the folder of one.
func needsNodes(cmd *cobra.Command) bool {
	_, path, _ := strings.Cut(cmd.CommandPath(), " ")
	return slices.Contains([]string{
		"up", "start", "node", "observe", "backup", "restore", "chain run", "chain checkpoint", "member new-key",
	}, path)
}
