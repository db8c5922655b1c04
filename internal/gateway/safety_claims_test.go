package gateway_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/apps/exchange"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/wire"
)

// depositAndTrade is the bundle of docs/reference/applications.md, with the exchange deciding.
func (w *world) depositAndTrade(key *sig.Key) *wire.Submission {
	order := exchange.Order{
		Ticket: exchange.Ticket{Side: exchange.Buy, Price: 1020}, Size: 2, FillOrKill: true,
		Flow: bank.Flow{Receive: []bank.Remittance{{Chain: paymentsID, Amount: 300}}},
	}
	return w.bundle(key, exchangeID,
		[]app.Message{bank.Message(paymentsID, exchangeID, bank.Payment{To: key.Public(), Amount: 300})},
		bankLeg{paymentsID, bank.CallSend, bank.Flow{Send: []bank.Remittance{{Chain: exchangeID, Amount: 300}}}},
		bankLeg{exchangeID, exchange.CallOrder, order})
}

// tally waits for attempts, and returns how they ended and the median time to final.
func (w *world) tally(attempts []*attempt) (ends map[string]int, median time.Duration) {
	ends = map[string]int{}
	var times []time.Duration
	for _, a := range attempts {
		switch u := w.await(time.Minute, a); {
		case u.Stage != gateway.Final:
			ends[fmt.Sprint(u.Refusal)]++
		default:
			ends[u.Outcomes[0].Outcome.Reason.Cause.String()]++
			times = append(times, u.Timing.Final)
		}
	}
	slices.Sort(times)
	return ends, times[len(times)/2]
}

// A key that owns nothing claims to receive half of the bank's reserve, or the most that a leg may. The sending leg
// decides, so its no comes late.
func TestSafetyUnfundedClaimsDoNotStopOtherUsersBundles(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	const half = 1<<61 + 1<<40
	for _, c := range []struct {
		perTick int
		amount  uint64
	}{{0, 0}, {1, half}, {2, half}, {2, bank.MaxClaim}} {
		t.Run(fmt.Sprintf("%d claims of %d every 16 ms", c.perTick, c.amount), func(t *testing.T) {
			w, pauper := newBankWorld(t), sig.NewKey(sig.Seed{0xbb})
			var honest []*attempt
			for tick := range 750 { // 12 s
				for range c.perTick {
					w.submit(1, w.move(pauper, pauper.Public(), pointsID, paymentsID, pointsID, c.amount))
				}
				if tick >= 375 && tick%4 == 0 {
					key := userKey(1 + len(honest))
					honest = append(honest, w.submit(0, w.move(key, key.Public(), paymentsID, pointsID, 0, 5)))
				}
				w.Run(16 * time.Millisecond)
			}
			ends, median := w.tally(honest)
			require.Equal(t, map[string]int{"committed": len(honest)}, ends)
			require.Less(t, median, 200*time.Millisecond)
		})
	}
}

// With a leg on a chain that gives no verdict, one claim stays open until its deadline. It is paid to one of the
// depositors, so that it shares a balance with them as well as the reserve.
func TestSafetyOneUnfundedClaimDoesNotFailExchangeDeposits(t *testing.T) {
	t.Parallel()
	for _, amount := range []uint64{0, bank.MaxClaim, 1 << 62} {
		t.Run(fmt.Sprint("claim ", amount), func(t *testing.T) {
			w, pauper := newBankWorld(t), sig.NewKey(sig.Seed{0xbb})
			w.isolate(w.Network.Executors(thirdID), true)
			if amount > 0 { // the payments leg decides, so it never runs, and never says no
				w.submit(1, w.move(pauper, userKey(1).Public(), paymentsID, exchangeID, paymentsID, amount,
					bankLeg{thirdID, "add", app.None{}}))
			}
			w.Run(100 * time.Millisecond)
			var honest []*attempt
			for n := range 50 { // 2.5 s
				honest = append(honest, w.submit(0, w.depositAndTrade(userKey(1+n))))
				w.Run(50 * time.Millisecond)
			}
			ends, _ := w.tally(honest)
			require.Equal(t, map[string]int{"committed": len(honest)}, ends)
		})
	}
}

// The receiving leg holds the claim until the untrusted chain, which decides, has said no. Here that chain is the
// exchange, with a bank that does not trust it.
func TestSafetyUnfundedClaimsOnAnEscrowLetSmallerPaymentsThrough(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	const escrow = 100_000
	for _, claim := range []uint64{escrow, escrow - 1000, escrow / 10} {
		t.Run(fmt.Sprint("claims of ", claim), func(t *testing.T) {
			w, pauper := newWorldOfBanks(t, []app.ChainID{paymentsID, pointsID}), sig.NewKey(sig.Seed{0xbb})
			w.commits(time.Second, w.submit(0, w.move(userKey(0), userKey(0).Public(), paymentsID, exchangeID, 0, escrow)))
			var honest []*attempt
			for tick := range 250 { // 4 s
				for n := range 3 {
					key := sig.NewKey(sig.Seed{0xbb, byte(tick), byte(n)})
					w.submit(1, w.move(key, pauper.Public(), exchangeID, paymentsID, exchangeID, claim-uint64(5*len(honest))))
				}
				if tick >= 50 && tick%4 == 0 {
					key := userKey(1 + len(honest))
					honest = append(honest, w.submit(0, w.move(key, key.Public(), exchangeID, paymentsID, exchangeID, 5)))
				}
				w.Run(16 * time.Millisecond)
			}
			ends, median := w.tally(honest)
			require.Equal(t, map[string]int{"committed": len(honest)}, ends)
			require.Less(t, median, 100*time.Millisecond)
		})
	}
}
