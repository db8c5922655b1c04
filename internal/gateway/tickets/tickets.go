// Package tickets has a bundle that may hold a contended chain's keys wait, before it is saved, until one of the chain's
// executors says that those keys have room. Otherwise it could be saved only to abort.
//
// All gateways ask a chain's first primary, so that the room is given out once. They ask the next executor if that one is
// silent, or grants nothing. An executor that lies can thus cost a bundle a refusal or an abort, and nothing more.
package tickets

import (
	"encoding/json"
	"slices"
	"time"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/timing"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/executor/dryrun"
	"harborline.example/harborline/internal/gateway/admission"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// An executor is silent if it leaves a request unanswered for so much longer than two round trips. The next two each get
	// twice as long, since all may be slow.
	silentAfter = 150 * time.Millisecond
	// returnAfter is how long a gateway stays away from the first primary, at least.
	returnAfter = 5 * time.Second
	// maxRequests in one message keep it within a frame.
	maxRequests = 1024
)

var errNoRoom = refusal.New(refusal.Overloaded,
	"too many bundles wait to hold the chain's keys; fewer would if its leg decided, or used only counters").After(200 * time.Millisecond)

// Ticket is one bundle's.
type Ticket struct {
	// Chain is the one whose keys it is for.
	Chain      wire.ChainID
	request    wire.TicketRequest
	inputBytes uint32 // as in wire.AskTickets

	state  state
	caller admission.Caller
	since  time.Time
	asked  time.Time   // of the present executor
	from   wire.NodeID // that one
	done   func(*refusal.Error)
}

type state uint8

const (
	unasked state = iota // or given back
	unanswered
	queued
	granted
)

func (t *Ticket) waits() bool { return t.state == unanswered || t.state == queued }

// Needed returns the ticket for the first contended chain on which a bundle may hold more than counters, since that chain
// lists the others and its leg does not decide. It is nil for most submissions. It is safe for concurrent use.
func Needed(n *wire.Network, id wire.ID, h *wire.Header, legs []wire.Leg) *Ticket {
	for i := 0; i < len(h.Legs) && len(h.Legs) > 1; i++ {
		on := h.Legs[i].Chain
		if chain := n.Chain(on); chain.Contended && on != h.Decider && h.MayHold(on, chain) {
			t := &Ticket{Chain: on, request: wire.TicketRequest{
				ID: id, Expiry: h.Expiry, Signer: legs[i].Signer, Trial: trialOf(h, on, &legs[i]),
			}}
			if t.request.Trial == nil {
				t.inputBytes = inputBytesOf(h, &legs[i])
			}
			return t
		}
	}
	return nil
}

// inputBytesOf is what a chain charges a leg for each time that it runs again.
func inputBytesOf(h *wire.Header, leg *wire.Leg) uint32 {
	_, args := leg.AsOneCall()
	size := len(args)
	for _, m := range h.Messages {
		size += len(m.Data)
	}
	return uint32(size)
}

// trialOf returns the arguments of a leg's dry run, or nil if they are too large.
func trialOf(h *wire.Header, chain wire.ChainID, leg *wire.Leg) []byte {
	if _, args := leg.AsOneCall(); len(args) > wire.MaxQueryBytes {
		return nil
	}
	trial := dryrun.TrialOf(leg, app.Trial{})
	for _, m := range h.Messages {
		if m.From == chain || m.To == chain {
			trial.Messages = append(trial.Messages, app.TrialMessage(m))
		}
	}
	for _, a := range h.Amounts {
		trial.Amounts = append(trial.Amounts, app.TrialAmount{Name: a.Name, Setter: a.Setter, Min: a.Min, Max: a.Max})
	}
	if args, _ := json.Marshal(trial); len(args) <= wire.MaxQueryBytes { // it has only numbers, bytes and text
		return args
	}
	return nil
}

// Office asks for a gateway's tickets.
type Office struct {
	cfg     node.Config
	desks   []*desk // those with tickets that wait, or with something to send
	byChain map[wire.ChainID]*desk
	callers map[admission.Caller]*caller // with tickets that wait
	aliases uint64                       // given so far
	waiting int
}

type caller struct {
	alias   uint64
	waiting int
}

// desk is the dealings with one chain.
type desk struct {
	chain    wire.ChainID
	listed   bool      // among the office's desks
	skipped  int       // executors, from the first primary on
	moved    time.Time // when it last skipped one
	heard    time.Time // when any of its executors last answered
	served   time.Time // when it last had a ticket granted, or began to wait for one
	waiting  []*Ticket // oldest first. Some may have stopped waiting
	answered int       // so many of the first of those are known to be
	byID     map[wire.ID][]*Ticket
	outbox   map[wire.NodeID]*wire.AskTickets
}

// New returns an idle office.
func New(cfg node.Config) *Office {
	return &Office{cfg: cfg, byChain: map[wire.ChainID]*desk{}, callers: map[admission.Caller]*caller{}}
}

// Reserve counts a ticket as waiting, unless its caller has some waiting, and as many as there is room left.
// Ask or Unreserve must follow.
func (o *Office) Reserve(t *Ticket, from admission.Caller) *refusal.Error {
	c := o.callers[from]
	if c == nil {
		o.aliases++
		c = &caller{alias: o.aliases}
	}
	if c.waiting >= max(wire.MaxOpenTickets-o.waiting, 1) || o.waiting >= 2*wire.MaxOpenTickets {
		return o.refusal(t)
	}
	o.callers[from], c.waiting, o.waiting = c, c.waiting+1, o.waiting+1
	t.request.Caller, t.caller = c.alias, from
	return nil
}

// Unreserve undoes Reserve.
func (o *Office) Unreserve(t *Ticket) {
	c := o.callers[t.caller]
	if o.waiting, c.waiting = o.waiting-1, c.waiting-1; c.waiting == 0 {
		delete(o.callers, t.caller)
	}
}

// Ask asks for a reserved ticket. Done is called once, in a later event, with nil if the ticket is granted.
func (o *Office) Ask(t *Ticket, now time.Time, done func(*refusal.Error)) {
	d := o.byChain[t.Chain]
	if d == nil {
		d = &desk{chain: t.Chain, byID: map[wire.ID][]*Ticket{}, outbox: map[wire.NodeID]*wire.AskTickets{}}
		o.byChain[t.Chain] = d
	}
	if o.list(d); len(d.byID) == 0 {
		d.served = now
	}
	t.since, t.done = now, done
	d.waiting, d.byID[t.request.ID] = append(d.waiting, t), append(d.byID[t.request.ID], t)
	d.ask(t, o.executor(d.chain, d.skipped), now)
}

func (o *Office) list(d *desk) {
	if !d.listed {
		d.listed, o.desks = true, append(o.desks, d)
	}
}

func (o *Office) refusal(t *Ticket) *refusal.Error {
	return errNoRoom.On(o.cfg.Network.Chain(t.Chain).Name)
}

// executor returns the one that comes so far after a chain's first primary.
func (o *Office) executor(chain wire.ChainID, skipped int) wire.NodeID {
	c := o.cfg.Network.Executors(chain)
	first := slices.IndexFunc(c.Nodes, func(n wire.NodeID) bool { return !c.Standby(n.Index) })
	return c.Nodes[(first+skipped)%len(c.Nodes)]
}

func (d *desk) message(to wire.NodeID) *wire.AskTickets {
	if d.outbox[to] == nil {
		d.outbox[to] = new(wire.AskTickets)
	}
	return d.outbox[to]
}

func (d *desk) ask(t *Ticket, to wire.NodeID, now time.Time) {
	m := d.message(to)
	t.state, t.asked, t.from, m.Wanted = unanswered, now, to, append(m.Wanted, t.request)
	m.InputBytes = append(m.InputBytes, t.inputBytes)
}

func (d *desk) giveBack(t *Ticket) {
	m := d.message(t.from)
	t.state, m.Returned = unasked, append(m.Returned, t.request.ID)
}

// Return gives back a granted ticket whose bundle will not come to its keys. It does nothing to any other, or to nil.
func (o *Office) Return(t *Ticket) {
	if t != nil && t.state == granted {
		d := o.byChain[t.Chain]
		d.giveBack(t)
		o.list(d)
	}
}

// Receive takes any message of an executor.
func (o *Office) Receive(from wire.NodeID, m wire.Message) {
	d := o.byChain[from.Chain]
	if d == nil {
		return
	}
	now := o.cfg.Now()
	if d.skipped > 0 && from == o.executor(d.chain, 0) && now.Sub(d.moved).Abs() >= returnAfter {
		o.move(d, 0, now)
	}
	answer, ok := m.(*wire.Tickets)
	if !ok {
		return
	}
	if d.heard = now; from != o.executor(d.chain, d.skipped) {
		return
	}
	for _, id := range answer.Queued {
		for _, t := range d.byID[id] {
			t.state = queued
		}
	}
	for _, id := range answer.Granted {
		for len(d.byID[id]) > 0 {
			d.served, d.byID[id][0].state = now, granted
			o.finish(d, d.byID[id][0], nil)
		}
	}
}

// finish ends the wait of the oldest ticket with an id.
func (o *Office) finish(d *desk, t *Ticket, no *refusal.Error) {
	id := t.request.ID
	if d.byID[id] = d.byID[id][1:]; len(d.byID[id]) == 0 {
		delete(d.byID, id)
	}
	o.Unreserve(t)
	done := t.done
	t.done, t.request.Trial = nil, nil
	done(no)
}

// move takes all that wait to another executor.
func (o *Office) move(d *desk, skipped int, now time.Time) {
	d.skipped, d.moved, d.served, d.answered = skipped, now, now, 0
	to := o.executor(d.chain, skipped)
	for _, t := range d.waiting {
		if !t.waits() {
			continue
		}
		if t.from != to {
			d.giveBack(t)
		}
		d.ask(t, to, now)
	}
}

// Excuse has a pause of the gateway count against no ticket and no executor. It asks again, since requests may have lapsed.
func (o *Office) Excuse(now time.Time) {
	for _, d := range o.desks {
		for _, t := range d.waiting {
			t.since = now
		}
		o.move(d, d.skipped, now)
	}
}

// Review refuses the tickets that have waited too long, and leaves executors that do not serve.
func (o *Office) Review(now time.Time) {
	for _, d := range o.desks {
		starved := len(d.byID) > 0 && now.Sub(d.served).Abs() >= wire.TicketWait
		for len(d.waiting) > 0 && (!d.waiting[0].waits() || now.Sub(d.waiting[0].since).Abs() >= wire.TicketWait) {
			t := d.waiting[0]
			d.waiting[0], d.waiting, d.answered = nil, d.waiting[1:], max(d.answered-1, 0)
			if !t.waits() {
				continue
			}
			if d.heard.Before(t.since) { // the chain is down, which the log will show
				t.state = granted
				o.finish(d, t, nil)
				continue
			}
			if t.state = unasked; len(d.byID[t.request.ID]) == 1 {
				d.giveBack(t)
			}
			o.finish(d, t, o.refusal(t))
		}
		if starved || timing.Due(o.silentAt(d), now) {
			o.move(d, d.skipped+1, now)
		}
	}
}

// silentAt returns when the oldest request that has had no answer is overdue, or zero.
func (o *Office) silentAt(d *desk) time.Time {
	for ; d.answered < len(d.waiting); d.answered++ {
		if t := d.waiting[d.answered]; t.state == unanswered {
			return t.asked.Add(silentAfter<<min(d.skipped, 2) + 2*o.cfg.RoundTrip(t.from))
		}
	}
	return time.Time{}
}

// Deadline is when Review has work again.
func (o *Office) Deadline() (deadline time.Time) {
	for _, d := range o.desks {
		if len(d.waiting) > 0 {
			deadline = timing.Earliest(deadline, d.waiting[0].since.Add(wire.TicketWait), o.silentAt(d))
		}
	}
	return deadline
}

// Send sends the turn's requests.
func (o *Office) Send() {
	o.desks = slices.DeleteFunc(o.desks, func(d *desk) bool {
		if len(d.outbox) > 0 {
			o.send(d)
		}
		d.listed = len(d.waiting) > 0
		return !d.listed
	})
}

func (o *Office) send(d *desk) {
	for _, to := range o.cfg.Network.Executors(d.chain).Nodes {
		m := d.outbox[to]
		for m != nil && len(m.Returned)+len(m.Wanted) > 0 {
			count := min(len(m.Wanted), maxRequests)
			part := &wire.AskTickets{Returned: m.Returned, Wanted: m.Wanted[:count]}
			if sizes := m.InputBytes[:count]; count > 0 && slices.Max(sizes) > 0 {
				part.InputBytes = sizes
			}
			o.cfg.Send(part, to)
			m.Returned, m.Wanted, m.InputBytes = nil, m.Wanted[count:], m.InputBytes[count:]
		}
	}
	clear(d.outbox)
}
