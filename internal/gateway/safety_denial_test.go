package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// deny has the third party's executors tell gateways that a submission did not commit, whatever they say in the log.
func (w *world) deny(lie string, current func() *wire.Submission) {
	w.Filter = func(from, _ *sim.Node, m wire.Message) wire.Message {
		if _, ok := m.(*wire.Results); !ok || from.ID.Chain != thirdID {
			return m
		}
		header := &current().Header
		if lie == "expired" {
			absence := wire.AbsenceOf(w.Network, thirdID, header.ID(), header.Expiry)
			return &wire.Unresolved{IDs: []wire.Standing{
				{ID: header.ID(), State: wire.IDExpired, Signature: w.Network.Sign(from.ID.Index, from.Key, &absence)},
			}}
		}
		list := wire.Outcomes{{ID: header.ID(), Reason: wire.Reason{Cause: wire.Busy}, Culprit: paymentsID}}
		statement := wire.Attestation{Chain: thirdID, Slot: 1, Outcomes: list.Tree().Root(), Count: 1}
		return &wire.Results{
			Attestation: statement, Signature: w.Network.Sign(from.ID.Index, from.Key, &statement),
			Excerpt: list.Excerpt(list.Tree(), []uint32{0}),
		}
	}
}

// The third party's executors vote yes in the log, and tell the gateway something else. If Alice were told that her
// bundle had no effect, she would sign it anew and pay twice. The log proves the commit in that chain's place.
func TestSafetyAThirdPartyChainCannotDenyAPaymentOnHonestChains(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for _, lie := range []string{"aborted", "expired"} {
		t.Run(lie, func(t *testing.T) {
			w, alice, shop := newBankWorld(t), userKey(1), sig.NewKey(sig.Seed{0xcc}).Public()
			s := w.move(alice, shop, paymentsID, pointsID, 0, 100, bankLeg{thirdID, "add", app.None{}})
			w.deny(lie, func() *wire.Submission { return s })
			first := w.submit(0, s)
			w.Run(time.Minute + 10*time.Second) // past its expiry
			late := w.submit(1, s)
			w.Run(10 * time.Second)
			require.EqualValues(t, firstBalance-100, w.balance(paymentsID, alice.Public()))
			w.commits(0, first, late)
			for _, u := range []gateway.Update{first.last(), late.last()} {
				require.Len(t, u.Outcomes, 2)
				ending, err := w.ending(s, u)
				require.NoError(t, err)
				require.True(t, ending.Committed)
				_, err = ending.Settle(w)
				require.NoError(t, err)
			}

			w.Filter = nil
			w.commits(5*time.Second, w.submit(0, w.move(alice, shop, paymentsID, pointsID, 0, 1)))
		})
	}
}

func TestALyingChainCannotPutItsReasonInTheMouthOfOthers(t *testing.T) {
	t.Parallel()
	for _, lie := range []string{"aborted", "expired"} {
		t.Run(lie, func(t *testing.T) {
			w, alice := newBankWorld(t), userKey(1)
			s := w.move(alice, alice.Public(), paymentsID, pointsID, 0, firstBalance+1, bankLeg{thirdID, "add", app.None{}})
			w.deny(lie, func() *wire.Submission { return s })
			u := w.await(5*time.Second, w.submit(0, s))
			require.Equal(t, gateway.Final, u.Stage)
			require.Empty(t, u.Absences, "it has not expired")
			w.requireAbort(s, u, wire.Failed, paymentsID)
		})
	}
}
