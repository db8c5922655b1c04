package client_test

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/api/frame"
	"harborline.example/harborline/internal/wire"
)

// quitter gives up each call of a new signer, while a gateway keeps them.
type quitter struct {
	*sender
	client *client.Client
	key    *client.Key
	hoard  chan *wire.Submission
}

func newQuitter(t *testing.T) *quitter {
	hoard := make(chan *wire.Submission, 1)
	return &quitter{newSender(t), dial(t, newFakes(t, hoarding(hoard, swallows)), client.Options{}), client.GenerateKey(), hoard}
}

var signings = []string{"plain", "stored", "salted and stored", "agent", "numbered", "prompt"}

func (q *quitter) sign(way string, d client.Draft) *client.Submission {
	signer := q.key.Public()
	if d.Legs = []client.Leg{{Chain: "chain-1", Method: "call", Signer: signer}}; way == "salted and stored" {
		random := client.GenerateKey().Public()
		d.Salt, d.Expiry = [8]byte(random[:]), time.Now().Add(time.Minute)
	}
	s, err := client.Build(network, d)
	require.NoError(q, err)
	sign := func(digest client.Hash) (client.Signature, error) { return q.key.Sign(digest), nil }
	switch way {
	case "plain":
		require.NoError(q, s.Sign(q.key))
	case "agent":
		require.NoError(q, s.SignWith(signer, sign))
	case "numbered":
		require.NoError(q, s.SignAt(q.client.NextPosition(), signer, sign))
	case "prompt":
		q.prompt(s)
	default:
		require.NoError(q, s.Sign(q.key))
		s.Bytes()
	}
	return s
}

func (q *quitter) prompt(s *client.Submission) {
	challenge, err := s.Challenge(q.key.Public())
	require.NoError(q, errors.Join(err, s.AddSignature(q.key.Public(), q.key.Sign(challenge))))
}

func (q *quitter) try(s *client.Submission) error {
	ctx, cancel := context.WithTimeout(q.Context(), 100*time.Millisecond)
	defer cancel()
	_, err := q.client.Submit(ctx, s)
	return err
}

func (q *quitter) giveUp(s *client.Submission) *wire.Submission {
	require.ErrorIs(q, q.try(s), context.DeadlineExceeded)
	return <-q.hoard
}

func (q *quitter) requireOrder(earlier, later *wire.Submission) {
	require.True(q, q.places(later))
	require.False(q, q.places(earlier), "it ran after a later call")
}

func TestTheOrderHoldsAcrossWaysToSignAndCallsThatAreNeverSent(t *testing.T) {
	for _, first := range signings {
		for _, second := range signings {
			run(t, first+" then "+second, func(t *testing.T) {
				q := newQuitter(t)
				earlier := q.giveUp(q.sign(first, client.Draft{}))
				q.sign(second, client.Draft{})
				q.requireOrder(earlier, q.giveUp(q.sign(second, client.Draft{})))
			})
		}
	}
}

func TestCallsThatAreAllSignedFirstHaveTheOrderOfSending(t *testing.T) {
	for _, way := range signings {
		run(t, way, func(t *testing.T) {
			q := newQuitter(t)
			passed, first, second := q.sign(way, client.Draft{}), q.sign(way, client.Draft{}), q.sign(way, client.Draft{})
			third := q.sign(way, client.Draft{})
			q.requireOrder(q.giveUp(first), q.giveUp(second))
			earlier := q.giveUp(third)
			if way == "prompt" {
				requireDeclined(t, q.try(passed), client.CodeOutOfOrder)
				require.Empty(t, q.hoard)
				q.prompt(passed)
			}
			q.requireOrder(earlier, q.giveUp(passed))
		})
	}
}

func TestANumberOutlastsAnEarlierCallThoughTheClockIsFast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, logTime := newQuitter(t), time.Now().Add(-30*time.Second)
		q.giveUp(q.sign("plain", client.Draft{NotBefore: logTime}))
		later := q.giveUp(q.sign("plain", client.Draft{NotBefore: logTime, Expiry: time.Now().Add(10 * time.Second)}))
		require.NotZero(t, later.Legs[0].Number&wire.LastingBit)
	})
}

func TestACallThatNoNumberCanOutlastIsNotSent(t *testing.T) {
	for _, way := range []string{"plain", "stored", "agent", "numbered", "prompt"} {
		run(t, way, func(t *testing.T) {
			q := newQuitter(t)
			err := q.try(q.sign(way, client.Draft{Expiry: time.Now().Add(time.Hour)}))
			require.Equal(t, client.CodeExpiryTooFar, client.CodeOf(err))
			require.Empty(t, q.hoard)
		})
	}
}

func TestBytesForOthersAreNotOvertaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQuitter(t)
		q.giveUp(q.sign("plain", client.Draft{}))
		voucher := bodyOf(t, q.sign("plain", client.Draft{}).ForOthers())
		require.True(t, q.places(q.giveUp(q.sign("plain", client.Draft{}))))
		require.True(t, q.places(voucher))
	})
}

// TypeScript's line.test.ts draws the same cases.
func TestEachCallKeepsOutAllEarlierOnesUntilTheyExpire(t *testing.T) {
	for seed := 1; seed <= 20; seed++ {
		run(t, strconv.Itoa(seed), func(t *testing.T) {
			q, state := newQuitter(t), seed
			draw := func(n int) int { state = state * 48271 % (1<<31 - 1); return state % n }
			var signed []*client.Submission
			var sent []*wire.Submission
			for range 30 {
				way, life := []string{"plain", "stored", "prompt"}[draw(3)], []time.Duration{10, 60, 300}[draw(3)]*time.Second
				lead := time.Duration(draw(50)) * time.Second
				signed = append(signed, q.sign(way, client.Draft{NotBefore: time.Now().Add(-lead), Expiry: time.Now().Add(life)}))
				if draw(3) == 0 {
					continue
				}
				at := draw(len(signed))
				if client.CodeOf(q.try(signed[at])) == client.CodeOutOfOrder {
					q.prompt(signed[at])
					require.ErrorIs(t, q.try(signed[at]), context.DeadlineExceeded)
				}
				later := <-q.hoard
				for _, earlier := range sent {
					a, b := earlier.Legs[0], later.Legs[0]
					require.True(t, a.Lane != 0 && a.Lane == b.Lane && a.Number&^wire.LastingBit < b.Number&^wire.LastingBit)
					kept := max(later.Header.Expiry, later.Header.NotBefore.Add(wire.ShortLife))
					require.True(t, b.Number&wire.LastingBit != 0 || kept >= earlier.Header.Expiry)
				}
				signed, sent = slices.Delete(signed, at, at+1), append(sent, later)
			}
		})
	}
}

func TestACopyThatIsParsedFromStoredBytesKeepsTheOrder(t *testing.T) {
	for _, first := range []string{"stored", "prompt"} {
		for _, second := range signings {
			run(t, first+" then "+second, func(t *testing.T) {
				q := newQuitter(t)
				stored := q.sign(first, client.Draft{}).Bytes()
				earlier := q.giveUp(parsed(t, stored))
				later := q.giveUp(q.sign(second, client.Draft{}))
				require.Equal(t, earlier, q.giveUp(parsed(t, stored)), "stored bytes can always be sent again")
				q.requireOrder(earlier, later)
			})
		}
	}
}

func TestABurstFromAFastClockIsNotOvertaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(client.ForgetClocks)
		s := newSender(t)
		behind := func(m *frame.Reply, tag uint64, submission *wire.Submission) {
			if early := time.Until(submission.Header.NotBefore.Std()) + 10*time.Second; early > 0 {
				refuses(client.CodeNotYetValid, early+time.Millisecond)(m, tag, submission)
			} else {
				s.saves(m, tag, submission)
			}
		}
		gateways := newFakes(t, behind, behind)
		gateways[0].refusedTags, gateways[1].refusedTags = map[uint64]bool{}, map[uint64]bool{}
		c := dial(t, gateways, client.Options{})
		for i := range 50 {
			s.send(c, "chain-1")
			time.Sleep(time.Duration(i/25) * 10 * time.Millisecond)
		}
		s.requireAllInOrder()
	})
}
