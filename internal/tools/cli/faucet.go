package cli

import (
	"fmt"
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
		if err := in.checkFaucet(chains, amount); err != nil {
			return err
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

// checkFaucet says what is left, since the transfer's own refusal would seem to speak of the user's balance.
func (in *Invocation) checkFaucet(chains []string, amount uint64) error {
	holder := bank.Holder{Account: in.keys.byName[FaucetAccount].key.Public()}
	queries := make([]client.Query, len(chains))
	for i, chain := range chains {
		if _, err := in.chainID(chain); err != nil {
			return err
		}
		queries[i] = client.Query{Chain: chain, Name: bank.QueryBalance, Args: holder}
	}
	snapshot, err := in.client.Read(in.ctx, client.ReadOptions{}, queries...)
	if err != nil {
		return err
	}
	for _, reading := range snapshot.Readings {
		var left bank.Balance
		if reading.Decode(&left) != nil {
			return badInput("%s has no balances for the faucet to pay from", reading.Chain)
		} else if left.Balance < amount {
			return &failure{Code: "faucet_dry", Chain: reading.Chain, exit: exitAborted, Message: fmt.Sprintf(
				"the faucet has only %d left on %s. Ask for less with --amount, or pay into the account %q there",
				left.Balance, reading.Chain, FaucetAccount)}
		}
	}
	return nil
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
