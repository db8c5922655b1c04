package client

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"time"
	"unicode/utf8"

	"harborline.example/harborline/internal/executor/dryrun"
	"harborline.example/harborline/internal/protocol/wire"
)

// DefaultLifetime is how long a submission may be ordered after it is built, unless its Draft says otherwise.
const DefaultLifetime = time.Minute

func defaultLifetime(n *Network) time.Duration { return min(DefaultLifetime, n.Params.Lifetime()/2) }

// NoDecider is the Draft.Decider of a bundle without a deciding leg.
const NoDecider = "-"

// Leg is a call on one chain, or several.
type Leg struct {
	Chain  string
	Method string
	// Args is marshalled to JSON. A []byte or a json.RawMessage is taken to be JSON already.
	Args any
	// Memo is signed and stored, but not shown to the application.
	Memo []byte
	// Signer makes the call. If zero, it is the first key given to Build. See also EthereumSigner and PasskeySigner.
	Signer PublicKey
	// Account is the one for which the Signer acts, as one of its further keys. If zero, it is the Signer's own.
	Account PublicKey
	// Then has up to 63 further calls. They all take effect or none does, and the leg's result is a list of theirs.
	Then []Call
}

// Call is one of a leg's further calls, with Args as in a Leg.
type Call struct {
	Method string
	Args   any
}

// Message is what the leg on one chain must send and the leg on another must receive.
type Message struct {
	From, To string
	Data     []byte
}

// Amount is an open amount: one whose bounds are signed, and whose value one leg sets as it runs. Arguments and messages
// refer to it by its name, of up to 32 lower-case letters, digits and underscores.
type Amount struct {
	Name     string
	Setter   string // the chain of the leg that sets it
	Min, Max uint64
}

// Draft describes a transaction (one leg) or a bundle (several, on distinct chains).
type Draft struct {
	Legs     []Leg
	Messages []Message
	Amounts  []Amount // up to four
	// Decider names the chain whose leg runs last and holds no key. If it is empty, Prepare finds one that works, and
	// Build picks among the chains that the registry marks as contended. Set it with Expiry and Salt: such a Draft is
	// refused if the pick is not the one that its chains were registered with.
	Decider string
	// Expiry is the last time at which it may be ordered. If zero, it is DefaultLifetime from Now.
	Expiry time.Time
	// NotBefore is the first time at which it may be ordered. The later it is, the sooner the log can prove an abort
	// while a chain is down. If zero, it is two seconds ago, unless both Expiry and Salt are set: such a Draft always
	// gives the same id.
	NotBefore time.Time
	// Salt sets it apart from other submissions of the same calls. If zero, it is random.
	Salt [8]byte
	// ZeroSalt makes a Salt of zeros count as set. Submission.Draft sets it where another client has signed such a salt.
	ZeroSalt bool
	// Passes are for the chains that have sponsors, as in Submission.AddPasses. They are no part of the id.
	Passes []Pass
}

func (d *Draft) hasSalt() bool { return d.Salt != [8]byte{} || d.ZeroSalt }

// Build makes a submission, and signs the legs whose signers are among keys. Other signers add theirs with Sign.
func Build(n *Network, d Draft, keys ...*Key) (*Submission, error) {
	s, err := build(n, d, keys)
	if err == nil && d.repeatable() && d.Decider == "" {
		err = s.checkDeciderNeverMoves()
	}
	if err != nil {
		return nil, d.unbuilt(err)
	}
	return s, nil
}

func build(n *Network, d Draft, keys []*Key) (*Submission, error) {
	s := &Submission{network: n}
	if err := s.fill(d, keys); err != nil {
		return nil, err
	}
	if err := s.body.Header.Check(n); err != nil {
		return nil, badSubmission(err)
	}
	if err := addPasses(&s.body, d.Passes); err != nil {
		return nil, err
	}
	s.id = s.body.Bind(n)
	s.addKeys(keys)
	if err := s.encode(); err != nil {
		return nil, err
	}
	return s, nil
}

func (s *Submission) fill(d Draft, keys []*Key) (err error) {
	if len(d.Legs) > wire.MaxLegs || len(d.Messages) > wire.MaxMessages {
		return newError(CodeMalformed, "a bundle has at most %d legs and %d messages", wire.MaxLegs, wire.MaxMessages)
	}
	h := &s.body.Header
	*h = wire.Header{Network: s.network.SigningID(), Salt: d.Salt, Legs: make([]wire.LegRef, len(d.Legs))}
	if !d.hasSalt() {
		rand.Read(h.Salt[:])
	}
	repeatable := d.repeatable()
	s.abroad.Store(repeatable) // an earlier Build may have given this id
	if d.Expiry.IsZero() {
		d.Expiry = Now(s.network).Add(defaultLifetime(s.network))
	}
	h.Expiry = wire.TimeOf(d.Expiry)
	if !d.NotBefore.IsZero() {
		h.NotBefore = wire.TimeOf(d.NotBefore)
	} else if !repeatable {
		h.NotBefore = min(defaultNotBefore(s.network), h.Expiry)
	}
	s.body.Legs = make([]wire.Leg, len(d.Legs))
	for i, leg := range d.Legs {
		if h.Legs[i].Chain, err = chainNamed(s.network, leg.Chain); err != nil {
			return err
		}
		if s.body.Legs[i], err = leg.unsigned(keys); err != nil {
			return err
		}
	}
	for _, m := range d.Messages {
		if len(m.Data) > wire.MaxMessageBytes {
			return newError(CodeTooLarge, "a message between legs has at most %d bytes", wire.MaxMessageBytes)
		}
		from, _ := s.network.ChainNamed(m.From) // Header.Check refuses an end that is not a leg
		to, _ := s.network.ChainNamed(m.To)
		h.Messages = append(h.Messages, wire.LegMessage{From: from, To: to, Data: m.Data})
	}
	for _, a := range d.Amounts {
		setter, _ := s.network.ChainNamed(a.Setter) // likewise
		h.Amounts = append(h.Amounts, wire.OpenAmount{Name: a.Name, Setter: setter, Min: a.Min, Max: a.Max})
	}
	h.Decider, err = pickDecider(s.network, d.Decider, h)
	return err
}

func (l Leg) unsigned(keys []*Key) (wire.Leg, error) {
	if l.Signer == (PublicKey{}) {
		if len(keys) == 0 {
			return wire.Leg{}, newError(CodeMalformed, "the leg on %s has no signer", l.Chain)
		}
		l.Signer = keys[0].Public()
	}
	if len(l.Then) >= wire.MaxLegCalls {
		return wire.Leg{}, newError(CodeTooLarge, "a leg has at most %d calls", wire.MaxLegCalls)
	}
	call, err := Call{l.Method, l.Args}.encode()
	leg := wire.Leg{Signer: l.Signer, Method: call.Method, Args: call.Args, Memo: l.Memo}
	if l.Account != (PublicKey{}) && l.Account != l.Signer {
		leg.Account = new(l.Account)
	}
	for i := 0; i < len(l.Then) && err == nil; i++ {
		call, err = l.Then[i].encode()
		leg.MoreCalls = append(leg.MoreCalls, call)
	}
	return leg, err
}

func (c Call) encode() (wire.LegCall, error) {
	if !validName(c.Method) {
		return wire.LegCall{}, newError(CodeMalformed, "a method's name is text of at most %d bytes", wire.MaxNameBytes)
	}
	args, err := marshalArgs(c.Args)
	return wire.LegCall{Method: c.Method, Args: args}, err
}

func validName(name string) bool { return len(name) <= wire.MaxNameBytes && utf8.ValidString(name) }

func marshalArgs(args any) ([]byte, error) {
	switch args := args.(type) {
	case nil:
		return []byte("{}"), nil
	case []byte:
		return args, nil
	case json.RawMessage:
		return args, nil
	}
	data, err := json.Marshal(args)
	if err != nil {
		return nil, newError(CodeMalformed, "arguments: %v", err)
	}
	if replacesBytes(args, data) {
		return nil, newError(CodeMalformed, "arguments: a string is not UTF-8")
	}
	return data, nil
}

func chainNamed(n *Network, name string) (ChainID, error) {
	id, ok := n.ChainNamed(name)
	if !ok {
		return 0, newError(CodeUnknownChain, "the network has no chain named %q", name)
	}
	return id, checkCovers(n, name)
}

func checkCovers(n *Network, chain string) error {
	if !n.Covers(chain) {
		return newError(CodeUnknownChain, "the chain %q is not among the client's Options.Chains", chain)
	}
	return nil
}

// checkCoversLegs comes before a submission's ending is asked for, since an outline has no keys for other chains.
func checkCoversLegs(n *Network, h *wire.Header) (err error) {
	for i := 0; err == nil && i < len(h.Legs); i++ {
		err = checkCovers(n, n.Chain(h.Legs[i].Chain).Name)
	}
	return err
}

// checkWhole is for what an outline of the registry does not do for.
func checkWhole(n *Network) error {
	if len(n.Limits()) > 0 {
		return newError(CodeMalformed, "this call needs the whole registry, so use a client without Options.Chains")
	}
	return nil
}

func pickDecider(n *Network, name string, h *wire.Header) (ChainID, error) {
	switch name {
	case NoDecider:
		return 0, nil
	case "":
		return dryrun.DefaultDecider(h, n.Chain), nil
	}
	return chainNamed(n, name)
}

// checkDeciderNeverMoves holds a default decider to the one that the chains' first entries give. The decider is part of
// the id, and those entries are the same for every client at any time.
func (s *Submission) checkDeciderNeverMoves() error {
	n, h := s.network, &s.body.Header
	first := dryrun.DefaultDecider(h, func(id ChainID) *Chain { return n.ChainAt(id, 0) })
	if first == h.Decider {
		return nil
	}
	return newError(CodeMalformed, "a draft with a salt and an expiry must name its decider here: a change of the registry "+
		"has moved the default from %q to %q. Each gives another id, so keep to the one that it may have been sent with",
		cmp.Or(nameOf(n, first), NoDecider), s.decider())
}
