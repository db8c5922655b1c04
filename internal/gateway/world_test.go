package gateway_test

import (
	"encoding/binary"
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/executor"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer"
	"harborline.example/harborline/internal/storage"
	"harborline.example/harborline/internal/testing/sim"
)

var worldSeed = flag.Uint64("seed", 1, "of the simulated worlds, to see whether a test passes by luck")

// counting is an application with one counter, which "add" raises, "fail" does not, and "total" reads. Every
// "trade" depends on the one before.
func counting() *app.Application {
	total := app.NewCounters[app.None]("total")
	a := app.New("counting", 1)
	app.Call(a, "add", "Adds one.", func(ctx *app.Context, _ app.None) (app.None, error) {
		return app.None{}, total.Add(ctx, app.None{}, 1)
	})
	book := app.NewTable[app.None, uint64]("book")
	app.Call(a, "trade", "Changes the one book.", func(ctx *app.Context, _ app.None) (app.None, error) {
		trades, _ := book.Get(ctx, app.None{})
		book.Set(ctx, app.None{}, trades+1)
		return app.None{}, nil
	})
	app.Call(a, "fail", "Fails.", func(*app.Context, app.None) (app.None, error) { return app.None{}, app.ErrFailed })
	app.Query(a, "total", "The count.", func(v *app.View, _ app.None) (uint64, error) {
		return total.Get(v, app.None{}), nil
	})
	app.Query(a, "scan", "Reads the count so many times.", func(v *app.View, times uint32) (bool, error) {
		for range times {
			total.Get(v, app.None{})
		}
		return true, nil
	})
	app.Query(a, "text", "So many letters.", func(_ *app.View, size uint32) (string, error) {
		return strings.Repeat("a", int(size)), nil
	})
	return a
}

// world is a whole network of real cores, with two gateways and two chains.
type world struct {
	*sim.World
	t    *testing.T
	salt uint64
	// sender, if set, signs every submission.
	sender *sig.Key
	caller string
	plain  bool // provisional results are not asked for
	// verifies tells gateways that the client checks executors' signatures.
	verifies bool
}

func newWorld(t *testing.T, edits ...func(*wire.Genesis)) *world {
	t.Helper()
	t.Parallel()
	return startWorld(t, edits...)
}

func startWorld(t *testing.T, edits ...func(*wire.Genesis)) *world {
	t.Helper()
	shape := sim.SmallShape
	shape.Gateways = 2
	return startShaped(t, shape, func(*sim.Node) {}, edits...)
}

// startShaped has each node equipped before it starts.
func startShaped(t *testing.T, shape sim.Shape, equip func(*sim.Node), edits ...func(*wire.Genesis)) *world {
	t.Helper()
	network := sim.NewNetwork(shape, append(edits, func(g *wire.Genesis) {
		for i := range g.Chains {
			g.Chains[i].App, g.Chains[i].AppVersion = "counting", 1
		}
	})...)
	w := &world{World: sim.NewWorld(*worldSeed, network), t: t}
	starts := map[wire.Role]node.Start{
		wire.RoleSequencer: sequencer.Start,
		wire.RoleStorage:   storage.Start,
		wire.RoleGateway: func(cfg node.Config) (node.Core, error) {
			return gateway.New(cfg)
		},
		wire.RoleExecutor: func(cfg node.Config) (node.Core, error) {
			return executor.Start(cfg, counting(), func() ([]byte, error) { return nil, nil })
		},
	}
	for _, id := range network.Nodes() {
		n := w.Add(id, starts[id.Role])
		equip(n)
		require.NoError(t, n.Start())
	}
	w.awaitReady()
	return w
}

func (w *world) awaitReady() {
	w.t.Helper()
	for _, n := range w.Nodes() {
		require.True(w.t, w.RunUntil(5*time.Second, func() bool { return n.Core.Ready() }), "%v is not ready", n)
	}
}

func (w *world) on(index int, event func(*gateway.Gateway)) {
	n := w.Node(w.Network.Gateways().Nodes[index])
	n.Do(func() { event(n.Core.(*gateway.Gateway)) })
}

func (w *world) isolate(c *wire.Committee, isolated bool) {
	for _, id := range c.Nodes {
		w.Node(id).Isolated = isolated
	}
}

// call is a leg before it is signed.
type call struct {
	chain  wire.ChainID
	method string
	memo   int
}

func add(chain wire.ChainID) call { return call{chain: chain, method: "add"} }

func (w *world) sign(life time.Duration, calls ...call) *wire.Submission {
	w.salt++
	key := w.sender
	if key == nil {
		key = sig.NewKey(sig.Seed{byte(w.salt)})
	}
	s := &wire.Submission{Header: wire.Header{Network: w.Network.ID, Expiry: wire.TimeOf(w.Now().Add(life))}}
	binary.BigEndian.PutUint64(s.Header.Salt[:], w.salt)
	for _, c := range calls {
		leg := wire.Leg{Signer: key.Public(), Method: c.method, Args: []byte("{}"), Memo: make([]byte, c.memo)}
		s.Legs = append(s.Legs, leg)
		s.Header.Legs = append(s.Header.Legs, wire.LegRef{Chain: c.chain, Digest: leg.Digest()})
	}
	for i := range s.Legs {
		s.Legs[i].Signature = key.Sign(s.Header.ID())
	}
	return s
}

// attempt is what a client hears.
type attempt struct {
	updates []gateway.Update
	cancel  gateway.Cancel
	known   *wire.Network // the gateway's registry as of the last update
}

func (a *attempt) last() gateway.Update {
	if len(a.updates) == 0 {
		return gateway.Update{}
	}
	return a.updates[len(a.updates)-1]
}

func (a *attempt) stages() (stages []gateway.Stage) {
	for _, u := range a.updates {
		stages = append(stages, u.Stage)
	}
	return stages
}

func (w *world) submit(via int, s *wire.Submission) *attempt {
	return w.submitBytes(via, codec.Encode(s))
}

func (w *world) submitBytes(via int, raw []byte) *attempt {
	a := new(attempt)
	w.on(via, func(g *gateway.Gateway) {
		hear := func(updates []gateway.Update) {
			a.updates, a.known = append(a.updates, updates...), w.Node(w.Network.Gateways().Nodes[via]).Learnt().Clone()
		}
		session := g.Open(w.caller, hear)
		submit, refused := session.Check(w.Now(), []gateway.Submission{{Bytes: raw, Provisional: !w.plain, Verifies: w.verifies}})
		if a.cancel = session.Close; submit != nil {
			submit()
		} else {
			hear(refused)
		}
	})
	return a
}

func (w *world) send(calls ...call) *attempt { return w.submit(0, w.sign(time.Minute, calls...)) }

// stream sends one submission every so often for a while, and returns when the last is sent.
func (w *world) stream(d, every time.Duration, calls ...call) (attempts []*attempt) {
	for range d / every {
		attempts = append(attempts, w.send(calls...))
		w.Run(every)
	}
	return attempts
}

// await returns an attempt's last update, having checked its proofs as a client does.
func (w *world) await(limit time.Duration, a *attempt) gateway.Update {
	w.t.Helper()
	require.True(w.t, w.RunUntil(limit, func() bool { return a.last().Stage.Last() }), "heard only %v", a.stages())
	require.IsIncreasing(w.t, a.stages())
	u := a.last()
	for _, o := range u.Outcomes {
		require.NoError(w.t, o.Attestation.Verify(a.known))
		require.NoError(w.t, o.Verify(&o.Attestation.Statement))
		require.Equal(w.t, u.ID, o.Outcome.ID)
	}
	return u
}

func (w *world) commits(limit time.Duration, attempts ...*attempt) {
	w.t.Helper()
	deadline := w.Elapsed() + limit
	for _, a := range attempts {
		u := w.await(max(deadline-w.Elapsed(), 0), a)
		require.Equal(w.t, gateway.Final, u.Stage, "%v", u.Refusal)
		require.Equal(w.t, wire.Committed, u.Outcomes[0].Outcome.Reason.Cause)
		require.Equal(w.t, gateway.Saved, a.updates[0].Stage)
	}
}

// ask makes a request of a gateway, and waits for its one answer.
func ask[T any](w *world, via int, request func(*gateway.Gateway, func(T, *refusal.Error))) (T, *refusal.Error) {
	w.t.Helper()
	var reply T
	var refused *refusal.Error
	answers := 0
	w.on(via, func(g *gateway.Gateway) {
		request(g, func(r T, no *refusal.Error) { reply, refused, answers = r, no, answers+1 })
	})
	w.RunUntil(15*time.Second, func() bool { return answers > 0 })
	require.Equal(w.t, 1, answers)
	return reply, refused
}

func (w *world) read(via int, req gateway.ReadRequest, chains ...wire.ChainID) (*gateway.ReadReply, *refusal.Error) {
	w.t.Helper()
	for _, chain := range chains {
		req.Questions = append(req.Questions, gateway.Question{Chain: chain, Question: wire.Question{Query: "total"}})
	}
	return ask(w, via, func(g *gateway.Gateway, done func(*gateway.ReadReply, *refusal.Error)) { g.Read(req, done) })
}

func (w *world) requireTotal(via int, chain wire.ChainID, want int) {
	w.t.Helper()
	reply, no := w.read(via, gateway.ReadRequest{}, chain)
	require.Nil(w.t, no)
	require.Equal(w.t, fmt.Sprint(want), string(reply.Readings[0].Statement.Result))
}

func (w *world) status() *gateway.Status {
	status, _ := ask(w, 0, func(g *gateway.Gateway, done func(*gateway.Status, *refusal.Error)) {
		g.Status(false, done)
	})
	return status
}

// metric sums a counter or gauge of the first gateway.
func (w *world) metric(name string) float64 {
	return w.metricOf(w.Network.Gateways().Nodes[0], "gateway_"+name)
}

func (w *world) metricOf(id wire.NodeID, name string) (sum float64) {
	families, err := w.Node(id).Metrics.Gather()
	require.NoError(w.t, err)
	for _, family := range families {
		if family.GetName() == "harborline_"+name {
			for _, m := range family.GetMetric() {
				sum += m.GetCounter().GetValue() + m.GetGauge().GetValue()
			}
			return sum
		}
	}
	require.Fail(w.t, "no such metric", name)
	return 0
}
