package client_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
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

// signedOutcome is an outcome as one chain's executors sign it.
type signedOutcome struct {
	wire.ProvenOutcome
	attestation wire.SignedAttestation
}

func prove(chain wire.ChainID, slot wire.Slot, outcome wire.Outcome) *signedOutcome {
	tree := wire.Outcomes{{ID: wire.ID{1}}, outcome}.Tree()
	p := &signedOutcome{ProvenOutcome: wire.ProvenOutcome{Outcome: outcome, Index: 1, Proof: tree.Proof(1)}}
	p.attestation.Statement = wire.Attestation{Chain: chain, Slot: slot, Outcomes: tree.Root(), Count: 2}
	p.attestation.Signatures = vouch(network, &p.attestation.Statement)
	return p
}

func commitOf(s *wire.Submission) (proofs []*signedOutcome) {
	for _, chain := range s.Header.Chains() {
		proofs = append(proofs,
			prove(chain, finalSlot, wire.Outcome{ID: s.Header.ID(), Place: place, Result: []byte("1")}))
	}
	return proofs
}

// addFinal adds an ending with a group for each outcome, and returns it.
func addFinal(m *frame.Reply, tag uint64, proofs []*signedOutcome) *frame.Ending {
	ending := frame.Ending{Tag: tag}
	for _, p := range proofs {
		ending.Outcomes = append(ending.Outcomes, frame.OutcomeRef{Group: uint32(len(m.Groups))})
		m.Groups = append(m.Groups, proof.Group{
			Attestation: p.attestation, Outcomes: []proof.Indexed{{Index: p.Index, Outcome: p.Outcome}}, Proof: p.Proof,
		})
	}
	m.Timings, m.Endings = []frame.Timing{{}}, append(m.Endings, ending)
	return &m.Endings[len(m.Endings)-1]
}

// behaviour is how a fake gateway answers a submission.
type behaviour func(m *frame.Reply, tag uint64, s *wire.Submission)

func commits(m *frame.Reply, tag uint64, s *wire.Submission) {
	m.Saved = append(m.Saved, frame.Saved{Place: place, Tags: []uint64{tag}})
	for _, chain := range s.Header.Chains() {
		m.Provisional = append(m.Provisional, frame.Provisional{Tag: tag, Chain: chain, Result: []byte("1")})
	}
	addFinal(m, tag, commitOf(s))
}

func swallows(*frame.Reply, uint64, *wire.Submission) {}

func refuses(code client.Code, retryAfter time.Duration) behaviour {
	return func(m *frame.Reply, tag uint64, _ *wire.Submission) {
		no := frame.Refusal{Code: refusal.Code(code), RetryAfter: retryAfter}
		m.Refused = append(m.Refused, frame.Refused{Refusal: no, Tags: []uint64{tag}})
	}
}

func signReading(r wire.Reading) *wire.SignedReading {
	return &wire.SignedReading{Statement: r, Signatures: vouch(network, &r)}
}

// fakeGateway speaks the public API, and does what a test tells it. It holds every node's key.
type fakeGateway struct {
	harborlinev1connect.UnimplementedGatewayServiceHandler
	harborlinev1connect.UnimplementedRegistryServiceHandler
	server    *pipeServer
	behaviour atomic.Pointer[behaviour]
	received  atomic.Int64 // submissions
	resent    atomic.Int64 // those that said so
	frames    atomic.Int64
	open      atomic.Int64 // submissions that it has not ended at once
	streams   atomic.Int64 // that are open
	frozen    atomic.Bool
	down      atomic.Bool  // it takes no stream
	lag       atomic.Int64 // the time that replies spend in a queue, while heartbeats keep coming

	// These are set before a client connects.
	roundTrip   time.Duration
	onlyAnswers bool              // it sends no heartbeats, like a gateway with nothing open
	unasked     chan *frame.Reply // are sent on its stream
	changes     uint32            // that its stream says the registry has had
	registry    func() *pb.RegistryResponse
	header      func() []byte
	greeting    func() []byte // the final header of a stream's first reply, which a gateway leaves out unless it is current
	// lyingExecutor spoils a signature in each answer that the client does not want checked.
	lyingExecutor bool
	// refusedTags, unless it is nil, has it send back the submissions that follow a refused one.
	refusedTags map[uint64]bool
	editReading func(i int, r *wire.SignedReading)
	lookup      *signedOutcome
	outcomeOf   func(id string, chain wire.ChainID) *signedOutcome // takes its place
	openAt      *pb.Place                                          // is what Lookup says instead
	downChain   string                                             // answers no Lookup
	fetched     *pb.FetchResponse
	log         *fakeLog // if set, it answers Lookup, Slices and Fetch
	onlySlices  *fakeLog // serves the pages of a gateway without a log
	logDelay    time.Duration
	// refusal is asked at each Lookup and Fetch for an error to give.
	refusal func() error
}

func (g *fakeGateway) set(b behaviour) { g.behaviour.Store(&b) }

func (g *fakeGateway) thawed(ctx context.Context) error {
	for g.frozen.Load() && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	return ctx.Err()
}

func (g *fakeGateway) serveStream(w http.ResponseWriter, r *http.Request) {
	if g.down.Load() {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	socket, err := frame.Accept(w, r, 0)
	if err != nil {
		return
	}
	defer socket.Break()
	g.streams.Add(1)
	defer g.streams.Add(-1)
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	replies := make(chan *frame.Reply, 1<<10)
	go func() {
		defer cancel()
		for err := error(nil); err == nil; {
			err = socket.Receive(frame.MaxRequestBytes, nil, func(message []byte) error {
				var req frame.Request
				err := errors.Join(g.thawed(ctx), codec.Decode(bytes.Clone(message), &req))
				time.Sleep(g.roundTrip)
				if reply, lag := g.answer(&req), time.Duration(g.lag.Load()); lag > 0 {
					time.AfterFunc(lag, func() { replies <- reply })
				} else {
					replies <- reply
				}
				return err
			})
		}
	}()
	for first := true; err == nil; first = false {
		reply := new(frame.Reply)
		select {
		case reply = <-replies:
		case reply = <-g.unasked:
		case <-time.After(frame.Heartbeat(int(g.open.Load()))):
			if g.onlyAnswers {
				err = ctx.Err()
				continue
			}
		}
		if first && g.greeting != nil {
			reply.FinalHeader = g.greeting()
		} else if first {
			reply.FinalHeader = nil
		}
		err = errors.Join(g.thawed(ctx), socket.Send(reply))
	}
}

func (g *fakeGateway) answer(req *frame.Request) *frame.Reply {
	g.frames.Add(1)
	m := &frame.Reply{Pong: req.Ping, FinalHeader: g.header(), Changes: g.changes}
	for _, submit := range req.Submits {
		var s wire.Submission
		if codec.Decode(submit.Submission, &s) == nil {
			if g.received.Add(1); submit.Resent {
				g.resent.Add(1)
			}
			g.takeInTurn(m, &submit, &s)
		}
	}
	spoils := g.lyingExecutor && req.Verifies
	for i := 0; spoils && i < len(m.Groups); i++ {
		m.Groups[i].Attestation.Signatures[0].Signature[0] ^= 1
	}
	g.open.Add(int64(len(req.Submits) - len(m.Endings) - len(m.Refused) - len(m.OutOfTurn)))
	for _, read := range req.Reads {
		answer := frame.Answer{Tag: read.Tag}
		for i, question := range read.Questions {
			r := signReading(wire.Reading{
				Chain: question.Chain, Slot: finalSlot, Time: wire.TimeOf(time.Now()), Question: question.Digest(),
				Result: []byte("100"),
			})
			if g.editReading != nil {
				g.editReading(i, r)
			}
			if spoils {
				r.Signatures[0].Signature[0] ^= 1
			}
			answer.Readings = append(answer.Readings, codec.Encode(r))
		}
		m.Answers = append(m.Answers, answer)
	}
	return m
}

func (g *fakeGateway) takeInTurn(m *frame.Reply, submit *frame.Submit, s *wire.Submission) {
	before := len(m.Refused) + len(m.OutOfTurn)
	if slices.ContainsFunc(submit.Follows, func(tag uint64) bool { return g.refusedTags[tag] }) {
		m.OutOfTurn = append(m.OutOfTurn, submit.Tag)
	} else {
		(*g.behaviour.Load())(m, submit.Tag, s)
	}
	if g.refusedTags != nil && len(m.Refused)+len(m.OutOfTurn) > before {
		g.refusedTags[submit.Tag] = true
	}
}

func (g *fakeGateway) Read(ctx context.Context, req *pb.ReadRequest) (*pb.ReadResponse, error) {
	var read frame.Read
	for _, query := range req.GetQueries() {
		chain, _ := network.ChainNamed(query.GetChain())
		asked := wire.Question{Query: query.GetName(), Args: query.GetRawArgs()}
		read.Questions = append(read.Questions, frame.Question{Chain: chain, Question: asked})
	}
	answer := g.answer(&frame.Request{Reads: []frame.Read{read}})
	time.Sleep(time.Duration(g.lag.Load()))
	reply := &pb.ReadResponse{FinalHeader: answer.FinalHeader}
	for _, reading := range answer.Answers[0].Readings {
		reply.Readings = append(reply.Readings, &pb.Reading{SignedReading: reading})
	}
	return reply, g.thawed(ctx)
}

func (g *fakeGateway) Lookup(ctx context.Context, req *pb.LookupRequest) (*pb.LookupResponse, error) {
	if g.log != nil {
		return g.log.lookup(req), nil
	} else if err := g.refusal(); err != nil {
		return nil, err
	} else if g.downChain != "" && req.GetChain() == g.downChain {
		<-ctx.Done()
		return nil, ctx.Err()
	} else if g.openAt != nil {
		return &pb.LookupResponse{Progress: &pb.Progress{Place: g.openAt}}, nil
	}
	found := g.lookup
	if chain, _ := network.ChainNamed(req.GetChain()); g.outcomeOf != nil {
		found = g.outcomeOf(req.GetId(), chain)
	}
	if found == nil {
		return nil, cmp.Or(g.thawed(ctx), refusalOfCall(&pb.Refusal{Code: string(client.CodeNotFound), Chain: req.GetChain()}))
	}
	return &pb.LookupResponse{Progress: &pb.Progress{FinalHeader: g.header(), Outcomes: []*pb.Outcome{{
		ProvenOutcome: codec.Encode(&found.ProvenOutcome), SignedAttestation: codec.Encode(&found.attestation),
	}}}}, g.thawed(ctx)
}

func refusalOfCall(no *pb.Refusal) error {
	err := connect.NewError(connect.CodeUnavailable, errors.New(no.GetCode()))
	detail, _ := connect.NewErrorDetail(no)
	err.AddDetail(detail)
	return err
}

func (g *fakeGateway) Fetch(_ context.Context, req *pb.FetchRequest) (*pb.FetchResponse, error) {
	if g.log != nil {
		time.Sleep(g.logDelay)
		return g.log.fetch(req)
	}
	return g.fetched, g.refusal()
}

func (g *fakeGateway) Registry(ctx context.Context, req *pb.RegistryRequest) (*pb.RegistryResponse, error) {
	if g.registry == nil && g.fetched != nil {
		return &pb.RegistryResponse{FinalHeader: g.header()}, nil
	} else if g.registry == nil {
		return g.UnimplementedRegistryServiceHandler.Registry(ctx, req)
	}
	return g.registry(), nil
}

func (g *fakeGateway) Status(context.Context, *pb.StatusRequest) (*pb.StatusResponse, error) {
	status := &pb.StatusResponse{NetworkId: network.ID.String(), Ready: true, LinkVersion: wire.LinkVersion}
	if g.log != nil {
		status.Chains = []*pb.ChainStatus{{Name: "chain-1", Lagging: true, Shed: 1}}
	}
	return status, nil
}

// newFakes must be called within synctest.Test.
func newFakes(t *testing.T, behaviours ...behaviour) (gateways []*fakeGateway) {
	t.Cleanup(client.ForgetClocks)
	client.ForgetOpenCalls()
	for _, b := range behaviours {
		g := &fakeGateway{header: present, refusal: func() error { return nil }}
		g.set(b)
		mux := http.NewServeMux()
		mux.Handle(harborlinev1connect.NewGatewayServiceHandler(g))
		mux.Handle(harborlinev1connect.NewRegistryServiceHandler(g))
		mux.HandleFunc(frame.Path, g.serveStream)
		g.server = servePipes(t, mux)
		gateways = append(gateways, g)
	}
	return gateways
}

// dial makes a client of the fakes alone. The first is the usual gateway of "chain-1".
func dial(t testing.TB, gateways []*fakeGateway, options client.Options) *client.Client {
	options.URLs = map[int]string{}
	for i, g := range gateways {
		options.Gateways, options.URLs[i] = append(options.Gateways, i), g.server.url
	}
	c, err := client.New(network, options.Dialling(dialPipe))
	require.NoError(t, err)
	t.Cleanup(client.ForgetOpenCalls)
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
