package client_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/api/frame"
	"harborline.example/harborline/internal/knownbug"
	"harborline.example/harborline/internal/wire"
)

// The failed gateway may have ordered the bundle, so only an outcome can end it. Meanwhile it gives way to the later call.
func TestABundleIsNotOvertakenWhenAGatewayFailsBesideAStoppedChain(t *testing.T) {
	var broken error
	synctest.Test(t, func(t *testing.T) {
		s, gateways := newSender(t), newFakes(t, swallows, swallows)
		gateways[0].refusedTags, gateways[1].refusedTags = map[uint64]bool{}, map[uint64]bool{}
		c := dial(t, gateways, client.Options{})
		bundle := s.send(c, "chain-1", "chain-3")
		usual := c.UsualGateway(bundle)
		time.Sleep(50 * time.Millisecond)
		gateways[1-usual].set(func(m *frame.Reply, tag uint64, submission *wire.Submission) {
			if submission.Header.LegOn(3) < 0 {
				s.saves(m, tag, submission)
				return
			}
			refuses(client.CodeChainLagging, 500*time.Millisecond)(m, tag, submission)
			m.Refused[len(m.Refused)-1].Refusal.Chain = "chain-3"
		})
		gateways[usual].server.kill()
		time.Sleep(time.Second)
		later := s.send(c, "chain-1")
		time.Sleep(time.Second)
		gateways[1-usual].set(s.saves)
		require.NoError(t, s.disorder())
		require.NoError(t, s.errs[later.ID()])
		if broken = s.errs[bundle.ID()]; broken != nil {
			require.ErrorIs(t, broken, errOvertaken)
		}
	})
	knownbug.Shows(t, broken)
}

func TestCallsThatTheClientCannotSignKeepTheOrderOfSending(t *testing.T) {
	salted := func(q *quitter, salt byte) *client.Submission {
		s, err := client.Build(network, client.Draft{
			Salt: [8]byte{salt}, Expiry: time.Now().Add(time.Minute), Legs: []client.Leg{{Chain: "chain-1", Method: "call", Signer: q.key.Public()}},
		})
		require.NoError(q, err)
		return s
	}
	for name, sign := range map[string]func(*testing.T, *quitter, byte) *client.Submission{
		"bytes of other processes": func(t *testing.T, q *quitter, i byte) *client.Submission {
			s := salted(q, i)
			sign := func(digest client.Hash) (client.Signature, error) { return q.key.Sign(digest), nil }
			require.NoError(t, s.SignAt(client.Position{Lane: uint64(i), Number: 1}, q.key.Public(), sign))
			return parsed(t, s.Bytes())
		},
		"bytes that were all taken first": func(t *testing.T, q *quitter, _ byte) *client.Submission {
			return parsed(t, q.sign("stored", client.Draft{}).Bytes())
		},
		"a wallet signs a salted draft": func(_ *testing.T, q *quitter, i byte) *client.Submission {
			s := salted(q, i)
			q.prompt(s)
			return s
		},
		"a wallet signs parsed bytes": func(t *testing.T, q *quitter, i byte) *client.Submission {
			s := parsed(t, salted(q, i).Bytes())
			q.prompt(s)
			return s
		},
	} {
		t.Run(name, func(t *testing.T) {
			var broken error
			synctest.Test(t, func(t *testing.T) {
				q := newQuitter(t)
				first, second := sign(t, q, 1), sign(t, q, 2)
				earlier := q.giveUp(first)
				require.True(t, q.places(q.giveUp(second)))
				if q.places(earlier) {
					broken = errors.New("a call ran after its sender's later one")
				}
			})
			knownbug.Shows(t, broken)
		})
	}
}

// To the client, the jump is a log that falls behind between the greeting and the outcome.
func TestAnOutcomeVerifiesThoughTheClockJumpsWhileItIsAwaited(t *testing.T) {
	var broken error
	synctest.Test(t, func(t *testing.T) {
		gateways := newFakes(t, commitsAt(func() time.Duration { return -2 * time.Minute }, func(*wire.FinalHeader) {}))
		if _, broken = dial(t, gateways, client.Options{}).Submit(t.Context(), build(t, "chain-1")); broken != nil {
			requireError(t, broken, client.CodeUnverified, false)
		}
	})
	knownbug.Shows(t, broken)
}
