package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/refusal"
)

const signers = 8

// rush has a few signers send bundles for chains 1 and 2, each followed by a call on chain 2, which is never short of room.
// So every bundle that waits for chain 1 holds up work for another chain.
type rush struct {
	*model
	bundles source
	// even has the signers take turns across slots too. Otherwise the first few send one more in each slot than the others.
	even bool
	sent int
}

func newRush() *rush {
	r := &rush{model: newModel(1), bundles: source{refused: map[refusal.Code]int{}}}
	r.release = r.take
	return r
}

func (r *rush) run(d time.Duration, perSlot int) {
	for range d / slot {
		for i := range perSlot {
			if r.sent++; r.even {
				i = r.sent
			}
			signer := sig.PublicKey{byte(1 + i%signers)}
			r.send(NewClaim(0, &signer, 1, 0), NewClaim(0, &signer, 2, 0))
			r.send(NewClaim(0, &signer, 2, 0))
		}
		r.step(slot)
	}
}

func (r *rush) send(claims ...Claim) {
	j := job{from: &r.bundles, claims: claims, offered: r.now}
	if waiter, no := r.gateways[0].Wait(j, claims, r.now); waiter == nil {
		r.take(j, no)
	}
}

// take leaves out the legs on chain 2.
func (r *rush) take(submission any, no *refusal.Error) {
	if j := submission.(job); len(j.claims) > 1 || no != nil {
		j.claims = j.claims[:1]
		r.admit(j, no)
	}
}

func TestAChainThatIsOnlyBusyIsNotShedAfterAHiccup(t *testing.T) {
	for _, hiccup := range []time.Duration{100 * time.Millisecond, 200 * time.Millisecond, 300 * time.Millisecond, 400 * time.Millisecond} {
		for _, load := range []int{90, 97, 100} {
			t.Run(fmt.Sprint(hiccup, " at ", load, "%"), func(t *testing.T) {
				require.Less(t, longestAfterAHiccup(t, hiccup, load, true), 600*time.Millisecond+hiccup)
				// Signers have equal shares. One that sends 13 in a slot where its share is 12.5 falls behind the others, by up to 200 ms here.
				require.Less(t, longestAfterAHiccup(t, hiccup, load, false), 750*time.Millisecond+hiccup)
			})
		}
	}
}

func longestAfterAHiccup(t *testing.T, hiccup time.Duration, load int, even bool) time.Duration {
	const capacity = 100
	r := newRush()
	r.even, r.runs = even, capacity
	r.run(time.Second, capacity/2)
	r.run(2*time.Second, capacity*5/4) // which leaves half a second of work
	r.runs = 0
	r.run(hiccup, load)
	r.runs = capacity
	chain := r.gateways[0].chains[1]
	for range 5 * time.Second / slot {
		served := r.bundles.served
		r.run(slot, load)
		require.True(t, r.bundles.served == served+capacity || chain.backlog.cost == 0, "the chain is idle while work waits")
	}
	require.Empty(t, r.bundles.refused)
	require.False(t, chain.slowed)
	return r.bundles.longestInAll
}

func TestAChainThatStaysSlowIsShedThoughAllItsWorkHoldsUpOtherWork(t *testing.T) {
	r := newRush()
	r.runs = 200
	r.run(3*time.Second, 100)
	r.runs = 25
	r.run(12*time.Second, 100)
	r.bundles.served, r.bundles.longestInAll = 0, 0
	r.run(4*time.Second, 100)
	require.InEpsilon(t, 25*4*perSecond, r.bundles.served, 0.1)
	require.Less(t, r.bundles.longestInAll, time.Second)
}
