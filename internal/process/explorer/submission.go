package explorer

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/process/api/sections"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

const (
	// endingWait is how long a page waits for the word of all of a bundle's chains, or the log's in their place.
	endingWait = 2 * time.Second
	// maxShownBytes of any one thing that a user wrote are shown, but for arguments and memos, which their submission's size bounds.
	maxShownBytes = 2 << 10
)

var errMisplaced = connect.NewError(connect.CodeNotFound,
	errors.New("the batch does not hold the submission that its chain's executors place there"))

// submission is what the page of a transaction or a bundle shows.
type submission struct {
	Found bool `json:"found"`
	// Silent lists the chains that did not say whether they know the id, or whose place for it storage shows to
	// be false, if it was not found.
	Silent []string `json:"silent,omitempty"`
	// Unread lists the chains that give the id a place which could not be read from storage, if it was not found.
	Unread []string `json:"unread,omitempty"`
	// ScheduledBy is the chain whose scheduled call has the id, which is then no submission's.
	ScheduledBy string `json:"scheduled_by,omitempty"`
	// Scheduled is that call's outcome, once it has one.
	Scheduled *historyRow `json:"scheduled,omitempty"`

	Place *pb.Place `json:"place,omitempty"`
	// Slot, Millis, Reason and Culprit are set once it is known to be final on all its chains.
	Slot     uint64      `json:"slot,omitzero"`
	Millis   int64       `json:"time_ms,omitzero"` // since 1970
	Reason   *pb.Reason  `json:"reason,omitempty"`
	Culprit  string      `json:"culprit,omitempty"`
	Deadline wire.Slot   `json:"deadline_slot,omitzero"`
	Legs     []leg       `json:"legs,omitempty"`
	Messages []message   `json:"messages,omitempty"`
	Amounts  []amount    `json:"amounts,omitempty"`
	Timing   []stageTime `json:"timing,omitempty"` // if this gateway lately followed it
	trace
}

type leg struct {
	Chain   string `json:"chain"`
	Decides bool   `json:"decides,omitzero"`
	// Call is nil if the batch lacks a well-formed entry for the chain.
	Call    *call          `json:"call"`
	Verdict *loggedVerdict `json:"verdict"`
	Outcome *legOutcome    `json:"outcome"` // nil unless this chain has said that it is final
	// LateRefusal is a no that was logged only after the abort.
	LateRefusal *pb.Reason `json:"late_refusal,omitempty"`
}

type call struct {
	invocation
	Signer    sig.PublicKey  `json:"signer"`
	Memo      string         `json:"memo"`
	MemoBytes int            `json:"memo_bytes"`
	Account   *sig.PublicKey `json:"account,omitempty"` // for which the signer claims to act
	Then      []invocation   `json:"then,omitempty"`
	// EthereumHash is set if the leg only carries an Ethereum transaction, which has a signer and an outcome of its own.
	EthereumHash sig.Hash `json:"ethereum_hash,omitzero"`
}

type invocation struct {
	Method    string `json:"method"`
	Args      string `json:"args"`
	ArgsBytes int    `json:"args_bytes"`
}

// ethereumMethod is the call by which an EVM chain takes a signed Ethereum transaction.
const ethereumMethod = "tx"

func (e *explorer) callOf(chain wire.ChainID, leg *wire.Leg) *call {
	var calls []invocation
	for _, c := range leg.Calls() {
		calls = append(calls, invocation{c.Method, textIn(c.Args), len(c.Args)})
	}
	c := &call{
		invocation: calls[0], Then: calls[1:], Signer: leg.Signer, Account: leg.Account,
		Memo: textIn(leg.Memo), MemoBytes: len(leg.Memo),
	}
	if e.isEVM(chain) && leg.Method == ethereumMethod {
		c.EthereumHash = sig.Keccak(leg.Args)
	}
	return c
}

// legOutcome has JSON as the chain wrote it, so that no number is rounded.
type legOutcome struct {
	Slot      uint64     `json:"slot"`
	Committed bool       `json:"committed"` // by this chain's word
	Result    string     `json:"result"`
	Events    []eventRow `json:"events"`
}

func legOutcomeOf(o *pb.Outcome) *legOutcome {
	var proven wire.ProvenOutcome
	_ = codec.Decode(o.GetProvenOutcome(), &proven) // this gateway encoded it
	shown := &legOutcome{Slot: o.GetSlot(), Committed: commits(o.GetReason()), Result: excerpt(proven.Outcome.Result)}
	for _, event := range proven.Outcome.Events {
		shown.Events = append(shown.Events, eventRow{event.Name, excerpt(event.Data)})
	}
	return shown
}

type message struct {
	From string `json:"from"`
	To   string `json:"to"`
	Data string `json:"data"`
}

// amount is an open amount. Its numbers are strings, since they may be past what JavaScript's hold.
type amount struct {
	Name   string  `json:"name"`
	Setter string  `json:"setter"`
	Min    uint64  `json:"min,string"`
	Max    uint64  `json:"max,string"`
	Value  *uint64 `json:"value,string"` // nil without the setter's yes
}

type stageTime struct {
	Stage  string  `json:"stage"`
	Millis float64 `json:"ms"`
}

func (e *explorer) submission(ctx context.Context, id wire.ID) (*submission, error) {
	shown, chains := new(submission), make([]wire.ChainID, e.network.ChainCount())
	for i := range chains {
		chains[i] = wire.ChainID(i + 1)
	}
	for _, f := range e.source.Recent(1, func(f *gateway.Finished) bool { return f.ID == id }) {
		shown.Timing, chains = stageTimes(f.Timing), f.Chains()
	}
	asked := e.lookUp(ctx, id, chains)
	first := e.firstSaved(ctx, id, asked)
	if first.found == nil {
		shown = &submission{Silent: asked.silent, Unread: asked.unread, ScheduledBy: asked.scheduledBy}
		chain, _ := e.network.ChainNamed(asked.scheduledBy)
		for _, o := range asked.progress[chain].GetOutcomes() {
			shown.Scheduled = new(e.rowOf(chain, o))
		}
		return shown, nil
	}
	shown.Found, shown.Place = true, asked.progress[first.chain].GetPlace()
	found, err := e.withAllLegs(ctx, id, shown.Place, first.found)
	if err != nil {
		return nil, err
	}
	asked.await(found.Header.Chains())
	e.describe(shown, found, asked.progress)
	e.conclude(ctx, shown, &found.Header, asked.progress)
	return shown, e.trace(ctx, shown, found, first.chain)
}

// conclude says how a submission ended. No chain's word counts for another, so unless all say that it committed, a bundle
// needs its ending as clients get it.
func (e *explorer) conclude(
	ctx context.Context, shown *submission, header *wire.Header, progress map[wire.ChainID]*pb.Progress,
) {
	var outcomes []*pb.Outcome
	alike := true
	for _, chain := range header.Chains() {
		for _, o := range progress[chain].GetOutcomes() {
			outcomes = append(outcomes, o)
			alike = alike && commits(o.GetReason()) && o.GetSlot() == outcomes[0].GetSlot() &&
				proto.Equal(progress[chain].GetPlace(), shown.Place)
		}
	}
	if len(outcomes) == 0 {
		return
	}
	reason, culprit := outcomes[0].GetReason(), outcomes[0].GetCulprit()
	if len(header.Legs) > 1 && (!alike || len(outcomes) < len(header.Legs)) {
		ctx, cancel := context.WithTimeout(ctx, endingWait)
		defer cancel()
		reply, _ := e.source.Lookup(ctx, &pb.LookupRequest{Header: codec.Encode(header)}) // or else it is not known yet
		ending := reply.GetProgress()
		if reason, culprit, outcomes = ending.GetReason(), ending.GetCulprit(), ending.GetOutcomes(); reason == nil {
			return
		}
	}
	shown.Reason, shown.Culprit = reason, culprit
	for _, o := range outcomes {
		if shown.Slot == 0 || o.GetSlot() < shown.Slot {
			shown.Slot, shown.Millis = o.GetSlot(), o.GetTime().AsTime().UnixMilli()
		}
	}
}

func commits(r *pb.Reason) bool { return r.GetCause() == wire.Committed.String() }

func (e *explorer) fetch(
	ctx context.Context, id wire.ID, place *pb.Place, chains []wire.ChainID,
) (*sections.Found, error) {
	req := &pb.FetchRequest{Place: place}
	for _, chain := range chains {
		req.Chains = append(req.Chains, e.chainName(chain))
	}
	reply, err := e.source.Fetch(ctx, req)
	if err != nil {
		return nil, err
	}
	fetched := sections.Sections{}
	for _, section := range reply.GetSections() {
		chain, _ := e.network.ChainNamed(section.GetChain())
		fetched[chain] = section.GetData()
	}
	if found := fetched.Under(e.network.SharedRulesAt(wire.Slot(place.GetSlot()))).Find(e.network, id); found != nil {
		return found, nil
	}
	return nil, errMisplaced
}

func (e *explorer) withAllLegs(ctx context.Context, id wire.ID, place *pb.Place, found *sections.Found) (*sections.Found, error) {
	if len(found.Missing) == 0 {
		return found, nil
	}
	return e.fetch(ctx, id, place, found.Header.Chains())
}

func (e *explorer) describe(shown *submission, found *sections.Found, progress map[wire.ChainID]*pb.Progress) {
	header := &found.Header
	for i, chain := range header.Chains() {
		l := leg{Chain: e.chainName(chain), Decides: chain == header.Decider}
		if signed := &found.Legs[i]; !slices.Contains(found.Missing, chain) {
			l.Call = e.callOf(chain, signed)
		}
		for _, o := range progress[chain].GetOutcomes() {
			l.Outcome = legOutcomeOf(o)
		}
		shown.Legs = append(shown.Legs, l)
	}
	for _, m := range header.Messages {
		shown.Messages = append(shown.Messages, message{e.chainName(m.From), e.chainName(m.To), excerpt(m.Data)})
	}
	for _, a := range header.Amounts {
		shown.Amounts = append(shown.Amounts, amount{Name: a.Name, Setter: e.chainName(a.Setter), Min: a.Min, Max: a.Max})
	}
	if len(header.Legs) > 1 {
		shown.Deadline = wire.Slot(shown.Place.GetSlot()) + e.network.Params.Deadline
	}
}

// textIn returns a user's bytes, or nothing if they are not text.
func textIn(data []byte) string {
	if !utf8.Valid(data) {
		return ""
	}
	return string(data)
}

// excerpt returns the start of textIn.
func excerpt(data []byte) string {
	text := textIn(data)
	if len(text) > maxShownBytes {
		return strings.ToValidUTF8(text[:maxShownBytes], "") + "…"
	}
	return text
}

func stageTimes(t gateway.Timing) []stageTime {
	return slices.DeleteFunc([]stageTime{
		{"sealed", millis(t.Sealed)}, {"certified", millis(t.Certified)}, {"saved", millis(t.Saved)},
		{"provisional", millis(t.Provisional)}, {"final", millis(t.Final)},
	}, func(s stageTime) bool { return s.Millis == 0 })
}
