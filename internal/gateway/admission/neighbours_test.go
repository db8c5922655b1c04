package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
)

func legsOn(chains ...wire.ChainID) func() []wire.LegRef {
	return func() (legs []wire.LegRef) {
		for _, chain := range chains {
			legs = append(legs, wire.LegRef{Chain: chain})
		}
		return legs
	}
}

// hand has one caller send so many transactions to a chain, each with a new key, and returns the last refusal.
func (m *model) hand(count int, chain wire.ChainID) (last *refusal.Error) {
	c := m.gateways[0]
	for range count {
		m.keys++
		claims := []Claim{NewClaim(0, &sig.PublicKey{byte(m.keys), byte(m.keys >> 8)}, chain, 100)}
		waits, no := false, ErrOverloaded
		if c.MayEnter(0, 100, legsOn(chain)) {
			waits, no = c.Wait(nil, claims, 0, m.now)
		}
		if no == nil && !waits {
			no = c.Admit(claims, true, m.now)
		}
		if no != nil {
			last = no
		}
	}
	return last
}

// The gateway's window narrows while a caller's flood for chain 1 is in it, or waits for that chain.
func TestAFloodForOneChainLeavesItsCallerRoomForAnother(t *testing.T) {
	for name, shown := range map[string]float64{"it waits": 0, "it is unsaved": 3000} {
		t.Run(name, func(t *testing.T) {
			m := newModel(1)
			c := m.gateways[0]
			c.chains[1].trial.shown = shown
			require.Nil(t, m.hand(3000, 1))
			c.window.narrowed = float64(gatewayWindow.least)
			for range 2 * firstBurst {
				c.EndTurn(m.now)
				require.NotNil(t, m.hand(5, 1))
				require.Nil(t, m.hand(1, 2))
			}
			for range 3000 {
				c.EndTurn(m.now)
				_ = m.hand(2, 2)
			}
			require.LessOrEqual(t, c.window.held+c.ramped.held, 2*3000, "but no more than the flood has")
		})
	}
}

// On starved cores every answer is late, however little is asked.
func TestAChainThatKeepsUpWithASlowLogIsNotShed(t *testing.T) {
	const gap = 700 * time.Millisecond // between slots
	m, s := newModel(1), &source{count: 140, refused: map[refusal.Code]int{}}
	for range 60 {
		for range s.count {
			m.offer(s)
		}
		m.now = m.now.Add(gap)
		m.nextSlot()
	}
	require.Empty(t, s.refused)
	require.LessOrEqual(t, s.longestInAll, 3*gap)
}

// On starved cores a turn is long.
func TestAFloodInOneLongTurnDoesNotShutTheGateToAnotherChain(t *testing.T) {
	m := newModel(1)
	c := m.gateways[0]
	c.chains[1].trial.shown, c.window.narrowed = 3000, float64(gatewayWindow.least)
	require.Nil(t, m.hand(1300, 1))
	c.EndTurn(m.now)
	require.NotNil(t, m.hand(1000, 1))
	require.Nil(t, c.judge(NewClaim(0, &sig.PublicKey{}, 2, 100), true, m.now), "the windows have room")
	require.Nil(t, m.hand(800, 2))
	require.False(t, c.MayEnter(0, 100, legsOn(1)))
	require.False(t, c.MayEnter(0, 100, legsOn(2, 1)))
	require.Same(t, ErrOverloaded, m.hand(800, 2), "a second flood is shut out too")
}

// The window narrows below what a flood holds. The flood has ended or backed off, so none of it has been refused.
func TestAFloodThatWasNeverRefusedLeavesItsCallerRoomForAnotherChain(t *testing.T) {
	for name, shown := range map[string]float64{"the other chain's work waits": 0, "it goes in at once": 3000} {
		t.Run(name, func(t *testing.T) {
			m := newModel(1)
			c := m.gateways[0]
			for range 30 {
				require.Nil(t, c.Admit([]Claim{NewClaim(0, &sig.PublicKey{}, 1, 255<<10)}, true, m.now))
			}
			c.chains[2].trial.shown, c.window.narrowed = shown, float64(gatewayWindow.least)
			for range 800 {
				c.EndTurn(m.now)
				require.Nil(t, m.hand(1, 2))
			}
			require.NotNil(t, m.hand(1, 1))
		})
	}
}
