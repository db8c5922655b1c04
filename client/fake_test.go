package client_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/sim"
	"harborline.example/harborline/internal/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
	"harborline.example/harborline/proto/harborline/v1/harborlinev1connect"
)

// network has the chains "chain-1" to "chain-9", of which the second is contended.
var network = sim.NewNetwork(sim.Shape{Sequencers: 4, Storage: 4, Gateways: 2, Chains: 9, Executors: 3},
	func(g *wire.Genesis) { g.Chains[1].Contended = true })

var alice, bob = client.NewKey(client.Seed{1}), client.NewKey(client.Seed{2})

const finalSlot = 9

var place = client.Place{Slot: 7, Batch: 1}

func build(t testing.TB, chains ...string) *client.Submission {
	var draft client.Draft
	for _, chain := range chains {
		draft.Legs = append(draft.Legs, client.Leg{Chain: chain, Method: "call"})
	}
	s, err := client.Build(network, draft, alice)
	require.NoError(t, err)
	return s
}

func endorse(committee *wire.Committee, digest sig.Hash) (quorum []wire.Endorsement) {
	for _, node := range committee.Nodes[:committee.Quorum] {
		quorum = append(quorum, wire.Endorsement{Index: node.Index, Signature: sim.Key(node).Sign(digest)})
	}
	return quorum
}

// vouch has a quorum sign a statement, each as one of a different number.
func vouch(n *wire.Network, s wire.Statement) (quorum []wire.TreeSignature) {
	chain, _ := s.Subject()
	for _, node := range n.Executors(chain).Nodes[:n.Executors(chain).Quorum] {
		others := make([]sig.Hash, 3*node.Index)
		quorum = append(quorum, n.SignAll(node.Index, sim.Key(node), append(others, s.Digest(n)))[len(others)])
	}
	return quorum
}

func finalHeader(n *wire.Network, slot wire.Slot, at time.Time) *wire.FinalHeader {
	f := &wire.FinalHeader{Header: wire.BlockHeader{Slot: slot, View: wire.View(slot), Time: wire.TimeOf(at)}}
	ballot := wire.Ballot{Kind: wire.Finalize, View: f.Header.View, Block: f.Header.Hash()}
	f.Finality.Votes = endorse(n.Sequencers(), ballot.Digest(n))
	return f
}

// present is the header that a fake gateway sends unless a behaviour sets another.
func present() []byte { return codec.Encode(finalHeader(network, finalSlot, time.Now())) }

// proof is an outcome as one chain's executors sign it.
type proof struct {
	wire.ProvenOutcome
	attestation wire.SignedAttestation
}

func prove(chain wire.ChainID, slot wire.Slot, outcome wire.Outcome) *proof {
	tree := wire.Outcomes{{ID: wire.ID{1}}, outcome}.Tree()
	p := &proof{ProvenOutcome: wire.ProvenOutcome{Outcome: outcome, Index: 1, Proof: tree.Proof(1)}}
	p.attestation.Statement = wire.Attestation{Chain: chain, Slot: slot, Outcomes: tree.Root(), Count: 2}
	p.attestation.Signatures = vouch(network, &p.attestation.Statement)
	return p
}

func commitOf(s *wire.Submission) (proofs []*proof) {
	for _, chain := range s.Header.Chains() {
		proofs = append(proofs,
			prove(chain, finalSlot, wire.Outcome{ID: s.Header.ID(), Place: place, Result: []byte("1")}))
	}
	return proofs
}

func addFinal(m *pb.StreamResponse, tag uint64, proofs []*proof) {
	final := &pb.StreamResponse_Final{Tag: tag}
	for _, p := range proofs {
		final.ProvenOutcomes = append(final.ProvenOutcomes, codec.Encode(&p.ProvenOutcome))
		final.Attestations = append(final.Attestations, uint32(len(m.SignedAttestations)))
		m.SignedAttestations = append(m.SignedAttestations, codec.Encode(&p.attestation))
	}
	m.Final = append(m.Final, final)
}

// behaviour is how a fake gateway answers a submission.
type behaviour func(m *pb.StreamResponse, tag uint64, s *wire.Submission)

func commits(m *pb.StreamResponse, tag uint64, s *wire.Submission) {
	m.Saved = append(m.Saved, &pb.StreamResponse_Saved{Tag: tag, Slot: uint64(place.Slot), Batch: uint32(place.Batch)})
	for _, chain := range s.Header.Chains() {
		m.Provisional = append(m.Provisional, &pb.StreamResponse_Provisional{
			Tag: tag, ChainId: uint32(chain), Provisional: codec.Encode(&wire.Provisional{Result: []byte("1")}),
		})
	}
	addFinal(m, tag, commitOf(s))
}

func swallows(*pb.StreamResponse, uint64, *wire.Submission) {}

func refuses(code client.Code, retryAfter time.Duration) behaviour {
	return func(m *pb.StreamResponse, tag uint64, _ *wire.Submission) {
		m.Refused = append(m.Refused, &pb.StreamResponse_Refused{
			Tag: tag, Refusal: &pb.Refusal{Code: string(code), RetryAfterMs: uint32(retryAfter.Milliseconds())},
		})
	}
}

func signReading(r wire.Reading) *wire.SignedReading {
	return &wire.SignedReading{Statement: r, Signatures: vouch(network, &r)}
}

// fakeGateway speaks the public API, and does what a test tells it. It holds every node's key.
type fakeGateway struct {
	harborlinev1connect.UnimplementedGatewayServiceHandler
	server    *httptest.Server
	behaviour atomic.Pointer[behaviour]
	received  atomic.Int64 // submissions
	frozen    atomic.Bool

	// These are set before a client connects.
	editReading func(i int, r *wire.SignedReading)
	lookup      *proof
	fetched     *pb.FetchResponse
}

func (g *fakeGateway) set(b behaviour) { g.behaviour.Store(&b) }

func (g *fakeGateway) kill() {
	g.server.Listener.Close()
	g.server.CloseClientConnections()
}

func (g *fakeGateway) thawed(ctx context.Context) error {
	for g.frozen.Load() && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	return ctx.Err()
}

func (g *fakeGateway) Stream(ctx context.Context, conn *connect.BidiStream[pb.StreamRequest, pb.StreamResponse]) error {
	var mu sync.Mutex
	send := func(m *pb.StreamResponse) error {
		mu.Lock()
		defer mu.Unlock()
		return errors.Join(g.thawed(ctx), conn.Send(m))
	}
	ctx, cancel := context.WithCancel(ctx)
	var heartbeats sync.WaitGroup
	defer heartbeats.Wait()
	defer cancel()
	heartbeats.Go(func() {
		for send(&pb.StreamResponse{}) == nil {
			time.Sleep(20 * time.Millisecond)
		}
	})
	for {
		req, err := conn.Receive()
		if err != nil {
			return err
		}
		if err := send(g.answer(req)); err != nil {
			return err
		}
	}
}

func (g *fakeGateway) answer(req *pb.StreamRequest) *pb.StreamResponse {
	m := &pb.StreamResponse{Pong: req.GetPing(), FinalHeader: present()}
	for _, submit := range req.GetSubmits() {
		var s wire.Submission
		if codec.Decode(submit.GetSubmission(), &s) == nil {
			g.received.Add(1)
			(*g.behaviour.Load())(m, submit.GetTag(), &s)
		}
	}
	for _, read := range req.GetReads() {
		answered := &pb.StreamResponse_Answered{Tag: read.GetTag()}
		for i, query := range read.GetRequest().GetQueries() {
			chain, _ := network.ChainNamed(query.GetChain())
			question := wire.Question{Query: query.GetName(), Args: query.GetRawArgs()}
			r := signReading(wire.Reading{
				Chain: chain, Slot: finalSlot, Time: wire.TimeOf(time.Now()), Question: question.Digest(),
				Result: []byte("100"),
			})
			if g.editReading != nil {
				g.editReading(i, r)
			}
			answered.SignedReadings = append(answered.SignedReadings, codec.Encode(r))
		}
		m.Answered = append(m.Answered, answered)
	}
	return m
}

func (g *fakeGateway) Lookup(ctx context.Context, _ *pb.LookupRequest) (*pb.LookupResponse, error) {
	return &pb.LookupResponse{Progress: &pb.Progress{FinalHeader: present(), Outcomes: []*pb.Outcome{{
		ProvenOutcome: codec.Encode(&g.lookup.ProvenOutcome), SignedAttestation: codec.Encode(&g.lookup.attestation),
	}}}}, g.thawed(ctx)
}

func (g *fakeGateway) Fetch(context.Context, *pb.FetchRequest) (*pb.FetchResponse, error) {
	return g.fetched, nil
}

func newFakes(t testing.TB, behaviours ...behaviour) (gateways []*fakeGateway) {
	for _, b := range behaviours {
		g := new(fakeGateway)
		g.set(b)
		_, handler := harborlinev1connect.NewGatewayServiceHandler(g)
		g.server = httptest.NewUnstartedServer(handler)
		g.server.Config.Protocols = new(http.Protocols)
		g.server.Config.Protocols.SetUnencryptedHTTP2(true)
		g.server.Start()
		t.Cleanup(g.server.Close)
		gateways = append(gateways, g)
	}
	return gateways
}

// patient keeps a busy machine from looking like a silent gateway, in tests that are not about silence.
var patient = client.Options{Slack: time.Minute}

// dial makes a client of the fakes alone. The first is the usual gateway of "chain-1".
func dial(t testing.TB, gateways []*fakeGateway, options client.Options) *client.Client {
	options.URLs = map[int]string{}
	for i, g := range gateways {
		options.Gateways, options.URLs[i] = append(options.Gateways, i), g.server.URL
	}
	c, err := client.New(network, options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, c.Close()) })
	return c
}

func eventually(t testing.TB, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, 30*time.Second, 5*time.Millisecond)
}

func mustCommit(t testing.TB, c *client.Client, s *client.Submission, options ...client.SendOption) *client.Outcome {
	t.Helper()
	outcome, err := c.Submit(t.Context(), s, options...)
	require.NoError(t, err)
	require.True(t, outcome.Committed(), "%+v", outcome.Reason)
	return outcome
}

func requireError(t testing.TB, err error, code client.Code, refused bool) {
	t.Helper()
	require.Equal(t, code, client.CodeOf(err), "%v", err)
	require.Equal(t, refused, client.IsRefused(err), "whether it was refused: %v", err)
	require.False(t, client.IsDeclined(err), "%v", err)
}

func requireDeclined(t testing.TB, err error, code client.Code) {
	t.Helper()
	require.Equal(t, code, client.CodeOf(err), "%v", err)
	require.True(t, client.IsDeclined(err) && !client.IsRefused(err), "a gateway's word proves nothing: %#v", err)
}

func bodyOf(t testing.TB, s *client.Submission) *wire.Submission {
	body := new(wire.Submission)
	require.NoError(t, codec.Decode(s.Bytes(), body))
	return body
}
