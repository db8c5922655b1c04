package explorer

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

// besideALiar has one submission in slot 5. Chain 1 lies, and answers sooner than chain 2.
type besideALiar struct {
	*fake
	saved      *wire.Submission
	words      map[string]*pb.Progress // by chain
	ending     *pb.Progress            // nil if none comes
	stretchEnd wire.Slot               // where chain 1's pages of history end; the log ends at 9
}

func newBesideALiar(chains ...wire.ChainID) *besideALiar {
	key, s := sig.NewKey(sig.Seed{1}), &wire.Submission{Header: wire.Header{Network: network.ID, Expiry: wire.TimeOf(time.Now())}}
	for _, chain := range chains {
		leg := wire.Leg{Signer: key.Public(), Method: "pay", Args: []byte("{}")}
		s.Legs, s.Header.Legs = append(s.Legs, leg), append(s.Header.Legs, wire.LegRef{Chain: chain, Digest: leg.Digest()})
	}
	for i := range s.Legs {
		s.Legs[i].Signature = key.Sign(s.Header.ID())
	}
	return &besideALiar{fake: newFake(), saved: s, stretchEnd: 1000}
}

func (b *besideALiar) explorer() *explorer { return &explorer{network: network, source: b} }

func word(cause wire.Cause) *pb.Progress {
	reason := &pb.Reason{Cause: cause.String()}
	return &pb.Progress{Place: &pb.Place{Slot: 5}, Reason: reason, Outcomes: []*pb.Outcome{{Slot: 6, Reason: reason}}}
}

func (b *besideALiar) Lookup(ctx context.Context, req *pb.LookupRequest) (*pb.LookupResponse, error) {
	progress := b.ending
	if req.GetChain() != "" {
		progress = b.words[req.GetChain()]
	}
	if req.GetChain() == "chain-2" {
		time.Sleep(time.Millisecond)
	}
	if progress == nil {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return &pb.LookupResponse{Progress: progress}, nil
}

func (b *besideALiar) Fetch(_ context.Context, req *pb.FetchRequest) (*pb.FetchResponse, error) {
	if req.GetPlace().GetSlot() != 5 {
		return nil, connect.NewError(connect.CodeNotFound, nil)
	}
	reply := new(pb.FetchResponse)
	for i, leg := range b.saved.Legs {
		reply.Sections = append(reply.Sections, &pb.Section{
			Chain: network.Chain(b.saved.Header.Legs[i].Chain).Name, Data: codec.Encode(&wire.Entry{Header: b.saved.Header, Leg: leg}),
		})
	}
	return reply, nil
}

// Read never returns from chain 1's account query.
func (b *besideALiar) Read(ctx context.Context, req *pb.ReadRequest) (*pb.ReadResponse, error) {
	reply := new(pb.ReadResponse)
	for _, q := range req.GetQueries() {
		result := `{"queries": [{"name": "balance", "args": {"properties": {"of": {"format": "account"}}}}]}`
		if q.GetName() == "balance" {
			if result = "7"; q.GetChain() == "chain-1" {
				<-ctx.Done()
				return nil, ctx.Err()
			}
		}
		signed := codec.Encode(&wire.SignedReading{Statement: wire.Reading{Result: []byte(result)}})
		reply.Readings = append(reply.Readings, &pb.Reading{SignedReading: signed})
	}
	return reply, nil
}

func (b *besideALiar) Status(ctx context.Context, req *pb.StatusRequest) (*pb.StatusResponse, error) {
	status, err := b.fake.Status(ctx, req)
	for _, id := range network.Nodes() {
		status.Nodes = append(status.Nodes, &pb.NodeStatus{Name: network.Name(id), Answering: true})
	}
	return status, err
}

// Listing has chain 1 give a page without outcomes.
func (b *besideALiar) Listing(_ context.Context, chain wire.ChainID, wanted wire.Selection) (*gateway.ListingReply, error) {
	reply := new(gateway.ListingReply)
	l := &reply.Listing.Statement
	if l.Selection, l.Newest = wanted, 9; chain == 1 {
		l.More, l.Next.Slot = true, b.stretchEnd
	} else {
		reply.Data = codec.Encode(&wire.Listed{Position: wire.Position{Slot: 6}})
	}
	return reply, nil
}

func TestOneChainsWordDoesNotEndABundle(t *testing.T) {
	for name, c := range map[string]struct {
		liar, honest, ending *pb.Progress
		want                 string
	}{
		"a false commit":          {word(wire.Committed), word(wire.Failed), word(wire.Failed), "failed"},
		"a false abort":           {word(wire.Failed), word(wire.Committed), nil, ""},
		"beside a silent chain":   {word(wire.Committed), nil, nil, ""},
		"all say that it commits": {word(wire.Committed), word(wire.Committed), nil, "committed"},
	} {
		synctest.Test(t, func(t *testing.T) {
			b := newBesideALiar(1, 2)
			b.words, b.ending = map[string]*pb.Progress{"chain-1": c.liar, "chain-2": c.honest}, c.ending
			shown, err := b.explorer().submission(t.Context(), b.saved.Header.ID())
			require.NoError(t, err, name)
			require.Equal(t, c.want, shown.Reason.GetCause(), name)
		})
	}
}

func TestAChainThatClaimsEveryIDHidesNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBesideALiar(2)
		b.words = map[string]*pb.Progress{"chain-1": {Place: &pb.Place{Slot: 1}}, "chain-2": word(wire.Committed)}
		shown, err := b.explorer().submission(t.Context(), b.saved.Header.ID())
		require.NoError(t, err)
		require.Equal(t, "committed", shown.Reason.GetCause())
	})
}

// unreadable has storage that does not answer.
type unreadable struct{ Source }

func (unreadable) Fetch(ctx context.Context, _ *pb.FetchRequest) (*pb.FetchResponse, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestAnIDWhoseBatchCannotBeReadIsNotDenied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBesideALiar(2)
		show := func(source Source) *submission {
			ctx, cancel := context.WithTimeout(t.Context(), computeLife)
			defer cancel()
			shown, err := (&explorer{network: network, source: source}).submission(ctx, b.saved.Header.ID())
			require.NoError(t, err)
			return shown
		}
		b.words = map[string]*pb.Progress{"chain-2": word(wire.Committed)}
		require.Equal(t, &submission{Silent: []string{"chain-1"}, Unread: []string{"chain-2"}}, show(unreadable{b}))

		b.words = map[string]*pb.Progress{"chain-1": {Place: &pb.Place{Slot: 1}}}
		require.Empty(t, show(b).Unread, "storage shows that this claim is false")
	})
}

func TestOneChainTakesNothingOfAnothersFromAnAccountsPage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), computeLife)
		defer cancel()
		shown, err := newBesideALiar().explorer().account(ctx, sig.PublicKey{1}, "", bookmark{})
		require.NoError(t, err)
		require.Equal(t, []readingRow{{Chain: "chain-2", Query: "balance", Final: "7"}}, shown.Readings)
		require.Equal(t, []string{"chain-1"}, shown.Skipped)
		require.Len(t, shown.History.Rows, 1)
		require.Equal(t, []string{"chain-1"}, shown.History.Silent)
	})
}

// behind has a status in which chain 2 lags.
type behind struct{ Source }

func (s behind) Status(ctx context.Context, req *pb.StatusRequest) (*pb.StatusResponse, error) {
	status, err := s.Source.Status(ctx, req)
	status.GetChains()[1].Lagging = true
	return status, err
}

func TestAnAccountsHistoryNamesTheChainsThatWereNotAsked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBesideALiar()
		b.stretchEnd = 9
		e := &explorer{network: network, source: behind{b}}
		shown, err := e.account(t.Context(), sig.PublicKey{1}, "", bookmark{})
		require.NoError(t, err)
		require.Equal(t, []string{"chain-2"}, shown.History.Silent)

		shown, err = e.account(t.Context(), sig.PublicKey{1}, "chain-1", bookmark{})
		require.NoError(t, err)
		require.Empty(t, shown.History.Silent)
	})
}

// inventing has chain 1 fill each page with outcomes of the newest slot.
type inventing struct{ *besideALiar }

func (b inventing) Listing(ctx context.Context, chain wire.ChainID, wanted wire.Selection) (*gateway.ListingReply, error) {
	reply, err := b.besideALiar.Listing(ctx, chain, wanted)
	for i := uint32(0); chain == 1 && i < wanted.Limit; i++ {
		at := wire.Position{Slot: 9, Index: 1000 - i}
		reply.Data, reply.Listing.Statement.Next = codec.Append(reply.Data, &wire.Listed{Position: at}), at
	}
	return reply, err
}

// An honest chain too may do either, so the page cannot go without it.
func TestAChainThatEndsEachPageHidesNoOthersOutcomes(t *testing.T) {
	b := newBesideALiar()
	b.stretchEnd = 9
	for name, source := range map[string]Source{"with empty stretches": b, "with invented outcomes": inventing{b}} {
		synctest.Test(t, func(t *testing.T) {
			e := &explorer{network: network, source: source}
			shown, err := e.account(t.Context(), sig.PublicKey{1}, "", bookmark{})
			require.NoError(t, err)
			require.Len(t, shown.History.Further, 1, name)
			require.Equal(t, "chain-2", shown.History.Further[0].Chain, name)
			require.Equal(t, []string{"chain-1", "chain-2"}, shown.History.Chains, name)

			alone, err := e.account(t.Context(), sig.PublicKey{1}, "chain-2", bookmark{})
			require.NoError(t, err)
			require.Equal(t, history{Rows: shown.History.Further, Chains: []string{"chain-2"}}, alone.History, name)
		})
	}
}
