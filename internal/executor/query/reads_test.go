package query

import (
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/metric"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/executor/history"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// idleChain is all that reads need around them. Its Works are goroutines, so a query can outlast a turn.
type idleChain struct {
	node.Env
	Replica
	program *app.Application
	done    chan func()
	served  map[uint64]bool // by request
}

func (*idleChain) Now() time.Time                        { return time.Now() }
func (c *idleChain) Work(work, done func())              { go func() { work(); c.done <- done }() }
func (*idleChain) Ran() wire.Slot                        { return 1 }
func (*idleChain) Final() wire.Slot                      { return 1 }
func (*idleChain) MarkAt(wire.Slot) (history.Mark, bool) { return history.Mark{}, true }
func (*idleChain) HeldAt(wire.Slot, wire.Time) bool      { return true }
func (*idleChain) CatchingUp() bool                      { return false }
func (*idleChain) Readable() bool                        { return true }
func (*idleChain) Keeps(wire.Slot) bool                  { return true }
func (*idleChain) Unresolved() bool                      { return false }
func (*idleChain) Busy() bool                            { return false }

func (c *idleChain) FinalState(wire.Slot) State {
	return State{Rules: resolve.Config{App: c.program}, Store: resolve.Map(nil)}
}

type servedOutbox struct{ *idleChain }

func (servedOutbox) Sign(sig.Hash, *wire.TreeSignature) {}

func (o servedOutbox) Send(m wire.Message, _ ...wire.NodeID) {
	for _, a := range m.(*wire.Answers).Answers {
		o.served[a.Request] = a.Status == wire.ReadServed
	}
}

func TestACallerWhoseQueriesAreCutOffLeavesThatQueryToOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const turns, turn, slowMillis = 1000, 10 * time.Millisecond, 200
		c := &idleChain{program: app.New("naps", 1), done: make(chan func(), kinds), served: map[uint64]bool{}}
		app.Query(c.program, "nap", "", func(_ *app.View, millis uint32) (app.None, error) {
			time.Sleep(time.Duration(millis) * time.Millisecond)
			return app.None{}, nil
		})
		cfg := node.Config{Env: c, Network: sim.NewNetwork(sim.SmallShape), Log: slog.New(slog.DiscardHandler)}
		s := newReads(&base{Config: cfg, replica: c, outbox: servedOutbox{c}}, metric.Of(prometheus.NewRegistry(), "executor"))
		for i := range uint64(turns) {
			for caller, millis := range []int{slowMillis, 0} {
				question := wire.Question{Query: "nap", Args: fmt.Append(nil, millis)}
				s.ask(0, []wire.Read{{Request: 2*i + uint64(caller), Caller: uint64(caller), Slot: 1, Question: question}})
			}
			s.endTurn(time.Now())
			time.Sleep(turn)
			for synctest.Wait(); len(c.done) > 0; {
				(<-c.done)()
			}
		}
		time.Sleep(time.Second) // for the last query
		quick := 0
		for i := range uint64(turns) {
			if c.served[2*i+1] {
				quick++
			}
		}
		require.Greater(t, quick, turns/2)
	})
}

// laterChain has run a number of slots, and runs its Works when it is told to.
type laterChain struct {
	*idleChain
	ran   wire.Slot
	works []func()
	asked int // whether it keeps a slot
}

func (c *laterChain) Work(work, done func()) { c.works = append(c.works, work, done) }
func (c *laterChain) Ran() wire.Slot         { return c.ran }
func (c *laterChain) Keeps(wire.Slot) bool {
	c.asked++
	return true
}

// serveQueue has one caller ask for as many reads as a gateway may, of a slot with some age.
func serveQueue(tb testing.TB, age wire.Slot) *laterChain {
	c := &laterChain{idleChain: &idleChain{program: app.New("naps", 1), served: map[uint64]bool{}}, ran: 1 + age}
	app.Query(c.program, "nap", "", func(*app.View, uint32) (app.None, error) { return app.None{}, nil })
	cfg := node.Config{Env: c, Network: sim.NewNetwork(sim.SmallShape), Log: slog.New(slog.DiscardHandler)}
	s := newReads(&base{Config: cfg, replica: c, outbox: servedOutbox{c.idleChain}}, metric.Of(prometheus.NewRegistry(), "executor"))
	for i := range uint64(wire.MaxOpenReads) {
		s.ask(0, []wire.Read{{Request: i, Slot: 1, Question: wire.Question{Query: "nap", Args: []byte("0")}}})
	}
	for len(s.open) > 0 {
		for range 4 { // a busy chain has further turns while a round runs
			s.endTurn(time.Now())
		}
		for _, step := range c.works {
			step()
		}
		c.works, s.callers[0].allowance = nil, allowance{}
	}
	require.Len(tb, c.served, wire.MaxOpenReads)
	return c
}

func TestALongQueueOfReadsCostsNoMoreLookUpsForEach(t *testing.T) {
	for _, age := range []wire.Slot{0, 2 * recentSlots} {
		synctest.Test(t, func(t *testing.T) { require.Less(t, serveQueue(t, age).asked, 4*wire.MaxOpenReads) })
	}
}

func BenchmarkLongQueue(b *testing.B) {
	for _, age := range []wire.Slot{0, 2 * recentSlots} {
		b.Run(fmt.Sprint(age, "-slots-old"), func(b *testing.B) {
			for b.Loop() {
				serveQueue(b, age)
			}
		})
	}
}
