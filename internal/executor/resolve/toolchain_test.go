package resolve_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/apps/exchange"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
)

// A refusal's text is hashed into the digest, and so into reports and roots. CI also runs this with
// GOEXPERIMENT=jsonv2, under which encoding/json names the field otherwise.
func TestSafetyTheDigestDoesNotDependOnTheToolchain(t *testing.T) {
	refused := func(rules wire.Rules) *lone {
		l := newLone(t, exchange.New().Under(rules), resolve.Map{})
		l.order(false, 1, "order", map[string]string{"price": "1000"})
		return l
	}
	old := refused(wire.LegacyRules)
	require.Equal(t, "bdb821a4389da93ba4390fa0d40d195099d94d8639a3ef5a5be6b6f64f725230", old.replica.Digest().String(),
		"release 0.1.0 gave another digest; the outcome says: %s", old.outcomes[0].Reason.Detail)
	require.Equal(t, `field "price" has the wrong type or is out of range`,
		refused(wire.NewestRules).outcomes[0].Reason.Detail)
}
