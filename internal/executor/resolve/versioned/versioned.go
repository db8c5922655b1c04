// Package versioned runs a chain through every version of the rules: its old slots with package frozen, and the others with
// package resolve.
//
// Every chain of a network changes over in the same slot, the first under the live rules, which is stepped even if its slice is
// empty. Nothing is drained or aborted for that. Open legs keep their holds, verdicts and deadlines, and waiting calls keep their
// places, so a bundle that is open across the switch ends as any other does.
//
// The two packages' digests have different tags. So a root also tells which of them has to restore a snapshot, and a peer cannot
// make a replica run a slot by the wrong rules.
package versioned

import (
	"fmt"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/executor/resolve/frozen"
	"harborline.example/harborline/internal/protocol/wire"
)

// engine is what both packages' chains do. Package resolve describes the methods.
type engine interface {
	Begin(root sig.Hash)
	SetStateSize(keys, bytes int)
	Configure(resolve.Config)
	Run(resolve.Store, resolve.Input) (*resolve.Output, error)
	Seal()
	NextTimer() wire.Slot

	Snapshot() []byte
	IDs() []resolve.IDChunk
	Digest() sig.Hash

	Slot() wire.Slot
	Time() wire.Time
	LastWork() wire.Slot
	Confirmed() wire.Slot
	Unconfirmed() []*wire.Report
	Unresolved() bool
	Open(wire.ID) (wire.Place, bool)
	Remembers(id wire.ID, expiry wire.Time) bool
	Migrating() bool
	Migration() wire.Migration
	StateUsage() wire.StateUsage
	DefaultStateLimit() uint64
	Stats() resolve.Stats
}

// Chain is a resolve.Chain under whichever rules are in force. It is not safe for concurrent use.
type Chain struct {
	engine
	cfg     resolve.Config
	running resolve.Running
}

func chainOf(e engine, cfg resolve.Config) *Chain {
	c := &Chain{engine: e, cfg: cfg}
	c.Configure(cfg)
	return c
}

// New returns a chain at slot 0, under the rules with which it was registered.
func New(cfg resolve.Config) *Chain {
	if cfg.App.Rules() <= frozen.LastRules {
		return chainOf(frozen.New(cfg), cfg)
	}
	return chainOf(resolve.New(cfg), cfg)
}

// Restore is resolve.Restore for a snapshot of any release.
func Restore(cfg resolve.Config, slot wire.Slot, snapshot []byte, ids []resolve.IDChunk) (_ *Chain, err error) {
	var restored engine
	if frozen.Reads(snapshot) {
		restored, err = frozen.Restore(cfg, slot, snapshot, ids)
	} else {
		restored, err = resolve.Restore(cfg, slot, snapshot, ids)
	}
	if err != nil {
		return nil, err
	}
	return chainOf(restored, cfg), nil
}

// Frozen reports whether the chain has yet to run a slot under the live rules.
func (c *Chain) Frozen() bool { return c.Live() == nil }

// Live returns the chain under the live rules, or nil while it is Frozen.
func (c *Chain) Live() *resolve.Chain {
	live, _ := c.engine.(*resolve.Chain)
	return live
}

// Configure sets what is in force from the next Run on. The chain keeps the GenesisHeirs that it was made with.
func (c *Chain) Configure(cfg resolve.Config) {
	cfg.Running, cfg.GenesisHeirs = &c.running, c.cfg.GenesisHeirs
	c.cfg = cfg
	c.engine.Configure(cfg)
}

// Run is that of resolve.Chain. It hands the chain over if the slot is its first under the live rules.
func (c *Chain) Run(final resolve.Store, in resolve.Input) (*resolve.Output, error) {
	switch old := c.cfg.App.Rules() <= frozen.LastRules; {
	case old && !c.Frozen():
		return nil, fmt.Errorf("the rules cannot go back to version %d", c.cfg.App.Rules())
	case !old && c.Frozen():
		live, err := resolve.TakeOver(c.cfg, c.engine.(*frozen.Chain).HandOver())
		if err != nil {
			return nil, fmt.Errorf("changing to the new rules: %w", err)
		}
		c.engine = live
	}
	defer c.running.End()
	return c.engine.Run(final, in)
}

// Running names the latest call of the slot that is running, if any. It may be called on any goroutine.
func (c *Chain) Running() (id wire.ID, method string, ok bool) { return c.running.Call() }

// Step is Run and then Seal.
func (c *Chain) Step(final resolve.Store, in resolve.Input) (*resolve.Output, error) {
	out, err := c.Run(final, in)
	if err == nil {
		c.Seal()
	}
	return out, err
}

// SealLater is that of resolve.Chain. A chain that is Frozen seals at once.
func (c *Chain) SealLater(offer resolve.Offer) {
	if c.Frozen() {
		c.Seal()
	} else {
		c.Live().SealLater(offer)
	}
}

// AwaitSeal is that of resolve.Chain.
func (c *Chain) AwaitSeal() {
	if !c.Frozen() {
		c.Live().AwaitSeal()
	}
}

// Provisional is that of resolve.Chain. A replay has no use for one, so a chain that is Frozen shows its final state.
func (c *Chain) Provisional(final resolve.Store) resolve.Store {
	if c.Frozen() {
		return final
	}
	return c.Live().Provisional(final)
}

// Fork is that of resolve.Chain, for a chain that is not Frozen.
func (c *Chain) Fork() (*Chain, error) {
	fork, err := c.Live().Fork()
	if err != nil {
		return nil, err
	}
	return chainOf(fork, c.cfg), nil
}
