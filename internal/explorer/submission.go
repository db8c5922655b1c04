package explorer

import (
	"context"
	"errors"
	"slices"
	"time"
	"unicode/utf8"

	"connectrpc.com/connect"

	"harborline.example/harborline/internal/api/sections"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

const (
	// stragglerWait is how long a submission's other chains get once one has answered.
	stragglerWait = 400 * time.Millisecond
	// maxShownBytes of any one thing that a user wrote are shown.
	maxShownBytes = 2 << 10
)

// submission is what the page of a transaction or a bundle shows.
type submission struct {
	Found bool `json:"found"`
	// Silent lists the chains that did not say whether they know the id, if it was not found.
	Silent []string `json:"silent,omitempty"`

	Place *pb.Place `json:"place,omitempty"`
	// Slot, Millis, Reason and Culprit are set once it is final.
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
	Call    *call       `json:"call"`
	Verdict *verdict    `json:"verdict"`
	Outcome *legOutcome `json:"outcome"` // nil unless this chain has said that it is final
}

type call struct {
	Signer    sig.PublicKey `json:"signer"`
	Method    string        `json:"method"`
	Args      string        `json:"args"`
	Memo      string        `json:"memo"`
	MemoBytes int           `json:"memo_bytes"`
}

type legOutcome struct {
	Slot   uint64      `json:"slot"`
	Result any         `json:"result"`
	Events []*pb.Event `json:"events"`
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
	first, progress := asked.first()
	if progress == nil {
		return &submission{Silent: asked.silent}, nil
	}
	shown.Found, shown.Place = true, progress.GetPlace()
	found, err := e.fetch(ctx, id, shown.Place, []wire.ChainID{first})
	if err == nil && len(found.Missing) > 0 {
		found, err = e.fetch(ctx, id, shown.Place, found.Header.Chains())
	}
	if err != nil {
		return nil, err
	}
	asked.await(found.Header.Chains())
	e.describe(shown, found, asked.progress)
	return shown, e.trace(ctx, shown, found, first)
}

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
	if found := fetched.Under(e.network.RulesAt(wire.Slot(place.GetSlot()))).Find(e.network, id); found != nil {
		return found, nil
	}
	return nil, errors.New("the batch does not hold the submission that its chain's executors place there")
}

func (e *explorer) describe(shown *submission, found *sections.Found, progress map[wire.ChainID]*pb.Progress) {
	header := &found.Header
	for i, chain := range header.Chains() {
		l := leg{Chain: e.chainName(chain), Decides: chain == header.Decider}
		if signed := &found.Legs[i]; !slices.Contains(found.Missing, chain) {
			l.Call = &call{signed.Signer, signed.Method, excerpt(signed.Args), excerpt(signed.Memo), len(signed.Memo)}
		}
		for _, o := range progress[chain].GetOutcomes() {
			l.Outcome = &legOutcome{o.GetSlot(), o.GetResult().AsInterface(), o.GetEvents()}
			if shown.Slot == 0 || o.GetSlot() < shown.Slot {
				shown.Slot, shown.Reason, shown.Culprit = o.GetSlot(), o.GetReason(), o.GetCulprit()
				shown.Millis = o.GetTime().AsTime().UnixMilli()
			}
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

// excerpt returns the start of a user's bytes, or nothing if they are not text.
func excerpt(data []byte) string {
	switch {
	case !utf8.Valid(data):
		return ""
	case len(data) > maxShownBytes:
		return string(data[:maxShownBytes]) + "…" // encoding/json mends a rune that is cut
	}
	return string(data)
}

func stageTimes(t gateway.Timing) []stageTime {
	return slices.DeleteFunc([]stageTime{
		{"sealed", millis(t.Sealed)}, {"certified", millis(t.Certified)}, {"saved", millis(t.Saved)},
		{"provisional", millis(t.Provisional)}, {"final", millis(t.Final)},
	}, func(s stageTime) bool { return s.Millis == 0 })
}

// lookups are questions about one id, put to several chains at once so that a dead one holds up nothing.
type lookups struct {
	replies  chan lookupReply
	open     int
	progress map[wire.ChainID]*pb.Progress // nil for a chain that has answered without it
	silent   []string
}

type lookupReply struct {
	chain    wire.ChainID
	name     string
	progress *pb.Progress
	err      error
}

func (e *explorer) lookUp(ctx context.Context, id wire.ID, chains []wire.ChainID) *lookups {
	l := &lookups{make(chan lookupReply, len(chains)), len(chains), map[wire.ChainID]*pb.Progress{}, nil}
	for _, chain := range chains {
		go func() {
			name := e.chainName(chain)
			reply, err := e.source.Lookup(ctx, &pb.LookupRequest{Id: id.String(), Chain: name})
			l.replies <- lookupReply{chain, name, reply.GetProgress(), err}
		}()
	}
	return l
}

func (l *lookups) take(r lookupReply) {
	l.open, l.progress[r.chain] = l.open-1, r.progress
	if r.err != nil && connect.CodeOf(r.err) != connect.CodeNotFound {
		l.silent = append(l.silent, r.name)
	}
}

// first waits for a chain that knows the id. If none does, the progress is nil.
func (l *lookups) first() (wire.ChainID, *pb.Progress) {
	for l.open > 0 {
		r := <-l.replies
		if l.take(r); r.progress != nil {
			return r.chain, r.progress
		}
	}
	return 0, nil
}

func (l *lookups) await(chains []wire.ChainID) {
	awaited := func(chain wire.ChainID) bool {
		_, answered := l.progress[chain]
		return !answered
	}
	for late := time.After(stragglerWait); l.open > 0 && slices.ContainsFunc(chains, awaited); {
		select {
		case r := <-l.replies:
			l.take(r)
		case <-late:
			return
		}
	}
}
