package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/spf13/cobra"

	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/executor/recovery"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/tools/audit"
)

// nomination is the flags of "chain checkpoint".
type nomination struct {
	approval
	file                             string
	fromGenesis, newResults, forfeit bool
}

func chainCheckpointCommand() *cobra.Command {
	var m nomination
	cmd := Online(&cobra.Command{
		Use:   "checkpoint FOLDER",
		Short: "Have a chain go on from the state of the executor in a folder; that executor and the owner sign",
		Long: "Have every executor of a chain go on from the newest checkpoint of the executor in a folder, whether it runs or not.\n" +
			"They run the later slots again, and stop unless those end as the log has recorded. With --new-results only the\n" +
			"chain's verdicts on bundles must stay the same.",
		Example: "  harborline chain checkpoint net/nodes/executor-tickets-0 --key me\n" +
			"  harborline chain checkpoint /var/lib/harborline/tickets --out tickets.change",
		Args: cobra.ExactArgs(1),
	}, func(in *Invocation, args []string) error { return m.carryOutFor(in, args[0]) })
	m.addFlags(cmd)
	cmd.Flags().StringVar(&m.file, "file", "", `take this file, from the folder "checkpoints" of any of the chain's executors`)
	cmd.Flags().BoolVar(&m.fromGenesis, "from-genesis", false, "take the chain's first state, if no executor has a later one")
	cmd.Flags().BoolVar(&m.newResults, "new-results", false, "let calls after the checkpoint have other results than clients were told")
	cmd.Flags().BoolVar(&m.forfeit, "forfeit", false, "as --new-results, and give up legs of committed bundles that can no longer run; the admins sign too")
	cmd.MarkFlagsMutuallyExclusive("file", "from-genesis")
	return cmd
}

func (m *nomination) carryOutFor(in *Invocation, dir string) error {
	if len(m.names) > 0 || m.out == "" { // the owner's key need not be on an executor's machine
		if err := m.unlock(in); err != nil {
			return err
		}
	}
	home, chain := layout.SplitSeat(dir)
	if chain == "" && layout.IsShared(dir) {
		return badInput("%s is a shared executor's folder: name that of a chain in it, %s", dir, layout.SeatDir(dir, "NAME"))
	}
	key, err := layout.NodeKey(home)
	if err != nil {
		return badInput("%w", err)
	}
	n := in.client.Network()
	seat, _ := n.OwnSeat(key.Public())
	if id, _ := n.ChainNamed(chain); chain != "" {
		seat, _ = n.SeatIn(id, key.Public())
	}
	if seat.Role != wire.RoleExecutor {
		return cmp.Or(in.stale, badInput("%s is not the folder of an executor that has a seat", dir))
	}
	c, err := m.nominate(in, dir, seat)
	if err != nil {
		return err
	}
	if c.NewResults, c.Forfeit = m.newResults || m.forfeit, m.forfeit; !c.NewResults {
		if err := in.checkAgainstPeers(c); err != nil {
			return err
		}
	}
	if err := in.checkForfeitHelps(c); err != nil {
		return err
	}
	if err := in.noteLaterReports(c); err != nil {
		return err
	}
	m.keys = append(m.keys, signer{key.Public(), func(digest sig.Hash) (sig.Signature, error) { return key.Sign(digest), nil }})
	return m.carryOut(in, wire.Change{Revision: n.Revision(c.Chain) + 1, Checkpoint: c})
}

func (m *nomination) nominate(in *Invocation, dir string, seat wire.NodeID) (*wire.Checkpoint, error) {
	if m.fromGenesis {
		return &wire.Checkpoint{Chain: seat.Chain}, nil
	}
	home, chain := layout.SplitSeat(dir)
	data := layout.DataDir(dir)
	if chain != "" {
		data = layout.SeatDataDir(home, chain)
	}
	c, path, err := recovery.Nominate(node.Config{
		Network: in.client.Network(), Self: seat, FS: durable.OS, Dir: data, CheckpointDir: layout.CheckpointDir(dir),
	}, m.file, m.forfeit)
	if errors.Is(err, recovery.ErrNoState) {
		return nil, badInput("%w: name another executor's folder or a --file, or else give --from-genesis", err)
	} else if errors.Is(err, recovery.ErrLostState) {
		return nil, badInput("%w: name the folder of an executor that has run in the present era", err)
	} else if err != nil {
		return nil, badInput("%w", err)
	}
	in.note("The checkpoint is in %s. The other executors fetch it while this one runs.", path)
	return c, layout.GiveToNode(home, layout.CheckpointDir(dir), path)
}

// predatesALoss reports whether a change in a file names a state that has been lost since. Executors would stop at it.
func predatesALoss(n *wire.Network, c *wire.Change) bool {
	return c.Checkpoint != nil && !c.Checkpoint.Forfeit && slices.ContainsFunc(n.Eras(), func(era *wire.Era) bool {
		return c.Checkpoint.Slot > era.Kept.Last().Slot && c.Expiry <= era.Time.Add(writtenChangeLife)
	})
}

// checkAgainstPeers refuses the state of an executor that a quorum has outvoted, since clients were told of theirs.
func (in *Invocation) checkAgainstPeers(c *wire.Checkpoint) error {
	n := in.client.Network()
	all, err := in.client.AllRoots(in.ctx, n.Chain(c.Chain).Name, c.Slot, 1)
	votes := map[sig.Hash]int{}
	for _, told := range all {
		if c.Slot == 0 || told == nil || told.Since > c.Slot || told.Head < c.Slot || len(told.Roots) == 0 {
			continue
		}
		root := told.Roots[0].Root
		if votes[root]++; root != c.Root && votes[root] >= n.Executors(c.Chain).Quorum {
			return refusedChange("most of the chain's executors have another root for slot %d: name the folder of one of those", c.Slot)
		}
	}
	return err
}

// checkForfeitHelps refuses a forfeit, or mere new results, before the give-up of the chain's lost batches. Either frees the chain only
// of those that are given up by then. A search that may fail for good, as on lost slots, does not hold up this last resort.
func (in *Invocation) checkForfeitHelps(c *wire.Checkpoint) error {
	if !c.NewResults {
		return nil
	}
	newest, err := in.refresh()
	var refusal error
	if err = cmp.Or(err, in.old); err == nil {
		refusal, err = judgeForfeit(in.ctx, witnesses{in.client}, in.client.Network().Clone(), newest, c)
	}
	if errors.Is(err, audit.ErrUnsure) {
		return refusedChange("%v\nRun this again in a while.", err)
	} else if err != nil {
		in.note("The search for lost batches has failed: %v. If you give any up later, repeat this checkpoint.", err)
	}
	return refusal
}

// judgeForfeit counts a silent storage node as lacking its shards, since a later give-up may name it as gone.
func judgeForfeit(ctx context.Context, w audit.Witnesses, n *wire.Network, newest wire.Slot, c *wire.Checkpoint) (refusal, _ error) {
	if _, err := n.ForTool(); err != nil {
		return nil, err
	}
	found, err := audit.FindLoss(ctx, silentHaveRun{w}, n, newest, nil)
	if err != nil {
		return nil, err
	}
	remedy := `run "harborline loss give-up"`
	if silent := found.Silent; len(silent) > 0 {
		answers := func(id wire.NodeID) bool { return !slices.Contains(silent, n.Name(id)) }
		for _, group := range n.GroupsInUse() {
			if g := n.Group(group); g.Size()-len(slices.DeleteFunc(slices.Clone(g.Nodes), answers)) < g.Shards() {
				return nil, fmt.Errorf("%w: there is no answer at the own ports of %s", audit.ErrUnsure, someOf(silent))
			}
		}
		gone := slices.DeleteFunc(slices.Clone(n.Storage().Nodes), answers)
		if found, err = audit.FindLoss(ctx, silentHaveRun{w}, n, newest, gone); err != nil {
			return nil, err
		} else if len(found.Silent) > 0 {
			return nil, fmt.Errorf("%w: there is no longer an answer from %s", audit.ErrUnsure, someOf(found.Silent))
		}
		remedy = fmt.Sprintf("start %s, and %s if they stay lost. Give it --gone for each node whose data is gone", someOf(silent), remedy)
	}
	if found.Last > c.Slot &&
		slices.ContainsFunc(found.Chains, func(l audit.ChainLoss) bool { return l.Chain == n.Chain(c.Chain).Name && l.Run > 0 }) {
		refusal = refusedChange("the chain may have run lost batches of the slots %d to %d\n"+
			"This checkpoint mends only what has been given up, so first %s.", found.First, found.Last, remedy)
	}
	return refusal, nil
}

// silentHaveRun counts an executor that does not answer as having run every slot, since they are stopped for a checkpoint.
type silentHaveRun struct{ audit.Witnesses }

func (w silentHaveRun) Ran(ctx context.Context, executor wire.NodeID) *audit.Head {
	return cmp.Or(w.Witnesses.Ran(ctx, executor), &audit.Head{Ran: math.MaxUint64, Holds: math.MaxUint64})
}

func (in *Invocation) noteLaterReports(c *wire.Checkpoint) error {
	newest, err := in.refresh()
	if err != nil {
		return err
	}
	switch reported, err := in.client.LastReport(in.ctx, chainName(in.client.Network(), c.Chain), newest); {
	case err != nil:
		return err
	case reported <= c.Slot:
		in.note("It is of slot %d, and has all that the chain has reported to the log.", c.Slot)
	case c.Forfeit:
		in.note("The calls of the slots %d to %d may get other results, and their bundles may stand on other chains alone.", c.Slot+1, reported)
	case c.NewResults:
		in.note("The calls of the slots %d to %d may get other results than clients were told.", c.Slot+1, reported)
	default:
		in.note("The executors will stop unless their program repeats the results of the slots %d to %d.", c.Slot+1, reported)
	}
	return nil
}
