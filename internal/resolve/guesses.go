package resolve

import (
	"bytes"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/speculate"
)

// Speculating is a Store on which calls may also run ahead of their turn. No result depends on it.
type Speculating interface {
	Speculator() *speculate.Speculator // may be nil
	// Shared is the final state that the slot begins with.
	Shared() speculate.State
}

// guessing serves the first run of each of a slot's new entries. Calls that have waited, deciding legs, and legs with open amounts,
// several calls or another key's account run only at their turn.
type guessing struct {
	speculator *speculate.Speculator
	slot       *speculate.Slot // nil unless there are guesses
	position   uint64          // of the item whose turn it is, until it has taken its guess
	missed     bool            // the last run was a replay that failed, so its record is of no use
	touched    []string        // the keys that the runs of this turn may have changed
	changes    []speculate.Change
}

// beginGuessing comes before a slot's first entry, and endGuessing after its last.
func (c *Chain) beginGuessing(final Store, batches []Batch) {
	store, ok := final.(Speculating)
	if c.guessing.speculator = nil; !ok {
		return
	}
	count := 0
	for i := range batches {
		count += len(batches[i].Entries)
	}
	if c.guessing.speculator = store.Speculator(); !store.Speculator().Wants(count) || c.migration.active() || c.cfg.Suspended {
		return
	}
	calls := make([]speculate.Call, 0, count)
	for i := range batches {
		for j := range batches[i].Entries {
			calls = append(calls, c.callToGuess(&batches[i].Entries[j]))
		}
	}
	changed := map[string][]byte{}
	for _, k := range c.keys.written {
		changed[k.key] = k.final
	}
	for _, it := range c.stack {
		for _, t := range it.effect.touches {
			if t.changes() {
				changed[t.key] = t.cell.top
			}
		}
	}
	c.guessing.slot = store.Speculator().Begin(store.Shared(), changed, calls)
}

func (c *Chain) endGuessing() {
	if g := &c.guessing; g.slot != nil {
		g.slot.End()
		g.slot = nil
	}
}

func (c *Chain) callToGuess(e *Entry) speculate.Call {
	if len(e.Header.Amounts) > 0 || e.Header.Decider == c.cfg.Chain || e.Leg.Account != nil || len(e.Leg.MoreCalls) > 0 {
		return speculate.Call{}
	}
	it, version := item{signer: e.Leg.Signer}, c.cfg.App
	if len(e.Header.Messages) > 0 {
		it.messages = e.Header.Messages
	}
	return speculate.Call{In: c.invocation(&it, c.setting(), tentativeState), Prepare: func() func() app.Runnable {
		if call := e.Call; call != nil && call.GasLimit() > 0 { // which no run changes, and whose signature is dear
			return func() app.Runnable { return call }
		}
		leg := e.Leg
		leg.Args = bytes.Clone(leg.Args)
		return func() app.Runnable { return DecodeAhead(version, &leg) }
	}}
}

// endTurn follows each entry.
func (c *Chain) endTurn() {
	g := &c.guessing
	if g.slot == nil {
		return
	}
	for _, key := range g.touched {
		if k := c.keys.find(key, c.keys.hash(key)); k != nil && k.changers > 0 {
			g.changes = append(g.changes, speculate.Change{Key: key, Value: k.top})
		} else if k != nil && k.written {
			g.changes = append(g.changes, speculate.Change{Key: key, Value: k.final})
		}
	}
	g.slot.Next(g.changes)
	clear(g.changes)
	g.touched, g.changes = g.touched[:0], g.changes[:0]
}

func (g *guessing) note(touches []touch) {
	for i := 0; g.slot != nil && i < len(touches); i++ {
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
