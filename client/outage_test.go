package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
)

// The gateway's tests assert how soon this is, in simulated time.
func TestAnAbortIsProvenWhileAChainAndAGatewayAreDead(t *testing.T) {
	l := startNetwork(t)
	draft := draftOf(transfer(0, 1), transfer(1, 1))
	mustCommit(t, l.c, l.build(t, draft))
	for i := range 2 {
		l.Node(fmt.Sprint("executor:pay-1:", i)).Kill()
	}
	s, saved, ended := l.build(t, draft), make(chan client.Place, 1), make(chan *client.Outcome, 1)
	began := time.Now()
	require.NoError(t, l.c.Send(s, client.Watch{
		Saved: func(place client.Place) { saved <- place },
		Final: func(outcome *client.Outcome, err error) {
			t.Logf("ended after %v: %v", time.Since(began), err)
			ended <- outcome
			close(saved)
		},
	}, client.Via(0)))
	place := <-saved
	eventually(t, func() bool {
		status, err := l.c.Status(t.Context(), client.Via(1))
		return err == nil && status.Chains[1].Shed == 1
	})
	l.Node("gateway:0").Kill()
	outcome := <-ended
	require.NotNil(t, outcome)
	require.Equal(t, []any{client.TimedOut, "pay-1", place, place.Slot + l.Network.Params.Deadline, 1},
		[]any{outcome.Reason.Cause, outcome.Culprit, outcome.Place, outcome.Slot, len(outcome.Legs)})

	other, err := client.Open(l.GenesisPath, client.Options{Gateways: []int{1}, RetryFor: time.Second})
	require.NoError(t, err)
	defer other.Close()
	again, err := other.Submit(t.Context(), s)
	require.NoError(t, err)
	looked, err := other.Lookup(t.Context(), s.ID(), "pay-0")
	require.NoError(t, err)
	sent := s.Draft().Legs[0] // which a lookup cannot know
	looked.Legs[0].Signer, looked.Legs[0].Method = sent.Signer, sent.Method
	outcome.Timing, again.Timing, looked.Timing = client.Timing{}, client.Timing{}, client.Timing{}
	require.Equal(t, []*client.Outcome{outcome, outcome}, []*client.Outcome{again, looked})
	_, err = other.Submit(t.Context(), l.build(t, draft))
	requireDeclined(t, err, client.CodeChainLagging)

	draft.Expiry = time.Now().Add(-time.Second)
	_, err = other.Submit(t.Context(), l.build(t, draft))
	requireError(t, err, client.CodeExpired, true)
}
