// Package traffic decides what the benchmark sends: the chains, their first state, and each submission and read.
//
// Submission number i is a function of the config and i alone, so any number of senders can share a run, and a
// checker can make the submission again instead of keeping it. Unless a plan names a culprit, it succeeds in any
// order and whichever others are lost, because none relies on another:
//
//   - Balances outlast billions of submissions from a single user.
//   - A trade's limit reaches the operator's quotes of genesis, which are as deep.
//   - A cancel succeeds even if its order is gone or has not come.
//   - A move buys the chips that it stakes, and can reveal for any other.
//   - Each sale is of a card that no other submission names.
//
// Where a share cannot be met, such as that of bundles with more legs than there are chains, the nearest is used.
package traffic

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/apps/cards"
	"harborline.example/harborline/apps/exchange"
	"harborline.example/harborline/apps/payments"
	"harborline.example/harborline/apps/points"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// mostFunds is an account's balance. A submission costs its signer under 2,000, so this lasts for 5e9 of them.
	mostFunds = 10_000_000_000_000
)

// Config is the part of a workload that shapes its traffic. Each field means what the file's key of that name does.
type Config struct {
	Seed                              uint64
	Users                             int
	UserSkew, KeySkew, ChainSkew      float64
	Exchange, Cards, Payments, Points int // chains per application
	EVM                               int
	CoinShare                         float64
	SwapShare                         float64
	BundleShare                       float64
	Legs                              []float64 // the shares of bundles with 2, 3, ... legs
	HotShare, CrossTradeShare         float64
	FailingShare, ResendShare         float64
	SizeMedian, SizeP99               int
	TightShare                        float64
	RandomArrivals                    bool
	Payees                            int // zero stands for UsualPayees
	// Submissions and Reads are how many the run has. They matter only if there are more payees than usual.
	Submissions, Reads uint64
}

func (c *Config) check() error {
	shares := append([]float64{
		c.BundleShare, c.HotShare, c.CrossTradeShare, c.FailingShare, c.ResendShare, c.TightShare,
	}, c.Legs...)
	chains, skews := c.Exchange+c.Cards+c.Payments+c.Points, []float64{c.UserSkew, c.KeySkew, c.ChainSkew}
	switch {
	case c.Users < 1:
		return errors.New("there must be a user")
	case min(c.Exchange, c.Cards, c.Payments, c.Points) < 0 || chains+c.EVM < 1 || chains > wire.MaxChains:
		return fmt.Errorf("there must be 1 to %d chains", wire.MaxChains)
	case !(slices.Min(skews) >= 0) || math.IsInf(slices.Max(skews), 0):
		return errors.New("a skew must be a number from 0")
	case !(slices.Min(shares) >= 0 && slices.Max(shares) <= 1):
		return errors.New("a share must be from 0 to 1")
	case len(c.Legs) >= wire.MaxLegs || (c.BundleShare > 0 && sum(c.Legs) == 0):
		return fmt.Errorf("legs must give the shares of bundles with 2 to at most %d legs", wire.MaxLegs)
	case c.SizeMedian < 1 || c.SizeP99 < c.SizeMedian:
		return errors.New("size_median must be positive, and size_p99 no less")
	}
	return nil
}

func sum(list []float64) (total float64) {
	for _, x := range list {
		total += x
	}
	return total
}

// Chain is one chain's entry in the registry, less its executors and the digest of its genesis data.
type Chain struct {
	ID         wire.ChainID // its position in Generator.Chains, from 1; the network must list chains in this order
	Name, App  string
	AppVersion uint32
	Contended  bool
	HoldsFor   []wire.ChainID
}

// Generator makes a workload's submissions and reads. It is safe for concurrent use.
type Generator struct {
	config  Config
	keys    keyring
	chains  []Chain   // by rank
	members []members // by rank
	shapes  shapes

	users, anyChain zipf
	keysOf, markets zipf // keysOf draws payees and card tables
	payees          zipf // of a payments chain
	sizeSigma       float64
	namedKeyless    func() map[wire.ChainID][]app.Account
}

// New checks a config.
func New(c Config) (*Generator, error) {
	if err := c.check(); err != nil {
		return nil, fmt.Errorf("traffic: %w", err)
	}
	chains, err := rankChains(c)
	if err != nil {
		return nil, err
	}
	g := &Generator{
		config: c, keys: keyring{c.Seed, make([]lazyKey, c.Users+tightAccounts)}, chains: chains,
		members: allot(c.Users, len(chains), c.ChainSkew),
		shapes:  newShapes(c, len(chains)),
		users:   newZipf(0, c.Users, c.UserSkew), anyChain: newZipf(0, len(chains), c.ChainSkew),
		keysOf: newZipf(0, min(UsualPayees, cards.Tables), c.KeySkew), markets: newZipf(0, exchange.Markets, c.KeySkew),
		sizeSigma: math.Log(float64(c.SizeP99)/float64(c.SizeMedian)) / normalP99,
		payees:    newZipf(0, cmp.Or(c.Payees, UsualPayees), c.KeySkew),
	}
	g.namedKeyless = sync.OnceValue(g.listNamedKeyless)
	return g, nil
}

// rankChains lets the applications take turns, the exchange first.
func rankChains(c Config) ([]Chain, error) {
	names := []string{exchange.Name, payments.Name, cards.Name, points.Name}
	counts := []int{c.Exchange, c.Payments, c.Cards, c.Points}
	var chains []Chain
	for turn := range slices.Max(counts) {
		for i, name := range names {
			application, err := apps.Named(name)
			if err != nil {
				return nil, err
			}
			if turn < counts[i] {
				chains = append(chains, Chain{
					ID: wire.ChainID(len(chains) + 1), Name: fmt.Sprintf("%s-%d", name, turn),
					App: name, AppVersion: application.Version(), Contended: apps.Contended(name),
				})
			}
		}
	}
	// Of two trades in a bundle the one on the busier exchange decides, so only the others ever hold a book.
	for i := 1; i < len(chains) && c.CrossTradeShare > 0; i++ {
		if chains[i].Contended {
			chains[i].HoldsFor = others(chains, chains[i].ID)
		}
	}
	return chains, nil
}

func others(chains []Chain, except wire.ChainID) []wire.ChainID {
	ids := make([]wire.ChainID, 0, len(chains))
	for _, chain := range chains {
		if chain.ID != except {
			ids = append(ids, chain.ID)
		}
	}
	return ids
}

// ChainCount includes the EVM chains, and that of their coin.
func (g *Generator) ChainCount() int {
	if g.config.CoinShare > 0 {
		return len(g.chains) + g.config.EVM + 1
	}
	return len(g.chains) + g.config.EVM
}

// Chains lists the workload's Go chains, busiest first.
func (g *Generator) Chains() []Chain { return slices.Clone(g.chains) }

// Genesis makes a chain's genesis data. Every chain trusts all the others.
func (g *Generator) Genesis(chain wire.ChainID) ([]byte, error) {
	return g.genesisWith(chain, g.keyless(chain))
}

func (g *Generator) genesisWith(chain wire.ChainID, keyless int) ([]byte, error) {
	name := g.chains[chain-1].App
	var users []int
	g.members[chain-1].each(func(user int) { users = append(users, user) })
	accounts := g.keys.publics(users)
	if name == exchange.Name {
		accounts = slices.Insert(accounts, 0, g.keys.operator())
	}
	if keyless > 0 {
		first := bank.Genesis{Trusted: others(g.chains, chain), Accounts: accounts, Keyless: uint64(keyless), Balance: g.funds(chain)}
		return first.Encode()
	}
	return apps.Genesis(name, others(g.chains, chain), accounts, g.funds(chain))
}

// funds is each account's balance on a chain, which is less where a bank could not hold them all.
func (g *Generator) funds(chain wire.ChainID) uint64 {
	return min(mostFunds, bank.MaxGenesisValue/uint64(max(g.accountCount(chain)+g.keyless(chain), 1)))
}

func (g *Generator) accountCount(chain wire.ChainID) (count int) {
	g.members[chain-1].each(func(int) { count++ })
	if g.chains[chain-1].App == exchange.Name {
		count++
	}
	return count
}
