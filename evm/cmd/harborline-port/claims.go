package main

import (
	"context"
	"crypto/ecdsa"
	"errors"
	"fmt"
	"io"
	"math/big"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/spf13/cobra"

	"harborline.example/harborline/evm/port"
	"harborline.example/harborline/evm/port/ethereum"
	"harborline.example/harborline/evm/port/watch"
	"harborline.example/harborline/internal/tools/cli"
)

// payer needs nothing of Harborline, which may be gone.
type payer struct {
	*ethereum.Contract
	key      *ecdsa.PrivateKey
	leaves   string
	made     []ethereum.Payment
	failures []error
}

func payingCommand(cmd *cobra.Command, run func(context.Context, *payer, []string) error) *cobra.Command {
	var s site
	s.addFlags(cmd)
	readKey := keyFlag(cmd, "that pays the gas")
	leaves := cmd.Flags().String("leaves", "", "the accepted statement's `file`, or a warden's folder "+watch.LeavesDir)
	need(cmd, "leaves")
	return cli.Plain(cmd, func(in *cli.Invocation, args []string) (err error) {
		p := &payer{leaves: *leaves, made: []ethereum.Payment{}}
		if p.key, err = readKey(); err != nil {
			return err
		} else if p.Contract, err = s.open(cmd.Context()); err != nil {
			return err
		}
		err = run(cmd.Context(), p, args)
		if err = errors.Join(append(p.failures, err)...); err != nil && len(p.made) == 0 {
			return err
		}
		return errors.Join(err, in.Print(p.made, func(w io.Writer) {
			for _, made := range p.made {
				if fmt.Fprintf(w, "Paid %d units of %s to %s.\n", made.Amount, made.Token, made.To); made.Left > 0 {
					fmt.Fprintf(w, "%d more wait for the daily cap. Claim again later.\n", made.Left)
				}
			}
			if len(p.made) == 0 {
				fmt.Fprintln(w, "Nothing is left to pay.")
			}
		}))
	})
}

// payLeaves returns how many leaves of the accepted statement were chosen, paid or not. One that fails does not stop the others.
func (p *payer) payLeaves(ctx context.Context, areExits bool, chosen func(ethereum.Leaf) bool) (found int, _ error) {
	state, err := p.Latest(ctx).State()
	if err != nil {
		return 0, err
	}
	sheet, err := watch.ReadLeaves(p.leaves, state.Accepted)
	if err != nil {
		return 0, err
	}
	leaves := sheet.Withdrawals
	if areExits {
		leaves = sheet.Exits
	}
	tree := ethereum.NewTree(leaves, areExits)
	for at, leaf := range leaves {
		if !chosen(leaf) {
			continue
		}
		found++
		if owed, err := p.Latest(ctx).Owed(leaf, areExits); err != nil { // a node keeps few past states
			return found, err
		} else if owed > 0 {
			made, err := p.Pay(ctx, p.key, leaf, areExits, tree.Proof(at))
			p.note(leaf.To, made, err)
		}
	}
	return found, nil
}

func (p *payer) note(to port.Address, made ethereum.Payment, err error) {
	if err != nil {
		p.failures = append(p.failures, fmt.Errorf("paying %s: %w", to, err))
	} else {
		p.made = append(p.made, made)
	}
}

func claimCommand() *cobra.Command {
	return payingCommand(&cobra.Command{
		Use: "claim ID", Short: "Pay a withdrawal on Ethereum, by its submission's id or the number of a returned deposit", Args: cobra.ExactArgs(1),
		Example: "  harborline-port claim 3f9c… --leaves warden/leaves --contract ADDRESS --rpc URL --key my.key",
	}, func(ctx context.Context, p *payer, args []string) error {
		var id common.Hash
		if number, is := new(big.Int).SetString(args[0], 10); is && number.IsUint64() {
			id = common.BigToHash(number)
		} else if id.UnmarshalText([]byte("0x"+strings.TrimPrefix(args[0], "0x"))) != nil {
			return fmt.Errorf("%+.80q is neither a submission's whole id nor a number", args[0])
		}
		found, err := p.payLeaves(ctx, false, func(leaf ethereum.Leaf) bool { return leaf.ID == id })
		if err == nil && found == 0 {
			return errors.New("the accepted statement has no such withdrawal. One that has committed is in the next statement or the one after")
		}
		return err
	})
}

func exitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "exit ADDRESS|all", Short: "Close a silent port's contract, and pay all that an address is owed", Args: cobra.ExactArgs(1),
		Example: "  harborline-port exit 0x70997970C51812dc3A010C7d01b50e0d17dc79C8 --leaves leaves --contract ADDRESS --rpc URL --key my.key",
	}
	return payingCommand(cmd, func(ctx context.Context, p *payer, args []string) error {
		var only port.Address
		if args[0] != "all" {
			if err := only.UnmarshalText([]byte(args[0])); err != nil {
				return err
			}
		}
		state, err := p.Latest(ctx).State()
		if err != nil {
			return err
		} else if _, err := watch.ReadLeaves(p.leaves, state.Accepted); err != nil {
			return err
		} else if !state.Closed {
			if err := p.Send(ctx, p.key, "close"); err != nil {
				return fmt.Errorf(`%w. "harborline-port status" says from when it can be closed`, err)
			}
		}
		isFor := func(to port.Address) bool {
			return args[0] == "all" || to == only || (to == port.Address{} && only == state.Timelock)
		}
		for _, areExits := range []bool{false, true} {
			if _, err := p.payLeaves(ctx, areExits, func(leaf ethereum.Leaf) bool { return isFor(leaf.To) }); err != nil {
				return err
			}
		}
		return p.refund(ctx, isFor)
	})
}

func (p *payer) refund(ctx context.Context, isFor func(port.Address) bool) error {
	view := p.Latest(ctx)
	state, err := view.State()
	if err != nil {
		return err
	}
	for e, err := range view.Uncounted(state) {
		if err != nil {
			return err
		} else if e.Kind != port.Deposit || !isFor(e.Who) {
			continue
		} else if done, err := p.Latest(ctx).Refunded(e.Number); err != nil {
			return err
		} else if !done {
			made, err := p.Refund(ctx, p.key, e.Number, e.Entry)
			p.note(e.Who, made, err)
		}
	}
	return nil
}
