package traffic

import (
	"fmt"
	"maps"
	"slices"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps"
	"harborline.example/harborline/internal/wire"
)

// Model is one chain's state in a plain map, on which calls run one at a time with no holds. It shares no code
// with the executors but the application itself. It is not safe for concurrent use, but the models of different
// chains share nothing.
type Model struct {
	chain       wire.ChainID
	application *app.Application
	state       map[string][]byte
}

// Effect is how a leg ran on a model.
type Effect struct {
	Code   string // why it failed; empty if it succeeded
	Result []byte // JSON
	Events []wire.Event
}

// NewModel loads a chain's genesis.
func (g *Generator) NewModel(chain wire.ChainID) (*Model, error) {
	application, err := apps.Named(g.chains[chain-1].App)
	if err != nil {
		return nil, err
	}
	data, err := g.Genesis(chain)
	if err != nil {
		return nil, err
	}
	m := &Model{chain: chain, application: application, state: make(map[string][]byte, g.accountCount(chain))}
	return m, application.RunGenesis(&draft{writes: m.state}, chain, data)
}

// Apply runs the plan's leg on the model's chain, and keeps its effects if it succeeds.
func (m *Model) Apply(plan *Plan) Effect {
	effect, writes := m.run(plan)
	maps.Copy(m.state, writes)
	for key, value := range writes {
		if value == nil {
			delete(m.state, key)
		}
	}
	return effect
}

// Try is Apply without keeping the effects.
func (m *Model) Try(plan *Plan) Effect {
	effect, _ := m.run(plan)
	return effect
}

func (m *Model) run(plan *Plan) (Effect, map[string][]byte) {
	i := slices.IndexFunc(plan.Legs, func(leg Leg) bool { return leg.Chain == m.chain })
	if i < 0 {
		panic(fmt.Sprintf("traffic: submission %d has no leg on chain %d", plan.Number, m.chain))
	}
	leg, d := plan.Legs[i], &draft{state: m.state, writes: map[string][]byte{}}
	in := app.Invocation{Chain: m.chain, Signer: leg.Signer, Messages: plan.Messages}
	result := m.application.DecodeCall(leg.Method, leg.Args).Run(d, in)
	if result.Err != nil {
		return Effect{Code: result.Err.Code}, nil
	}
	return Effect{Result: result.Value, Events: result.Events}, d.writes
}

// Query answers a question from the model's present state.
func (m *Model) Query(q wire.Question) ([]byte, error) {
	result := m.application.DecodeQuery(q.Query, q.Args).Run(&draft{state: m.state}, app.Invocation{Chain: m.chain})
	if result.Err != nil {
		return nil, result.Err
	}
	return result.Value, nil
}

// draft is a state with one call's writes on top.
type draft struct{ state, writes map[string][]byte }

func (d *draft) Get(key string) []byte {
	if value, ok := d.writes[key]; ok {
		return value
	}
	return d.state[key]
}

func (d *draft) Set(key string, value []byte) { d.writes[key] = value }

func (d *draft) Change(key string, delta int64) *app.Error {
	count, ok := app.DecodeCounter(d.Get(key))
	switch {
	case !ok:
		return app.ErrWrongType
	case delta > app.MaxCounter-int64(count):
		return app.ErrOverflow
	case int64(count)+delta < 0:
		return app.ErrInsufficient
	}
	d.Set(key, app.EncodeCounter(uint64(int64(count)+delta)))
	return nil
}
