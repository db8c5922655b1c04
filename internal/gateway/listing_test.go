package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

// listing asks chain 1.
func (w *world) listing(via int, wanted wire.Selection) (*gateway.ListingReply, *refusal.Error) {
	w.t.Helper()
	return ask(w, via, func(g *gateway.Gateway, done func(*gateway.ListingReply, *refusal.Error)) {
		g.Listing("", 1, wanted, done)
	})
}

// verifyListing checks a reply as a client does, which has lately been shown a final header.
func (w *world) verifyListing(
	want proof.WantedListing, reply *gateway.ListingReply, shown *wire.FinalHeader,
) (*wire.Listing, []wire.Listed, error) {
	judge, err := proof.NewVerifier(w.Network).Judge(codec.Encode(shown), w.Now())
	require.NoError(w.t, err)
	return judge.Listing(want, codec.Encode(&reply.Listing), reply.Data, codec.Encode(reply.FinalHeader))
}

// listed reads what an account signed on chain 1, oldest first.
func (w *world) listed(account sig.PublicKey) (ids []wire.ID) {
	w.t.Helper()
	want := proof.WantedListing{Chain: 1, Selection: wire.Selection{Account: account, OldestFirst: true, Limit: 4}}
	for more := true; more; {
		reply, no := w.listing(1, want.Selection)
		require.Nil(w.t, no)
		listing, outcomes, err := w.verifyListing(want, reply, reply.FinalHeader)
		require.NoError(w.t, err)
		for _, o := range outcomes {
			require.Equal(w.t, account, o.Signer)
			require.NotZero(w.t, o.Time)
			ids = append(ids, o.Outcome.ID)
		}
		want.Cursor, more = listing.Next, listing.More
	}
	return ids
}

func TestAListingHasAnOutcomeAsSoonAsAnyoneWasToldOfIt(t *testing.T) {
	w := newWorld(t)
	w.sender = sig.NewKey(sig.Seed{200})
	var attempts []*attempt
	for round := range 10 {
		if round == 5 {
			w.Run(16 * time.Second) // past a checkpoint
			w.Node(w.Network.Executors(1).Nodes[0]).Isolated = true
		}
		s := w.sign(time.Minute, add(1))
		attempts = append(attempts, w.submit(0, s))
		w.commits(5*time.Second, attempts[round])
		require.Equal(t, idsOf(attempts), w.listed(s.Legs[0].Signer))
	}
	require.Empty(t, w.listed(sig.PublicKey{1}))
}

func TestAGatewayCannotPassOffAnotherListing(t *testing.T) {
	w := newWorld(t)
	w.commits(time.Second, w.send(add(1)))
	want := proof.WantedListing{Chain: 1, Selection: wire.Selection{Limit: 5}}
	old, _ := w.listing(0, want.Selection)
	w.Run(proof.MaxAge + time.Second)
	fresh, _ := w.listing(0, want.Selection)
	w.Run(time.Second)
	newest, _ := w.listing(0, want.Selection)
	check := func(want proof.WantedListing, reply gateway.ListingReply) error {
		_, _, err := w.verifyListing(want, &reply, newest.FinalHeader)
		return err
	}
	require.NoError(t, check(want, *fresh))
	require.ErrorContains(t, check(want, *old), "old by this computer's clock")
	require.ErrorContains(t, check(want, gateway.ListingReply{Listing: old.Listing, Data: old.Data, FinalHeader: fresh.FinalHeader}), "stale")
	require.ErrorContains(t, check(want, gateway.ListingReply{Listing: fresh.Listing, FinalHeader: fresh.FinalHeader}), "not those")
	forged := *fresh
	forged.Listing.Statement.More = true
	require.ErrorIs(t, check(want, forged), wire.ErrNoQuorum)
	want.AtLeast = newest.Listing.Statement.Newest
	require.ErrorContains(t, check(want, *fresh), "stale")
	want.Account[0]++
	require.ErrorContains(t, check(want, *newest), "another question")
}

func TestOneCallersListingsLeaveRoomForOthers(t *testing.T) {
	w := newWorld(t)
	w.isolate(w.Network.Executors(1), true)
	codes := map[string]map[refusal.Code]int{"greedy": {}, "modest": {}}
	list := func(caller string, count int) {
		w.on(0, func(g *gateway.Gateway) {
			for i := range count {
				g.Listing(caller, 1, wire.Selection{Account: sig.PublicKey{byte(i)}, Limit: 1},
					func(_ *gateway.ListingReply, no *refusal.Error) { codes[caller][no.Code]++ })
			}
		})
	}
	list("greedy", 100)
	list("modest", 3)
	w.Run(15 * time.Second)
	require.Equal(t, map[refusal.Code]int{refusal.Overloaded: 68, refusal.Unavailable: 32}, codes["greedy"])
	require.Equal(t, map[refusal.Code]int{refusal.Unavailable: 3}, codes["modest"])
	w.isolate(w.Network.Executors(1), false)
	w.Run(5 * time.Second)
	require.Empty(t, w.listed(sig.PublicKey{1}))
}
