package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/knownbug"
	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
)

// hand has one caller send so many transactions to a chain, each with a new key, and returns the last refusal.
func (m *model) hand(count int, chain wire.ChainID) (last *refusal.Error) {
	c := m.gateways[0]
	for range count {
		m.keys++
		claims := []Claim{NewClaim(0, &sig.PublicKey{byte(m.keys), byte(m.keys >> 8)}, chain, 100)}
		waits, no := false, ErrOverloaded
		if c.MayEnter(0, 100) {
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

// On starved cores a turn is long, and the gate knows no chains.
func TestAFloodInOneLongTurnDoesNotShutTheGateToAnotherChain(t *testing.T) {
	m := newModel(1)
	c := m.gateways[0]
	c.chains[1].trial.shown, c.window.narrowed = 3000, float64(gatewayWindow.least)
	require.Nil(t, m.hand(1300, 1))
	c.EndTurn(m.now)
	require.NotNil(t, m.hand(1000, 1))
	require.Nil(t, c.judge(NewClaim(0, &sig.PublicKey{}, 2, 100), true, m.now), "the windows have room")
	var broken error
	if no := m.hand(1, 2); no != nil {
		require.Same(t, ErrOverloaded, no)
		broken = no
	}
	c.EndTurn(m.now)
	require.Nil(t, m.hand(1, 2), "the next turn opens it")
	knownbug.Shows(t, broken)
}
