package traffic

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/app/apptest"
	"harborline.example/harborline/apps"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/apps/exchange"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// generator has the peak workload's shape, with fewer users.
func generator(t testing.TB, change func(*Config)) *Generator {
	c := Config{
		Seed: 1, Users: 4000, UserSkew: 0.9, KeySkew: 1.1, ChainSkew: 1,
		Exchange: 1, Cards: 9, Payments: 20, Points: 10,
		BundleShare: 0.06, Legs: []float64{0.6, 0.3, 0.1}, HotShare: 0.3, FailingShare: 0.02, ResendShare: 0.01,
		SizeMedian: 1550, SizeP99: 8200,
	}
	if change != nil {
		change(&c)
	}
	g, err := New(c)
	require.NoError(t, err)
	return g
}

func (c *Config) chains(exchange, cards, payments, points int) {
	c.Exchange, c.Cards, c.Payments, c.Points = exchange, cards, payments, points
}

type models []*Model

func newModels(t testing.TB, g *Generator) (all models) {
	for _, chain := range g.Chains() {
		m, err := g.NewModel(chain.ID)
		require.NoError(t, err)
		all = append(all, m)
	}
	return all
}

func (all models) ask(chain wire.ChainID, q wire.Question) ([]byte, error) {
	return all[chain-1].Query(q)
}

// settle checks that exactly the culprit's leg fails, and applies the plan if it has none.
func (all models) settle(t testing.TB, plan *Plan) {
	for _, leg := range plan.Legs {
		run, want := all[leg.Chain-1].Apply, ""
		if !plan.Valid() {
			run = all[leg.Chain-1].Try
		}
		if leg.Chain == plan.Culprit {
			want = plan.FailureCode
		}
		if got := run(plan).Code; got != want {
			t.Fatalf("submission %d: %s %s gave %q, want %q", plan.Number, leg.Method, leg.Args, got, want)
		}
	}
}

func TestAnyOrderAndAnyLossGiveThePlannedOutcomes(t *testing.T) {
	for name, change := range map[string]func(*Config){
		"peak":         func(*Config) {},
		"one exchange": func(c *Config) { c.chains(1, 0, 0, 0) },
		"one of each":  func(c *Config) { c.chains(1, 1, 1, 1) },
		"only cards":   func(c *Config) { c.chains(0, 3, 0, 0); c.BundleShare = 0.5 },
		"only exchanges": func(c *Config) {
			c.chains(3, 0, 0, 0)
			c.BundleShare, c.CrossTradeShare, c.FailingShare = 0.5, 0.5, 0.3
		},
		"one user": func(c *Config) { c.chains(2, 1, 1, 0); c.Users, c.BundleShare, c.KeySkew = 1, 0.3, 40 },
		"uniform": func(c *Config) {
			c.chains(1, 2, 2, 2)
			c.UserSkew, c.KeySkew, c.ChainSkew, c.Users = 0, 0, 0, 1100
		},
		"steep": func(c *Config) { c.UserSkew, c.ChainSkew, c.BundleShare, c.Users = 30, 300, 1, 50 },
		"400 chains, 8 legs": func(c *Config) {
			c.chains(10, 10, 280, 100)
			c.Users, c.BundleShare, c.FailingShare, c.Legs = 20, 0.2, 0.3, []float64{0, 0, 0, 0, 0, 0, 1}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := generator(t, change)
			all := newModels(t, g)
			const count = 8000
			for _, i := range rand.New(rand.NewPCG(1, 2)).Perm(count)[:count*3/4] {
				all.settle(t, g.Plan(uint64(i)))
			}
			for i := range uint64(500) {
				for _, q := range g.Read(i).Questions {
					_, err := all.ask(q.Chain, q.Question)
					require.NoError(t, err)
				}
			}
			accounts, err := g.Audit(all.ask)
			require.NoError(t, err)
			require.GreaterOrEqual(t, accounts, g.config.Users*min(2, len(all)))
		})
	}
}

// Under the executors' own rules no leg is refused a hold, and only a cross trade holds a key that others want.
func TestBundlesHoldNoHotKeyButInCrossTrades(t *testing.T) {
	for _, share := range []float64{0, 1} {
		g := generator(t, func(c *Config) {
			c.chains(2, 2, 1, 1)
			c.Users, c.BundleShare, c.FailingShare, c.CrossTradeShare = 100, 1, 0.2, share
		})
		net, chains := apptest.New(t), map[wire.ChainID]*apptest.Chain{}
		for _, chain := range g.Chains() {
			application, err := apps.Named(chain.App)
			require.NoError(t, err)
			genesis, err := g.Genesis(chain.ID)
			require.NoError(t, err)
			var options []apptest.Option
			if chain.Contended {
				options = append(options, apptest.Contended(chain.HoldsFor...))
			}
			chains[chain.ID] = net.Add(chain.Name, application, genesis, options...)
		}
		for i := range uint64(400) {
			plan := g.Plan(i)
			bundle := apptest.Bundle{Decider: chains[plan.Decider], Messages: plan.Messages}
			for _, leg := range plan.Legs {
				bundle.Legs = append(bundle.Legs, chains[leg.Chain].Call(leg.Signer, leg.Method, leg.Args))
			}
			if outcome := net.Run(bundle); plan.Valid() {
				outcome.MustCommit()
			} else {
				require.Equal(t, plan.Culprit, outcome.MustFail(&app.Error{Code: plan.FailureCode}).Culprit.ID)
			}
		}
		require.Equal(t, share > 0, len(net.HotKeys()) > 0)
		for _, hot := range net.HotKeys() {
			require.Equal(t, "exchange-1", hot.Chain.Name, hot)
		}
	}
}

func TestAuditNoticesHalfABundleAndOneMissingUnit(t *testing.T) {
	g := generator(t, func(c *Config) { c.chains(0, 0, 2, 0); c.Users, c.BundleShare, c.FailingShare = 12_000, 1, 0 })
	all := newModels(t, g)
	all[0].Apply(g.Plan(0))
	_, err := g.Audit(all.ask)
	require.ErrorIs(t, err, ErrNotConserved)

	all[1].Apply(g.Plan(0))
	accounts, err := g.Audit(all.ask)
	require.NoError(t, err)
	require.Equal(t, 24_000, accounts)

	lost := g.leg(1, 11_999, bank.CallTransfer, bank.Payment{To: app.Account{1}, Amount: 1})
	require.Empty(t, all[1].Apply(&Plan{Legs: []Leg{lost}}).Code)
	_, err = g.Audit(all.ask)
	require.ErrorIs(t, err, ErrNotConserved)
}

func TestBooksWorkAndStaySmall(t *testing.T) {
	g := generator(t, func(c *Config) { c.chains(1, 0, 0, 0) })
	m := newModels(t, g)[0]
	const count = 60_000
	var rested, filled, cancelled, gone float64
	for i := range uint64(count) {
		var result struct {
			exchange.Placed
			exchange.Cancelled
		}
		require.NoError(t, json.Unmarshal(m.Apply(g.Plan(i)).Result, &result))
		rested += float64(min(result.Resting, 1))
		filled += float64(min(result.Filled, 1))
		cancelled += float64(min(result.Size, 1))
		if result.Gone {
			gone++
		}
	}
	for _, share := range []float64{rested / count, filled / count, cancelled / count, gone / count} {
		require.Greater(t, share, 0.1)
	}
	orders := 0
	for market := range uint8(exchange.Markets) {
		answer, err := m.Query(g.question(0, exchange.QueryBook, exchange.Depth{Market: market, Levels: 255}).Question)
		require.NoError(t, err)
		var book exchange.Book
		require.NoError(t, json.Unmarshal(answer, &book))
		for _, level := range slices.Concat(book.Bids, book.Asks) {
			orders += level.Orders
		}
	}
	require.Less(t, orders, int(lags[0]+lags[1]+lags[2]+lags[3])/len(lags), "no more than the cancels that are due")
}

func TestSharesMatchTheConfig(t *testing.T) {
	g := generator(t, func(c *Config) {
		c.Exchange, c.BundleShare, c.FailingShare, c.CrossTradeShare = 2, 0.25, 0.1, 0.4
	})
	const count = 100_000
	n := map[any]float64{}
	var sizes []int
	for i := range uint64(count) {
		plan := g.Plan(i)
		sizes = append(sizes, plan.Size)
		exchanges, trades := 0, 0
		for _, leg := range plan.Legs {
			if g.chains[leg.Chain-1].App == exchange.Name {
				exchanges++
			}
			if leg.Method == exchange.CallOrder {
				trades++
			}
		}
		for key, is := range map[any]bool{
			len(plan.Legs): true, "bundle": plan.Bundle(), "hot": plan.Hot, "failing": !plan.Valid(),
			"resend": plan.Resend, "two exchanges": exchanges == 2, "cross": trades == 2,
			plan.Legs[0].Chain: !plan.Bundle(),
			"signers":          plan.Legs[0].User != plan.Legs[len(plan.Legs)-1].User, "user 0": plan.Legs[0].User == 0,
			"last fails": plan.Culprit == plan.Legs[len(plan.Legs)-1].Chain && len(plan.Legs) == 2,
		} {
			if is {
				n[key]++
			}
		}
	}
	near := func(want, hits, of float64) {
		t.Helper()
		require.InDelta(t, want, hits/of, 5*math.Sqrt(want*(1-want)/of))
	}
	near(0.25, n["bundle"], count)
	near(0.01, n["resend"], count)
	for key, want := range map[any]float64{2: 0.6, 3: 0.3, 4: 0.1, "hot": 0.3, "failing": 0.1, "last fails": 0.03} {
		near(want, n[key], n["bundle"])
	}
	near(0.4, n["cross"], n["two exchanges"])
	near(1/harmonic(41, 1), n[wire.ChainID(1)], n[1])
	near(0.1/harmonic(41, 1), n[wire.ChainID(10)], n[1])
	near(1/harmonic(4000, 0.9), n["user 0"], count)
	require.Greater(t, n["signers"], 0.1*n["bundle"])
	slices.Sort(sizes)
	require.InEpsilon(t, 1550, sizes[count/2], 0.02)
	require.InEpsilon(t, 8200, sizes[count*99/100], 0.04)
}

func harmonic(n int, skew float64) (total float64) {
	for k := 1; k <= n; k++ {
		total += math.Pow(float64(k), -skew)
	}
	return total
}

func TestZipfFollowsAnySkew(t *testing.T) {
	const n, draws = 200_000, 50_000
	for _, skew := range []float64{0, 0.5, 0.9, 1, 1.000001, 1.4, 3} {
		z, r, total := newZipf(0, n, skew), newRandom(1, streamPlan, 0), harmonic(n, skew)
		ranks := make([]int, draws)
		for i := range ranks {
			ranks[i] = z.draw(&r)
		}
		slices.Sort(ranks)
		require.Less(t, ranks[draws-1], n)
		for _, top := range []int{1, 100, zipfHead, 10_000, 150_000} {
			below, _ := slices.BinarySearch(ranks, top)
			require.InDelta(t, harmonic(top, skew)/total, float64(below)/draws, 0.01, "skew %v, top %d", skew, top)
		}
	}
}

func TestEveryUserIsFundedOnTwoChains(t *testing.T) {
	const users = 9000
	for _, chains := range []int{2, 3, 40, 700} {
		for _, skew := range []float64{0, 1, 2.5, 60} {
			homes, r := make([]int, users), newRandom(1, streamPlan, 0)
			for _, m := range allot(users, chains, skew) {
				m.each(func(user int) { homes[user]++ })
				for range 20 {
					member := m.near(r.below(users), &r)
					require.True(t, m.has(member) && member < users)
				}
			}
			require.GreaterOrEqual(t, slices.Min(homes), 2, "%d chains, skew %v", chains, skew)
		}
	}
}

func TestChainsAreRankedAndHoldOnlyForCrossTrades(t *testing.T) {
	chains := generator(t, func(c *Config) { c.chains(2, 1, 3, 0); c.CrossTradeShare = 1 }).Chains()
	var names []string
	for _, chain := range chains {
		names = append(names, chain.Name)
	}
	require.Equal(t, []string{"exchange-0", "payments-0", "cards-0", "exchange-1", "payments-1", "payments-2"}, names)
	require.True(t, chains[0].Contended && chains[3].Contended && !chains[1].Contended)
	require.Equal(t, []wire.ChainID{1, 2, 3, 5, 6}, chains[3].HoldsFor)
	require.Empty(t, generator(t, func(c *Config) { c.chains(2, 0, 1, 0) }).Chains()[2].HoldsFor)
}

func TestSignedSubmissionsAreSoundAndOfTheirSize(t *testing.T) {
	change := func(c *Config) { c.Users, c.BundleShare, c.SizeMedian, c.SizeP99 = 50, 0.5, 10_000, 2_000_000 }
	g, again := generator(t, change), generator(t, change)
	capped := 0
	for i := range uint64(200) {
		plan := g.Plan(i)
		data, s := g.Sign(plan, sig.Hash{1}, 9e14, 1e15), new(wire.Submission)
		require.Equal(t, data, again.Sign(again.Plan(i), sig.Hash{1}, 9e14, 1e15))
		require.NoError(t, codec.Decode(data, s))
		for j, leg := range s.Legs {
			require.Equal(t, s.Header.Legs[j].Digest, leg.Digest())
			require.True(t, leg.Signer.Verify(s.Header.ID(), leg.Signature))
		}
		if len(s.Legs[0].Memo) > 0 {
			require.InDelta(t, plan.Size, len(data), float64(len(s.Legs)))
		}
		require.LessOrEqual(t, len(data), wire.MaxSubmissionBytes)
		if plan.Size == wire.MaxSubmissionBytes {
			capped++
		}
	}
	require.Positive(t, capped)
}

func TestBadConfigsAreRefused(t *testing.T) {
	for _, change := range []func(*Config){
		func(c *Config) { c.Users = 0 },
		func(c *Config) { c.chains(0, 0, 0, 0) },
		func(c *Config) { c.KeySkew = math.NaN() },
		func(c *Config) { c.HotShare = 1.5 },
		func(c *Config) { c.Legs = nil },
		func(c *Config) { c.SizeP99 = 1 },
	} {
		c := generator(t, func(c *Config) { c.Users = 1 }).config
		change(&c)
		_, err := New(c)
		require.Error(t, err)
	}
}

func BenchmarkPlan(b *testing.B) {
	g := generator(b, nil)
	for i := uint64(0); b.Loop(); i++ {
		g.Plan(i)
	}
}

func BenchmarkPlanAndSign(b *testing.B) {
	g := generator(b, nil)
	for i := uint64(0); b.Loop(); i++ {
		g.Sign(g.Plan(i), sig.Hash{}, 0, 1)
	}
}

// BenchmarkStart derives two million keys, and makes and loads the genesis of a chain that funds them all.
func BenchmarkStart(b *testing.B) {
	change := func(c *Config) { c.chains(1, 0, 0, 0); c.Users = 2_000_000 }
	var g *Generator
	b.Run("keys", func(b *testing.B) {
		for b.Loop() {
			g = generator(b, change)
		}
	})
	var all models
	b.Run("genesis", func(b *testing.B) {
		for b.Loop() {
			all = newModels(b, g)
		}
	})
	b.Run("audit", func(b *testing.B) {
		for b.Loop() {
			_, err := g.Audit(all.ask)
			require.NoError(b, err)
		}
	})
}

// BenchmarkExchange decodes and runs the exchange's traffic, less the time to plan it.
func BenchmarkExchange(b *testing.B) {
	g := generator(b, func(c *Config) { c.chains(1, 0, 0, 0); c.Users = 200_000 })
	all, plans := newModels(b, g), make([]*Plan, 4096)
	for i := 0; b.Loop(); i++ {
		if i%len(plans) == 0 {
			b.StopTimer()
			for j := range plans {
				plans[j] = g.Plan(uint64(i + j))
			}
			b.StartTimer()
		}
		all.settle(b, plans[i%len(plans)])
	}
}
