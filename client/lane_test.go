package client_test

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/protocol/wire"
)

func buildDraft(t *testing.T, d client.Draft, keys ...*client.Key) *client.Submission {
	d.Legs = append(d.Legs, client.Leg{Chain: "chain-1", Method: "call", Signer: alice.Public()})
	s, err := client.Build(network, d, keys...)
	require.NoError(t, err)
	return s
}

func parsed(t *testing.T, data []byte) *client.Submission {
	s, err := client.ParseSubmission(network, data)
	require.NoError(t, err)
	return s
}

// hoarding is a gateway that answers as it is told to, and keeps each submission to order it later.
func hoarding(hoard chan<- *wire.Submission, answer behaviour) behaviour {
	return func(m *frame.Reply, tag uint64, submission *wire.Submission) {
		kept := new(wire.Submission)
		_ = codec.Decode(codec.Encode(submission), kept)
		hoard <- kept
		answer(m, tag, submission)
	}
}

// waysToSign each make a submission with a leg of one signer's on chain-1. The number rises with each.
var waysToSign = map[string]func(t *testing.T, c *client.Client, number int) *client.Submission{
	"plainly": func(t *testing.T, _ *client.Client, _ int) *client.Submission { return build(t, "chain-1") },
	"with a salt and an expiry that falls": func(t *testing.T, _ *client.Client, number int) *client.Submission {
		return buildDraft(t, client.Draft{Salt: [8]byte{1}, Expiry: time.Now().Add(time.Minute / time.Duration(1+number))}, alice)
	},
	"with its bytes stored first": func(t *testing.T, _ *client.Client, _ int) *client.Submission {
		s := build(t, "chain-1")
		s.Bytes()
		return s
	},
	"as the last of its signers": func(t *testing.T, _ *client.Client, _ int) *client.Submission {
		s := parsed(t, buildDraft(t, client.Draft{Legs: []client.Leg{{Chain: "chain-2", Method: "call"}}}, bob).Bytes())
		require.NoError(t, s.Sign(alice))
		return s
	},
	"as the first of its signers": func(t *testing.T, _ *client.Client, _ int) *client.Submission {
		s := buildDraft(t, client.Draft{Legs: []client.Leg{{Chain: "chain-2", Method: "call", Signer: bob.Public()}}}, alice)
		require.NoError(t, s.AddSignature(bob.Public(), bob.Sign(parsed(t, s.Bytes()).ID())))
		return s
	},
	"on a device": func(t *testing.T, c *client.Client, _ int) *client.Submission {
		s := buildDraft(t, client.Draft{})
		sign := func(digest client.Hash) (client.Signature, error) { return alice.Sign(digest), nil }
		require.NoError(t, s.SignAt(c.NextPosition(), alice.Public(), sign))
		return s
	},
	"in an agent": func(t *testing.T, _ *client.Client, _ int) *client.Submission {
		s := buildDraft(t, client.Draft{})
		require.NoError(t, s.SignWith(alice.Public(), func(digest client.Hash) (client.Signature, error) { return alice.Sign(digest), nil }))
		return s
	},
	"with a wallet": func(t *testing.T, _ *client.Client, _ int) *client.Submission {
		s := unsignedBy(t, wallet.Signer())
		require.NoError(t, s.AddEthereumSignature(wallet.Signer(), askWallet(t, s)))
		return s
	},
	"with a passkey": func(t *testing.T, _ *client.Client, _ int) *client.Submission {
		s := unsignedBy(t, passkey.Signer())
		challenge, err := s.Challenge(passkey.Signer())
		require.NoError(t, err)
		require.NoError(t, s.AddPasskeySignature(responseOf(passkey.Assert(challenge))))
		return s
	},
}

func unsignedBy(t *testing.T, signer client.PublicKey) *client.Submission {
	s, err := client.Build(network, client.Draft{Legs: []client.Leg{{Chain: "chain-1", Method: "call", Signer: signer}}})
	require.NoError(t, err)
	return s
}

// askWallet has the wallet sign the one leg of s, at the position that the typed data shows.
func askWallet(t *testing.T, s *client.Submission) []byte {
	typed, err := s.TypedData(wallet.Signer())
	require.NoError(t, err)
	var shown struct {
		Message struct{ Lane, Number json.Number }
	}
	require.NoError(t, json.Unmarshal(typed, &shown))
	lane, err := shown.Message.Lane.Int64()
	require.NoError(t, err)
	number, err := shown.Message.Number.Int64()
	require.NoError(t, err)
	header := client.HeaderOf(s)
	return wallet.SignRaw(header.DigestToSign(s.ID(), &wire.Leg{Signer: wallet.Signer(), Lane: uint64(lane), Number: uint32(number)}))
}

func TestAParsedCopyTakesASignatureAtThePositionThatWasAskedFor(t *testing.T) {
	s := unsignedBy(t, wallet.Signer())
	signature := askWallet(t, s)
	require.Equal(t, signature, askWallet(t, s))
	stored, other := parsed(t, s.Bytes()), parsed(t, s.Bytes())
	require.NoError(t, stored.AddEthereumSignature(wallet.Signer(), signature))
	require.NotZero(t, bodyOf(t, stored).Legs[0].Lane)
	require.NoError(t, s.AddEthereumSignature(wallet.Signer(), askWallet(t, other)))
	require.Zero(t, bodyOf(t, s).Legs[0].Lane)
}

func TestACosignerCannotBeMadeToOvertakeItsOwnCalls(t *testing.T) {
	for _, sign := range []func(*client.Submission) error{
		func(s *client.Submission) error { return s.Sign(alice) },
		func(s *client.Submission) error {
			return s.SignWith(alice.Public(), func(digest client.Hash) (client.Signature, error) { return alice.Sign(digest), nil })
		},
	} {
		trap := bodyOf(t, unsignedBy(t, alice.Public()))
		trap.Legs[0].Lane, trap.Legs[0].Number = 7, math.MaxUint32
		s := parsed(t, codec.Encode(trap))
		require.NoError(t, sign(s))
		require.NotEqualValues(t, 7, bodyOf(t, s).Legs[0].Lane)
		require.LessOrEqual(t, bodyOf(t, s).Legs[0].Number, uint32(1))
	}
}

func TestAGatewayThatReordersCanAbortACallButNotRunItLate(t *testing.T) {
	for name, sign := range waysToSign {
		run(t, name, func(t *testing.T) {
			s, hoard := newSender(t), make(chan *wire.Submission, 3)
			gateways := newFakes(t, hoarding(hoard, swallows))
			c := dial(t, gateways, client.Options{})
			for number := range 3 {
				submission := sign(t, c, number)
				id := submission.ID()
				require.Equal(t, id, s.sendBuilt(c, submission).ID())
			}
			first, second, third := <-hoard, <-hoard, <-hoard
			require.Equal(t, []bool{true, false, true}, []bool{s.places(second), s.places(first), s.places(third)})
			gateways[0].set(s.saves)
			require.NoError(t, s.disorder())
			require.Equal(t, map[client.ID]error{s.sent[0].ID(): errOvertaken}, s.errs)
		})
	}
}

func TestACallThatWasGivenUpCannotRunAfterTheNext(t *testing.T) {
	for name, sign := range waysToSign {
		run(t, name, func(t *testing.T) {
			s, hoard := newSender(t), make(chan *wire.Submission, 1)
			gateways := newFakes(t, hoarding(hoard, swallows))
			c := dial(t, gateways, client.Options{})
			ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			defer cancel()
			_, err := c.Submit(ctx, sign(t, c, 0))
			require.ErrorIs(t, err, context.DeadlineExceeded)
			gateways[0].set(s.saves)
			mustCommit(t, c, sign(t, c, 1))
			require.False(t, s.places(<-hoard))
		})
	}
}

func TestTheOrderIsThatOfSendingAndNotOfBuilding(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSender(t)
		c := dial(t, newFakes(t, s.saves), client.Options{})
		built := []*client.Submission{build(t, "chain-1"), build(t, "chain-1", "chain-2"), build(t, "chain-1")}
		var numbers []uint32
		for _, submission := range slices.Backward(built) {
			numbers = append(numbers, bodyOf(t, s.sendBuilt(c, submission)).Legs[0].Number)
		}
		s.requireAllInOrder()
		require.IsIncreasing(t, numbers)
	})
}

func TestCallsThatRunAtOnceDoNotOvertakeEachOther(t *testing.T) {
	for _, name := range []string{"plainly", "with its bytes stored first", "as the last of its signers", "in an agent"} {
		run(t, name, func(t *testing.T) {
			s, seen := newSender(t), 0
			gateways := newFakes(t, s.refusing(client.CodeSenderOverload, func() bool { seen++; return seen%17 == 1 }))
			gateways[0].roundTrip = 2 * time.Millisecond
			clients := []*client.Client{dial(t, gateways, client.Options{}), dial(t, newFakes(t, s.saves), client.Options{})}
			for i := range 32 {
				s.open.Go(func() {
					for range 10 {
						mustCommit(t, clients[i%2], waysToSign[name](t, nil, 0))
					}
				})
			}
			s.open.Wait()
		})
	}
}

func TestADeclinedSubmissionCanBeSentAgainAfterLaterOnesAndRunsOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, hoard := newSender(t), make(chan *wire.Submission, 1)
		gateways := newFakes(t, hoarding(hoard, refuses(client.CodeSenderOverload, time.Second)))
		c, declined := dial(t, gateways, client.Options{RetryFor: -1}), build(t, "chain-1")
		_, err := c.Submit(t.Context(), declined)
		requireDeclined(t, err, client.CodeSenderOverload)
		gateways[0].set(s.saves)
		later := mustCommit(t, c, build(t, "chain-1"))
		mustCommit(t, c, declined)
		s.places(<-hoard)
		require.Equal(t, []client.ID{later.ID, declined.ID()}, s.saved)
	})
}

func TestBytesThatTheProgramHasSeenAreThoseThatAreSentIfTheyHaveAPosition(t *testing.T) {
	for name, sign := range waysToSign {
		run(t, name, func(t *testing.T) {
			hoard := make(chan *wire.Submission, 1)
			c := dial(t, newFakes(t, hoarding(hoard, refuses(client.CodeSenderOverload, time.Second))), client.Options{RetryFor: -1})
			submission := sign(t, c, 0)
			stored := slices.Clone(submission.Bytes())
			own := len(bodyOf(t, submission).Legs) - 1
			bare := bodyOf(t, submission).Legs[own].Lane == 0
			for range 2 {
				_, err := c.Submit(t.Context(), submission)
				requireDeclined(t, err, client.CodeSenderOverload)
				sent := <-hoard
				if require.NotZero(t, sent.Legs[own].Lane); bare { // no later call could keep the stored bytes out
					stored, bare = submission.Bytes(), false
				}
				require.Equal(t, stored, codec.Encode(sent))
			}
		})
	}
}

func TestWhatIsSignedForLaterIsNotOvertaken(t *testing.T) {
	for _, name := range []string{"plainly", "with its bytes stored first"} {
		run(t, name, func(t *testing.T) {
			s, hoard := newSender(t), make(chan *wire.Submission, 100)
			gateways := newFakes(t, hoarding(hoard, refuses(client.CodeNotYetValid, 10*time.Second)))
			c := dial(t, gateways, client.Options{})
			s.sendBuilt(c, buildDraft(t, client.Draft{NotBefore: time.Now().Add(10 * time.Second)}, alice))
			<-hoard
			synctest.Wait()
			gateways[0].set(s.saves)
			var vouchers [][]byte
			for range 3 {
				mustCommit(t, c, waysToSign[name](t, c, 0))
				vouchers = append(vouchers, build(t, "chain-1").Bytes(), build(t, "chain-1").Bytes())
			}
			for _, voucher := range slices.Backward(vouchers) {
				mustCommit(t, c, parsed(t, voucher))
			}
			s.open.Wait()
			require.Empty(t, s.errs)
		})
	}
}

func TestWhatGoesToAChosenGatewayOvertakesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSender(t)
		gateways := newFakes(t, s.saves, s.saves)
		gateways[0].roundTrip = 15 * time.Millisecond
		c := dial(t, gateways, client.Options{})
		s.send(c, "chain-1")
		s.sendBuilt(c, s.send(c, "chain-1"), client.Via(1))
		other := s.sendBuilt(c, build(t, "chain-1"), client.Via(1))
		s.open.Wait()
		require.Empty(t, s.errs)
		require.Equal(t, other.ID(), s.saved[0])
		require.EqualValues(t, 2, gateways[1].received.Load())
	})
}

func TestALaneWhoseNumbersAreUsedUpIsFollowedByAnother(t *testing.T) {
	require.Equal(t, client.Position{Lane: 8}, client.Position{Lane: 7, Number: math.MaxUint32}.Next())
}

func TestNumbersLastJustWhileALongLivedCallOfTheirSignerIsOpen(t *testing.T) {
	for name, sign := range map[string]func(*client.Client, *client.Submission, *client.Key) error{
		"plainly": func(_ *client.Client, s *client.Submission, key *client.Key) error { return s.Sign(key) },
		"with its bytes stored first": func(_ *client.Client, s *client.Submission, key *client.Key) error {
			defer s.Bytes()
			return s.Sign(key)
		},
		"on a device": func(c *client.Client, s *client.Submission, key *client.Key) error {
			return s.SignAt(c.NextPosition(), key.Public(), func(h client.Hash) (client.Signature, error) { return key.Sign(h), nil })
		},
		"elsewhere": func(_ *client.Client, s *client.Submission, key *client.Key) error {
			challenge, _ := s.Challenge(key.Public())
			return s.AddSignature(key.Public(), key.Sign(challenge))
		},
	} {
		run(t, name, func(t *testing.T) {
			s, hoard, key := newSender(t), make(chan *wire.Submission, 1), client.GenerateKey()
			gateways := newFakes(t, hoarding(hoard, swallows))
			c := dial(t, gateways, client.Options{})
			signed := func(key *client.Key, life time.Duration) *client.Submission {
				legs := []client.Leg{{Chain: "chain-1", Method: "call", Signer: key.Public()}}
				submission, err := client.Build(network, client.Draft{Legs: legs, Expiry: time.Now().Add(life)})
				require.NoError(t, err)
				require.NoError(t, sign(c, submission, key))
				return submission
			}
			lasts := func(submission *client.Submission) bool {
				ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
				defer cancel()
				_, _ = c.Submit(ctx, submission)
				return (<-hoard).Legs[0].Number&wire.LastingBit != 0
			}
			long := signed(key, 5*time.Minute)
			require.False(t, lasts(long))
			gateways[0].set(hoarding(hoard, s.saves))
			require.True(t, lasts(signed(key, time.Minute)))
			require.False(t, lasts(signed(client.GenerateKey(), time.Minute)))
			lasts(long) // which now gets its outcome
			require.False(t, lasts(signed(key, time.Minute)))
			require.Len(t, s.saved, 3)
		})
	}
}

func TestADraftHasOneSizeInEveryNewLane(t *testing.T) {
	for range 10_000 {
		require.Len(t, binary.AppendUvarint(nil, client.NewLane().Lane), 6)
	}
}
