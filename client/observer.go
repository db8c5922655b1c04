package client

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/process/api/keyed"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
	"harborline.example/harborline/proto/harborline/v1/harborlinev1connect"
)

// Observer reads one chain from an observer, which costs the chain's executors nothing. Nothing is verified: its answers are the word of
// whoever runs it. It needs no genesis file, and is safe for concurrent use.
type Observer struct {
	endpoint *endpoint
	thaws    *thaws
	service  harborlinev1connect.ObserverServiceClient
	names    atomic.Pointer[[]string] // of the chains, by id from 1
}

// ObserverPosition is how far an observer has come.
type ObserverPosition struct {
	Network, Chain string
	Slot           Slot // the newest that it answers for
	Time           time.Time
	// Current says that the slot is recent. Otherwise the observer refuses to speak for the present.
	Current bool
	// Agreed is the slot up to which a quorum of the chain's executors has signed the observer's own roots.
	Agreed Slot
	// HistorySince is the slot after which the observer has every outcome.
	HistorySince Slot
	Redos        []Redo // oldest first
}

// Redo is a run of slots that a chain has been made to run again, after a checkpoint or a loss. Their outcomes may have changed.
type Redo struct{ From, Through Slot }

// NewObserver makes no call yet. Of the options it uses APIKey, TLS, RetryFor and Timeout.
func NewObserver(url string, options Options) (*Observer, error) {
	url, err := keyed.BaseURL(url)
	if err = cmp.Or(err, options.complete()); err != nil {
		return nil, err
	}
	e := newEndpoint(url, &options)
	o := &Observer{endpoint: e, thaws: &thaws{endpoint: e}}
	e.transport.DialContext = o.thaws.dial
	o.service = harborlinev1connect.NewObserverServiceClient(keyedTransport{e.transport, e}, url, connect.WithReadMaxBytes(frame.MaxReplyBytes))
	return o, nil
}

// Close ends the idle connections.
func (o *Observer) Close() { o.endpoint.closeIdleConnections() }

// askObserver repeats a call that may succeed later, for RetryFor.
func askObserver[Q, R any](ctx context.Context, o *Observer, call func(context.Context, *Q) (*R, error), req *Q) (*R, error) {
	options := o.endpoint.options
	limited, cancel := context.WithTimeout(ctx, options.Timeout)
	defer cancel()
	for retries, began := 0, time.Now(); ; retries++ {
		closed := o.thaws.closed.Load()
		reply, err := call(limited, req)
		if err == nil {
			return reply, nil
		} else if o.thaws.closed.Load() != closed { // which says nothing of the observer
			began = time.Now()
		}
		e := fromObserver(err)
		if wait := backoff(retries, e.RetryAfter); e.Retryable && time.Since(began)+wait < options.RetryFor && outlasts(limited, wait) {
			continue
		} else if limited.Err() != nil {
			e = newError(CodeTimeout, "the observer did not answer within %v", options.Timeout)
		}
		return nil, cmp.Or(ctx.Err(), error(e))
	}
}

// outlasts reports whether ctx has outlasted a wait.
func outlasts(ctx context.Context, wait time.Duration) bool {
	select {
	case <-time.After(wait):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// fromObserver is fromCall for one whose word counts for a rollback too.
func fromObserver(err error) *Error {
	if r := refusalSent(err); Code(r.GetCode()) == CodeRolledBack {
		return &Error{Code: CodeRolledBack, Message: r.GetMessage(), Rollback: &Rollback{Kept: Slot(r.GetKeptSlot()), Cursor: r.GetCursor()}}
	}
	e := fromCall(err)
	if refusalIn(err) == nil {
		e.Message = "the observer does not answer: " + err.Error()
	}
	return e
}

func garbled(err error) *Error {
	return newError(CodeUnverified, "the observer's answer is malformed: %v", err)
}

// Position asks how far the observer has come.
func (o *Observer) Position(ctx context.Context) (*ObserverPosition, error) {
	p, err := askObserver(ctx, o, o.service.Position, new(pb.PositionRequest))
	if err != nil {
		return nil, err
	}
	o.names.Store(&p.Chains)
	at := &ObserverPosition{
		Network: p.GetNetworkId(), Chain: p.GetChain(), Slot: Slot(p.GetSlot()), Time: p.GetTime().AsTime(), Current: p.GetCurrent(),
		Agreed: Slot(p.GetAgreedSlot()), HistorySince: Slot(p.GetHistorySinceSlot()),
	}
	for _, redo := range p.GetRedos() {
		at.Redos = append(at.Redos, Redo{Slot(redo.GetFromSlot()), Slot(redo.GetThroughSlot())})
	}
	return at, nil
}

// Read is a Client's, but by default it sees the observer's newest final state, which is a little behind the executors'. To see
// the effect of an outcome, give its slot as AtLeast.
func (o *Observer) Read(ctx context.Context, options ReadOptions, queries ...Query) (*Snapshot, error) {
	req := &pb.ReadRequest{CanonicalOnly: true}
	switch mode, slot, err := options.mode(); {
	case err != nil:
		return nil, err
	case mode == frame.Newest:
		req.State = &pb.ReadRequest_Provisional{Provisional: true}
	case mode == frame.AtLeast:
		req.State = &pb.ReadRequest_AtLeastSlot{AtLeastSlot: uint64(slot)}
	case mode == frame.Exactly:
		req.State = &pb.ReadRequest_ExactlySlot{ExactlySlot: uint64(slot)}
	}
	for _, query := range queries {
		asked, err := query.question()
		if err != nil {
			return nil, err
		}
		req.Queries = append(req.Queries, &pb.Query{Chain: query.Chain, Name: asked.Query, Arguments: &pb.Query_RawArgs{RawArgs: asked.Args}})
	}
	reply, err := askObserver(ctx, o, o.endpoint.unary.Read, req)
	if err != nil {
		return nil, err
	} else if len(reply.GetReadings()) != len(queries) {
		return nil, newError(CodeUnverified, "the observer gave %d readings for %d queries", len(reply.GetReadings()), len(queries))
	}
	snapshot := &Snapshot{Slot: Slot(reply.GetSlot()), Provisional: options.Provisional}
	for i, shown := range reply.GetReadings() {
		var signed wire.SignedReading
		if err := wire.DecodeUntrusted(shown.GetSignedReading(), &signed); err != nil {
			return nil, garbled(err)
		}
		snapshot.Readings = append(snapshot.Readings, readingOf(queries[i].Chain, &signed.Statement))
	}
	return snapshot, nil
}

// Describe is a Client's.
func (o *Observer) Describe(ctx context.Context, chains ...string) ([]app.Description, error) {
	return describe(ctx, o, chains)
}

// History is a Client's, up to the observer's newest slot.
func (o *Observer) History(ctx context.Context, chain string, options HistoryOptions) (*Page, error) {
	req, err := options.request(chain)
	if err != nil {
		return nil, err
	}
	reply, err := askObserver(ctx, o, o.endpoint.unary.History, req)
	if err != nil {
		return nil, err
	}
	var signed wire.SignedListing
	list, err := wire.SplitListing(reply.GetData())
	if err = cmp.Or(err, wire.DecodeUntrusted(reply.GetSignedListing(), &signed)); err != nil {
		return nil, garbled(err)
	}
	page := &Page{Next: reply.GetNext(), More: signed.Statement.More, Slot: signed.Statement.Newest}
	if page.Outcomes, err = o.outcomesOf(ctx, list); err != nil {
		return nil, err
	}
	return page, nil
}

// outcomesOf asks for the names of the chains if it meets a new one.
func (o *Observer) outcomesOf(ctx context.Context, list []wire.Listed) ([]ChainOutcome, error) {
	outcomes := make([]ChainOutcome, len(list))
	for i := range list {
		culprit, name := int(list[i].Outcome.Culprit), ""
		if names := o.names.Load(); culprit > 0 && (names == nil || culprit > len(*names)) {
			if _, err := o.Position(ctx); err != nil {
				return nil, err
			}
		}
		if names := o.names.Load(); culprit > 0 && culprit <= len(*names) {
			name = (*names)[culprit-1]
		}
		outcomes[i] = listedOutcome(&list[i], name)
	}
	return outcomes, nil
}
