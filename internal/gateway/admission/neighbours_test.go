package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

func legsOn(chains ...wire.ChainID) func() []wire.LegRef {
	return func() (legs []wire.LegRef) {
		for _, chain := range chains {
			legs = append(legs, wire.LegRef{Chain: chain})
		}
		return legs
	}
}

// hand has one caller send so many transactions to a chain, each with a new key. It returns how many have to wait, and the
// last refusal.
func (m *model) hand(count int, chain wire.ChainID) (waiting int, last *refusal.Error) {
	c := m.gateways[0]
	for range count {
		m.keys++
		claims := []Claim{NewClaim(0, &sig.PublicKey{byte(m.keys), byte(m.keys >> 8), 31: 1}, chain, 100)}
		var waiter *Waiter
		no := c.MayEnter(0, 100, legsOn(chain))
		if no == nil {
			waiter, no = c.Wait(claims, claims, m.now)
		}
		switch {
		case no != nil:
			last = no
		case waiter != nil:
			waiting++
		default:
			c.Admit(claims, m.now)
		}
	}
	return waiting, last
}

// requireRoomOnChain2 requires that 800 calls of the caller go in at once.
func (m *model) requireRoomOnChain2(t *testing.T) {
	t.Helper()
	w := &m.gateways[0].wake(2).window
	w.limit, w.perSlot = 3000, 3000
	waiting, no := m.hand(800, 2)
	require.Nil(t, no)
	require.Zero(t, waiting)
}

// On starved cores a turn is long. The caller's flood for chain 1 has filled the gateway's window, and shuts its gate in this turn.
func TestAFloodForOneChainLeavesItsCallerRoomForAnother(t *testing.T) {
	m := newModel(1)
	c := m.gateways[0]
	m.saves = 100
	m.run(4*time.Second, &source{count: 300})
	require.Equal(t, gatewayWindow.least, c.window.limit)
	_, no := m.hand(1000, 1)
	require.Same(t, c.chains[1].errFull, no)
	require.NotNil(t, c.MayEnter(0, 100, legsOn(1)))
	require.NotNil(t, c.MayEnter(0, 100, legsOn(2, 1)))

	flood := c.window.held + c.backlog.cost
	m.requireRoomOnChain2(t)
	_, no = m.hand(6000, 2)
	require.NotNil(t, no, "a second flood is refused too")
	require.LessOrEqual(t, c.window.held+c.backlog.cost, 2*flood)
}

// The gateway's window narrows while the flood is in it, or waits for chain 1. Chain 2 has not shown its speed.
func TestEachTurnOfAFloodLeavesItsCallerRoomForAnotherChain(t *testing.T) {
	for name, limit := range map[string]int{"it waits": chainWindow.first, "it is unsaved": 3000} {
		t.Run(name, func(t *testing.T) {
			m := newModel(1)
			c := m.gateways[0]
			c.chains[1].window.limit, c.chains[1].window.perSlot = limit, limit
			_, no := m.hand(3000, 1)
			require.Nil(t, no)
			c.window.saturated, c.window.limit, c.window.room = true, gatewayWindow.least, gatewayWindow.least/2
			if c.window.held > c.window.limit {
				_, _ = m.hand(c.window.room, 1)
			}
			for range 2 * chainWindow.first {
				c.EndTurn(m.now)
				_, no = m.hand(5, 1)
				require.NotNil(t, no)
				_, no = m.hand(1, 2)
				require.Nil(t, no)
			}
			for range 3000 {
				c.EndTurn(m.now)
				_, _ = m.hand(2, 2)
			}
			require.LessOrEqual(t, c.window.held+c.backlog.cost, 2*3000, "but no more than the flood has")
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

// The window narrows below what a flood holds. The flood has ended or backed off, so none of it has been refused.
func TestAFloodThatWasNeverRefusedLeavesItsCallerRoomForAnotherChain(t *testing.T) {
	m := newModel(1)
	c := m.gateways[0]
	for range 30 {
		c.Admit([]Claim{NewClaim(0, &sig.PublicKey{}, 1, 255<<10)}, m.now)
	}
	c.window.saturated, c.window.limit, c.window.room = true, gatewayWindow.least, 0
	m.requireRoomOnChain2(t)
	_, no := m.hand(2, 1)
	require.NotNil(t, no)
}
