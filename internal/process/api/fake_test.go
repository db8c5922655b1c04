package api

import (
	"bytes"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/gateway/view"
	"harborline.example/harborline/internal/process/api/access"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

var network = sim.NewNetwork(sim.Shape{Sequencers: 4, Storage: 4, Gateways: 1, Chains: 2, Executors: 3})

// fakeCore saves each submission at once, and commits all that are open when finish is called. A read of the query
// "large" gives the largest answer, and any other gives its arguments back.
type fakeCore struct {
	core // Lookup, Fetch and Roots are tested on a real network

	mu   sync.Mutex
	open map[fakeTag]fakeSubmission
	slot wire.Slot

	behind  atomic.Bool
	joining atomic.Bool
	header  []byte
	url     string
	server  *Server
}

func serve(t testing.TB) *fakeCore {
	return serveTo(t, access.Settings{Quota: access.Quota{Calls: 2 * access.MaxCalls}})
}

func serveTo(t testing.TB, clients access.Settings) *fakeCore {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	f := serveOn(t, clients, listener)
	f.url = "http://" + listener.Addr().String()
	return f
}

func serveOn(t testing.TB, clients access.Settings, listener net.Listener) *fakeCore {
	f := &fakeCore{open: map[fakeTag]fakeSubmission{}, header: finalHeader()}
	require.NoError(t, clients.Check())
	var err error
	f.server, err = newServer(f,
		Config{
			Network: network, Do: f.do, Post: f.do, Clients: clients, Log: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
			Outdated: func(wire.NodeID) bool { return false }, Memory: 4 << 30,
		})
	require.NoError(t, err)
	served := make(chan error)
	go func() { served <- f.server.Serve(listener) }()
	t.Cleanup(func() {
		require.NoError(t, f.server.Close())
		require.ErrorIs(t, <-served, http.ErrServerClosed)
	})
	return f
}

func (f *fakeCore) do(event func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	event()
}

func (f *fakeCore) awaitOpen(t testing.TB, want int) {
	t.Helper()
	require.Eventually(t, func() (equal bool) {
		f.do(func() { equal = len(f.open) == want })
		return equal
	}, 30*time.Second, time.Millisecond)
}

// fakeSession refuses what is not for the first chain.
type fakeSession struct {
	core    *fakeCore
	deliver func([]gateway.Update)
	closed  bool
}

type fakeTag struct {
	session *fakeSession
	tag     uint64
}

type fakeSubmission struct {
	id          wire.ID
	provisional bool
}

func (f *fakeCore) Open(_ any, deliver func([]gateway.Update)) gateway.Session {
	return &fakeSession{core: f, deliver: deliver}
}

func refusedUpdate(tag uint64, no *refusal.Error) gateway.Update {
	return gateway.Update{Tag: tag, Stage: gateway.Refused, Refusal: no}
}

func (f *fakeSession) Check(_ time.Time, list []gateway.Submission) (submit func(), refused []gateway.Update) {
	var passed []gateway.Submission
	var ids []wire.ID
	for _, one := range list {
		var s wire.Submission
		if one.Refusal != nil {
			refused = append(refused, refusedUpdate(one.Tag, one.Refusal))
		} else if err := codec.Decode(one.Bytes, &s); err != nil {
			refused = append(refused, refusedUpdate(one.Tag, refusal.New(refusal.Malformed, "%v \xff", err)))
		} else if s.Header.Legs[0].Chain != 1 {
			no := refusal.New(refusal.ChainLagging, "behind").On("chain-2").After(1500 * time.Millisecond)
			refused = append(refused, refusedUpdate(one.Tag, no))
		} else {
			passed, ids = append(passed, one), append(ids, s.Header.ID())
		}
	}
	if len(passed) == 0 {
		return nil, refused
	}
	return func() {
		for i := 0; i < len(passed) && !f.closed; i++ {
			tag := passed[i].Tag
			u := gateway.Update{Tag: tag, ID: ids[i], Stage: gateway.Saved, Place: wire.Place{Slot: 1}}
			if _, taken := f.core.open[fakeTag{f, tag}]; taken {
				u = refusedUpdate(tag, refusal.New(refusal.Malformed, "tag %d is in use", tag))
			} else {
				f.core.open[fakeTag{f, tag}] = fakeSubmission{ids[i], passed[i].Provisional}
			}
			f.deliver([]gateway.Update{u})
		}
	}, refused
}

func (f *fakeSession) Cancel(tags []uint64) int {
	before := len(f.core.open)
	for _, tag := range tags {
		delete(f.core.open, fakeTag{f, tag})
	}
	return before - len(f.core.open)
}

func (f *fakeSession) Close() {
	f.closed = true
	maps.DeleteFunc(f.core.open, func(key fakeTag, _ fakeSubmission) bool { return key.session == f })
}

func (f *fakeCore) finish() {
	f.mu.Lock()
	defer f.mu.Unlock()
	var outcomes wire.Outcomes
	var watchers []func(gateway.Update)
	for key, s := range f.open {
		outcomes = append(outcomes, wire.Outcome{ID: s.id, Result: []byte(`{"paid":5}`)})
		watchers = append(watchers, func(u gateway.Update) {
			if u.Tag = key.tag; s.provisional || u.Stage != gateway.Provisional {
				key.session.deliver([]gateway.Update{u})
			}
		})
	}
	clear(f.open)
	f.slot++
	tree, executors := outcomes.Tree(), network.Executors(1)
	signed := &wire.SignedAttestation{
		Statement: wire.Attestation{Chain: 1, Slot: f.slot, Outcomes: tree.Root(), Count: uint32(len(outcomes))},
	}
	for _, node := range executors.Nodes[:executors.Quorum] {
		signed.Signatures = append(signed.Signatures, network.Sign(node.Index, sim.Key(node), &signed.Statement))
	}
	for i, watch := range watchers {
		proven := wire.ProvenOutcome{Outcome: outcomes[i], Index: uint32(i), Proof: tree.Proof(i)}
		watch(gateway.Update{
			ID: outcomes[i].ID, Stage: gateway.Provisional, Legs: []gateway.ProvisionalLeg{{Chain: 1}},
		})
		watch(gateway.Update{
			ID: outcomes[i].ID, Stage: gateway.Final,
			Outcomes: []gateway.ChainOutcome{{ProvenOutcome: proven, Attestation: signed}},
		})
	}
}

func (f *fakeCore) Confirm(no *refusal.Error, holds func() bool, done func(*refusal.Error)) gateway.Cancel {
	if f.behind.Load() || !holds() {
		no = view.ErrBehind
	}
	done(no)
	return func() {}
}

func (f *fakeCore) CatchUp(done func(*refusal.Error)) gateway.Cancel {
	return f.Confirm(nil, func() bool { return true }, done)
}

func (f *fakeCore) FinalHeader() []byte {
	if f.joining.Load() {
		return nil
	}
	return f.header
}

// finalHeader is past every slot that a test reaches.
func finalHeader() []byte {
	final := wire.FinalHeader{Header: wire.BlockHeader{Slot: 1 << 20, View: 1 << 20, Time: wire.TimeOf(time.Now())}}
	ballot := wire.Ballot{Kind: wire.Finalize, View: final.Header.View, Block: final.Header.Hash()}
	sequencers := network.Sequencers()
	for _, node := range sequencers.Nodes[:sequencers.Quorum] {
		vote := wire.Endorsement{Index: node.Index, Signature: sim.Key(node).Sign(ballot.Digest(network))}
		final.Finality.Votes = append(final.Finality.Votes, vote)
	}
	return codec.Encode(&final)
}

var largeAnswer = bytes.Repeat([]byte{'1'}, wire.MaxAnswerBytes)

func (f *fakeCore) Read(req gateway.ReadRequest, done func(*gateway.ReadReply, *refusal.Error)) gateway.Cancel {
	reply := &gateway.ReadReply{Slot: max(req.Slot, f.slot), Provisional: req.Mode == gateway.ReadProvisional}
	for _, q := range req.Questions {
		reading := wire.Reading{Chain: q.Chain, Slot: reply.Slot, Question: q.Digest(), Result: q.Args}
		if q.Query == "large" {
			reading.Result = largeAnswer
		}
		reply.Readings = append(reply.Readings, wire.SignedReading{Statement: reading})
	}
	done(reply, nil)
	return func() {}
}

func (f *fakeCore) Status(_ bool, done func(*gateway.Status, *refusal.Error)) gateway.Cancel {
	done(&gateway.Status{Ready: true, Slot: f.slot}, nil)
	return func() {}
}
