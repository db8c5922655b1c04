package observer

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"harborline.example/harborline/app"
	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/display"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/executor/recovery"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/process/api/keyed"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/tools/observer/uplink"
)

// lookupPatience is how long a replay waits for the network at its start, and tellEvery the time between two lines of progress.
const lookupPatience, tellEvery = 15 * time.Second, 5 * time.Second

func replayCommand(program Program) *cobra.Command {
	p := &place{program: program}
	cmd := &cobra.Command{
		Use: "replay [CHAIN] ID", Short: "Run a past call again, and show what it read and wrote, and why it failed", Args: cobra.RangeArgs(1, 2),
		Example: "  harborline replay 3f9c...\n  harborline replay payments 3f9c... --json",
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		cmd.SilenceUsage = true
		var id wire.ID
		if err := id.UnmarshalText([]byte(args[len(args)-1])); err != nil {
			return fmt.Errorf("the id: %w", err)
		}
		ctx, cancel := context.WithTimeoutCause(cmd.Context(), lookupPatience, errors.New("no gateway answers"))
		defer cancel()
		gateways, err := p.connect(ctx, cmd)
		if err != nil {
			return err
		}
		defer gateways.Close()
		outcome, chains, err := p.lookUp(cmd.Context(), gateways, id, args[:len(args)-1])
		for i := 0; i < len(chains) && err == nil; i++ {
			err = p.replay(cmd, gateways, chains[i], outcome)
		}
		return err
	}
	p.addFlags(cmd)
	return cmd
}

// runs reports whether the program has a chain's application.
func (p *place) runs(n *wire.Network, chain wire.ChainID) bool {
	versions, _ := p.program.Versions(n.Chain(chain).App)
	return slices.ContainsFunc(versions, func(a *app.Application) bool { return a.Name() == n.Chain(chain).App })
}

// lookUp returns an id's outcome, and those of some chains that it is on. Without any, it asks all that the program runs.
func (p *place) lookUp(
	ctx context.Context, gateways *uplink.Gateways, id wire.ID, names []string,
) (outcome *client.Outcome, on []string, err error) {
	n, options := gateways.Network.Clone(), client.Options{Timeout: lookupPatience, URLs: map[int]string{}}
	if options.APIKey, options.TLS, err = keyed.FromEnvironment(); err != nil {
		return nil, nil, err
	}
	for i := 0; i < n.Gateways().Size() && len(p.gateways) > 0; i++ {
		options.URLs[i] = p.gateways[i%len(p.gateways)]
	}
	c, err := client.New(n, options)
	if err != nil {
		return nil, nil, err
	}
	defer c.Close()
	failure := errors.New("that id has no outcome on the chain: see what \"harborline lookup\" says of it")
	if len(names) == 0 {
		failure = errors.New("that id has no outcome on any chain that this program runs: replay it with its chain's own program")
		for chain := wire.ChainID(1); n.HasChain(chain); chain++ {
			if p.runs(n, chain) {
				names = append(names, n.Chain(chain).Name)
			}
		}
	}
	for _, name := range names {
		switch found, err := c.Lookup(ctx, id, name); {
		case err == nil && outcome != nil:
			outcome.Legs, on = append(outcome.Legs, found.Legs...), append(on, name)
		case err == nil:
			outcome, on = found, append(on, name)
		case client.CodeOf(err) != client.CodeNotFound:
			failure = err
		}
	}
	if outcome == nil {
		return nil, nil, failure
	}
	return outcome, on, nil
}

func (p *place) replay(cmd *cobra.Command, gateways *uplink.Gateways, name string, outcome *client.Outcome) error {
	ctx := cmd.Context()
	c, err := p.subject(ctx, gateways, name)
	if err != nil {
		return err
	}
	c.genesis = func() ([]byte, error) {
		data, _, err := p.genesisData(ctx, c)
		return data, err
	}
	leg := client.LegOutcome{Chain: name, Place: outcome.Place, Slot: outcome.Slot}
	if at := slices.IndexFunc(outcome.Legs, func(leg client.LegOutcome) bool { return leg.Chain == name }); at >= 0 {
		leg = outcome.Legs[at]
	}
	if rules := c.Network.RulesAt(leg.Place.Slot); !rules.Since4() {
		return fmt.Errorf("that call ran under version %d of the rules, and only those from version 4 on can be traced", rules)
	}
	trace := &resolve.Trace{ID: outcome.ID}
	if err := c.rerun(ctx, &leg, trace); errors.Is(err, resolve.ErrDiverged) {
		return fmt.Errorf("%w: %w", errOtherProgram, err)
	} else if err != nil {
		return err
	}
	shown := viewReplay(app.EntriesOf(c.versions...), outcome, &leg, trace.Runs)
	if p.json {
		return display.WriteJSON(cmd.OutOrStdout(), shown)
	}
	_, err = fmt.Fprint(cmd.OutOrStdout(), display.Escape(shown.String(), "\n\t"))
	return err
}

var errOtherProgram = errors.New("this program does not run the chain as its executors did")

// rerun takes the chain through a leg's slots, from the newest state before them that an observer here has kept, or else from the start.
func (c *subject) rerun(ctx context.Context, leg *client.LegOutcome, trace *resolve.Trace) error {
	n := c.Network
	origin, err := c.origin(n)
	if err != nil {
		return err
	}
	cfg, from := c.folders(n), statesOf(c, n).before(leg.Place.Slot)
	if cfg.Dir, err = os.MkdirTemp(c.copies(), ""); err != nil { // there its files can be shared
		cfg.Dir, err = os.MkdirTemp("", "harborline-replay-")
	}
	if err != nil {
		return err
	}
	defer os.RemoveAll(cfg.Dir)
	r, err := recovery.StartRerun(cfg, origin, c.program(), from, leg.Place.Slot)
	if err != nil {
		return err
	}
	r.Trace = trace
	for reading, told := (uplink.Reading{After: r.Last.Slot}), time.Now(); reading.After < leg.Slot; {
		if time.Since(told) >= tellEvery {
			told = time.Now()
			c.log.Info("replaying the chain up to the call", "slot", reading.After, "until", leg.Slot)
		}
		page, err := c.Next(ctx, &reading, leg.Slot)
		if err != nil {
			return err
		}
		sections, err := c.SectionsOf(ctx, page)
		if err != nil {
			return err
		}
		if err := r.Run(page, sections); err != nil {
			return err
		}
	}
	if root := r.Commitment.Mark.Root; leg.Root != (sig.Hash{}) && root != leg.Root {
		return fmt.Errorf("%w: they signed the root %s for slot %d, and it comes to %s", errOtherProgram, leg.Root, leg.Slot, root)
	}
	return nil
}
