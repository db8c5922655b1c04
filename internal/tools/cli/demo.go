package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/apps/exchange"
	"harborline.example/harborline/apps/payments"
	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/process/layout"
)

const demoDeposit = 500

func demoCommand() *cobra.Command {
	return Online(&cobra.Command{
		Use:     "demo",
		Short:   "Show one bundle committing and one rolling back, on the network that up runs",
		Example: "  harborline demo",
		Args:    cobra.NoArgs,
	}, func(in *Invocation, _ []string) error {
		if in.stale != nil {
			return in.stale
		}
		alice, err := layout.ReadKey(LocalKeyPath(in.Dir, "alice"))
		if err != nil {
			return badInput("the demo needs a network that \"harborline up\" made: %w", err)
		}
		return demo{in, alice}.run(in.ctx)
	})
}

type demo struct {
	*Invocation
	alice *client.Key
}

func (d demo) narrate(format string, args ...any) {
	if !d.JSON {
		fmt.Fprintf(d.cmd.OutOrStdout(), format, args...)
	}
}

func (d demo) run(ctx context.Context) error {
	d.narrate("Alice moves %d from payments to the exchange and buys one lot there, in one bundle.\n\n", demoDeposit)
	if err := d.trade(ctx, exchange.FirstMark(0)+exchange.OperatorSpread, true); err != nil {
		return err
	}
	d.narrate("\nShe does it again, at a price that nobody sells at. The payment runs, and is rolled back.\n\n")
	return d.trade(ctx, 1, false)
}

func (d demo) trade(ctx context.Context, price int64, shouldCommit bool) error {
	bundle, err := d.bundle(price)
	if err != nil {
		return err
	}
	if err := d.showBalances(ctx, "before"); err != nil {
		return err
	}
	sent := time.Now()
	outcome, err := d.client.Submit(ctx, bundle)
	if err != nil {
		return err
	}
	verdict := "committed on both chains"
	if !outcome.Committed() {
		verdict = fmt.Sprintf("aborted on both chains (%s: %s)", outcome.Culprit, outcome.Reason.Detail)
	}
	err = d.Print(viewOutcome(outcome), func(w io.Writer) {
		fmt.Fprintf(w, "  bundle  %.8s saved in slot %d, %s in slot %d, after %d ms\n",
			outcome.ID, outcome.Place.Slot, verdict, outcome.Slot, time.Since(sent).Milliseconds())
	})
	if err != nil {
		return err
	}
	if outcome.Committed() != shouldCommit {
		return errors.New("the bundle did not end as the demo expects; has someone else traded on this network?")
	}
	return d.showBalances(ctx, "after")
}

// bundle joins two legs by a message: the exchange credits only what the payments chain has locked.
func (d demo) bundle(price int64) (*client.Submission, error) {
	network := d.client.Network()
	from, _ := network.ChainNamed(payments.Name)
	to, _ := network.ChainNamed(exchange.Name)
	deposit := bank.Message(from, to, bank.Payment{To: d.alice.Public(), Amount: demoDeposit})
	return client.Build(network, client.Draft{
		Legs: []client.Leg{
			{Chain: payments.Name, Method: bank.CallSend, Args: bank.Flow{
				Send: []bank.Remittance{{Chain: to, Amount: demoDeposit}},
			}},
			{Chain: exchange.Name, Method: exchange.CallOrder, Args: exchange.Order{
				Ticket: exchange.Ticket{Side: exchange.Buy, Price: price}, Size: 1, FillOrKill: true,
				Flow: bank.Flow{Receive: []bank.Remittance{{Chain: from, Amount: demoDeposit}}},
			}},
		},
		Messages: []client.Message{{From: payments.Name, To: exchange.Name, Data: deposit.Data}},
	}, d.alice)
}

func (d demo) showBalances(ctx context.Context, label string) error {
	alice := bank.Holder{Account: d.alice.Public()}
	snapshot, err := d.client.Read(ctx, client.ReadOptions{},
		client.Query{Chain: payments.Name, Name: bank.QueryBalance, Args: alice},
		client.Query{Chain: exchange.Name, Name: exchange.QueryPositions, Args: alice})
	if err != nil {
		return err
	}
	var cash bank.Balance
	var portfolio exchange.Portfolio
	if err := errors.Join(snapshot.Readings[0].Decode(&cash), snapshot.Readings[1].Decode(&portfolio)); err != nil {
		return err
	}
	var lots int64
	for _, position := range portfolio.Positions {
		lots += position.Size
	}
	balances := map[string]any{
		"slot": snapshot.Slot, "payments": cash.Balance, "margin": portfolio.Balance, "lots": lots,
	}
	return d.Print(map[string]any{label: balances}, func(w io.Writer) {
		fmt.Fprintf(w, "  %-7s payments %d   exchange margin %d, lots %d   (final, slot %d)\n",
			label, cash.Balance, portfolio.Balance, lots, snapshot.Slot)
	})
}
