package watch_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/process/api/watch"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

var network = sim.NewNetwork(sim.Shape{Sequencers: 4, Storage: 4, Gateways: 1, Chains: 1, Executors: 3})

const firstSlot, slotTime, accounts = 1000, 100 * time.Millisecond, 200

func account(i int) sig.PublicKey { return sig.PublicKey{1, byte(i)} }

// chain has slot 1,000 as a test begins. Every seventh slot is too large for one span.
type chain struct {
	born  time.Time
	spans atomic.Int64 // that were asked for
}

func pagesOf(slot wire.Slot) (pages []wire.SlotOutcomes) {
	r := rand.New(rand.NewPCG(uint64(slot), 0))
	for len(pages) == 0 || (slot%7 == 0 && len(pages) == 1) {
		page := wire.SlotOutcomes{Slot: slot, Time: 1}
		for range 2 {
			event := wire.Event{Name: fmt.Sprint("event-", r.IntN(20)), Data: fmt.Appendf(nil, `{"to":"%s"}`, account(r.IntN(accounts)))}
			page.Outcomes = append(page.Outcomes, wire.Outcome{Events: []wire.Event{event}})
			page.Calls = append(page.Calls, wire.Call{Signer: account(r.IntN(accounts))})
		}
		pages = append(pages, page)
	}
	return pages
}

// kept is what a filter keeps of some slots.
func kept(filter wire.Filter, from, until wire.Slot) (list []wire.Listed) {
	keeps := filter.Matcher()
	for slot := from; slot <= until; slot++ {
		list = append(list, slices.DeleteFunc(new(wire.Span).List(pagesOf(slot)), func(l wire.Listed) bool { return !keeps(&l) })...)
	}
	return list
}

func (c *chain) Newest() wire.Slot { return firstSlot + wire.Slot(time.Since(c.born)/slotTime) }

func (c *chain) timeOf(slot wire.Slot) time.Time {
	return c.born.Add((time.Duration(slot) - firstSlot) * slotTime)
}

func (c *chain) Span(ctx context.Context, req gateway.SpanRequest) (*gateway.SpanReply, error) {
	c.spans.Add(1)
	select {
	case <-time.After(max(time.Until(c.timeOf(req.From)), time.Millisecond)):
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	pages, span := pagesOf(req.From), wire.Span{Chain: 1, From: req.From, Until: req.From, FromPage: req.Page, First: 2 * req.Page}
	if int(req.Page)+1 < len(pages) {
		span.Until, span.NextPage = req.From-1, req.Page+1
	}
	data := codec.Encode(&pages[req.Page])
	span.Seal(data, pages[req.Page:][:1])
	return &gateway.SpanReply{Span: wire.SignedSpan{Statement: span}, Data: data}, nil
}

func (c *chain) Listing(_ context.Context, _ string, _ wire.ChainID, wanted wire.Selection) (*gateway.ListingReply, error) {
	reply := new(gateway.ListingReply)
	reply.Listing.Statement.Next.Slot = c.Newest() + 1
	for i, l := range kept(wire.Filter{Account: wanted.Account}, wanted.Cursor.Slot, c.Newest()) {
		if i == 10 { // a page may be short
			reply.Listing.Statement.Next = l.Position
			break
		}
		reply.Data = codec.Append(reply.Data, &l)
	}
	return reply, nil
}

// watcher checks that its pieces join up and hold, and keeps their outcomes' positions.
type watcher struct {
	t *testing.T
	watch.Request
	chain *chain
	pause time.Duration // after each piece

	mu            sync.Mutex
	next          wire.Slot
	got           []wire.Position
	pieces        int
	lastPiece     time.Time
	gap, lateness time.Duration // the longest
}

func (*watcher) Caller() string { return "" }
func (*watcher) Turn(context.Context, wire.ChainID) (bool, func(), error) {
	return false, func() {}, nil
}
func (*watcher) Pay(context.Context, int, int) error { return nil }
func (w *watcher) Fail(err error)                    { w.t.Error(err) }

func (w *watcher) Deliver(_ context.Context, p *watch.Piece) error {
	defer time.Sleep(w.pause)
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.take(p)
}

// follow asks for progress, as a stream does.
func (w *watcher) follow(ctx context.Context, of *watch.Watch) {
	defer of.Stop()
	for {
		select {
		case <-time.After(frame.ProgressEvery):
		case <-ctx.Done():
			return
		}
		w.mu.Lock()
		if piece, ok := of.Progress(); ok {
			assert.NoError(w.t, w.take(&piece))
		}
		w.mu.Unlock()
	}
}

func (w *watcher) take(p *watch.Piece) error {
	assert.Equal(w.t, w.next, p.From)
	w.next, w.pieces, w.gap, w.lastPiece = p.Until+1, w.pieces+1, max(w.gap, time.Since(w.lastPiece)), time.Now()
	if len(p.Signed) == 0 {
		return nil
	}
	var signed wire.SignedSpan
	assert.NoError(w.t, codec.Decode(p.Signed, &signed))
	var list []wire.Listed
	var err error
	if matches := new(wire.Matches); w.Filter.KeepsAll() {
		pages, _ := wire.SplitSpan(p.Data)
		list = signed.Statement.List(pages)
	} else if err = codec.Decode(p.Data, matches); err == nil {
		list, err = matches.Verify(&signed.Statement, &w.Filter)
	}
	for i := range list {
		w.got, w.lateness = append(w.got, list[i].Position), max(w.lateness, time.Since(w.chain.timeOf(list[i].Slot)))
	}
	return err
}

// watchFor runs some watchers, and requires that each got just what its filter keeps of the slots that it was told of.
func watchFor(t *testing.T, long time.Duration, watchers ...*watcher) *chain {
	c := &chain{born: time.Now()}
	hub := watch.NewHub(network, c)
	ctx, cancel := context.WithCancel(t.Context())
	for _, w := range watchers {
		w.t, w.chain, w.Chain, w.next, w.lastPiece = t, c, 1, w.From, c.born
		started, err := hub.Start(w.Request, w)
		require.NoError(t, err)
		go w.follow(ctx, started)
	}
	time.Sleep(long)
	newest := c.Newest()
	cancel()
	time.Sleep(time.Minute)
	for _, w := range watchers {
		w.mu.Lock()
		var want []wire.Position
		for _, l := range kept(w.Filter, w.From, w.next-1) {
			want = append(want, l.Position)
		}
		require.Equal(t, want, append([]wire.Position(nil), slices.DeleteFunc(w.got, func(p wire.Position) bool { return p.Slot == w.next })...))
		require.True(t, w.pause > 0 || c.timeOf(newest).Sub(c.timeOf(w.next)) <= frame.ProgressEvery, "it has only reached slot %d", w.next)
		w.mu.Unlock()
	}
	return c
}

func TestAWatcherGetsJustItsOutcomesFromAnySlotAtAnyPace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var watchers []*watcher
		events := []string{"event-1", "event-2", "event-1"}
		for _, filter := range []wire.Filter{{}, {Account: account(1)}, {Events: events}, {Account: account(2), Events: events}} {
			for _, from := range []wire.Slot{1, firstSlot - 6, firstSlot, firstSlot + 1, firstSlot + 100} {
				for _, pause := range []time.Duration{0, time.Second, 15 * time.Second} {
					watchers = append(watchers, &watcher{Request: watch.Request{From: from, Filter: filter}, pause: pause})
				}
			}
		}
		watchFor(t, time.Minute, watchers...)
	})
}

func TestWatchersThatKeepUpShareOneFollowerAndWaitForNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slots = 280
		var watchers []*watcher
		for i := range accounts + 1 { // the last has no outcomes
			watchers = append(watchers, &watcher{Request: watch.Request{From: firstSlot, Filter: wire.Filter{Account: account(i)}}})
		}
		c := watchFor(t, slots*slotTime, watchers...)
		require.LessOrEqual(t, int(c.spans.Load()), slots+slots/7+2, "nor is the chain followed after the last watcher")
		for _, w := range watchers {
			require.LessOrEqual(t, w.lateness, time.Millisecond)
			require.LessOrEqual(t, w.gap, frame.ProgressEvery+3*slotTime)
		}
		require.LessOrEqual(t, watchers[accounts].pieces, 8)
	})
}

func TestAnAccountCatchesUpWithoutTheRestOfItsChain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &watcher{Request: watch.Request{From: 1, Filter: wire.Filter{Account: account(3)}}}
		c := watchFor(t, time.Second, w)
		require.Greater(t, len(w.got), 10)
		require.Less(t, int(c.spans.Load()), 2*len(w.got)+15)
		require.Greater(t, w.next, wire.Slot(firstSlot), "it is told at once that it has caught up")
	})
}

// stoppable is a watcher whose watch may fail.
type stoppable struct {
	watcher
	failed atomic.Bool
}

func (w *stoppable) Fail(error) { w.failed.Store(true) }

func TestNoWatcherKeepsWhatItsChainHasTakenBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, known := &chain{born: time.Now()}, network.Clone()
		hub := watch.NewHub(known, c)
		start := func() *stoppable {
			w := &stoppable{watcher: watcher{t: t, chain: c, next: firstSlot}}
			started, err := hub.Start(watch.Request{Chain: 1, From: firstSlot}, w)
			require.NoError(t, err)
			t.Cleanup(started.Stop)
			return w
		}
		first := start()
		time.Sleep(5*slotTime + slotTime/2)
		checkpoint := &wire.Checkpoint{Chain: 1, Slot: firstSlot, NewResults: true}
		known.Adopt(known.Amended(wire.Amendment{Slot: c.Newest(), Change: wire.Change{Revision: 1, Checkpoint: checkpoint}}))
		require.NotEmpty(t, known.Takebacks(1))
		time.Sleep(5 * slotTime)
		require.True(t, first.failed.Load(), "the watch goes on without a word")
		asked, second := c.spans.Load(), start()
		synctest.Wait()
		require.Empty(t, second.got, "the watcher got the spans from before the checkpoint")
		require.Greater(t, c.spans.Load(), asked)
		time.Sleep(slotTime)
		synctest.Wait()
		require.Len(t, second.got, len(kept(wire.Filter{}, firstSlot, c.Newest())))
		require.False(t, second.failed.Load())
	})
}

// farChain has slots that each fill a short span, and takes longer than a slot to answer.
type farChain struct {
	*chain
	every wire.Slot // slots have an outcome of the account
	long  atomic.Int64
}

func (c *farChain) Span(ctx context.Context, req gateway.SpanRequest) (*gateway.SpanReply, error) {
	time.Sleep(max(time.Until(c.timeOf(req.From)), 2*slotTime))
	slots := wire.Slot(1)
	if !req.Short {
		slots = min(wire.SpanBytes/wire.ShortSpanBytes, c.Newest()+1-req.From)
	}
	if !req.Short && req.From < firstSlot {
		c.long.Add(1)
	}
	span := wire.Span{Chain: 1, From: req.From, Until: req.From + slots - 1}
	return &gateway.SpanReply{Span: wire.SignedSpan{Statement: span}, Data: bytes.Repeat([]byte{0xff}, int(slots)*wire.ShortSpanBytes)}, ctx.Err()
}

func (c *farChain) Listing(_ context.Context, _ string, _ wire.ChainID, wanted wire.Selection) (*gateway.ListingReply, error) {
	time.Sleep(2 * slotTime)
	reply := new(gateway.ListingReply)
	next := &reply.Listing.Statement.Next
	for *next = wanted.Cursor; next.Slot <= min(c.Newest(), wanted.Cursor.Slot+100); next.Slot++ {
		if next.Slot%c.every == 0 {
			reply.Data = codec.Append(reply.Data, &wire.Listed{Position: *next})
		}
	}
	return reply, nil
}

func TestABusyAccountCatchesUpOverALongRoundTrip(t *testing.T) {
	for every, long := range map[wire.Slot]bool{1: true, 2: true, 20: false} {
		synctest.Test(t, func(t *testing.T) {
			c := &farChain{chain: &chain{born: time.Now()}, every: every}
			w := &watcher{t: t, chain: c.chain, next: 1, Request: watch.Request{Chain: 1, From: 1, Filter: wire.Filter{Account: account(1)}}}
			started, err := watch.NewHub(network, c).Start(w.Request, w)
			require.NoError(t, err)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			w.follow(ctx, started)
			newest := c.Newest()
			time.Sleep(time.Minute)
			w.mu.Lock()
			defer w.mu.Unlock()
			require.Less(t, c.timeOf(newest).Sub(c.timeOf(w.next)), 2*frame.ProgressEvery, every)
			require.Equal(t, long, c.long.Load() > 0, every)
		})
	}
}

// slowChain's executors take a second over an old span, also if nobody waits for it any longer.
type slowChain struct {
	*chain
	asked atomic.Int64
}

func (c *slowChain) Span(ctx context.Context, req gateway.SpanRequest) (*gateway.SpanReply, error) {
	if req.From < firstSlot {
		c.asked.Add(1)
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
		}
	}
	return c.chain.Span(ctx, req)
}

// oneAtATime is the watcher of a caller who has one turn.
type oneAtATime struct {
	*watcher
	turn chan struct{}
}

func (w oneAtATime) Turn(ctx context.Context, _ wire.ChainID) (bool, func(), error) {
	select {
	case w.turn <- struct{}{}:
		return false, func() { <-w.turn }, nil
	case <-ctx.Done():
		return false, nil, ctx.Err()
	}
}

func TestAStoppedWatchKeepsItsTurnUntilTheExecutorsAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &slowChain{chain: &chain{born: time.Now()}}
		hub, w := watch.NewHub(network, c), oneAtATime{&watcher{t: t, chain: c.chain}, make(chan struct{}, 1)}
		for round := range int64(2) {
			for slot := range wire.Slot(100) {
				started, err := hub.Start(watch.Request{Chain: 1, From: 1 + slot}, w)
				require.NoError(t, err)
				synctest.Wait()
				started.Stop()
				synctest.Wait()
			}
			time.Sleep(2 * time.Second)
			require.Equal(t, round+1, c.asked.Load())
		}
		require.Zero(t, w.pieces)
	})
}
