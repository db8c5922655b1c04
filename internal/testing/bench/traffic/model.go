package traffic

import (
	"fmt"

	"harborline.example/harborline/app"
	"harborline.example/harborline/app/apptest"
	"harborline.example/harborline/apps"
	"harborline.example/harborline/internal/protocol/wire"
)

// Model is one chain's state in a plain map, on which calls run one at a time with no holds.
// Only Query may be called concurrently, and the models of different chains share nothing.
type Model struct {
	chain  wire.ChainID
	serial *apptest.Serial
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
	if g.keyless(chain) > 0 {
		application = g.withNamedKeyless(chain)
	}
	data, err := g.genesisWith(chain, min(g.keyless(chain), 1)) // a bank without any answers audits otherwise
	if err != nil {
		return nil, err
	}
	return NewModel(application, chain, data)
}

// NewModel starts a model of any application.
func NewModel(application *app.Application, chain wire.ChainID, genesis []byte) (*Model, error) {
	serial, err := apptest.NewSerial(application, chain, genesis)
	if err != nil {
		return nil, err
	}
	return &Model{chain: chain, serial: serial}, nil
}

// Apply runs the plan's leg on the model's chain, and keeps its effects if it succeeds.
func (m *Model) Apply(plan *Plan) Effect { return effectOf(m.serial.Call(m.call(plan))) }

// Try is Apply without keeping the effects.
func (m *Model) Try(plan *Plan) Effect { return effectOf(m.serial.Try(m.call(plan))) }

func (m *Model) call(plan *Plan) (in app.Invocation, method string, args []byte) {
	for _, leg := range plan.Legs {
		if leg.Chain == m.chain {
			in = app.Invocation{Chain: m.chain, Signer: leg.Signer, Messages: plan.Messages, Amounts: plan.Amounts, Values: plan.Values}
			in.Key, in.Session, in.Time = leg.Key, leg.Session, leg.Time
			return in, leg.Method, leg.Args
		}
	}
	panic(fmt.Sprintf("traffic: submission %d has no leg on chain %d", plan.Number, m.chain))
}

func effectOf(result app.Result) Effect {
	if result.Err != nil {
		return Effect{Code: result.Err.Code}
	}
	return Effect{Result: result.Value, Events: result.Events}
}

// Query answers a question from the model's present state. A refusal is an *app.Error.
func (m *Model) Query(q wire.Question) ([]byte, error) {
	result := m.serial.Query(app.Invocation{Chain: m.chain}, q.Query, q.Args)
	if result.Err != nil {
		return nil, result.Err
	}
	return result.Value, nil
}
