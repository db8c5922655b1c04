package admission

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
)

func TestWhatGoesInNoBatchNeedsNoRoomAtADeadChain(t *testing.T) {
	m := newModel(1)
	c, claims := m.gateways[0], []Claim{NewClaim(1, new(sig.PublicKey), 1, 100)}
	for range chainWindow.first {
		c.Admit(claims, m.now)
		c.Saved(claims, m.now, m.now)
	}
	require.Nil(t, c.AdmitUnbatched(claims, m.now))
	c.Withdraw(claims)
	waiter, _ := c.Wait(claims, claims, m.now)
	require.NotNil(t, waiter)
}
