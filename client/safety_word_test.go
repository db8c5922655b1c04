package client_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

func abortOn(chain wire.ChainID, s *wire.Submission, cause wire.Cause, culprit wire.ChainID) *signedOutcome {
	return prove(chain, finalSlot,
		wire.Outcome{ID: s.Header.ID(), Place: place, Reason: wire.Reason{Cause: cause}, Culprit: culprit})
}

// Chain 9 is a third party's, and chain 1 holds the money.
func TestSafetyOneChainsWordIsNoProofForTheOthers(t *testing.T) {
	absent := func(late bool, chains ...wire.ChainID) behaviour {
		return func(m *frame.Reply, tag uint64, s *wire.Submission) {
			expired := addFinal(m, tag, nil)
			for _, chain := range chains {
				expired.Absences = append(expired.Absences, absenceOn(chain, s, unchanged, 2))
			}
			if late {
				m.FinalHeader = codec.Encode(finalHeader(network, finalSlot, s.Header.Expiry.Std().Add(time.Second)))
			}
		}
	}
	for name, lie := range map[string]behaviour{
		"expired before its expiry":               absent(false, 9),
		"expired before its expiry, by all":       absent(false, 1, 9),
		"expired after its expiry, by that chain": absent(true, 9),
		"aborted, and blamed on the honest chain": func(m *frame.Reply, tag uint64, s *wire.Submission) {
			addFinal(m, tag, []*signedOutcome{abortOn(9, s, wire.Busy, 1)})
		},
		"aborted, twice": func(m *frame.Reply, tag uint64, s *wire.Submission) {
			addFinal(m, tag, []*signedOutcome{abortOn(9, s, wire.Busy, 1), abortOn(9, s, wire.Busy, 1)})
		},
		"aborted, with a proof from slots to come": func(m *frame.Reply, tag uint64, s *wire.Submission) {
			addFinal(m, tag, []*signedOutcome{abortOn(9, s, wire.Busy, 1)})
			m.Endings[0].LogProofs = []wire.LogProof{{Chain: 1, Copy: place, Until: place.Slot + network.Params.Deadline}}
		},
	} {
		run(t, name, func(t *testing.T) {
			_, err := dial(t, newFakes(t, lie), client.Options{}).Submit(t.Context(), build(t, "chain-1", "chain-9"))
			requireError(t, err, client.CodeUnverified, false)
		})
	}
	run(t, "aborted, in a lookup", func(t *testing.T) {
		s, gateways := build(t, "chain-9", "chain-1"), newFakes(t, commits)
		body := bodyOf(t, s)
		section := body.AppendEntry(nil, 1)
		gateways[0].lookup = abortOn(1, body, wire.Busy, 9)
		gateways[0].fetched = &pb.FetchResponse{
			ProvenSlice: codec.Encode(orderedAt(place, section)), Sections: []*pb.Section{{Data: section}},
		}
		_, err := dial(t, gateways, client.Options{}).Lookup(t.Context(), s.ID(), "chain-1")
		require.ErrorContains(t, err, "one word for each chain")
	})
}

func TestNoChainIsBelievedAboutAnother(t *testing.T) {
	type account struct {
		cause   wire.Cause
		culprit wire.ChainID
	}
	for name, c := range map[string]struct {
		first, second account
		cause         client.Cause
		culprit       string
	}{
		"they agree":        {account{wire.TimedOut, 1}, account{wire.TimedOut, 1}, client.TimedOut, "chain-1"},
		"one blames itself": {account{wire.Busy, 1}, account{wire.Failed, 1}, client.Failed, "chain-1"},
		"each the other":    {account{wire.Busy, 1}, account{wire.TimedOut, 9}, client.Disputed, ""},
	} {
		run(t, name, func(t *testing.T) {
			gateways := newFakes(t, func(m *frame.Reply, tag uint64, s *wire.Submission) {
				addFinal(m, tag, []*signedOutcome{
					abortOn(9, s, c.first.cause, c.first.culprit), abortOn(1, s, c.second.cause, c.second.culprit),
				})
			})
			outcome, err := dial(t, gateways, client.Options{}).Submit(t.Context(), build(t, "chain-9", "chain-1"))
			require.NoError(t, err)
			require.Equal(t, []any{c.cause, c.culprit}, []any{outcome.Reason.Cause, outcome.Culprit})
			require.Equal(t, c.first.cause, outcome.Legs[0].Reason.Cause)
		})
	}
}

func TestWhatWasOnceSentIsNeverCalledRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := dial(t, newFakes(t, refuses(client.CodeExpiryTooFar, 0)), client.Options{})
		sent, unsent := build(t, "chain-1"), build(t, "chain-1")
		received, err := client.ParseSubmission(network, build(t, "chain-1").Bytes())
		require.NoError(t, err)
		_, err = c.Submit(t.Context(), sent)
		requireDeclined(t, err, client.CodeExpiryTooFar)
		require.NoError(t, c.Close())
		requireDeclined(t, c.Send(sent, client.Watch{}), client.CodeClosed)
		requireDeclined(t, c.Send(received, client.Watch{}), client.CodeClosed)
		requireError(t, c.Send(unsent, client.Watch{}), client.CodeClosed, true)
		require.NotEmpty(t, unsent.Bytes())
		requireDeclined(t, c.Send(unsent, client.Watch{}), client.CodeClosed)
	})
}

func TestAStartTimeIsAddedUnlessTheIDIsToBeRepeatable(t *testing.T) {
	start := func(d client.Draft) time.Time {
		d.Legs = []client.Leg{{Chain: "chain-1", Method: "call"}}
		s, err := client.Build(network, d, alice)
		require.NoError(t, err)
		again, err := client.Build(network, s.Draft(), alice)
		require.NoError(t, err)
		require.Equal(t, s.ID(), again.ID())
		return s.Draft().NotBefore
	}
	expiry, salt := time.Now().Add(time.Minute), [8]byte{1}
	require.Zero(t, start(client.Draft{Expiry: expiry, Salt: salt}))
	for _, d := range []client.Draft{{}, {Expiry: expiry}, {Salt: salt}} {
		require.WithinRange(t, start(d), time.Now().Add(-2*time.Minute), time.Now().Add(-time.Second))
	}
}

func TestASubmissionThatIsNotValidYetWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateways := newFakes(t, refuses(client.CodeNotYetValid, 10*time.Millisecond))
		c, ended := dial(t, gateways, client.Options{RetryFor: -1}), make(chan error, 1)
		require.NoError(t, c.Send(build(t, "chain-1"), client.Watch{Final: func(_ *client.Outcome, err error) { ended <- err }}))
		time.Sleep(50 * time.Millisecond)
		require.Greater(t, gateways[0].received.Load(), int64(3))
		gateways[0].set(commits)
		require.NoError(t, <-ended)
	})
}
