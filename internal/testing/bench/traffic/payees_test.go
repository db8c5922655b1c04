package traffic

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/apps/payments"
	"harborline.example/harborline/internal/protocol/wire"
)

func TestAModelWithOnlyTheNamedPayeesAnswersAsTheWholeChain(t *testing.T) {
	const count = 2000
	g := generator(t, func(c *Config) {
		c.chains(0, 0, 1, 0)
		c.Payees, c.KeySkew, c.Submissions, c.Reads = 3*UsualPayees, 0.5, count, count
	})
	data, err := g.Genesis(1)
	require.NoError(t, err)
	whole, err := NewModel(payments.New(), 1, data)
	require.NoError(t, err)
	all := newModels(t, g)
	for i := range uint64(count) {
		require.Equal(t, whole.Apply(g.Plan(i)), all[0].Apply(g.Plan(i)))
		want, _ := whole.Query(g.Read(i).Questions[0].Question)
		got, _ := all[0].Query(g.Read(i).Questions[0].Question)
		require.JSONEq(t, string(want), string(got))
	}
	accounts, err := g.Audit(func(_ wire.ChainID, q wire.Question) ([]byte, error) {
		want, err := whole.Query(q)
		got, _ := all[0].Query(q)
		assert.JSONEq(t, string(want), string(got))
		return want, err
	})
	require.NoError(t, err)
	require.Greater(t, accounts, g.config.Users+count/4)
}
