// Package app is all that a chain's author needs: an Application is a set of named calls and queries over a
// key-value state.
//
//	var balances = app.NewCounters[app.Account]("balance")
//
//	a := app.New("coins", 1)
//	app.Call(a, "pay", "Pays another account.", func(ctx *app.Context, p Payment) (app.None, error) {
//		if err := balances.Take(ctx, ctx.Signer(), p.Amount); err != nil {
//			return app.None{}, err
//		}
//		return app.None{}, balances.Add(ctx, p.To, p.Amount)
//	})
//
// A call that returns an error, panics or runs out of fuel has no effect, and neither has a leg whose bundle
// aborts, so an application contains no undo logic. A call may be run many times before it is final. It must
// be a function of its Context and its arguments alone: no clock, randomness, goroutine, map order, or variable
// that outlives the call.
//
// A leg of a bundle holds the keys that it touched until the bundle resolves, unless it is the deciding leg, and
// calls that conflict with a hold wait. Reads share a key, and so do Add and Take on a counter; anything else is
// exclusive, and only a few legs at a time can share it, if they succeed in every order. So write legs with counters,
// constants and keys of the signer's own.
package app

import (
	"fmt"
	"reflect"

	"harborline.example/harborline/app/internal/appjson"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

type (
	// Account is a signer's public key. In JSON it is 64 hex digits.
	//
	// Its definition:
	//
	//	type Account [32]byte
	//
	//	// MarshalText writes hex.
	//	func (Account) MarshalText() ([]byte, error)
	//
	//	func (Account) String() string
	//
	//	// UnmarshalText reads hex.
	//	func (*Account) UnmarshalText(text []byte) error
	Account = sig.PublicKey
	// ChainID is a chain's number in the registry, from 1.
	//
	// Its definition:
	//
	//	type ChainID uint32
	ChainID = wire.ChainID
	// Message is what one leg of a bundle sends to another.
	//
	// Its definition:
	//
	//	type Message struct {
	//		From, To ChainID
	//		Data     []byte
	//	}
	Message = wire.LegMessage
	// Event is something that a committed call announced.
	//
	// Its definition:
	//
	//	type Event struct {
	//		Name string
	//		Data []byte // JSON
	//	}
	Event = wire.Event
)

// None stands for no arguments, or no result.
type None struct{}

// Application is a chain's program. Once its calls and queries are declared it is safe for concurrent use.
type Application struct {
	*program
	rules wire.Rules
}

// program is what an author declares. It is the same under all rules.
type program struct {
	under            [wire.NewestRules]Application
	description      Description
	genesis          func(*Context, []byte) error
	migration        []MigrationStep
	repair           Machine
	calls            map[string]binder
	replayed         [wire.NewestRules]map[string]binder // other calls, by the last version of the rules that has them
	queries          map[string]binder
	steady           map[string]steadyQuery
	onGas            map[string]bool // the calls that are a GasCall
	scheduled        map[string]binder
	uncapped         map[string]bool // those of them that a session may schedule without counting
	lapse            binder          // the scheduled call that ends an errand
	setUnlimitedKeys binder          // SetKeysCall under earlier rules
	runs             map[string]bool // the packages that declare its calls, its queries or its genesis
	reserved         []reservation
	unit             func(*View) string // see NameUnit, or nil

	absent        map[string]wire.Rules // calls, with the last version of the rules that lacks them
	absentThrough wire.Rules            // the same for what is being declared
}

// binder decodes the arguments of a call or a query, as appjson's DecodeWithin does.
type binder func(mode appjson.Mode, args []byte, limit int) (_ *Decoded, size int, _ error)

// body is a call or a query with its arguments bound.
type body interface {
	run(*Context) ([]byte, error)
}

// invocation is a Decoded and its body, in one piece of memory.
type invocation[A, R any] struct {
	Decoded
	method func(*Context, A) (R, error)
	args   A
	origin origin
}

func (i *invocation[A, R]) run(ctx *Context) ([]byte, error) {
	ctx.origin = i.origin
	result, err := i.method(ctx, i.args)
	if _, silent := any((*R)(nil)).(*None); err != nil || silent {
		return nil, err
	}
	return ctx.announce(result)
}

// New starts an application. Its version must change whenever its behaviour does.
func New(name string, version uint32) *Application {
	p := &program{
		description: Description{Name: checkName(name), Version: version},
		calls:       map[string]binder{},
		queries:     map[string]binder{},
		steady:      map[string]steadyQuery{},
		onGas:       map[string]bool{},
		scheduled:   map[string]binder{},
		uncapped:    map[string]bool{},
		runs:        map[string]bool{},
		absent:      map[string]wire.Rules{},
	}
	for i := range p.under {
		p.under[i] = Application{p, wire.Rules(i + 1)}
	}
	a := &p.under[wire.NewestRules-1]
	Query(a, DescribeQuery, "Lists the chain's calls and queries.", func(*View, None) (Description, error) {
		return a.Describe(), nil
	})
	Query(a, TryQuery, "Runs a call with no effect.", a.try)
	p.declareKeys(new(Description))
	p.declareErrands()
	p.declareAnswers()
	return a
}

// Name is the application's name in the registry.
func (a *Application) Name() string { return a.description.Name }

// Version is the application's version in the registry.
func (a *Application) Version() uint32 { return a.description.Version }

// Genesis declares how the first state is built from a chain's genesis data. It is not metered, and its Context
// has no signer, time or messages.
func (a *Application) Genesis(build func(ctx *Context, data []byte) error) {
	from := a.noteRunning(build)
	a.genesis = func(ctx *Context, data []byte) error {
		ctx.origin = from
		return build(ctx, data)
	}
}

// ReserveMessages has Context.Send refuse the messages that match. A message does not tell which call sent it, so a
// library whose messages other chains believe, as package bank's are, keeps them to itself in this way.
func (a *Application) ReserveMessages(matches func(data []byte) bool) {
	a.reserved = append(a.reserved, reservation{matches, a.absentThrough})
}

// Call declares a call with arguments A and result R, both JSON. The arguments must name known fields, each once
// and in its exact case. It panics if the name is taken.
func Call[A, R any](a *Application, name, doc string, run func(*Context, A) (R, error)) {
	declare(a.noteRunning(run), a.calls, &a.description.Calls, name, doc, run)
}

// Query declares a question that can be asked of the state, in the manner of Call.
func Query[A, R any](a *Application, name, doc string, run func(*View, A) (R, error)) {
	declare(a.noteRunning(run), a.queries, &a.description.Queries, name, doc, func(ctx *Context, args A) (R, error) {
		return run(&ctx.View, args)
	})
}

func declare[A, R any](
	from origin, table map[string]binder, list *[]Method, name, doc string, run func(*Context, A) (R, error),
) {
	addMethod(table, list, methodOf[A, R](name, doc), func(mode appjson.Mode, data []byte, limit int) (*Decoded, int, error) {
		i := &invocation[A, R]{method: run, origin: from}
		size, err := mode.DecodeWithin(data, &i.args, limit)
		i.body = i
		return &i.Decoded, size, err
	})
}

func methodOf[A, R any](name, doc string) Method {
	return Method{
		Name: name, Doc: doc,
		Args: read.schemaOf(reflect.TypeFor[A](), nil), Result: written.schemaOf(reflect.TypeFor[R](), nil),
	}
}

func addMethod(table map[string]binder, list *[]Method, method Method, bind binder) {
	if table[checkName(method.Name)] != nil {
		panic(fmt.Sprintf("app: %q is declared twice", method.Name))
	}
	*list, table[method.Name] = append(*list, method), bind
}

func checkName(name string) string {
	if name == "" || len(name) > wire.MaxNameBytes {
		panic(fmt.Sprintf("app: the name %q must have 1 to %d bytes", name, wire.MaxNameBytes))
	}
	return name
}
