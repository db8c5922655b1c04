package traffic

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTightAccountsRunDryAndOnlyTheirOwnCallsFail(t *testing.T) {
	g := generator(t, func(c *Config) { c.chains(2, 1, 2, 1); c.TightShare, c.BundleShare = 0.2, 0.3 })
	all := newModels(t, g)
	const count = 20_000
	var tight, short float64
	for i := range uint64(count) {
		plan := g.Plan(i)
		if plan.Tight {
			tight++
			if code := all[plan.Culprit-1].Try(plan).Code; code == "" {
				plan.Culprit = 0
			} else {
				short++
			}
		}
		all.settle(t, plan)
	}
	require.InDelta(t, 0.2, tight/count, 0.015)
	require.InDelta(t, 0.55, short/tight, 0.25, "many must fail, and many commit")
	_, err := g.Audit(all.ask)
	require.NoError(t, err)
}

func TestStretchesOfAnAuditAddUpToTheWhole(t *testing.T) {
	g := generator(t, func(c *Config) { c.chains(1, 1, 1, 0) })
	all := newModels(t, g)
	for i := range uint64(2000) {
		all.settle(t, g.Plan(i))
	}
	for _, chain := range g.Chains() {
		stretched, err := g.tally(chain.ID, 100, all.ask)
		require.NoError(t, err)
		require.Equal(t, g.accountCount(chain.ID), stretched.Accounts)
		require.NoError(t, g.checkTally(chain, stretched))
	}
}

func TestRandomArrivalsKeepTheRateAndHaveExponentialGaps(t *testing.T) {
	even, _ := generator(t, nil).Arrivals(10, 10)
	require.Equal(t, 7.0, even.At(7))

	const count = 50_000
	g := generator(t, func(c *Config) { c.RandomArrivals = true })
	a, reads := g.Arrivals(count, 10)
	again, _ := g.Arrivals(count, 10)
	require.Equal(t, a, again)
	require.Len(t, reads, 10)
	require.True(t, slices.IsSorted(a))
	require.Less(t, a.At(count-1), float64(count))
	require.InDelta(t, count/2, a.At(count/2), count/100)
	long := 0.0
	for i := range uint64(count - 1) {
		if a.At(i+1)-a.At(i) > 2 {
			long++
		}
	}
	require.InDelta(t, math.Exp(-2), long/count, 0.01)
}
