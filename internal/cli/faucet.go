package cli

import (
	"net"
	"net/url"

	"github.com/spf13/cobra"

	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/client"
)

// FaucetAccount is the local network's account that the faucet pays from.
const FaucetAccount = "faucet"

func faucetCommand() *cobra.Command {
	var amount uint64
	cmd := Online(&cobra.Command{
		Use:   "faucet ACCOUNT [CHAIN...]",
		Short: "Fund an account on a local network",
		Long: "Fund an account on a local network, on the named chains or on all that it started with.\n" +
			"It is a transfer from the account \"" + FaucetAccount + "\", which \"harborline up\" funds.",
		Example: "  harborline faucet dana\n  harborline faucet dana payments --amount 50000",
		Args:    cobra.MinimumNArgs(1),
	}, func(in *Invocation, args []string) error {
		n := in.client.Network()
		if e := in.keys.byName[FaucetAccount]; e == nil || e.Kind != kindLocal || !onLoopback(n) {
			return badInput("only a network that \"harborline up\" made on this machine has a faucet")
		}
		to, err := in.keys.account(args[0])
		if err != nil {
			return err
		}
		chains := args[1:]
		if len(chains) == 0 {
			chains = in.chainNames()[:min(len(n.Genesis.Chains), client.MaxLegs)]
		}
		var draft client.Draft
		for _, chain := range chains {
			draft.Legs = append(draft.Legs,
				client.Leg{Chain: chain, Method: bank.CallTransfer, Args: bank.Payment{To: to, Amount: amount}})
		}
		s, err := client.Build(n, draft, in.keys.byName[FaucetAccount].key)
		if err != nil {
			return err
		}
		return in.submit(s)
	})
	cmd.Flags().Uint64Var(&amount, "amount", 1000, "how much, on each chain")
	return cmd
}

func onLoopback(n *client.Network) bool {
	for _, id := range n.Gateways().Held() {
		address, err := url.Parse(n.Gateway(id.Index).URL)
		if err != nil || !net.ParseIP(address.Hostname()).IsLoopback() {
			return false
		}
	}
	return true
}
