package admission

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/sig"
)

func TestWhatGoesInNoBatchNeedsNoRoomAtADeadChain(t *testing.T) {
	m := newModel(1)
	c, claims := m.gateways[0], []Claim{NewClaim(1, new(sig.PublicKey), 1, 100)}
	for c.Admit(claims, true, m.now) == nil {
		c.Saved(claims, m.now, m.now)
		c.ReleaseWhenRun(claims[0], 1, m.now, m.now)
	}
	require.Nil(t, c.Admit(claims, false, m.now))
	c.Withdraw(claims)
	require.NotNil(t, c.Admit(claims, true, m.now))
}
