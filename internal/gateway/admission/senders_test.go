package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

// A starved machine saves nothing for seconds, and then all at once. So a flood comes as one lump, before any of it has
// been late. Half of the neighbours use a gateway that knows nothing of it.
func TestOneSendersLumpDoesNotShutItsNeighboursOut(t *testing.T) {
	m, lump := newModel(2), &source{count: 6000, key: 1}
	m.runs = 10
	neighbours := []*source{{count: 1}, {count: 1, gateway: 1}}
	m.run(slot, lump)
	m.run(15*time.Second, neighbours...)
	require.Empty(t, neighbours[0].refused)
	for _, s := range neighbours {
		require.Greater(t, s.served, 15*perSecond*99/100)
		require.Less(t, s.longest, time.Second)
	}
	require.Equal(t, lump.count, lump.served, "a burst waits, and is not refused")
}

// The chain slows down, so its window's limit falls to a fraction of what one sender holds.
func TestANarrowedWindowHasRoomBesideASenderThatOverfillsIt(t *testing.T) {
	m, heavy, others := newModel(1), &source{count: 100, key: 1}, &source{count: 2}
	m.run(time.Second, heavy)
	m.runs = 50
	m.run(3*time.Second, heavy, others)
	require.Positive(t, heavy.refused[refusal.SenderOverload])
	require.Empty(t, others.refused)
}

func TestWhatWaitsForItsSenderIsBoundedAndGivenBack(t *testing.T) {
	m := newModel(1)
	c, flying, waiting := m.gateways[0], [][]Claim(nil), 0
	var signer sig.PublicKey
	offer := func(caller Caller) bool {
		claims := []Claim{NewClaim(caller, &signer, 1, 100)}
		switch waiter, no := c.Wait(claims, claims, m.now); {
		case no != nil:
			require.Equal(t, errSender, no)
			return false
		case waiter != nil:
			waiting++
		default:
			c.Admit(claims, m.now)
			flying = append(flying, claims)
		}
		return true
	}
	for offer(1) {
	}
	require.Len(t, flying, 256)
	require.Equal(t, 12_000, len(flying)+waiting)
	require.True(t, offer(2))
	signer[0]++
	require.True(t, offer(1), "the caller's other senders still have room")

	for len(flying) > 0 {
		for _, claims := range flying {
			c.Withdraw(claims)
		}
		flying = nil
		c.Release(m.now, func(claims any, no *refusal.Error) {
			require.Nil(t, no)
			c.Admit(claims.([]Claim), m.now)
			flying, waiting = append(flying, claims.([]Claim)), waiting-1
		})
		require.LessOrEqual(t, len(flying), chainWindow.first, "only work that the chain has run widens the limit")
	}
	require.Zero(t, waiting)
	require.Zero(t, c.backlog.cost)
	m.run(2 * calmAfter)
	require.Empty(t, c.accounts)
	require.Empty(t, c.chains[1].flows)
}

func TestLateWorkFarApartIsNoQueue(t *testing.T) {
	m := newModel(1)
	for range 2 {
		m.runs = 0
		m.run(slot, &source{count: 1})
		m.run(150 * time.Millisecond)
		m.runs = plenty
		m.run(time.Second)
	}
	burst := &source{count: 1000}
	m.run(slot, burst)
	require.Empty(t, burst.refused)
}

// The bundle waits for its sender's burst on chain 1. Her later call on chain 2 might spend what the bundle needs there.
func TestNoCallPassesItsSendersWaitingBundleOnAnotherChain(t *testing.T) {
	m := newModel(1)
	c, alice, bob := m.gateways[0], sig.PublicKey{1}, sig.PublicKey{2}
	var admitted []string
	var flying [][]Claim
	claims := map[string][]Claim{}
	admit := func(name any, no *refusal.Error) {
		require.Nil(t, no)
		c.Admit(claims[name.(string)], m.now)
		admitted, flying = append(admitted, name.(string)), append(flying, claims[name.(string)])
	}
	offer := func(name string, signer sig.PublicKey, chains ...wire.ChainID) {
		for _, chain := range chains {
			claims[name] = append(claims[name], NewClaim(1, &signer, chain, 100))
		}
		if waiter, no := c.Wait(name, claims[name], m.now); waiter == nil {
			admit(name, no)
		}
	}
	for i := range chainWindow.first + 10 {
		offer(fmt.Sprint(i), alice, 1)
	}
	offer("bundle", alice, 2, 1)
	offer("later", alice, 2)
	offer("bob's", bob, 2)
	c.Release(m.now, admit)
	require.Equal(t, []string{"bob's"}, admitted[chainWindow.first:], "only her own calls wait")

	for _, claims := range flying {
		c.Withdraw(claims)
	}
	c.Release(m.now, admit)
	require.Equal(t, []string{"bundle", "later"}, admitted[chainWindow.first+1+10:])
	require.Zero(t, c.backlog.cost)
}
