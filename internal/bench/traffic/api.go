// Package traffic decides what the benchmark sends.
package traffic

import (
	"errors"

	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
)

// Config is the part of a workload that shapes its traffic. Each field means what the file's key of that name does.
type Config struct {
	Seed                              uint64
	Users                             int
	UserSkew, KeySkew, ChainSkew      float64
	Exchange, Cards, Payments, Points int // chains per application
	BundleShare                       float64
	Legs                              []float64 // the shares of bundles with 2, 3, ... legs
	HotShare, CrossTradeShare         float64
	FailingShare, ResendShare         float64
	SizeMedian, SizeP99               int
}

// Generator makes a workload's submissions and reads. It never changes, and is safe for concurrent use.
type Generator struct{}

// Chain is one chain's entry in the registry, less its executors and the digest of its genesis data.
type Chain struct {
	ID         wire.ChainID // its position in Generator.Chains, from 1; the network must list chains in this order
	Name, App  string
	AppVersion uint32
	Contended  bool
	HoldsFor   []wire.ChainID
}

// Plan is a submission before it is padded and signed, with what must become of it.
type Plan struct {
	Number   uint64
	Legs     []Leg
	Messages []wire.LegMessage
	Decider  wire.ChainID
	Hot      bool // a bundle with a leg on exchange-0
	// Culprit is the chain whose leg must fail with FailureCode. It is zero if the submission must commit.
	Culprit     wire.ChainID
	FailureCode string
	Resend      bool // to be sent again through another gateway
	Size        int  // of the encoded submission, unless it is larger without any padding
}

// Leg is one call of a plan.
type Leg struct {
	Chain  wire.ChainID
	User   int
	Signer sig.PublicKey
	Method string
	Args   []byte // JSON
}

// Bundle reports whether the plan has several legs.
func (p *Plan) Bundle() bool { return len(p.Legs) > 1 }

// Valid reports whether the submission must commit.
func (p *Plan) Valid() bool { return p.Culprit == 0 }

// Read is one read of the workload. If it has several questions, they are to be answered at one slot.
type Read struct {
	Provisional bool
	Questions   []Question
}

// Question is a query of one chain.
type Question struct {
	Chain wire.ChainID
	wire.Question
}

// Ask answers a query from a chain's final state.
type Ask func(chain wire.ChainID, question wire.Question) ([]byte, error)

// Model is one chain's state in a plain map, on which calls run one at a time with no holds.
// It is not safe for concurrent use, but the models of different chains share nothing.
type Model struct{}

// Effect is how a leg ran on a model.
type Effect struct {
	Code   string // why it failed; empty if it succeeded
	Result []byte // JSON
	Events []wire.Event
}

var errPending = errors.New("traffic: not built yet")

// New checks a config and derives the users' keys, on all cores.
func New(Config) (*Generator, error) { return nil, errPending }

// Chains lists the workload's chains, busiest first.
func (*Generator) Chains() []Chain { return nil }

// Genesis makes a chain's genesis data.
func (*Generator) Genesis(wire.ChainID) ([]byte, error) { return nil, errPending }

// Plan returns submission number i. It is cheap: it neither pads nor signs.
func (*Generator) Plan(uint64) *Plan { return nil }

// Sign pads and signs a plan. The same arguments always give the same bytes.
func (*Generator) Sign(_ *Plan, _ sig.Hash, _ wire.Time) *wire.Submission { return nil }

// Read returns read number i.
func (*Generator) Read(uint64) Read { return Read{} }

// Audit adds up every balance on every chain, and fails unless value is conserved and each card exists once.
// All of ask's answers must come from one slot, or from a network at rest. It calls ask from several goroutines,
// but only one for each chain. It returns how many accounts it examined.
func (*Generator) Audit(Ask) (int, error) { return 0, errPending }

// NewModel loads a chain's genesis.
func (*Generator) NewModel(wire.ChainID) (*Model, error) { return nil, errPending }

// Apply runs the plan's leg on the model's chain, and keeps its effects if it succeeds.
func (*Model) Apply(*Plan) Effect { return Effect{} }

// Try is Apply without keeping the effects.
func (*Model) Try(*Plan) Effect { return Effect{} }

// Query answers a question from the model's present state.
func (*Model) Query(wire.Question) ([]byte, error) { return nil, errPending }
