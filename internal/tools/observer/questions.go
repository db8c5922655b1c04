package observer

import (
	"cmp"
	"errors"
	"hash/maphash"
	"time"

	"harborline.example/harborline/internal/executor/state"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/gateway/ask"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/tools/observer/uplink"
)

const (
	// questionLife is how long a question may wait for its slot and its answer.
	questionLife = 3 * time.Second
	// askedAtOnce is how many of a read's questions the core has at a time, which bounds what it produces in vain.
	askedAtOnce = gateway.MaxAnswerBytes / wire.MaxAnswerBytes
	// maxRanges bounds the callers that wait for a page of history, and maxOldSlots those that wait for a gateway's header.
	maxRanges, maxOldSlots = 128, 64
	// askAgainAfter is how long a span may take. The core drops one that is over its limits.
	askAgainAfter = time.Second
)

var (
	errBusy      = refusal.New(refusal.Overloaded, "the observer has all the work that it can take").After(200 * time.Millisecond)
	errTooLarge  = refusal.New(refusal.TooLarge, "the answers exceed %d bytes; ask for fewer", gateway.MaxAnswerBytes)
	errNoHistory = refusal.New(refusal.Unavailable, "the observer is still fetching the chain's older history").After(time.Second)
	errNoGateway = refusal.New(refusal.Unavailable, "no gateway gives the observer that slot's header").After(time.Second)
	// deskSeat is whom the core takes its questions to come from.
	deskSeat = wire.NodeID{Role: wire.RoleGateway}
)

// questions are those that the core has been asked, or that wait for a slot.
type questions struct {
	seed                    maphash.Seed
	request                 uint64
	reads, ranges, oldSlots *ask.Budget[string]

	early    map[*earlyQuestion]bool
	readings map[uint64]func(*wire.Answer)
	listings map[wire.AskListing]*ask.Callers[*wire.ListingShare]
	spans    map[wire.SpanMissing]*ask.Callers[*gateway.SpanReply] // by their start
}

type earlyQuestion struct {
	slot wire.Slot
	goOn func(*head)
}

func newQuestions() questions {
	return questions{
		seed: maphash.MakeSeed(), reads: ask.NewBudget[string](wire.MaxOpenReads), ranges: ask.NewBudget[string](maxRanges),
		oldSlots: ask.NewBudget[string](maxOldSlots), early: map[*earlyQuestion]bool{}, readings: map[uint64]func(*wire.Answer){},
		listings: map[wire.AskListing]*ask.Callers[*wire.ListingShare]{}, spans: map[wire.SpanMissing]*ask.Callers[*gateway.SpanReply]{},
	}
}

// await calls goOn once the observer has reached a slot.
func (d *desk) await(slot wire.Slot, goOn func(*head)) gateway.Cancel {
	if h := d.head.Load(); h != nil && h.Header.Slot >= slot {
		goOn(h)
		return ask.NothingToCancel
	}
	q := &earlyQuestion{slot, goOn}
	d.early[q] = true
	return func() { delete(d.early, q) }
}

// wake comes at the end of a turn, so what it lets go on gets a turn of its own.
func (d *desk) wake(h *head) {
	if len(d.early) == 0 {
		return
	}
	d.host.After(0, func() {
		for q := range d.early {
			if q.slot <= h.Header.Slot {
				delete(d.early, q)
				q.goOn(h)
			}
		}
	})
}

// hear takes the core's answers.
func (d *desk) hear(m wire.Message) {
	d.host.After(0, func() { // a caller may ask again at once, which the core cannot take while it sends
		switch m := m.(type) {
		case *wire.Answers:
			for i := range m.Answers {
				if take := d.readings[m.Answers[i].Request]; take != nil {
					delete(d.readings, m.Answers[i].Request)
					take(&m.Answers[i])
				}
			}
		case *wire.ListingShare:
			answer(d.listings, m.Listing.AskListing, m, nil)
		case *wire.ListingMissing:
			answer(d.listings, m.AskListing, nil, errNoHistory)
		case *wire.SpanShare:
			reply := &gateway.SpanReply{Span: wire.SignedSpan{Statement: m.Span}, Data: m.Data}
			answer(d.spans, wire.SpanMissing{From: m.Span.From, FromPage: m.Span.FromPage}, reply, nil)
		case *wire.SpanMissing:
			answer(d.spans, *m, nil, errNoHistory)
		}
	})
}

func answer[K comparable, T any](open map[K]*ask.Callers[T], key K, reply T, no *refusal.Error) {
	if callers := open[key]; callers != nil {
		delete(open, key)
		callers.Answer(reply, no)
	}
}

// share adds a caller to those who wait for the same answer. It calls send until that has come or they have all gone.
func share[K comparable, T any](
	d *desk, open map[K]*ask.Callers[T], key K, question wire.Message, done func(T, *refusal.Error),
) gateway.Cancel {
	callers := open[key]
	if callers == nil {
		callers = new(ask.Callers[T])
		open[key] = callers
		var send func()
		send = func() {
			if open[key] == callers {
				d.askCore(question)
				d.host.After(askAgainAfter, send)
			}
		}
		send()
	}
	return callers.Add(done, func() {
		if callers.Len() == 0 {
			delete(open, key)
		}
	})
}

// call is a question that ends once: with its answer, after questionLife, or when its caller has gone.
type call[T any] struct {
	done     func(T, *refusal.Error) // nil once it has ended
	late     *refusal.Error          // is given if its life ends now
	cleanups []func()
}

func newCall[T any](d *desk, done func(T, *refusal.Error)) *call[T] {
	c := &call[T]{done: done, late: errBusy}
	c.atEnd(d.host.After(questionLife, func() { c.refuse(c.late) }).Cancel)
	return c
}

func (c *call[T]) atEnd(cleanup func()) {
	if c.done == nil {
		cleanup()
	} else {
		c.cleanups = append(c.cleanups, cleanup)
	}
}

func (c *call[T]) cancel() {
	for _, cleanup := range c.cleanups {
		cleanup()
	}
	c.done, c.cleanups = nil, nil
}

// mute is cancel for a call that keeps its room until the core has done its work.
func (c *call[T]) mute() {
	if c.done != nil {
		c.done = func(T, *refusal.Error) {}
	}
}

func (c *call[T]) end(reply T, no *refusal.Error) {
	if done := c.done; done != nil {
		c.cancel()
		done(reply, no)
	}
}

// refuse reports whether the call has ended, as it does unless no is nil.
func (c *call[T]) refuse(no *refusal.Error) (ended bool) {
	if no != nil {
		c.end(*new(T), no)
	}
	return c.done == nil
}

// take returns a refusal if the caller has no room in a budget.
func (c *call[T]) take(budget *ask.Budget[string], caller string) *refusal.Error {
	if !budget.Take(0, caller) {
		return errBusy
	}
	c.atEnd(func() { budget.Free(0, caller) })
	return nil
}

// reach calls goOn once the observer has a slot.
func (c *call[T]) reach(d *desk, slot wire.Slot, goOn func(*head)) {
	if h := d.head.Load(); h == nil || h.Header.Slot < slot {
		c.late = refusal.New(refusal.SlotNotReached, "the observer has not reached slot %d", slot).After(200 * time.Millisecond)
	}
	c.atEnd(d.await(slot, func(h *head) {
		c.late = errBusy
		goOn(h)
	}))
}

// FetchSlot implements api.Observer. Its reply has only the slot's header.
func (d *desk) FetchSlot(caller string, slot wire.Slot, done func(*gateway.FetchReply, *refusal.Error)) gateway.Cancel {
	c := newCall(d, done)
	c.reach(d, slot, func(*head) {
		if kept := d.slices[slot%keptSlices]; kept != nil && kept.Header.Slot == slot {
			c.end(&gateway.FetchReply{Slice: kept}, nil)
		} else if first := d.network.Registered(d.ID) + 1; slot < first {
			c.refuse(refusal.New(refusal.NotFound, "the chain's first slot is %d", first))
		} else if !d.oldSlots.Take(0, caller) {
			c.refuse(errBusy)
		} else {
			go func() {
				found, err := d.Slice(d.ctx, slot)
				d.host.Post(func() {
					if d.oldSlots.Free(0, caller); errors.Is(err, uplink.ErrGivenUp) {
						c.refuse(refusal.New(refusal.SlotTooOld, "slot %d is lost, and the network's operators have given it up", slot))
					} else if err != nil {
						c.refuse(errNoGateway)
					}
					c.end(&gateway.FetchReply{Slice: found}, nil)
				})
			}()
		}
	})
	return c.cancel
}

// Read implements api.Observer.
func (d *desk) Read(req gateway.ReadRequest, done func(*gateway.ReadReply, *refusal.Error)) gateway.Cancel {
	r := &read{call: newCall(d, done), desk: d, ReadRequest: req}
	r.atEnd(r.abandon)
	for ; r.places < len(req.Questions); r.places++ {
		if !d.reads.Take(0, req.Memory.Caller()) {
			r.refuse(errBusy)
			return r.cancel
		}
	}
	if req.Mode != gateway.ReadExactly && r.refuse(d.behind()) {
		return r.cancel
	}
	r.reach(d, req.Slot, func(h *head) {
		if req.Mode != gateway.ReadExactly {
			r.start(&h.Header)
		} else if h.Header.Slot-req.Slot > state.ViewSlots && req.Slot < h.root.Slot {
			r.refuse(tooOld(req.Slot))
		} else {
			r.atEnd(d.FetchSlot(req.Memory.Caller(), req.Slot, func(found *gateway.FetchReply, no *refusal.Error) {
				if !r.refuse(no) {
					r.start(&found.Slice.Header)
				}
			}))
		}
	})
	return r.cancel
}

func tooOld(slot wire.Slot) *refusal.Error {
	return refusal.New(refusal.SlotTooOld, "the state of slot %d is no longer kept", slot)
}

// read is a call of Read.
type read struct {
	*call[*gateway.ReadReply]
	gateway.ReadRequest
	desk *desk

	about                  *wire.BlockHeader
	reply                  gateway.ReadReply
	asked, answered, bytes int
	places, owed           int // in the budget, and by the core
}

// abandon keeps the places of the questions that the core still has, since it does their work all the same.
func (r *read) abandon() {
	if r.keep(r.owed); r.owed > 0 {
		r.desk.host.After(questionLife, func() { r.keep(0) })
	}
}

func (r *read) keep(places int) {
	for ; r.places > places; r.places-- {
		r.desk.reads.Free(0, r.Memory.Caller())
	}
}

func (r *read) start(about *wire.BlockHeader) {
	r.about = about
	r.reply = gateway.ReadReply{Provisional: r.Mode == gateway.ReadProvisional, Readings: make([]wire.SignedReading, len(r.Questions))}
	r.atEnd(func() { r.Memory.Free(r.bytes) })
	r.ask(askedAtOnce)
}

func (r *read) ask(count int) {
	d, next := r.desk, new(wire.AskReads)
	for ; count > 0 && r.asked < len(r.Questions); count, r.asked = count-1, r.asked+1 {
		index := r.asked
		d.request, r.owed = d.request+1, r.owed+1
		d.readings[d.request] = func(a *wire.Answer) { r.hear(index, a) }
		next.Reads = append(next.Reads, wire.Read{
			Request: d.request, Caller: maphash.String(d.seed, r.Memory.Caller()), Slot: r.about.Slot, Time: r.about.Time,
			Provisional: r.reply.Provisional, Question: r.Questions[index].Question,
		})
	}
	d.askCore(next)
}

func (r *read) hear(index int, a *wire.Answer) {
	r.owed--
	switch bytes := len(a.Reading.Result); {
	case r.done == nil:
		r.keep(r.owed)
	case a.Status == wire.ReadTooOld && r.Mode == gateway.ReadExactly:
		r.refuse(tooOld(r.Slot))
	case a.Status != wire.ReadServed:
		r.refuse(errBusy)
	case r.bytes+bytes > gateway.MaxAnswerBytes:
		r.refuse(errTooLarge)
	case !r.refuse(r.Memory.Take(bytes)):
		if r.answered == 0 || a.Reading.Slot < r.reply.Slot {
			r.reply.Slot = a.Reading.Slot
		}
		r.reply.Readings[index].Statement, r.bytes, r.answered = a.Reading, r.bytes+bytes, r.answered+1
		if r.answered == len(r.Questions) {
			r.end(&r.reply, nil)
		} else if r.asked < len(r.Questions) {
			r.ask(1)
		}
	}
}

// Listing implements api.Observer.
func (d *desk) Listing(
	caller string, _ wire.ChainID, wanted wire.Selection, done func(*gateway.ListingReply, *refusal.Error),
) gateway.Cancel {
	c := newCall(d, done)
	if !c.refuse(cmp.Or(d.behind(), c.take(d.ranges, caller))) {
		h := d.head.Load()
		question := wire.AskListing{Selection: wanted, Newest: h.Header.Slot}
		c.atEnd(share(d, d.listings, question, &question, func(found *wire.ListingShare, no *refusal.Error) {
			if !c.refuse(no) {
				c.end(&gateway.ListingReply{Listing: wire.SignedListing{Statement: found.Listing}, Data: found.Data, FinalHeader: &h.FinalHeader}, nil)
			}
		}))
	}
	return c.mute
}

// Span implements api.Observer. It waits however long it takes.
func (d *desk) Span(req gateway.SpanRequest, done func(*gateway.SpanReply, *refusal.Error)) gateway.Cancel {
	c := &call[*gateway.SpanReply]{done: done}
	c.reach(d, req.From, func(h *head) {
		question := &wire.AskSpan{From: req.From, Until: h.Header.Slot, FromPage: req.Page, Short: req.Short}
		c.atEnd(share(d, d.spans, wire.SpanMissing{From: req.From, FromPage: req.Page}, question, c.end))
	})
	return c.cancel
}
