package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/spf13/cobra"

	"harborline.example/harborline/evm/port"
	"harborline.example/harborline/evm/port/ethereum"
	"harborline.example/harborline/evm/port/watch"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/tools/cli"
)

type contractStatus struct {
	Wardens    []port.Address      `json:"wardens"`
	Threshold  uint64              `json:"threshold"`
	Guardian   common.Address      `json:"guardian"`
	Timelock   common.Address      `json:"timelock"`
	Entries    uint64              `json:"entries"`
	Accepted   ethereum.Statement  `json:"accepted"`
	AcceptedAt time.Time           `json:"accepted_at"`
	Leaves     string              `json:"leaves"`
	Proposed   *ethereum.Statement `json:"proposed,omitempty"`
	VetoUntil  time.Time           `json:"veto_until,omitzero"`
	ClosableAt time.Time           `json:"closable_at"`
	Closed     bool                `json:"closed"`
}

func statusCommand() *cobra.Command {
	var s site
	cmd := &cobra.Command{
		Use: "status", Short: "Show a port's contract", Args: cobra.NoArgs,
		Long:    `Show a port's contract. "harborline read port port" shows its chain.`,
		Example: "  harborline-port status --contract ADDRESS --rpc URL",
	}
	s.addFlags(cmd)
	return cli.Plain(cmd, func(in *cli.Invocation, _ []string) error {
		contract, err := s.open(cmd.Context())
		if err != nil {
			return err
		}
		state, err := contract.Latest(cmd.Context()).State()
		if err != nil {
			return err
		}
		at := func(seconds uint64) time.Time { return time.Unix(int64(seconds), 0).UTC() }
		c := contractStatus{
			Wardens: state.Wardens, Threshold: state.Threshold, Guardian: common.Address(state.Guardian), Timelock: common.Address(state.Timelock),
			Entries: state.Entries, Closed: state.Closed, Accepted: state.Accepted, Leaves: watch.FileOf(state.Accepted), Proposed: state.Proposed,
			AcceptedAt: at(state.AcceptedAt), ClosableAt: at(state.AcceptedAt + state.Silence),
		}
		if state.Proposed != nil {
			c.VetoUntil = at(state.ProposedAt + state.Delay)
		}
		return in.Print(c, c.write)
	})
}

func (c *contractStatus) write(w io.Writer) {
	fmt.Fprintf(w, "%d of %d wardens can act. The guardian is %s, and the governor's timelock %s.\n", c.Threshold, len(c.Wardens), c.Guardian, c.Timelock)
	if c.Accepted.Number == 0 {
		fmt.Fprintln(w, "No statement has been accepted yet.")
	} else {
		fmt.Fprintf(w, "Statement %d was accepted at %s. It counts %d of the %d entries, and its leaves are in %s.\n",
			c.Accepted.Number, c.AcceptedAt.Format(time.RFC3339), c.Accepted.Entries, c.Entries, c.Leaves)
	}
	if c.Proposed != nil {
		fmt.Fprintf(w, "Statement %d is proposed, and can be accepted from %s.\n", c.Proposed.Number, c.VetoUntil.Format(time.RFC3339))
	}
	if c.Closed {
		fmt.Fprintln(w, `The contract is closed. "harborline-port exit" pays what it owes.`)
	} else {
		fmt.Fprintf(w, "Without another, anyone can close the contract from %s.\n", c.ClosableAt.Format(time.RFC3339))
	}
}

func reconcileCommand() *cobra.Command {
	var w watcher
	cmd := &cobra.Command{
		Use: "reconcile", Short: "List the withdrawals that Ethereum has accepted and the port's history lacks", Args: cobra.NoArgs,
		Long: "List the withdrawals that Ethereum has accepted and the port's history lacks. Their money exists twice, so the operators must\n" +
			"send as much to the contract. Run it in a stopped warden's folder.",
		Example: "  harborline-port reconcile --folder warden --contract ADDRESS --rpc URL --genesis genesis.json",
	}
	w.addFlags(cmd)
	covered := cmd.Flags().Bool("covered", false, "the difference has been paid in, so let this warden go on")
	return cli.Plain(cmd, func(in *cli.Invocation, _ []string) error {
		p, _, err := w.open(cmd.Context(), true)
		if err != nil {
			return err
		}
		lock, err := layout.Lock(w.folder)
		if err != nil {
			return err
		}
		defer lock.Close()
		var accepted uint64
		var lost []ethereum.Leaf
		err = watch.Together(cmd.Context(), func(ctx context.Context) error { return w.follow(ctx, p) }, func(ctx context.Context) (err error) {
			accepted, lost, err = p.Lost(ctx)
			return err
		})
		if err = errors.Join(err, cmd.Context().Err()); err == nil && *covered {
			var record *watch.Record
			if record, err = watch.ReadRecord(filepath.Join(w.folder, recordFile)); err == nil {
				err = record.Reconcile(accepted)
			}
		}
		if err != nil {
			return err
		}
		return in.Print(map[string]any{"statement": accepted, "lost": lost, "covered": *covered}, func(out io.Writer) {
			fmt.Fprintf(out, "The port's history lacks %d of the withdrawals in statement %d.\n", len(lost), accepted)
			for _, leaf := range lost {
				fmt.Fprintf(out, "  %x  %d units of %s to %s\n", leaf.ID[:], leaf.Amount+leaf.Tip, leaf.Token, leaf.To)
			}
			if !*covered {
				fmt.Fprintln(out, "Send their sum to the contract with a plain transfer. Then run this with --covered, and start the warden.")
			}
		})
	})
}
