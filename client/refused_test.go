package client_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/wire"
)

// Each of these errors would otherwise tell the sender to sign anew, and so to pay twice.
func TestWhatOthersCanStillOrderIsNeverCalledRefused(t *testing.T) {
	closed := func(t *testing.T) *client.Client {
		c := dial(t, newFakes(t, commits), client.Options{})
		require.NoError(t, c.Close())
		return c
	}
	halfSigned := func(t *testing.T) *client.Submission {
		s, err := client.Build(network, client.Draft{Legs: []client.Leg{
			{Chain: "chain-1", Method: "call"}, {Chain: "chain-3", Method: "call", Signer: bob.Public()},
		}}, alice)
		require.NoError(t, err)
		return s
	}
	run(t, "a co-signer has it", func(t *testing.T) {
		s := halfSigned(t)
		require.NotEmpty(t, s.Bytes())
		requireDeclined(t, closed(t).Send(s, client.Watch{}), client.CodeBadSignature)
		require.NoError(t, s.AddSignature(bob.Public(), bob.Sign(s.ID())))
		requireDeclined(t, closed(t).Send(s, client.Watch{}), client.CodeClosed)
	})
	run(t, "the same bytes may have been co-signed before", func(t *testing.T) {
		s, err := client.ParseSubmission(network, halfSigned(t).Bytes())
		require.NoError(t, err)
		require.NoError(t, s.Sign(bob))
		requireDeclined(t, closed(t).Send(s, client.Watch{}), client.CodeClosed)
	})
	run(t, "its draft gave the same id before", func(t *testing.T) {
		draft := client.Draft{
			Legs: []client.Leg{{Chain: "chain-1", Method: "call"}}, Salt: [8]byte{1}, Expiry: time.Now().Add(time.Minute),
		}
		first, err := client.Build(network, draft, alice)
		require.NoError(t, err)
		mustCommit(t, dial(t, newFakes(t, commits), client.Options{}), first)
		again, err := client.Build(network, draft, alice)
		require.NoError(t, err)
		requireDeclined(t, closed(t).Send(again, client.Watch{}), client.CodeClosed)
	})
	run(t, "another call is about to send it", func(t *testing.T) {
		held := make(chan *wire.Submission) // the gateway answers only once this is read
		c, s, ended := dial(t, newFakes(t, hoarding(held, commits)), client.Options{MaxPending: 1}), build(t, "chain-1"), make(chan error, 1)
		require.NoError(t, c.Send(s, client.Watch{Final: func(_ *client.Outcome, err error) { ended <- err }}))
		requireDeclined(t, c.Send(s, client.Watch{}), client.CodeBufferFull)
		<-held
		require.NoError(t, <-ended)
	})
	run(t, "a resend has a wrong option", func(t *testing.T) {
		c, s := dial(t, newFakes(t, commits), client.Options{}), build(t, "chain-1")
		requireError(t, c.Send(s, client.Watch{}, client.Via(9)), client.CodeMalformed, true)
		mustCommit(t, c, s)
		requireDeclined(t, c.Send(s, client.Watch{}, client.Via(9)), client.CodeMalformed)
	})
	run(t, "its chain is not known here yet", func(t *testing.T) {
		body := bodyOf(t, build(t, "chain-1"))
		body.Header.Legs[0].Chain = 10
		_, err := client.ParseSubmission(network, codec.Encode(body))
		requireError(t, err, client.CodeUnknownChain, false)
	})
}

func TestNoGatewayIsBelievedThatMerelySaysExpired(t *testing.T) {
	run(t, "alone", func(t *testing.T) {
		c := dial(t, newFakes(t, refuses(client.CodeExpired, 0)), client.Options{})
		_, err := c.Submit(t.Context(), build(t, "chain-1"))
		requireDeclined(t, err, client.CodeUnverified)
	})
	run(t, "beside an honest one", func(t *testing.T) {
		mustCommit(t, dial(t, newFakes(t, refuses(client.CodeExpired, 0), commits), client.Options{}), build(t, "chain-1"),
			client.Via(0))
	})
}

func TestASubmissionIsDeclinedThoughItsFirstRefusalIsLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateways := newFakes(t, commits)
		c := dial(t, gateways, client.Options{})
		mustCommit(t, c, build(t, "chain-1"))
		gateways[0].set(refuses(client.CodeChainLagging, 100*time.Millisecond))
		gateways[0].frozen.Store(true)
		time.AfterFunc(time.Second, func() { gateways[0].frozen.Store(false) })
		began := time.Now()
		_, err := c.Submit(t.Context(), build(t, "chain-1"))
		requireDeclined(t, err, client.CodeChainLagging)
		require.Less(t, time.Since(began), 6*time.Second, "the pause, RetryFor and a backoff")
	})
}
