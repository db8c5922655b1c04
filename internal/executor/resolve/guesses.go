package resolve

import (
	"bytes"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/speculate"
	"harborline.example/harborline/internal/protocol/authority"
	"harborline.example/harborline/internal/protocol/wire"
)

// Speculating is a Store on which calls may also run ahead of their turn. No result depends on it.
type Speculating interface {
	Speculator() *speculate.Speculator // may be nil
	// Shared is the final state that the slot begins with.
	Shared() speculate.State
}

// guessing serves one run of each of a slot's new entries, and of each call that is ready as the slot begins. Those that become ready
// later, and legs with several calls or another key's account, run only at their turn.
type guessing struct {
	speculator *speculate.Speculator
	slot       *speculate.Slot // nil unless there are guesses
	// turns has the position of each call that has waited, and 0 for each new entry, in the order in which the slot will try them.
	turns    []uint64
	turn     int
	position uint64   // of the item whose turn it is, until it has taken its guess
	missed   bool     // the last run was a replay that failed, so its record is of no use
	touched  []string // the keys that may have changed since the last turn
	changes  []speculate.Change
}

// beginGuessing comes before a slot tries its first call, and endGuessing after its last.
func (c *Chain) beginGuessing(final Store, batches []Batch) {
	store, ok := final.(Speculating)
	if c.guessing.speculator = nil; !ok {
		return
	}
	count := len(c.ready.all())
	for i := range batches {
		count += len(batches[i].Entries)
	}
	g := &c.guessing
	if g.speculator = store.Speculator(); !g.speculator.Wants(count) || c.migration.active() || c.cfg.Suspended {
		return
	}
	calls, woken := make([]speculate.Call, 0, count), c.ready.all()
	addReady := func(until phase) {
		for ; len(woken) > 0 && woken[len(woken)-1].phase <= until; woken = woken[:len(woken)-1] {
			if it := woken[len(woken)-1].item; it.stage == ready {
				calls, g.turns = append(calls, c.itemToGuess(it)), append(g.turns, it.position)
			}
		}
	}
	g.turns, g.turn = g.turns[:0], 0
	addReady(lastPhaseHolding)
	for i := range batches {
		for j := range batches[i].Entries {
			calls, g.turns = append(calls, c.entryToGuess(&batches[i].Entries[j])), append(g.turns, 0)
		}
	}
	addReady(phaseDeciding)
	for _, k := range c.keys.written {
		g.touched = append(g.touched, k.key)
	}
	for _, it := range c.stack {
		g.addTouched(it.effect.touches)
	}
	g.slot = g.speculator.Begin(store.Shared(), c.takeChanges(), calls)
}

func (c *Chain) endGuessing() {
	if g := &c.guessing; g.slot != nil {
		g.slot.End()
		clear(g.changes[:cap(g.changes)])
		g.slot, g.touched = nil, g.touched[:0]
	}
}

func (c *Chain) entryToGuess(e *Entry) speculate.Call {
	if e.Header.Decider == c.cfg.Chain || e.Leg.Account != nil || len(e.Leg.MoreCalls) > 0 {
		return speculate.Call{}
	}
	it := item{place: wire.Place{Slot: c.slot}, signer: e.Leg.Signer, messages: e.Header.Messages, amounts: amountsOf(&e.Header)}
	if len(e.Header.Legs) > 1 {
		it.chains, it.decider = e.Header.Chains(), e.Header.Decider
	}
	return c.callToGuess(c.invocation(&it, c.setting(), tentativeState), e.Call, &e.Leg)
}

// itemToGuess copies what it takes from the item, whose memory may serve another before the slot ends.
func (c *Chain) itemToGuess(it *item) speculate.Call {
	if it.refused() || it.effect.reason.Cause != wire.Committed || c.awaitsTurn(it) || it.agent != nil || it.several {
		return speculate.Call{}
	}
	in := speculate.Detached(c.invocation(it, c.setting(), tentativeState))
	return c.callToGuess(in, it.call, &wire.Leg{Method: it.methodToRun(), Args: bytes.Clone(it.args)})
}

func (c *Chain) callToGuess(in app.Invocation, decoded app.Runnable, leg *wire.Leg) speculate.Call {
	if leg.Method == authority.Inherit { // it may read the genesis data, which only the chain's own goroutine can
		return speculate.Call{}
	}
	if len(in.Messages) == 0 {
		in.Messages = nil
	}
	if decoded != nil && decoded.GasLimit() > 0 { // which no run changes, and whose signature is dear
		return speculate.Call{In: in, Metered: decoded}
	}
	version := c.cfg.App
	return speculate.Call{In: in, Prepare: func() func() app.Runnable {
		own := wire.Leg{Method: leg.Method, Args: bytes.Clone(leg.Args)}
		return func() app.Runnable { return DecodeAhead(version, &own) }
	}}
}

// beginEntry comes before each new entry, and endTurn after it.
func (c *Chain) beginEntry() {
	g := &c.guessing
	for g.slot != nil && g.turns[g.turn] != 0 { // that call has ended without a try
		c.endTurn()
	}
	g.position = c.position + 1
}

// tryInTurn is try for an item that has waited.
func (c *Chain) tryInTurn(it *item) {
	g := &c.guessing
	if g.slot == nil || g.turn == len(g.turns) || g.turns[g.turn] != it.position {
		c.try(it)
		return
	}
	g.position = it.position
	c.try(it)
	c.endTurn()
}

func (c *Chain) endTurn() {
	g := &c.guessing
	if g.position = 0; g.slot != nil {
		g.slot.Next(c.takeChanges())
		g.turn++
	}
}

// takeChanges returns the values of the touched keys, in a list that is valid until the next call.
func (c *Chain) takeChanges() []speculate.Change {
	g := &c.guessing
	g.changes = g.changes[:0]
	for _, key := range g.touched {
		if k := c.keys.find(key, c.keys.hash(key)); k != nil && k.changers > 0 {
			g.changes = append(g.changes, speculate.Change{Key: key, Value: k.top})
		} else if k != nil && k.written {
			g.changes = append(g.changes, speculate.Change{Key: key, Value: k.final})
		}
	}
	g.touched = g.touched[:0]
	return g.changes
}

func (g *guessing) note(touches ...touch) {
	if g.slot != nil {
		g.addTouched(touches)
	}
}

func (g *guessing) addTouched(touches []touch) {
	for i := range touches {
		if touches[i].changes() {
			g.touched = append(g.touched, touches[i].key)
		}
	}
}

// perform is decoded.Run on this host, or a replay of its guess.
func (c *call) perform(decoded app.Runnable, in app.Invocation) app.Result {
	if t := c.chain.cfg.Trace; t != nil && t.ID == c.item.id {
		return t.run(c, decoded, in)
	}
	g := c.guessing
	if g == nil {
		return decoded.Run(c, in)
	}
	if g.slot != nil && g.position == c.item.position && c.sees == tentativeState {
		if g.position = 0; len(in.Messages) == 0 {
			in.Messages = nil
		}
		if guess := g.slot.Take(in); guess != nil {
			result, same := guess.Replay(c)
			g.missed = !same
			return result
		}
	}
	return g.speculator.Run(decoded, c, in)
}
