package apptest

import (
	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/resolve"
)

// Serial is one chain that runs each call at once and alone, knowing nothing of bundles. A real chain's final
// state equals that of a Serial given its committed calls in the order of their outcomes.
type Serial struct {
	application *app.Application
	state       resolve.Map
}

// NewSerial starts from a chain's genesis data.
func NewSerial(application *app.Application, chain app.ChainID, genesis []byte) (*Serial, error) {
	writes, err := resolve.Genesis(application, chain, genesis)
	if err != nil {
		return nil, err
	}
	s := &Serial{application, make(resolve.Map, len(writes))}
	s.state.Apply(writes)
	return s, nil
}

// Call runs a call, and keeps its effects if it succeeds.
func (s *Serial) Call(in app.Invocation, method string, args []byte) app.Result {
	host := resolve.NewOverlay(s.state)
	result := s.application.DecodeCall(method, args).Run(host, in)
	if result.Err == nil {
		s.state.Apply(host.Writes())
	}
	return result
}

// Try runs a call, and discards its effects.
func (s *Serial) Try(in app.Invocation, method string, args []byte) app.Result {
	return s.application.DecodeCall(method, args).Run(resolve.NewOverlay(s.state), in)
}

// Query runs a query.
func (s *Serial) Query(in app.Invocation, query string, args []byte) app.Result {
	return s.application.DecodeQuery(query, args).Run(resolve.NewOverlay(s.state), in)
}

// Upgrade keeps the state, and runs later calls and queries with another version of the application. It runs
// no migration.
func (s *Serial) Upgrade(application *app.Application) { s.application = application }
