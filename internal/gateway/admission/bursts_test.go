package admission

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

func TestALumpWithManyKeysDoesNotShutAnotherCallerOut(t *testing.T) {
	m, lump := newModel(2), &source{count: 6000}
	m.runs = 10
	neighbours := []*source{{count: 1, caller: 1}, {count: 1, caller: 1, gateway: 1}}
	m.run(slot, lump)
	m.run(15*time.Second, neighbours...)
	require.Empty(t, neighbours[0].refused)
	for _, s := range neighbours {
		require.Greater(t, s.served, 15*perSecond*95/100, "another gateway sheds a little while the first queue drains")
		require.Less(t, s.longestInAll, time.Second)
	}
	require.Equal(t, lump.count, lump.served, "a burst waits, and is not refused")
}

func TestACallerThatGoesOnAfterItsLumpIsServedAndItsBacklogEnds(t *testing.T) {
	m, after := newModel(1), &source{count: 16}
	m.runs = 10
	lump := &source{count: 3000}
	m.run(slot, lump)
	m.run(4*time.Second, after)
	require.Less(t, after.refused[refusal.ChainLagging]+after.refused[refusal.Overloaded], 16*4*perSecond*4/5)
	m.run(12*time.Second, &source{count: 16})
	require.Equal(t, lump.count, lump.served)
	c := m.gateways[0]
	require.Less(t, c.backlog.cost, 4*m.runs, "the flood goes on, so the chain's next work is kept ready")
	for _, w := range c.chains[1].flows[0].heads {
		require.LessOrEqual(t, m.now.Sub(w.submission.(job).offered), leastWaiting+slot, "none of the backlog is left")
	}
	m.run(time.Second, after)
	require.Less(t, after.longestInAll, 500*time.Millisecond)
	m.run(2 * leastWaiting)
	require.Zero(t, c.backlog.cost)
}

func TestAQuickChainTakesALumpInAFewRoundTrips(t *testing.T) {
	m, lump := newModel(1), &source{count: 12_000}
	m.run(slot, lump)
	m.run(time.Second)
	require.Equal(t, lump.count, lump.served)
	require.LessOrEqual(t, lump.longestInAll, 8*slot)
}

func TestSteadyWorkDoesNotWaitInAHiccup(t *testing.T) {
	m, s := newModel(1), &source{count: 100}
	m.run(3*time.Second, s)
	for _, stage := range []*int{&m.saves, &m.runs} {
		*stage = 0
		for range 25 {
			m.run(slot, s)
			require.Zero(t, m.gateways[0].backlog.cost)
		}
		*stage = plenty
		m.run(2*time.Second, s)
	}
}

func TestABurstForADeadChainEnds(t *testing.T) {
	m := newModel(1)
	m.runs = 0
	m.run(slot, &source{count: 1000})
	require.Equal(t, 1000-chainWindow.first, m.gateways[0].backlog.cost)
	m.run(2 * time.Second)
	require.Zero(t, m.gateways[0].backlog.cost)
}

// Two callers send transactions and bundles, from many light senders and a heavy one.
func TestBurstsKeepEachSendersOrderAndLeaveNothingBehind(t *testing.T) {
	for seed := range uint64(20) {
		m, random := newModel(1), rand.New(rand.NewPCG(seed, 0))
		c, taken := m.gateways[0], 0
		type numbered struct {
			number int
			claims []Claim
		}
		var flying [][]Claim
		newest := map[uint64]int{}
		admit := func(submission any, no *refusal.Error) {
			require.Nil(t, no)
			s := submission.(numbered)
			for _, claim := range s.claims {
				require.Less(t, newest[claim.Sender()], s.number)
				newest[claim.Sender()] = s.number
			}
			c.Admit(s.claims, m.now)
			flying, taken = append(flying, s.claims), taken+1
		}
		const count = 5000
		for number := 1; taken < count; {
			for n := random.IntN(1000); n > 0 && number <= count; n, number = n-1, number+1 {
				s, caller := numbered{number: number}, CallerOf(random.IntN(2))
				for _, chain := range [][]wire.ChainID{{1}, {2}, {1, 2}, {2, 1}}[random.IntN(4)] {
					key := sig.PublicKey{byte(max(random.IntN(120)-20, 0))}
					s.claims = append(s.claims, NewClaim(caller, &key, chain, 100))
				}
				if waiter, no := c.Wait(s, s.claims, m.now); waiter == nil {
					admit(s, no)
				}
			}
			before, done := taken+len(flying), (len(flying)+1)/2
			for _, claims := range flying[:done] {
				c.Withdraw(claims)
			}
			flying = flying[done:]
			c.Release(m.now, admit)
			c.Release(m.now, admit)
			require.True(t, number <= count || done > 0 || taken+len(flying) > before || taken == count, "nothing moves")
		}
		for _, claims := range flying {
			c.Withdraw(claims)
		}
		m.run(2 * calmAfter)
		require.Zero(t, c.backlog.cost)
		require.Zero(t, len(c.turns)+len(c.accounts)+len(c.chains[1].flows)+c.backlog.flows)
	}
}

// The chain has run them, and they wait there for a key that a dead chain's bundle holds.
func TestTransactionsThatWaitForAKeyHoldBackNoOthers(t *testing.T) {
	m, others := newModel(1), &source{count: 2}
	c := m.gateways[0]
	for i := range 200 {
		for j := range 5 {
			claims := []Claim{NewClaim(others.caller, &sig.PublicKey{byte(i), byte(j), 31: 1}, 1, 100)}
			waiter, _ := c.Wait(nil, claims, m.now)
			require.Nil(t, waiter, "after %d slots", i)
			c.Admit(claims, m.now)
			c.Saved(claims, m.now, m.now)
		}
		m.run(slot, others)
		require.Empty(t, others.refused)
	}
}

func TestAWindowFullOfTransactionsThatWaitForAKeyHoldsBackNoOthers(t *testing.T) {
	m := newModel(1)
	c := m.gateways[0]
	m.run(time.Second)
	for range chainWindow.first {
		claims := []Claim{NewClaim(0, new(sig.PublicKey), 1, 100)}
		c.Admit(claims, m.now)
		c.Saved(claims, m.now, m.now)
	}
	others := &source{count: 2}
	m.run(time.Second, others)
	require.Greater(t, others.served, 100)
	require.LessOrEqual(t, others.longestInAll, time.Duration(m.params.Heartbeat+3)*slot)
}

// The chain seems slow, since all its outcomes are of one caller's calls that wait for a key.
func TestOneCallersLateOutcomesGetNoOtherCallersLumpRefused(t *testing.T) {
	m, lump := newModel(1), &source{count: 3000, caller: 1}
	m.runs = 1
	m.run(slot, &source{count: 20})
	m.run(time.Second, &source{count: 1})
	m.runs = plenty
	m.run(slot, lump)
	m.run(time.Second)
	require.Equal(t, lump.count, lump.served)
}
