package resolve

import (
	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/wire"
)

// Overlay is a State with writes on top of it. As an app.Host it runs one call at a time, with no holds.
type Overlay struct {
	base   State
	writes []Write
	index  map[string]int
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
func (o *Overlay) Change(key string, delta int64) *app.Error {
	value, err := changeCounter(o.Get(key), delta)
	if err == nil {
		o.Set(key, value)
	}
	return err
}

// Map is a State in memory.
type Map map[string][]byte

// Get implements State.
func (m Map) Get(key string) []byte { return m[key] }

// Apply makes the writes.
func (m Map) Apply(writes []Write) {
	for _, w := range writes {
		if w.Value == nil {
			delete(m, w.Key)
		} else {
			m[w.Key] = w.Value
		}
	}
}

// Genesis builds a chain's first state.
func Genesis(application *app.Application, chain wire.ChainID, data []byte) ([]Write, error) {
	state := NewOverlay(Map(nil))
	if err := application.RunGenesis(state, chain, data); err != nil {
		return nil, err
	}
	return state.writes, nil
}

// Query answers a question from a final or provisional state, whose chain's time is now. It touches no Chain.
func Query(cfg Config, state State, now wire.Time, q wire.Question) ([]byte, wire.Reason) {
	result := cfg.App.DecodeQuery(q.Query, q.Args).Run(NewOverlay(state), app.Invocation{Chain: cfg.Chain, Time: now})
	return result.Value, reasonOf(result.Err)
}

// Provisional is final state as it would be if all that has run were to commit. It is valid until the next Step.
func (c *Chain) Provisional(final State) State {
	c.restoreTentative(final)
	return provisional{c, final}
}

type provisional struct {
	chain *Chain
	final State
}

func (p provisional) Get(key string) []byte {
	value := p.chain.tentative.over(p.final, key)
	h := p.chain.holds[key]
	if h == nil || len(h.holders) == 0 {
		return value
	}
	if h.mode != Exclusive {
		return (&touch{delta: h.gains + h.losses}).apply(value)
	}
	for _, t := range h.holders[0].item.effect.touches {
		if t.key == key {
			return t.apply(value)
		}
	}
	return value
}

// tentative has the keys that stacked items changed, with their values after all of them.
type tentative map[string]tentativeValue

type tentativeValue struct {
	value   []byte
	writers int
}

func (m tentative) over(final State, key string) []byte {
	if top, ok := m[key]; ok {
		return top.value
	}
	return final.Get(key)
}

func (m tentative) push(final State, e *effect) {
	for i := range e.touches {
		t := &e.touches[i]
		top, ok := m[t.key]
		if !ok && !t.written {
			top.value = final.Get(t.key)
		}
		m[t.key] = tentativeValue{t.apply(top.value), top.writers + 1}
	}
}

func (m tentative) pop(e *effect) {
	for i := range e.touches {
		key := e.touches[i].key
		if top := m[key]; top.writers == 1 {
			delete(m, key)
		} else {
			m[key] = tentativeValue{top.value, top.writers - 1}
		}
	}
}

// slideUnder accounts for a holder that commits while others are stacked. Those that ran before it have been
// confirmed with it, and those that ran later only counted on its keys, so the order makes no difference.
func (m tentative) slideUnder(e *effect) {
	for i := range e.touches {
		t := &e.touches[i]
		if top, ok := m[t.key]; ok {
			m[t.key] = tentativeValue{t.apply(top.value), top.writers}
		}
	}
}

func (c *Chain) tentativeValue(key string) []byte { return c.tentative.over(&c.final, key) }

// restoreTentative completes Restore, which does not see final state.
func (c *Chain) restoreTentative(final State) {
	if c.tentative == nil {
		c.tentative = tentative{}
		for _, it := range c.stack {
			c.tentative.push(final, &it.effect)
		}
	}
}
