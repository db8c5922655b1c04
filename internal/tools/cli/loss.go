package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/process/transport"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/tools/audit"
)

// A storage node has debtsPatience for each list of what it lacks. While it is busy, it is asked again after debtsPause.
const debtsPatience, debtsPause = 5 * time.Second, 200 * time.Millisecond

// keptPatience is for a list of the shards that it has, which it may have to read from its archive.
const keptPatience = 30 * time.Second

func lossCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "loss",
		Short:   "Find the saved batches that storage cannot rebuild, and give them up",
		Example: "  harborline loss show\n  harborline loss give-up --key ann --key ben",
	}
	cmd.AddCommand(
		withGoneFlag(lossShowCommand()), withGiveUpFlags(lossGiveUpCommand()),
		signChangeCommand("loss", "loss"), withGiveUpFlags(submitChangeCommand("loss", "loss")),
	)
	return cmd
}

func withGoneFlag(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().StringSlice("gone", nil, "storage nodes and executors whose data is gone for good, such as storage:3; repeatable")
	return cmd
}

func withGiveUpFlags(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().StringSlice("leave-waiting", nil, "go on without the checkpoint that these `chains` need; each stands until its owner makes it")
	return withGoneFlag(cmd)
}

// checkOwners refuses a give-up that would stop a chain, while its owner can still prevent that. The admins can overrule it, since
// one absent owner must not hold up the other chains.
func (in *Invocation) checkOwners(found *audit.Finding) error {
	left, _ := in.cmd.Flags().GetStringSlice("leave-waiting") // not every "submit" has the flag
	var stopped []string
	for _, c := range found.Chains {
		if c.Nominee() != "" && !slices.Contains(left, c.Chain) {
			stopped = append(stopped, c.Chain)
		}
	}
	if len(stopped) == 0 {
		return nil
	}
	return refusedChange("a give-up would stop %s\n%s\nIf an owner cannot make that checkpoint now, add --leave-waiting %s.",
		someOf(stopped), describeFinding(found), strings.Join(stopped, ","))
}

func lossShowCommand() *cobra.Command {
	return Online(&cobra.Command{
		Use:   "show",
		Short: "Ask the storage nodes what they lack, and show what is lost",
		Long: "Ask the storage nodes what they lack, and show the batches that too few of them have to rebuild.\n" +
			"It must reach their own ports. A node that does not answer counts as having its shards, unless --gone names it.",
		Example: "  harborline loss show --gone storage:3",
		Args:    cobra.NoArgs,
	}, func(in *Invocation, _ []string) error {
		found, _, err := in.findLoss()
		if err != nil {
			return err
		}
		return in.Print(found, func(w io.Writer) { fmt.Fprintln(w, describeFinding(found)) })
	})
}

func lossGiveUpCommand() *cobra.Command {
	var a approval
	cmd := Online(&cobra.Command{
		Use:   "give-up",
		Short: `Give up the batches that "loss show" finds, for good; the admins sign`,
		Long: `Give up the batches that "loss show" finds, for good. Storage nodes stop waiting for them. A chain that has` + "\n" +
			"run one keeps its effects if its executors still have them. One that has not takes it as empty, even if the batch turns up again.",
		Example: "  harborline loss give-up --key ann --key ben\n  harborline loss give-up --key ann --out loss.change",
		Args:    cobra.NoArgs,
	}, func(in *Invocation, _ []string) error {
		if err := a.unlock(in); err != nil {
			return err
		}
		found, n, err := in.findLoss()
		if err != nil {
			return err
		} else if found.Count == 0 || found.Early() {
			return refusedChange("%s", describeFinding(found))
		} else if err := in.checkOwners(found); err != nil {
			return err
		}
		in.note("%s", describeFinding(found))
		part, whole := found.FirstPart()
		if !whole {
			in.note("One change has room only for those up to slot %d. Run this again for the rest.", part.LastSlot())
		}
		return a.carryOut(in, wire.Change{Revision: n.LineupRevision() + 1, Loss: part})
	})
	a.addFlags(cmd)
	return cmd
}

// findLoss also returns the registry that it went by.
func (in *Invocation) findLoss() (*audit.Finding, *wire.Network, error) {
	newest, err := in.refresh()
	if err != nil || in.old != nil {
		return nil, nil, cmp.Or(err, in.old)
	}
	n, err := in.client.Network().ForTool()
	if err != nil {
		return nil, nil, err
	}
	names, _ := in.cmd.Flags().GetStringSlice("gone") // not every "submit" has the flag
	var gone []wire.NodeID
	for _, name := range names {
		nodes := n.Nodes()
		at := slices.IndexFunc(nodes, func(id wire.NodeID) bool { return n.Name(id) == name })
		if at < 0 || (nodes[at].Role != wire.RoleStorage && nodes[at].Role != wire.RoleExecutor) {
			return nil, nil, badInput("--gone needs a storage node or an executor, such as storage:3 or executor:payments:1, not %q", name)
		}
		gone = append(gone, nodes[at])
	}
	found, err := audit.FindLoss(in.ctx, witnesses{in.client}, n, newest, gone)
	if errors.Is(err, audit.ErrUnsure) {
		err = refusedChange("%v\nStart each node that still has its data, and name only the others with --gone.", err)
	}
	return found, n, err
}

// checkStillLost guards a loss that was signed a while ago, or written by hand.
func (in *Invocation) checkStillLost(c *wire.Change) error {
	if c.Loss == nil || in.client.Network().Admitted(c) != 0 {
		return nil
	}
	found, _, err := in.findLoss()
	if err != nil {
		return err
	} else if !found.Covers(c.Loss) {
		return refusedChange("the change comes too early, gives up a batch that can be rebuilt, or empties one that its chain has run\n%s",
			describeFinding(found))
	}
	return in.checkOwners(found)
}

// witnesses asks storage nodes and executors on their own ports, so that no gateway can make a batch seem lost, or not run.
type witnesses struct{ *client.Client }

func (w witnesses) Debts(ctx context.Context, node wire.NodeID, from wire.Slot) *wire.Debts {
	ctx, cancel := context.WithTimeout(ctx, debtsPatience)
	defer cancel()
	for n := w.Network(); ; time.Sleep(debtsPause) {
		answer, _ := transport.Ask(ctx, n, n.Member(node), &wire.AskDebts{From: from})
		if debts, _ := answer.(*wire.Debts); debts == nil || debts.Through != 0 {
			return debts
		}
	}
}

func (w witnesses) Kept(ctx context.Context, node wire.NodeID, sections []wire.SectionName) []wire.ShardAnswer {
	ctx, cancel := context.WithTimeout(ctx, keptPatience)
	defer cancel()
	for n := w.Network(); ; time.Sleep(debtsPause) {
		answer, _ := transport.Ask(ctx, n, n.Member(node), &wire.AskShards{Sections: sections})
		if list, _ := answer.(*wire.Shards); list == nil {
			return nil
		} else if len(list.Answers) > 0 {
			return list.Answers
		}
	}
}

func (w witnesses) Ran(ctx context.Context, executor wire.NodeID) *audit.Head {
	ctx, cancel := context.WithTimeout(ctx, debtsPatience)
	defer cancel()
	n := w.Network()
	answer, _ := transport.Ask(ctx, n, n.Member(executor), &wire.AskLogState{Slot: 1})
	if state, ok := answer.(*wire.LogState); ok {
		return audit.LastRun(n, executor, state)
	}
	return nil
}

func describeFinding(f *audit.Finding) string {
	lines := []string{"No batch is known to be lost."}
	if f.Count > 0 {
		lines[0] = fmt.Sprintf("Lost batches: %d (%.1f MB), in the slots %d to %d.", f.Count, float64(f.Bytes)/1e6, f.First, f.Last)
	}
	for _, c := range f.Chains {
		if c.Run > 0 {
			lines = append(lines, fmt.Sprintf("%s has run %d of them, %s", c.Chain, c.Run, describeKeepers(c.Keepers)))
		}
		if c.Unrun > 0 {
			lines = append(lines, fmt.Sprintf("%s has not run %d of them, and takes them as empty once they are given up.", c.Chain, c.Unrun))
		}
	}
	if f.LiveUntil != 0 {
		lines = append(lines, fmt.Sprintf("They can be given up only once their bundles have expired, at %s, and a deadline has passed.",
			f.LiveUntil.Text()))
	}
	if len(f.Silent) > 0 {
		lines = append(lines, "These did not answer, and count as having their shards unless --gone names them: "+strings.Join(f.Silent, ", "))
	}
	return strings.Join(lines, "\n")
}

func describeKeepers(k audit.Keepers) string {
	if !k.TooFew {
		return "and keeps their effects. Keep its executors' folders."
	}
	text := "but no executor is known to have a state with their effects that outlasts a give-up."
	if len(k.Ahead) > 0 {
		text = fmt.Sprintf("but their effects are only in the state of %s, which a give-up would void.", strings.Join(k.Ahead, ", "))
	} else if len(k.KeptBy) > 0 {
		text = fmt.Sprintf("but only %s would keep their effects, which is no quorum.", strings.Join(k.KeptBy, ", "))
	}
	if len(k.Awaited) > 0 {
		return fmt.Sprintf("%s\n  They can be given up once a peer's snapshot has reached %s. Keep all its executors running, and try again.",
			text, strings.Join(k.Awaited, ", "))
	}
	if len(k.Unheard) > 0 {
		text += " There is no answer from " + strings.Join(k.Unheard, ", ") + "."
	}
	text += "\n  First start all its executors, each on the newest folder that you have.\n  If this stays so, "
	if nominee := k.Nominee(); nominee != "" {
		return text + `have its owner make a "harborline chain checkpoint" of ` + nominee + " before the give-up. Keep that folder."
	}
	return text + `the chain stands after a give-up until its owner makes a "harborline chain checkpoint" ` +
		"with --new-results, or else --forfeit, and those effects are lost."
}

func describeLoss(n *wire.Network, l *wire.Loss) string {
	var lost []string
	for _, s := range l.Spans {
		lost = append(lost, fmt.Sprintf("the batches of storage group %d in the slots %d to %d", s.Group, s.First, s.Last))
	}
	for _, b := range l.Batches {
		lost = append(lost, fmt.Sprintf("the batch %s of slot %d", b.Root, b.Slot))
	}
	text := "the admins give up " + someOf(lost)
	for _, u := range l.Unrun {
		text += fmt.Sprintf("; %s takes those from slot %d on as empty", chainName(n, u.Chain), u.From)
	}
	return text
}
