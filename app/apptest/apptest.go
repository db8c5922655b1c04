// Package apptest runs calls and whole bundles across chains, with no network and no keys, under the same rules
// as an executor.
//
//	net := apptest.New(t)
//	coins := net.Add("coins", newCoins(), genesis)
//	net.Submit(coins.Call(alice, "pay", Payment{To: bob, Amount: 5})).MustCommit()
//	balance := apptest.Query[uint64](coins, "balance", bob)
//
// Every chain runs twice, and the test fails as soon as the two differ. Outcomes tell which keys each leg held,
// and Network.HotKeys which of those would make different users' bundles wait for each other.
package apptest

import (
	"encoding/json"
	"reflect"
	"time"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/authority"
	"harborline.example/harborline/internal/protocol/errand"
	"harborline.example/harborline/internal/protocol/pass"
	"harborline.example/harborline/internal/protocol/wire"
)

// T is the part of testing.TB that the kit uses.
type T interface {
	Helper()
	Fatalf(format string, args ...any)
}

// Start is the time of a new Network.
var Start = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// Account makes up an account, the same for the same name.
func Account(name string) app.Account {
	return app.Account(sig.DigestBytes("harborline/test-account/1", []byte(name)))
}

// Network is a set of chains and their shared log. It is not safe for concurrent use.
type Network struct {
	t       T
	params  wire.Params
	chains  []*Chain
	slot    wire.Slot
	now     wire.Time
	reports []wire.Report // for the next slot
	uses    []keyUse
	meter   pass.Meter
	errands []*errand.Placed // that are open
}

// Chain is one chain of a Network.
type Chain struct {
	ID   app.ChainID // from 1, in the order that chains were added
	Name string

	net      *Network
	config   resolve.Config
	replicas [2]replica
	highest  uint32                     // of its earlier versions
	passes   map[app.Account]*wire.Pass // by key; nil unless it is Sponsored
}

type replica struct {
	core  *resolve.Chain
	state resolve.Map
}

// Option changes a chain's entry in the registry.
type Option struct{ apply func(*Chain) }

// Contended marks a chain with hot keys. A leg on it that does not decide may only add to and take from
// counters and read constants, unless all the bundle's other chains are among holdsFor.
func Contended(holdsFor ...app.ChainID) Option {
	return Option{func(c *Chain) { c.config.Contended, c.config.HoldsFor = true, holdsFor }}
}

// EVM gives a chain an EIP-155 id, a block for each slot, and a budget of gas.
func EVM(chainID, gasPerSecond uint64) Option {
	return Option{func(c *Chain) { c.config.EVM = wire.EVMOptions{ChainID: chainID, GasPerSecond: gasPerSecond} }}
}

// New starts a network without chains.
func New(t T) *Network { return &Network{t: t, params: wire.DefaultParams(), now: wire.TimeOf(Start)} }

// Add starts a chain from its genesis data. As with "chain register", it inherits accounts' keys from payments, or else from the first chain.
func (n *Network) Add(name string, application *app.Application, genesis []byte, options ...Option) *Chain {
	n.t.Helper()
	c := &Chain{ID: app.ChainID(len(n.chains) + 1), Name: name, net: n}
	c.config = resolve.Config{Chain: c.ID, App: application, Params: n.params, Limits: resolve.DefaultLimits(), KeyCap: resolve.CapAlways}
	for _, option := range options {
		option.apply(c)
	}
	if c.hasKeys() {
		genesis = authority.WithHeirs(genesis, n.heirs())
	}
	for i := range c.replicas {
		writes, err := resolve.Genesis(application, c.ID, genesis)
		if err != nil {
			n.t.Fatalf("%s: %v", name, err)
		}
		c.replicas[i] = replica{resolve.New(c.config), resolve.Map{}}
		c.replicas[i].state.Apply(writes)
	}
	c.requireSame("genesis", c.replicas[0].state, c.replicas[1].state)
	n.chains = append(n.chains, c)
	return c
}

// Digest covers all of the chain's outcomes and writes so far. A test that records it finds any change to a released version's results.
func (c *Chain) Digest() [32]byte { return c.replicas[0].core.Digest() }

func (c *Chain) requireSame(what string, first, second any) {
	c.net.t.Helper()
	if !reflect.DeepEqual(first, second) {
		c.net.t.Fatalf("%s is not deterministic: two runs of %s differ. Look for a clock, randomness, "+
			"the order of a map, or a variable that outlives a call.", c.Name, what)
	}
}

// encode writes a value as JSON, but takes bytes as they are, and nil as nothing.
func (n *Network) encode(value any) []byte {
	n.t.Helper()
	if data, ok := value.([]byte); ok || value == nil {
		return data
	}
	data, err := json.Marshal(value)
	if err != nil {
		n.t.Fatalf("%v", err)
	}
	return data
}

// Ask runs a query on final state, and returns its JSON or an *app.Error. args is as for Call.
func (c *Chain) Ask(query string, args any) ([]byte, error) {
	c.net.t.Helper()
	var answers [len(c.replicas)]struct {
		value  []byte
		reason wire.Reason
	}
	question := wire.Question{Query: query, Args: c.net.encode(args)}
	for i, r := range c.replicas {
		answers[i].value, answers[i].reason, _ = resolve.Query(c.config, r.state, c.net.now, question) // a Map cannot fail
	}
	c.requireSame("the query "+query, answers[0], answers[1])
	return answers[0].value, errorOf(answers[0].reason)
}

// Query is Ask for a query that must succeed, with its answer decoded.
func Query[R any](c *Chain, query string, args any) R {
	c.net.t.Helper()
	answer, err := c.Ask(query, args)
	if err != nil {
		c.net.t.Fatalf("%s: query %s: %v", c.Name, query, err)
	}
	return decode[R](c.net.t, answer)
}

func decode[R any](t T, data []byte) (value R) {
	t.Helper()
	if len(data) > 0 {
		if err := json.Unmarshal(data, &value); err != nil {
			t.Fatalf("%s is not a %T: %v", data, value, err)
		}
	}
	return value
}

func errorOf(reason wire.Reason) error {
	switch reason.Cause {
	case wire.Committed:
		return nil
	case wire.Failed:
		return &app.Error{Code: reason.Name, Detail: reason.Detail}
	}
	return &app.Error{Code: reason.Cause.String(), Detail: reason.Detail}
}
