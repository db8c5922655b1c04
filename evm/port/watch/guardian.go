package watch

import (
	"context"
	"crypto/ecdsa"
	"errors"
	"fmt"
	"time"

	"harborline.example/harborline/client"
	"harborline.example/harborline/evm/port/ethereum"
)

const (
	// staleAfter is how long a watcher may wait for either side before it warns. It is ten of Ethereum's slots.
	staleAfter = 2 * time.Minute
	// reserveGas is enough for about ten vetoes.
	reserveGas = 1_000_000
	// pausesPerCheck spares a provider's quota, since the guardian's health changes slowly.
	pausesPerCheck = 5
)

// guardian has a task for its vetoes, which waits for nothing but Ethereum, and others that say whether it could make one.
type guardian struct {
	*Port
	key   *ecdsa.PrivateKey
	sawAt time.Time   // when it was last up to date on the port
	goal  client.Slot // its observer's slot then

	memory memory
	seen   uint64    // the number of the latest proposal that it has seen
	seenAt time.Time // when it first saw that
}

// Guard vetoes each proposed statement that is not the one which it has computed. It needs nothing of Harborline for that: a
// statement that it still cannot compute after half of the delay is vetoed too, which only costs time.
func (p *Port) Guard(ctx context.Context, key *ecdsa.PrivateKey) error {
	g := &guardian{Port: p, key: key, sawAt: time.Now()}
	g.memory.load(p)
	return Together(ctx, p.every(p.Pause, "the guardian's work", g.step),
		p.every(p.Pause, "keeping the guardian's newest statement", g.memory.keep),
		p.every(pausesPerCheck*p.Pause, "the guardian's check of its node and key", g.checkEthereum),
		p.every(pausesPerCheck*p.Pause, "the guardian's check of its observer", g.checkSight))
}

func (g *guardian) step(ctx context.Context) error {
	view := g.Contract.Latest(ctx)
	state, err := view.State()
	if err != nil {
		return err
	} else if own := ethereum.AddressOf(g.key); state.Guardian != own {
		return fmt.Errorf("the guardian is %s, and this key is %s", state.Guardian, own)
	} else if why := g.objection(view, state); why != nil {
		g.Log.Error("vetoing a statement", "number", state.Proposed.Number, "why", why)
		g.failing.Add(1) // until a block has the veto
		defer g.failing.Add(-1)
		return g.Contract.Send(ctx, g.key, "veto", state.Proposed.Number)
	}
	return nil
}

// objection goes by the later of two clocks, since its node's may have stopped since the proposal.
func (g *guardian) objection(view *ethereum.View, state *ethereum.State) error {
	if state.Proposed == nil {
		return nil
	} else if g.seen != state.Proposed.Number {
		g.seen, g.seenAt = state.Proposed.Number, time.Now()
	}
	var own mark
	h, behind := g.known()
	if behind == nil {
		own = h.marks[state.Proposed.Number]
	}
	now, patience := max(view.Block.Time, uint64(time.Now().Unix())), state.Delay/2
	if time.Since(g.seenAt) < staleAfter { // it or its node may just have come back, and its reading needs both
		patience = state.Delay * 3 / 4
	}
	switch {
	case own.Statement == *state.Proposed || (own.Statement.Number == 0 && g.memory.has(*state.Proposed)):
		return nil
	case own.Statement.Number != 0:
		return errors.New("it is not what the port's history gives")
	case now >= state.ProposedAt+patience:
		return errors.Join(errors.New("it could not be checked in time"), behind)
	}
	return nil
}

func (g *guardian) checkEthereum(ctx context.Context) error {
	view := g.Contract.Latest(ctx)
	if made := time.Unix(int64(view.Block.Time), 0).UTC(); view.Err == nil && time.Since(made) > staleAfter {
		return fmt.Errorf("the Ethereum node has had no block since %s, so a false statement may pass unseen", made.Format(time.RFC3339))
	} else if view.Err != nil {
		return view.Err
	}
	return g.Contract.CheckFunds(ctx, g.key, reserveGas)
}

// checkSight allows its reading of the port to be a little behind its observer.
func (g *guardian) checkSight(ctx context.Context) error {
	if h, err := g.known(); err == nil {
		if at, err := h.observer.Position(ctx); err == nil && at.Current && h.until >= min(g.goal, at.Slot) {
			if g.goal != 0 { // it has reached a slot that was the present
				g.memory.outdated.Store(true)
			}
			g.sawAt, g.goal = time.Now(), at.Slot
		}
	}
	if time.Since(g.sawAt) < staleAfter {
		return nil
	}
	return fmt.Errorf("it has not been up to date on the port since %s, so it will veto true statements too", g.sawAt.UTC().Format(time.RFC3339))
}
