package executor_test

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/merkle"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/executor"
	"harborline.example/harborline/internal/protocol/dispersal"
	"harborline.example/harborline/internal/protocol/quirk"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

const accounts = 50

var balances = app.NewCounters[uint32]("balance")

const noisyEvents = 16

var noise = strings.Repeat("x", wire.MaxEventBytes-2)

type payment struct {
	From, To uint32
	Amount   uint64
}

// coins moves balances. A correct replica has no bonus.
func coins(bonus uint64) *app.Application { return coinsFrom(1000, bonus) }

func coinsFrom(balance, bonus uint64) *app.Application {
	return coinsPaying(balance, func(p payment) uint64 { return p.Amount + bonus })
}

func coinsPaying(balance uint64, paid func(payment) uint64) *app.Application {
	a := app.New("coins", 1)
	a.Genesis(func(ctx *app.Context, _ []byte) error {
		for account := range uint32(accounts) {
			if err := balances.Add(ctx, account, balance); err != nil {
				return err
			}
		}
		return nil
	})
	app.Call(a, "pay", "", func(ctx *app.Context, p payment) (app.None, error) {
		if err := balances.Take(ctx, p.From, p.Amount); err != nil {
			return app.None{}, err
		}
		return app.None{}, balances.Add(ctx, p.To, paid(p))
	})
	app.Call(a, "panic", "", func(*app.Context, payment) (app.None, error) { panic("on purpose") })
	app.Call(a, "shout", "", func(ctx *app.Context, _ payment) (app.None, error) {
		for range noisyEvents {
			ctx.Emit("noise", noise)
		}
		return app.None{}, nil
	})
	app.Call(a, "rules", "", func(ctx *app.Context, p payment) (bool, error) {
		ctx.Set(fmt.Sprint("key", p.To), []byte(fmt.Sprint(quirk.Of(ctx).FewEvents)))
		return quirk.Of(ctx).FewEvents, nil
	})
	app.Query(a, "balance", "", func(v *app.View, p payment) (uint64, error) { return balances.Get(v, p.To), nil })
	return a
}

func noGenesis() ([]byte, error) { return nil, nil }

// scripted is a node that only answers.
type scripted func(from wire.NodeID, m wire.Message)

func (s scripted) Receive(from wire.NodeID, m wire.Message) { s(from, m) }
func (scripted) EndTurn() time.Time                         { return time.Time{} }
func (scripted) Ready() bool                                { return true }
func (scripted) Close() error                               { return nil }

type heard struct {
	from    wire.NodeID
	gateway uint8
	m       wire.Message
}

// world is real executors among stand-ins for the other roles.
type world struct {
	*sim.World
	t      *testing.T
	log    *fakeLog
	push   bool
	shards map[wire.SectionName][]wire.Shard
	apps   map[wire.NodeID]*app.Application

	configure   func(*node.Config) // of each executor that starts
	slowNotes   wire.NodeID
	keyless     wire.NodeID // starts without its seat
	provisional bool        // pushes ask for such results

	salt     uint64
	heard    []heard
	outcomes map[outcomeKey]*told
}

type outcomeKey struct {
	gateway uint8
	chain   wire.ChainID
	id      wire.ID
}

type told struct {
	wire.Outcome
	attestation wire.Attestation
	by          wire.Tally
}

func newWorld(t *testing.T, seed uint64, chains int, edits ...func(*wire.Genesis)) *world {
	shape := sim.Shape{Sequencers: 4, Storage: 4, Gateways: 2, Chains: chains, Executors: 3}
	network := sim.NewNetwork(shape, func(g *wire.Genesis) {
		g.Params.LifetimeSeconds = 20
		for i := range g.Chains {
			g.Chains[i].App, g.Chains[i].AppVersion, g.Chains[i].Genesis = "coins", 1, wire.ChainGenesisDigest(nil)
		}
		for _, edit := range edits {
			edit(g)
		}
	})
	w := &world{
		World: sim.NewWorld(seed, network), t: t, push: true, outcomes: map[outcomeKey]*told{},
		shards: map[wire.SectionName][]wire.Shard{},
		apps:   map[wire.NodeID]*app.Application{},
	}
	w.log = newFakeLog(w.World)
	for _, id := range network.Nodes() {
		require.NoError(t, w.Add(id, w.start).Start())
	}
	w.Run(300 * time.Millisecond)
	return w
}

func (w *world) start(cfg node.Config) (node.Core, error) {
	switch cfg.Self.Role {
	case wire.RoleSequencer:
		return scripted(func(from wire.NodeID, m wire.Message) { w.log.receive(cfg.Self, from, m) }), nil
	case wire.RoleStorage:
		return scripted(func(from wire.NodeID, m wire.Message) { w.serveShards(cfg, from, m.(*wire.AskShards)) }), nil
	case wire.RoleGateway:
		return scripted(func(from wire.NodeID, m wire.Message) { w.hear(cfg.Self.Index, from, m) }), nil
	}
	if cfg.Self.Index == 1 { // so that every test has both ways of running a slot
		cfg.LargeSlot = 1
	}
	cfg.Env = notingEnv{cfg.Env, func() bool { return w.slowNotes == cfg.Self }}
	if cfg.StateMemory = w.stateMemory(); w.configure != nil {
		w.configure(&cfg)
	}
	if w.apps[cfg.Self] == nil {
		w.apps[cfg.Self] = coins(0)
	}
	if cfg.Self == w.keyless {
		return executor.StartKeyless(cfg, w.apps[cfg.Self], noGenesis)
	}
	return executor.Start(cfg, w.apps[cfg.Self], noGenesis)
}

func (w *world) serveShards(cfg node.Config, to wire.NodeID, ask *wire.AskShards) {
	answer := &wire.Shards{Request: ask.Request}
	for _, name := range ask.Sections {
		require.NotZero(w.t, name.Slot, "storage finds an archived batch only by its slot")
		if name.Slot = 0; w.shards[name] == nil {
			answer.Answers = append(answer.Answers, wire.ShardAnswer{Cause: wire.StorageCatchingUp})
			continue
		}
		var kept []wire.IndexedShard
		for nth := range dispersal.Kept(w.Network.CodingFor(0)) {
			index := (int(cfg.Self.Index) + nth) % len(w.shards[name])
			kept = append(kept, wire.IndexedShard{Index: uint8(index), Shard: w.shards[name][index]})
		}
		if ask.One {
			kept = kept[:1]
		}
		answer.Answers = append(answer.Answers, wire.ShardAnswer{Shards: kept})
	}
	cfg.Send(answer, to)
}

// hear checks that every result is signed, covers its outcomes and agrees with all others.
func (w *world) hear(gateway uint8, from wire.NodeID, m wire.Message) {
	w.heard = append(w.heard, heard{from, gateway, m})
	r, ok := m.(*wire.Results)
	if !ok || len(r.Outcomes) == 0 {
		return
	}
	outcomes := r.Open(&r.Attestation)
	require.NotEmpty(w.t, outcomes)
	require.True(w.t, w.signed(from, &r.Attestation, r.Signature))
	for _, proven := range outcomes {
		require.NoError(w.t, proven.Verify(&r.Attestation))
		if r.Attestation.Ahead() { // it says nothing until its block is final
			continue
		}
		o := proven.Outcome
		key := outcomeKey{gateway, from.Chain, o.ID}
		if w.outcomes[key] == nil {
			w.outcomes[key] = &told{Outcome: o, attestation: r.Attestation}
		}
		if w.outcomes[key].attestation == r.Attestation {
			w.outcomes[key].by.Add(wire.Endorsement{Index: from.Index})
		}
	}
}

func (w *world) signed(by wire.NodeID, s wire.Statement, signature wire.TreeSignature) bool {
	return signature.Holds(w.Network, w.Network.Executors(by.Chain).Key(by.Index), s)
}

func (w *world) executor(chain wire.ChainID, index uint8) *sim.Node {
	return w.Node(w.Network.Executors(chain).Nodes[index])
}

// addCall restarts all executors with one more call.
func (w *world) addCall(name string, call func(*app.Context, payment)) {
	for _, n := range w.executors() {
		n.Kill()
		w.apps[n.ID] = coins(0)
		app.Call(w.apps[n.ID], name, "", func(ctx *app.Context, p payment) (app.None, error) {
			call(ctx, p)
			return app.None{}, nil
		})
		require.NoError(w.t, n.Start())
	}
	w.Run(time.Second)
}

func (w *world) gateway(index uint8) *sim.Node { return w.Node(w.Network.Gateways().Nodes[index]) }

var user = sig.NewKey(sig.Seed{1})

// sign makes a submission with the same call on each chain.
func (w *world) sign(method string, p payment, chains ...wire.ChainID) *wire.Submission {
	args, err := json.Marshal(p)
	require.NoError(w.t, err)
	s := &wire.Submission{
		Header: wire.Header{Network: w.Network.ID, Expiry: wire.TimeOf(w.Now().Add(15 * time.Second))},
	}
	w.salt++
	binary.BigEndian.PutUint64(s.Header.Salt[:], w.salt)
	for _, chain := range chains {
		leg := wire.Leg{Signer: user.Public(), Method: method, Args: args}
		s.Legs, s.Header.Legs = append(s.Legs, leg),
			append(s.Header.Legs, wire.LegRef{Chain: chain, Digest: leg.Digest()})
	}
	signature := user.Sign(s.Header.ID())
	for i := range s.Legs {
		s.Legs[i].Signature = signature
	}
	return s
}

// pad gives a transaction a memo.
func (w *world) pad(s *wire.Submission, size int) *wire.Submission {
	s.Legs[0].Memo = make([]byte, size)
	s.Header.Legs[0].Digest = s.Legs[0].Digest()
	s.Legs[0].Signature = user.Sign(s.Header.ID())
	return s
}

func (w *world) pay(chains ...wire.ChainID) *wire.Submission {
	return w.sign("pay", payment{w.Rand.Uint32N(accounts), w.Rand.Uint32N(2 * accounts), w.Rand.Uint64N(100)},
		chains...)
}

// submit does a gateway's work for one batch.
func (w *world) submit(gateway uint8, submissions ...*wire.Submission) {
	var sections []dispersal.Section
	for chain := wire.ChainID(1); w.Network.HasChain(chain); chain++ {
		var data []byte
		for _, s := range submissions {
			if leg := s.Header.LegOn(chain); leg >= 0 {
				data = s.AppendEntry(data, leg)
			}
		}
		if data != nil {
			sections = append(sections, dispersal.Section{Chain: chain, Data: data})
		}
	}
	w.salt++
	header := &wire.BatchHeader{Lane: wire.Lane{Gateway: gateway, Nonce: w.salt}, Coding: w.Network.CodingFor(0)}
	stores := dispersal.Seal(header, sections)
	for i, section := range sections {
		name := wire.SectionName{Batch: header.Root(), Chain: section.Chain}
		for _, store := range stores {
			w.shards[name] = append(w.shards[name], store.Shards[i])
		}
		if w.push {
			push := wire.NewPush(header.Sections[i], len(wire.Entries(section.Data)), section.Data)
			push.Provisional = w.provisional
			w.gateway(gateway).Send(push, w.Network.Executors(section.Chain).Nodes...)
		}
	}
	w.After(5*time.Millisecond, func() { w.log.order(header) })
}

// load sends a batch through gateway 0 every 20 ms, with a bundle in each if there are two chains.
func (w *world) load(d time.Duration, perBatch int) (all []*wire.Submission) {
	for range d / (20 * time.Millisecond) {
		var batch []*wire.Submission
		for range perBatch {
			batch = append(batch, w.pay(wire.ChainID(1+w.Rand.IntN(w.Network.ChainCount()))))
		}
		if w.Network.ChainCount() > 1 {
			batch = append(batch, w.pay(1, 2))
		}
		w.submit(0, batch...)
		all = append(all, batch...)
		w.Run(20 * time.Millisecond)
	}
	return all
}

// outcome waits until a quorum of each of a submission's chains has told a gateway the same.
func (w *world) outcome(gateway uint8, s *wire.Submission) *told {
	w.t.Helper()
	var all []*told
	id := s.Header.ID()
	for _, chain := range s.Header.Chains() {
		key := outcomeKey{gateway, chain, id}
		agreed := func() bool { return w.outcomes[key] != nil && len(w.outcomes[key].by) >= 2 }
		require.True(w.t, w.RunUntil(5*time.Second, agreed))
		all = append(all, w.outcomes[key])
		require.Equal(w.t, all[0].Reason.Cause, w.outcomes[key].Reason.Cause)
		require.Equal(w.t, all[0].attestation.Slot, w.outcomes[key].attestation.Slot)
	}
	return all[0]
}

// ask sends a message from gateway 1, and returns the first answer of type T.
func ask[T wire.Message](w *world, n *sim.Node, m wire.Message) (answer T) {
	w.t.Helper()
	w.heard = nil
	w.gateway(1).Send(m, n.ID)
	require.True(w.t, w.RunUntil(5*time.Second, func() bool {
		return slices.ContainsFunc(w.heard, func(h heard) (ok bool) {
			answer, ok = h.m.(T)
			return ok && h.from == n.ID && h.gateway == 1
		})
	}), "no %T from %s: %v", answer, n, n.Err)
	return answer
}

func (w *world) roots(n *sim.Node) *wire.Roots {
	all := ask[*wire.Roots](w, n, &wire.AskRoots{Limit: wire.MaxRoots})
	for page := all.Roots; len(page) == wire.MaxRoots; {
		last := page[len(page)-1].Slot
		page = ask[*wire.Roots](w, n, &wire.AskRoots{From: last, Limit: wire.MaxRoots}).Roots
		all.Roots = append(all.Roots, page[1:]...)
	}
	return all
}

// requireSameRoots waits for quiet, and compares every slot that two replicas both keep.
func (w *world) requireSameRoots(chain wire.ChainID) {
	w.t.Helper()
	w.Run(3 * time.Second)
	first := w.roots(w.executor(chain, 0))
	for index := range uint8(2) {
		other := w.roots(w.executor(chain, index+1))
		since := max(first.Since, other.Since)
		from := func(r *wire.Roots) []wire.SlotRoot {
			at := len(r.Roots) - 1
			for r.Roots[at].Slot > since {
				at--
			}
			return append([]wire.SlotRoot{{Root: r.Roots[at].Root}}, r.Roots[at+1:]...)
		}
		require.Equal(w.t, from(first), from(other))
		require.True(w.t, w.executor(chain, index+1).Core.Ready())
	}
}

func (w *world) metric(n *sim.Node, name string) float64 {
	families, err := n.Metrics.Gather()
	require.NoError(w.t, err)
	for _, f := range families {
		if f.GetName() == "harborline_executor_"+name {
			var sum float64
			for _, m := range f.GetMetric() {
				sum += m.GetCounter().GetValue() + m.GetGauge().GetValue()
			}
			return sum
		}
	}
	panic(fmt.Sprintf("no metric %s", name))
}

// orderMiscoded orders a section of chain 1 whose data shards are right, but whose last shard is not. Two replicas
// get a push that claims its root.
func (w *world) orderMiscoded(section []byte) {
	header := &wire.BatchHeader{Coding: w.Network.CodingFor(0)}
	var shards []wire.Shard
	var leaves []sig.Hash
	for i, store := range dispersal.Seal(header, []dispersal.Section{{Chain: 1, Data: section}}) {
		data := slices.Clone(store.Shards[0].Data)
		if i == int(header.Coding.Shards)-1 {
			data[0]++
		}
		leaf := append(binary.BigEndian.AppendUint32(nil, uint32(len(section))), data...)
		shards, leaves = append(shards, wire.Shard{Data: data}),
			append(leaves, sig.DigestBytes("harborline/shard/1", leaf))
	}
	tree := merkle.New(leaves)
	header.Sections[0].Root = tree.Root()
	for i := range shards {
		shards[i].Proof = tree.Proof(i)
		require.True(w.t, dispersal.CheckShard(header.Coding, header.Sections[0], uint8(i), shards[i]))
	}
	w.shards[wire.SectionName{Batch: header.Root(), Chain: 1}] = shards
	w.gateway(0).Send(wire.NewPush(header.Sections[0], 1, section), w.Network.Executors(1).Nodes[:2]...)
	w.log.order(header)
}
