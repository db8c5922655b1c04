package client_test

import (
	"fmt"
	"slices"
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
	require.Equal(t, []any{client.TimedOut, "pay-1", place, place.Slot + l.Network.Params.Deadline},
		[]any{outcome.Reason.Cause, outcome.Culprit, outcome.Place, outcome.Slot})
	// The log speaks for the live chain too if that is a moment late, so its own word is taken from its history.
	for span, err := range l.c.Events(t.Context(), "pay-0", outcome.Slot) {
		require.NoError(t, err)
		require.Len(t, span.Outcomes, 1)
		own := span.Outcomes[0]
		require.Equal(t, []any{s.ID(), outcome.Reason, "pay-1", place, outcome.Slot}, []any{own.ID, own.Reason, own.Culprit, own.Place, own.Slot})
		break
	}

	other, err := client.Open(l.GenesisPath, client.Options{Gateways: []int{1}, RetryFor: time.Second})
	require.NoError(t, err)
	defer other.Close()
	again, err := other.Submit(t.Context(), s)
	require.NoError(t, err)
	looked, err := other.Lookup(t.Context(), s.ID(), "pay-0")
	require.NoError(t, err)
	legs := slices.Concat(outcome.Legs, again.Legs)
	for _, leg := range looked.Legs {
		sent := s.Draft().Legs[0] // which a lookup cannot know
		leg.Signer, leg.Method = sent.Signer, sent.Method
		legs = append(legs, leg)
	}
	legs = l.rooted(t, legs)
	for _, leg := range legs {
		require.Equal(t, []any{"pay-0", legs[0]}, []any{leg.Chain, leg})
	}
	for _, o := range []*client.Outcome{outcome, again, looked} {
		o.Legs, o.Timing = nil, client.Timing{}
	}
	require.Equal(t, []*client.Outcome{outcome, outcome}, []*client.Outcome{again, looked})
	_, err = other.Submit(t.Context(), l.build(t, draft))
	requireDeclined(t, err, client.CodeChainLagging)

	draft.Expiry = time.Now().Add(-time.Second)
	_, err = other.Submit(t.Context(), l.build(t, draft))
	requireError(t, err, client.CodeExpired, true)
}
