package cohost_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/process/cohost"
	"harborline.example/harborline/internal/process/host"
	"harborline.example/harborline/internal/process/transport"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

const chains, patience = 3, 30 * time.Second

var gateway = wire.NodeID{Role: wire.RoleGateway}

// seatOf is the shared executor's.
func seatOf(chain wire.ChainID) wire.NodeID {
	return wire.NodeID{Role: wire.RoleExecutor, Chain: chain, Index: uint8(chain - 1)}
}

type delivery struct {
	from    wire.NodeID
	message wire.Message
}

// rig is a shared executor with the first three of four chains, and a gateway, on real links.
type rig struct {
	*testing.T
	network         *wire.Network
	shared, gateway *host.Host
	core            *cohost.Core
	metrics         *prometheus.Registry
	heard           chan delivery // by the gateway
	ended           chan error
	stopNewest      func() // of the hosts, which is the shared one
}

func newRig(t *testing.T) *rig {
	r := &rig{T: t, metrics: prometheus.NewRegistry(), heard: make(chan delivery, 1024), ended: make(chan error, chains)}
	var listeners [2]net.Listener
	for i := range listeners {
		var err error
		listeners[i], err = net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
	}
	key := sim.Key(node.SharedSelf)
	r.network = sim.NewNetwork(sim.Shape{Sequencers: 1, Storage: 1, Gateways: 1, Chains: chains + 1, Executors: 3}, sim.Unique, func(g *wire.Genesis) {
		g.Gateways[0].Address = listeners[0].Addr().String()
		for c := range chains {
			g.Chains[c].Executors[c] = wire.Member{Key: key.Public(), Address: listeners[1].Addr().String()}
		}
	})
	start := func(self wire.NodeID, key *sig.Key, listener net.Listener, metrics *prometheus.Registry, core node.Start) *host.Host {
		h, err := host.Start(transport.Config{
			Network: r.network.Clone(), Self: self, Key: key, Listener: listener, Log: slog.New(slog.DiscardHandler), Metrics: metrics,
		}, t.TempDir(), core)
		require.NoError(t, err)
		ended, end := context.WithCancel(t.Context())
		end()
		r.stopNewest = sync.OnceFunc(func() { require.NoError(t, h.Wait(ended)) })
		t.Cleanup(r.stopNewest)
		return h
	}
	r.gateway = start(gateway, sim.Key(gateway), listeners[0], prometheus.NewRegistry(), func(node.Config) (node.Core, error) {
		return sim.Receiver(func(from wire.NodeID, m wire.Message) { r.heard <- delivery{from, m} }), nil
	})
	r.shared = start(node.SharedSelf, key, listeners[1], r.metrics, func(cfg node.Config) (_ node.Core, err error) {
		r.core, err = cohost.New(cfg)
		return r.core, err
	})
	return r
}

// add starts a seat that gives each push to handle.
func (r *rig) add(chain wire.ChainID, handle func(cfg node.Config, m *wire.Push)) (added bool) {
	r.shared.Do(func() {
		added = r.core.Add(cohost.Guest{Chain: chain, Ended: func(err error) { r.ended <- err }, Start: func(cfg node.Config) (node.Core, error) {
			return sim.Receiver(func(_ wire.NodeID, m wire.Message) { handle(cfg, m.(*wire.Push)) }), nil
		}})
	})
	return added
}

func echo(cfg node.Config, m *wire.Push) { cfg.Send(m, gateway) }

func (r *rig) push(chain wire.ChainID, section []byte) {
	r.gateway.Do(func() { r.gateway.Send(&wire.Push{Section: section}, seatOf(chain)) })
}

func await[T any](t *testing.T, from <-chan T) (got T) {
	select {
	case got = <-from:
	case <-time.After(patience):
		t.Fatal("nothing has come")
	}
	return got
}

func (r *rig) requireEcho(chain wire.ChainID) {
	r.push(chain, []byte("ping"))
	require.Equal(r, delivery{seatOf(chain), &wire.Push{Section: []byte("ping")}}, await(r.T, r.heard))
}

func (r *rig) ready(chain wire.ChainID) (ready bool) {
	r.shared.Do(func() { ready = r.core.SeatReady(chain) })
	return ready
}

func TestAKeySpeaksOnlyForTheChainsThatListIt(t *testing.T) {
	r := newRig(t)
	require.True(t, r.add(1, echo) && r.add(3, echo))
	require.False(t, r.add(1, echo) || r.add(chains+1, echo), "one runs already, and the other does not list the key")
	r.requireEcho(1)
	r.shared.Do(func() {
		for _, chain := range []wire.ChainID{chains + 1, chains + 2} {
			r.shared.SendParcel(node.Parcel{Chain: chain, Message: wire.AppendMessage(nil, new(wire.TakeOver))}, gateway)
		}
	})
	r.requireEcho(3) // on the same link, and so after those
}

func TestAChainThatLoopsAndIsFloodedHoldsUpNoOther(t *testing.T) {
	r := newRig(t)
	looping, release := context.WithCancel(t.Context())
	defer release()
	entered := make(chan bool, 1024)
	r.add(1, func(node.Config, *wire.Push) {
		entered <- true
		<-looping.Done()
	})
	r.add(2, echo)
	r.push(1, []byte("loop"))
	await(t, entered)
	for range 60 {
		r.push(1, make([]byte, 1<<20))
		r.requireEcho(2)
	}
	require.Eventually(t, func() bool { return !r.ready(1) }, patience, 10*time.Millisecond)
	require.True(t, r.ready(2))
	families, err := r.metrics.Gather()
	require.NoError(t, err)
	var dropped float64
	for _, family := range families {
		if family.GetName() == "harborline_shared_dropped_messages_total" {
			dropped = family.Metric[0].Counter.GetValue()
		}
	}
	require.EqualValues(t, 12, dropped, "what is past 48 MiB")

	release()
	require.Eventually(t, func() bool { return r.ready(1) }, patience, 10*time.Millisecond)
}

func TestAChainThatStopsOrPanicsEndsAlone(t *testing.T) {
	r, failure := newRig(t), errors.New("on purpose")
	r.add(2, echo)
	for want, harm := range map[string]func(node.Config){
		"on purpose":      func(cfg node.Config) { cfg.Stop(failure) },
		"panic: in a run": func(node.Config) { panic("in a run") },
		"panic: in a Work": func(cfg node.Config) {
			cfg.Work(func() { panic("in a Work") }, func() { cfg.Send(new(wire.TakeOver), gateway) })
		},
	} {
		require.True(t, r.add(1, func(cfg node.Config, _ *wire.Push) { harm(cfg) }))
		r.push(1, []byte("harm"))
		require.ErrorContains(t, await(t, r.ended), want)
		require.False(t, r.ready(1))
		r.requireEcho(2)
	}
}

func TestASeatThatIsReplacedEndsAndIsHeardNoMore(t *testing.T) {
	r := newRig(t)
	r.add(1, echo)
	r.add(2, echo)
	r.requireEcho(1)
	next := *r.network.Chain(1)
	next.Executors = []wire.Member{{Key: wire.GenerateNodeKey(false).Public()}, next.Executors[1], next.Executors[2]}
	moved := r.network.Amended(wire.Amendment{Slot: 5, Change: wire.Change{Revision: 1, Chain: next}})
	r.add(3, func(cfg node.Config, m *wire.Push) { // as if its slice had brought the amendment
		cfg.Network.Adopt(moved)
		echo(cfg, m)
	})
	r.requireEcho(3)
	require.ErrorIs(t, await(t, r.ended), wire.ErrRetired)
	require.False(t, r.add(1, echo))
	r.requireEcho(2)
}

// The seat makes both reports in one turn, and the node hears of the loss before that round ends.
func TestNoReportIsSignedOfASlotThatIsKnownToRunAgain(t *testing.T) {
	r := newRig(t)
	loss := &wire.Loss{Spans: []wire.LostSpan{{First: 2, Last: 3}}, Unrun: []wire.Unrun{{Chain: 1, From: 2}}}
	informed := r.network.Amended(wire.Amendment{Slot: 5, Change: wire.Change{Revision: 1, Loss: loss}})
	r.add(1, func(cfg node.Config, _ *wire.Push) {
		for _, slot := range []wire.Slot{5, 6} {
			share := &wire.ReportShare{Report: wire.Report{Chain: 1, Slot: slot}}
			cfg.Commons.SendShare(share, share.Digest(cfg.Network), gateway)
		}
		cfg.Network.Adopt(informed)
	})
	r.push(1, []byte("report"))
	signed := await(t, r.heard).message.(*wire.ReportShares)
	require.Len(t, signed.Reports, 1)
	require.EqualValues(t, 6, signed.Reports[0].Slot)
}

func TestARoundHasOneSignatureAndEachSeatItsOwnVerdicts(t *testing.T) {
	r := newRig(t)
	user := sig.GenerateKey()
	for chain := wire.ChainID(1); chain <= chains; chain++ {
		r.add(chain, func(cfg node.Config, _ *wire.Push) {
			var batch sig.Batch
			for i := range wire.ChainID(chains) {
				signature := user.Sign(sig.Hash{})
				if i+1 == chain {
					signature[0]++
				}
				batch.Add(user.Public(), sig.Hash{}, signature)
			}
			cfg.Commons.Verify(&batch, func(valid []bool) {
				m := &wire.Results{Attestation: wire.Attestation{Chain: chain}}
				for i := range valid {
					if !valid[i] {
						m.Attestation.Slot += wire.Slot(i + 1)
					}
				}
				cfg.Commons.Sign([]sig.Hash{m.Attestation.Digest(cfg.Network)}, func(signatures []wire.TreeSignature) {
					m.Signature = signatures[0]
					cfg.Send(m, gateway)
				})
			})
		})
	}
	require.Eventually(t, func() bool { // a round that is held up ends early
		r.shared.Do(func() {
			for chain := wire.ChainID(1); chain <= chains; chain++ {
				r.core.ReceiveFor(chain, gateway, new(wire.Push), 0, false)
			}
		})
		signatures := map[sig.Signature]bool{}
		for range chains {
			got := await(t, r.heard)
			m := got.message.(*wire.Results)
			require.EqualValues(t, got.from.Chain, m.Attestation.Slot, "only its own bad signature")
			require.Equal(t, got.from.Index, m.Signature.Executor)
			require.True(t, m.Signature.Holds(r.network, r.network.Executors(got.from.Chain).Key(got.from.Index), &m.Attestation))
			signatures[m.Signature.Signature] = true
		}
		return len(signatures) == 1
	}, patience, time.Millisecond)
}

// saver is a core whose clean stop needs a Work.
type saver struct {
	sim.Receiver
	cfg   node.Config
	saved chan<- wire.ChainID
}

func (s saver) Settle(settled func()) {
	s.cfg.Work(func() {}, func() {
		s.saved <- s.cfg.Self.Chain
		settled()
	})
}

func TestACleanStopWaitsForEverySeatsSave(t *testing.T) {
	r, saved := newRig(t), make(chan wire.ChainID, chains)
	r.shared.Do(func() {
		for chain := range wire.ChainID(chains) {
			r.core.Add(cohost.Guest{Chain: chain + 1, Start: func(cfg node.Config) (node.Core, error) { return saver{cfg: cfg, saved: saved}, nil }})
		}
	})
	r.stopNewest()
	require.Len(t, saved, chains)
}

// teller is a core that has run the log up to a time.
type teller struct {
	sim.Receiver
	reached wire.Time
}

func (c teller) Respond(_ wire.Message, answer func(wire.Message)) {
	answer(&wire.LogState{Time: c.reached})
}

func TestASeatThatDoesNotRunCountsForANewEra(t *testing.T) {
	r := newRig(t)
	loading := func() (is bool) {
		r.shared.Do(func() { is = r.core.Loading() })
		return is
	}
	add := func(start node.Start) {
		r.shared.Do(func() { r.core.Add(cohost.Guest{Chain: 1, Ended: func(err error) { r.ended <- err }, Start: start}) })
	}
	r.shared.Do(func() { r.core.Expect(1) })
	require.True(t, loading())
	broken := errors.New("the disk cannot be read")
	add(func(node.Config) (node.Core, error) { return nil, broken })
	require.ErrorIs(t, await(t, r.ended), broken)
	require.True(t, loading())

	add(func(cfg node.Config) (node.Core, error) {
		return teller{func(wire.NodeID, wire.Message) { cfg.Stop(broken) }, 7}, nil
	})
	require.Eventually(t, func() bool { return !loading() }, patience, time.Millisecond)
	r.push(1, nil)
	require.ErrorIs(t, await(t, r.ended), broken)
	require.False(t, loading(), "a chain that has stopped keeps no other in the old era")
	var state *wire.LogState
	r.shared.Respond(new(wire.AskLogState), func(m wire.Message) { state = m.(*wire.LogState) })
	require.EqualValues(t, 7, state.Time)
}

func TestEachSeatIsAskedForItsOwnSavedState(t *testing.T) {
	r := newRig(t)
	for chain := wire.ChainID(1); chain <= 2; chain++ {
		r.shared.Do(func() {
			r.core.Add(cohost.Guest{Chain: chain, Ended: func(error) {}, Start: func(node.Config) (node.Core, error) {
				return teller{reached: wire.Time(chain)}, nil
			}})
		})
	}
	ask := func(chain wire.ChainID) wire.Message {
		answers := make(chan wire.Message, 1)
		r.shared.Respond(&wire.AskSavedState{Chain: chain}, func(m wire.Message) { answers <- m })
		return await(t, answers)
	}
	require.Eventually(t, func() bool { return ask(1) != nil && ask(2) != nil }, patience, time.Millisecond)
	require.Equal(t, &wire.LogState{Time: 1}, ask(1))
	require.Equal(t, &wire.LogState{Time: 2}, ask(2))
	require.Nil(t, ask(3))
	require.Nil(t, ask(60000))
}

func TestASeatStartsWithTheFinalizationThatAnotherHasNoted(t *testing.T) {
	r, seen := newRig(t), make(chan *wire.Decision, 1)
	noted := &wire.Decision{Ballot: wire.Ballot{Kind: wire.Finalize, View: 7}}
	r.add(1, func(cfg node.Config, _ *wire.Push) { cfg.Commons.Note(nil, noted, func(error) { seen <- nil }) })
	r.push(1, nil)
	await(t, seen)
	r.add(2, func(cfg node.Config, _ *wire.Push) { seen <- cfg.Commons.EarlierFinalization() })
	r.push(2, nil)
	require.Equal(t, noted, await(t, seen))
}
