package cli

import (
	"github.com/spf13/cobra"

	"harborline.example/harborline/internal/protocol/wire"
)

func chainSuspendCommand() *cobra.Command {
	return changingSuspension(true, &cobra.Command{
		Use:   "suspend NAME",
		Short: "Shut a chain out of the log; the admins sign, and the owner need not",
		Long: "Shut a chain out of the log. Its submissions are refused, its reports are not admitted, and bundles " +
			"that wait for it\nabort. Its state stays. The admins sign, and the owner need not.",
		Example: "  harborline chain suspend tickets --key ann --key ben",
	})
}

func chainResumeCommand() *cobra.Command {
	return changingSuspension(false, &cobra.Command{
		Use:     "resume NAME",
		Short:   "Let a suspended chain back in",
		Example: "  harborline chain resume tickets --key ann --key ben",
	})
}

func changingSuspension(suspended bool, cmd *cobra.Command) *cobra.Command {
	cmd.Args = cobra.ExactArgs(1)
	return changingMembers(cmd, func(_ *Invocation, n *wire.Network, c *wire.Change, args []string) error {
		id, known := n.ChainNamed(args[0])
		if !known {
			return badInput(`there is no chain named %q: see "harborline chain list"`, args[0])
		}
		c.Suspension = &wire.Suspension{Chain: id, Suspended: suspended}
		return nil
	})
}

func describeSuspension(n *wire.Network, s *wire.Suspension) string {
	chain := chainName(n, s.Chain)
	if s.Suspended {
		return chain + " is suspended"
	}
	return chain + " is resumed"
}
