package client_test

import (
	"cmp"
	"context"
	"encoding/json"
	"iter"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/merkle"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
	pb "harborline.example/harborline/proto/harborline/v1"
	"harborline.example/harborline/proto/harborline/v1/harborlinev1connect"
)

const keptSlot = 5

// recoveries stages the eras of a network whose admin is sim.AdminKey.
type recoveries struct{ first *wire.Network }

func newRecoveries() recoveries {
	return recoveries{sim.NewNetwork(sim.Shape{Sequencers: 4, Storage: 4, Gateways: 2, Chains: 1, Executors: 3}, sim.WithAdmin,
		func(g *wire.Genesis) { g.Version = 4 })}
}

// finalize has the sequencers of n's newest epoch sign a header.
func finalize(n *wire.Network, h wire.BlockHeader) wire.FinalHeader {
	h.View, h.Registry = n.Epoch().Start()+wire.View(h.Slot), n.Registry()
	ballot := wire.Ballot{Kind: wire.Finalize, View: h.View, Block: h.Hash()}
	return wire.FinalHeader{Header: h, Finality: wire.Finality{Votes: endorse(n.Sequencers(), ballot.Digest(n))}}
}

func (r recoveries) next(e wire.Era) *wire.Network {
	e.Kept.Final, e.Time = finalize(r.first, wire.BlockHeader{Slot: keptSlot, Time: 1}), 2
	return sim.Recovered(r.first, e)
}

// eraGateway has the log of one era up to finalSlot, with an outcome in each slot. It sends one span for each Watch.
type eraGateway struct {
	harborlinev1connect.UnimplementedGatewayServiceHandler
	harborlinev1connect.UnimplementedRegistryServiceHandler
	network   atomic.Pointer[wire.Network]
	kept      *wire.Network // if set, the era of the outcomes and slices that it shows
	stoppedAt time.Time     // if set, the time of its last slot
	reason    wire.Reason   // of the outcome that a lookup gets
}

func (g *eraGateway) signers() *wire.Network { return cmp.Or(g.kept, g.network.Load()) }

func (g *eraGateway) header() []byte {
	return codec.Encode(new(finalize(g.network.Load(), wire.BlockHeader{Slot: finalSlot, Time: wire.TimeOf(cmp.Or(g.stoppedAt, time.Now()))})))
}

func (g *eraGateway) Registry(context.Context, *pb.RegistryRequest) (*pb.RegistryResponse, error) {
	reply := &pb.RegistryResponse{FinalHeader: g.header()}
	if proven := g.network.Load().Prove(0); proven != nil {
		reply.ProvenRegistry = codec.Encode(proven)
	} else if n := g.network.Load(); len(n.Amendments()) > 0 {
		final := finalize(n, wire.BlockHeader{Slot: finalSlot})
		reply.ProvenRegistry = codec.Encode(&wire.ProvenRegistry{Header: final.Header, Finality: final.Finality, Amendments: n.Amendments()})
	}
	return reply, nil
}

func (g *eraGateway) watch(_ context.Context, slot wire.Slot, _ uint32, send func(*pb.WatchResponse) error) error {
	data := codec.Encode(&wire.SlotOutcomes{Slot: slot, Outcomes: wire.Outcomes{{}}})
	span := wire.Span{Chain: 1, From: slot, Until: slot, Outcomes: wire.SpanDigest(data)}
	signed := wire.SignedSpan{Statement: span, Signatures: vouch(g.signers(), &span)}
	return send(&pb.WatchResponse{SignedSpan: codec.Encode(&signed), Data: data, FinalHeader: g.header()})
}

func (g *eraGateway) History(_ context.Context, req *pb.HistoryRequest) (*pb.HistoryResponse, error) {
	cursor, err := wire.ParseCursor(req.GetCursor())
	listing := wire.Listing{Chain: 1, Next: wire.Position{Slot: finalSlot + 1}, Outcomes: wire.ListingDigest(nil)}
	listing.Newest, listing.Selection = finalSlot, wire.Selection{OldestFirst: req.GetOldestFirst(), Cursor: cursor.Position, Limit: req.GetLimit()}
	signed := wire.SignedListing{Statement: listing, Signatures: vouch(g.signers(), &listing)}
	return &pb.HistoryResponse{SignedListing: codec.Encode(&signed), FinalHeader: g.header()}, err
}

func (g *eraGateway) Lookup(context.Context, *pb.LookupRequest) (*pb.LookupResponse, error) {
	p := prove(1, place.Slot, wire.Outcome{Place: place, Reason: g.reason, Culprit: wire.ChainID(min(g.reason.Cause, 1))})
	p.attestation.Signatures = vouch(g.signers(), &p.attestation.Statement)
	return &pb.LookupResponse{Progress: &pb.Progress{FinalHeader: g.header(), Outcomes: []*pb.Outcome{{
		ProvenOutcome: codec.Encode(&p.ProvenOutcome), SignedAttestation: codec.Encode(&p.attestation),
	}}}}, nil
}

func (g *eraGateway) Fetch(_ context.Context, req *pb.FetchRequest) (*pb.FetchResponse, error) {
	p := &wire.ProvenSlice{Slice: wire.Slice{Batches: []wire.OrderedBatch{{Header: wire.BatchHeader{Coding: network.CodingFor(0)}}}}}
	p.Slice.Batches = append(p.Slice.Batches, wire.OrderedBatch{Index: place.Batch, Header: p.Slice.Batches[0].Header})
	tree := merkle.New([]sig.Hash{p.Slice.Digest()})
	final := finalize(g.signers(), wire.BlockHeader{Slot: wire.Slot(req.GetPlace().GetSlot()), Topics: 1, Slices: tree.Root()})
	p.Header, p.Finality = final.Header, final.Finality
	return &pb.FetchResponse{ProvenSlice: codec.Encode(p)}, nil
}

// dial makes a client for which both gateways are g, in an era. The gateway checks no cursor, as a liar would not.
func (g *eraGateway) dial(t *testing.T, known, era *wire.Network) *client.Client {
	g.network.Store(era)
	mux := http.NewServeMux()
	mux.Handle(harborlinev1connect.NewGatewayServiceHandler(g))
	mux.Handle(harborlinev1connect.NewRegistryServiceHandler(g))
	mux.Handle(frame.Path, watchServer(g.watch))
	url := servePipes(t, mux).url
	c, err := client.New(known.Clone(), client.Options{URLs: map[int]string{0: url, 1: url}}.Dialling(dialPipe))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, c.Close()) })
	t.Cleanup(client.ForgetClocks)
	return c
}

// cursorAfter returns the cursor after a slot.
func cursorAfter(spans iter.Seq2[*client.Span, error], slot client.Slot) (cursor string, err error) {
	for span, err := range spans {
		if err != nil {
			return "", err
		} else if span.Until == slot {
			return span.Next, nil
		}
	}
	panic("the spans ended without an error")
}

func TestAFollowerIsToldWhereToGoBackTo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, g, ctx := newRecoveries(), new(eraGateway), t.Context()
		era, running := r.next(wire.Era{}), g.dial(t, r.first, r.first)
		kept, err := cursorAfter(running.Events(ctx, "chain-1", 1), keptSlot)
		require.NoError(t, err)
		page, err := running.History(ctx, "chain-1", client.HistoryOptions{OldestFirst: true})
		require.NoError(t, err)
		var lost string
		for span, failure := range running.Follow(ctx, "chain-1", kept) {
			if err = failure; err == nil {
				require.Empty(t, lost, "it goes on in another log")
				lost = span.Next
				g.network.Store(era)
			}
		}
		resume := wire.Cursor{Position: wire.Position{Slot: keptSlot + 1}, Era: wire.Shorten(era.Era()), Block: wire.ShortHash(keptSlot), Whole: true}
		want := &client.Rollback{Kept: keptSlot, Cursor: resume.String()}
		require.Equal(t, want, client.RollbackOf(err), "%v", err)

		bare := &client.Rollback{Kept: keptSlot, Cursor: era.CursorAt(keptSlot + 1)}
		for cursor, want := range map[string]*client.Rollback{lost: want, "7": bare, page.Next: want} {
			_, err = cursorAfter(g.dial(t, r.first, era).Follow(ctx, "chain-1", cursor), finalSlot)
			require.Equal(t, want, client.RollbackOf(err), "%s: %v", cursor, err)
			_, err = g.dial(t, r.first, era).History(ctx, "chain-1", client.HistoryOptions{OldestFirst: true, Cursor: cursor})
			require.Equal(t, want, client.RollbackOf(err), "%s: %v", cursor, err)
		}
		for _, cursor := range []string{kept, "6", want.Cursor} {
			later, err := cursorAfter(g.dial(t, r.first, era).Follow(ctx, "chain-1", cursor), finalSlot-1)
			require.NoError(t, err, cursor)
			_, err = cursorAfter(g.dial(t, r.first, era).Follow(ctx, "chain-1", later), finalSlot)
			require.NoError(t, err)
		}
		_, err = cursorAfter(g.dial(t, r.first, r.first).Follow(ctx, "chain-1", want.Cursor), finalSlot)
		require.Equal(t, client.CodeUnverified, client.CodeOf(err), "a gateway of the lost log cannot serve the new cursor")
	})
}

func TestAFollowerGoesOnThroughARecoveryThatLosesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, g := newRecoveries(), new(eraGateway)
		era := r.next(wire.Era{Lossless: true})
		for span, err := range g.dial(t, r.first, r.first).Events(t.Context(), "chain-1", keptSlot) {
			require.NoError(t, err)
			if g.network.Store(era); span.Until == finalSlot {
				break
			}
		}
		_, err := cursorAfter(g.dial(t, r.first, era).Events(t.Context(), "chain-1", finalSlot), finalSlot)
		require.NoError(t, err)
	})
}

func TestNothingThatARecoveryHasLostVerifies(t *testing.T) {
	r := newRecoveries()
	era := r.next(wire.Era{})
	for name, hides := range map[string]bool{"beside a header of the new era": false, "from gateways that hide the new era": true} {
		run(t, name, func(t *testing.T) {
			g, shown := &eraGateway{kept: r.first}, era
			if hides {
				g.stoppedAt, shown = time.Now().Add(-proof.MaxAge-time.Second), r.first
			}
			_, err := g.dial(t, r.first, shown).Lookup(t.Context(), client.ID{}, "chain-1")
			require.Equal(t, client.CodeUnverified, client.CodeOf(err), "%v", err)
			_, err = g.dial(t, r.first, shown).FetchBatch(t.Context(), client.Place{Slot: keptSlot + 1})
			require.Equal(t, client.CodeUnverified, client.CodeOf(err), "%v", err)
		})
	}
	run(t, "but all that it has kept does", func(t *testing.T) {
		_, err := new(eraGateway).dial(t, r.first, era).Lookup(t.Context(), client.ID{}, "chain-1")
		require.NoError(t, err)
		_, err = (&eraGateway{kept: r.first}).dial(t, r.first, era).FetchBatch(t.Context(), client.Place{Slot: keptSlot - 1})
		require.NoError(t, err)
	})
}

func TestAnEraThatOnlyAdminsHaveSignedMustLieBesideTheGenesis(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, dir := newRecoveries(), t.TempDir()
		era := r.next(wire.Era{Unwitnessed: true})
		_, err := new(eraGateway).dial(t, r.first, era).Lookup(t.Context(), client.ID{}, "chain-1")
		require.Equal(t, client.CodeUnverified, client.CodeOf(err))
		require.ErrorContains(t, err, "put it beside the genesis")

		genesis, err := json.Marshal(r.first.Genesis)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(dir, "genesis.json"), genesis, 0o600))
		require.NoError(t, os.WriteFile(filepath.Join(dir, wire.RegistryFile), era.Saved(), 0o600))
		known, err := client.LoadNetwork(filepath.Join(dir, "genesis.json"))
		require.NoError(t, err)
		_, err = new(eraGateway).dial(t, known, era).Lookup(t.Context(), client.ID{}, "chain-1")
		require.NoError(t, err)
	})
}

func TestADraftWithASaltAndAnExpiryKeepsItsIDInANewEra(t *testing.T) {
	r := newRecoveries()
	draft := client.Draft{Legs: []client.Leg{{Chain: "chain-1", Method: "call"}}, Salt: [8]byte{1}, Expiry: time.Now().Add(time.Minute)}
	before, err := client.Build(r.first, draft, alice)
	require.NoError(t, err)
	after, err := client.Build(r.next(wire.Era{}), draft, alice)
	require.NoError(t, err)
	require.Equal(t, before.ID(), after.ID())
}

func TestAReadIsNotHeldToASlotThatARecoveryHasLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, g := newRecoveries(), new(eraGateway)
		era, c := r.next(wire.Era{}), g.dial(t, r.first, r.first)
		lost := finalize(r.first, wire.BlockHeader{Slot: 2 * finalSlot, Time: wire.TimeOf(time.Now())})
		require.NoError(t, c.See(codec.Encode(&lost)))
		judge, err := c.BeginRead(client.Query{Chain: "chain-1", Name: "balance"})
		require.NoError(t, err)
		g.network.Store(era)
		_, err = c.Refresh(t.Context())
		require.NoError(t, err)
		require.Equal(t, era.Era(), c.Network().Era())
		asked := wire.Question{Query: "balance", Args: []byte("{}")}
		reading := wire.Reading{Chain: 1, Slot: finalSlot, Time: wire.TimeOf(time.Now()), Question: asked.Digest()}
		require.NoError(t, judge(g.header(), codec.Encode(&wire.SignedReading{Statement: reading, Signatures: vouch(era, &reading)})))
	})
}
