package resolve

import (
	"encoding/json"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

// Overlay is a State with writes on top of it. As an app.Host it runs one call at a time, with no holds.
type Overlay struct {
	base   State
	writes []Write
	index  map[string]int
	allowance
}

// NewOverlay starts with no writes.
func NewOverlay(base State) *Overlay { return &Overlay{base: base} }

// Writes has each key once, in the order that they were first written.
func (o *Overlay) Writes() []Write { return o.writes }

// Get implements State and app.Host.
func (o *Overlay) Get(key string) []byte {
	if i, ok := o.index[key]; ok {
		return o.writes[i].Value
	}
	return o.base.Get(key)
}

// Set implements app.Host.
func (o *Overlay) Set(key string, value []byte) {
	if i, ok := o.index[key]; ok {
		o.writes[i].Value = value
		return
	}
	if o.index == nil {
		o.index = map[string]int{}
	}
	o.index[key] = len(o.writes)
	o.writes = append(o.writes, Write{key, value})
}

// Change implements app.Host.
func (o *Overlay) Change(key string, delta int64) *app.Error { return Change(o, key, delta) }

// Change is app.Host's, for a host without holds. It uses only the host's other methods.
func Change(host app.Host, key string, delta int64) *app.Error {
	value, err := app.ChangeCounter(host.Get(key), delta)
	if err == nil {
		host.Set(key, value)
	}
	return err
}

// Genesis builds a chain's first state.
func Genesis(application app.Machine, chain wire.ChainID, data []byte) ([]Write, error) {
	state := NewOverlay(Map(nil))
	if err := application.RunGenesis(state, chain, data); err != nil {
		return nil, err
	}
	return state.writes, nil
}

// Query answers a question from a final or provisional state, whose chain's time is now. It touches no Chain. Its only
// error is ErrUnreadable.
func Query(cfg Config, store Store, now wire.Time, q wire.Question) (_ []byte, _ wire.Reason, err error) {
	state := NewGuard(store)
	defer state.Catch(&err)
	version, seen, migrating := answering(cfg, state, q.Query)
	if migrating != nil {
		return nil, reasonOf(migrating), nil
	}
	in := app.Invocation{Chain: cfg.Chain, Time: now, Earlier: cfg.Earlier, Inherits: cfg.Inherits}
	if cfg.runsEVM() {
		blocks := blocksIn(state)
		in.EVM = app.EVMSetting{ChainID: cfg.EVM.ChainID, DrillID: cfg.DrillEVMID, Block: blocks.NumberAt(now)}
	}
	var usage wire.StateUsage
	if bounded, ok := store.(Bounded); ok && q.Query == app.TryQuery {
		usage = bounded.Usage()
	}
	in.CapsKeys = cfg.KeyCap.binds(int64(usage.Bytes))
	run := NewOverlay(seen)
	result := version.RunQuery(run, in, q.Query, q.Args)
	if version.Version() != cfg.App.Version() && result.Err != nil && result.Err.Code == app.ErrUnknownMethod.Code {
		result.Err = app.ErrMigrating.Withf("%s", state.Get(migrationKey))
	}
	if q.Query == app.TryQuery && result.Err == nil {
		if cfg.Suspended {
			result.Value = failDryRun(result.Value, string(refusal.ChainSuspended), "the admins have suspended the chain")
		} else {
			result.Value = boundDryRun(result.Value, run, usage)
		}
	}
	return result.Value, reasonOf(result.Err), nil
}

// failDryRun fails an encoded app.Tried, unless it has failed by itself.
func failDryRun(result []byte, code, detail string) []byte {
	var tried app.Tried
	if json.Unmarshal(result, &tried) != nil || tried.Code != "" {
		return result
	}
	tried.Code, tried.Detail, tried.Result, tried.Events = code, detail, nil, nil
	result, _ = json.Marshal(tried) // it has just been decoded
	return result
}

// Provisional is final state as it would be if all that has run were to commit, but for the legs whose effects are not
// known yet: those in groups, and those that use an unknown amount. It is valid until the next Step.
func (c *Chain) Provisional(final Store) Store { return provisional{c, final, c.restackOn(final)} }

func (c *Chain) restackOn(final Store) (err error) {
	defer c.guard.Catch(&err)
	c.guard.store = final
	c.restack()
	return nil
}

// Unresolved reports whether any entry is without an outcome. If none is, provisional state is final state.
func (c *Chain) Unresolved() bool { return c.items.count > 0 }

type provisional struct {
	chain *Chain
	final Store
	err   error // of restackOn
}

func (p provisional) Read(key string) ([]byte, error) {
	if p.err != nil {
		return nil, p.err
	}
	k := p.chain.keys.find(key, p.chain.keys.hash(key))
	if k != nil && k.changers > 0 {
		return k.afterHolders(k.top), nil
	}
	value, err := p.final.Read(key)
	if k == nil || err != nil {
		return value, err
	}
	return k.afterHolders(value), nil
}

// afterHolders is what a key's value becomes if all its holders commit, but for those in groups.
func (k *cell) afterHolders(value []byte) []byte {
	if len(k.holders) == 0 {
		return value
	}
	if k.mode != Exclusive {
		return (&touch{delta: k.net}).apply(value, nil)
	}
	for _, t := range k.holders[0].item.effect.touches {
		if t.cell == k {
			return t.apply(value, nil)
		}
	}
	return value
}
