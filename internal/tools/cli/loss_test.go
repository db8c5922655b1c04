package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/tools/audit"
)

func TestAGiveUpWaitsForTheCheckpointThatKeepsAChainGoing(t *testing.T) {
	one := []string{"executor:tickets:1"}
	for name, c := range map[string]struct {
		keepers audit.Keepers
		refused bool
	}{
		"one has the state":           {audit.Keepers{TooFew: true, KeptBy: one}, true},
		"its state would become void": {audit.Keepers{TooFew: true, Ahead: one}, true},
		"enough have it":              {audit.Keepers{KeptBy: one}, false},
		"none has it":                 {audit.Keepers{TooFew: true}, false},
	} {
		in := &Invocation{cmd: withGiveUpFlags(lossGiveUpCommand())}
		found := &audit.Finding{Count: 1, Chains: []audit.ChainLoss{{Chain: "tickets", Run: 1, Keepers: c.keepers}}}
		if c.refused {
			require.ErrorContains(t, in.checkOwners(found), `"harborline chain checkpoint" of executor:tickets:1`, name)
			require.NoError(t, in.cmd.Flags().Set("leave-waiting", "payments"))
			require.Error(t, in.checkOwners(found), name)
			require.NoError(t, in.cmd.Flags().Set("leave-waiting", "tickets"))
		}
		require.NoError(t, in.checkOwners(found), name)
	}
}
