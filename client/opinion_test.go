package client_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

func TestARefusalBesideAFrozenGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateways := newFakes(t, refuses(client.CodeChainSuspended, 0), commits)
		c := dial(t, gateways, client.Options{})
		settle()
		gateways[1].frozen.Store(true)
		began := time.Now()
		_, err := c.Submit(t.Context(), build(t, "chain-1"))
		requireDeclined(t, err, client.CodeChainSuspended)
		require.Less(t, time.Since(began), 7*time.Second)
		gateways[1].frozen.Store(false)
		settle()
		require.Zero(t, gateways[1].received.Load(), "Declined would not be true")
	})
}

func TestNoRefusalStandsAgainstSaved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		out := &script{answers: []string{"saved, unavailable 10", "unavailable 10"}}
		gateways := newFakes(t, out.submit, refuses(client.CodeMalformed, 0))
		time.AfterFunc(30*time.Second, func() { gateways[0].set(commits) })
		mustCommit(t, dial(t, gateways, client.Options{}), build(t, "chain-1"))
	})
}

func TestAGatewayThatPausesHasItsSay(t *testing.T) {
	paused := func(t *testing.T, first behaviour) (*client.Client, *client.Submission, []*fakeGateway) {
		s, gateways := build(t, "chain-1"), newFakes(t, first, commits)
		gateways[0].refusal = (&script{answers: []string{"not_found"}}).call
		gateways[1].lookup = commitOf(bodyOf(t, s))[0]
		c := dial(t, gateways, client.Options{})
		settle()
		gateways[1].frozen.Store(true)
		time.AfterFunc(2*time.Second, func() { gateways[1].frozen.Store(false) })
		return c, s, gateways
	}
	run(t, "on a lookup that another denies", func(t *testing.T) {
		c, s, _ := paused(t, commits)
		_, err := c.Lookup(t.Context(), s.ID(), "chain-1")
		require.NoError(t, err)
	})
	for code, retryAfter := range map[client.Code]time.Duration{client.CodeMalformed: 0, client.CodeUnavailable: time.Second} {
		run(t, "and the one that says "+string(code)+" is not flooded", func(t *testing.T) {
			c, s, gateways := paused(t, refuses(code, retryAfter))
			mustCommit(t, c, s)
			require.LessOrEqual(t, gateways[0].received.Load(), int64(4))
		})
	}
}

func TestPendingNeedsAPlaceThatHoldsTheID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, gateways := build(t, "chain-1"), newFakes(t, commits)
		body := bodyOf(t, s)
		gateways[0].openAt = &pb.Place{Slot: uint64(place.Slot), Batch: uint32(place.Batch)}
		gateways[0].fetched = fetchedUnder(wire.BlockHeader{Time: body.Header.Expiry}, body.AppendEntry(nil, 0))
		c := dial(t, gateways, client.Options{})
		_, err := c.Lookup(t.Context(), s.ID(), "chain-1")
		requireError(t, err, client.CodePending, false)
		_, err = c.Lookup(t.Context(), client.ID{1}, "chain-1")
		requireError(t, err, client.CodeNotFound, false)
	})
}
