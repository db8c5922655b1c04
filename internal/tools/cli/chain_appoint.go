package cli

import (
	"github.com/spf13/cobra"

	"harborline.example/harborline/internal/protocol/wire"
)

func chainAppointCommand() *cobra.Command {
	var withdraw bool
	cmd := changingMembers(&cobra.Command{
		Use:   "appoint NAME ACCOUNT",
		Short: "Appoint a new owner for a chain whose owner's key is lost; the admins and that account sign",
		Long: "Appoint a new owner for a chain whose owner's key is lost. The admins and the new owner sign.\n" +
			`The old owner then has time to "chain object", by default 7 days. After that the new one can "chain take-over".`,
		Example: "  harborline chain appoint tickets dan --key ann --key ben --key dan\n" +
			"  harborline chain appoint tickets --withdraw --key ann --key ben",
		Args: cobra.RangeArgs(1, 2),
	}, func(in *Invocation, _ *wire.Network, c *wire.Change, args []string) (err error) {
		if withdraw != (len(args) == 1) {
			return badInput("give either the account to appoint, or --withdraw")
		}
		c.Appointment = new(wire.Appointment)
		if c.Appointment.Chain, err = in.chainID(args[0]); err == nil && !withdraw {
			c.Appointment.Owner, err = in.keys.account(args[1])
		}
		return err
	})
	cmd.Flags().BoolVar(&withdraw, "withdraw", false, "take back the chain's appointment")
	return cmd
}

func chainObjectCommand() *cobra.Command {
	return answeringAppointment(&cobra.Command{
		Use:     "object NAME",
		Short:   "Keep your chain, after the admins have appointed another owner",
		Example: "  harborline chain object tickets --key me",
	}, func(*wire.Chain, *wire.Appointment) {}) // any change by the owner ends an appointment
}

func chainTakeOverCommand() *cobra.Command {
	return answeringAppointment(&cobra.Command{
		Use:     "take-over NAME",
		Short:   "Become the owner of a chain that the admins have appointed you to, once the time to object has passed",
		Example: "  harborline chain take-over tickets --key dan",
	}, func(chain *wire.Chain, a *wire.Appointment) { chain.Owner = a.Owner })
}

func answeringAppointment(cmd *cobra.Command, edit func(*wire.Chain, *wire.Appointment)) *cobra.Command {
	cmd.Args = cobra.ExactArgs(1)
	return revising(cmd, func(in *Invocation, r *revision, _ []string) error {
		appointment := in.client.Network().Appointed(r.id)
		if appointment == nil {
			return refusedChange("nobody is appointed to %s, or the chain has changed since; its owner is %s", r.chain.Name, r.chain.Owner)
		}
		edit(&r.chain, appointment)
		return r.done()
	})
}

func describeAppointment(n *wire.Network, a *wire.Appointment) string {
	if a.Withdraws() {
		return "the admins withdraw their appointment to " + chainName(n, a.Chain)
	}
	return "the admins appoint " + a.Describe(chainName(n, a.Chain))
}
