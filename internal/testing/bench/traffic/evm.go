package traffic

import "slices"

// EVMPools is how many Uniswap pools an EVM chain has.
const EVMPools = 20

// EVM draws the traffic of EVM chains, which the module evm signs and sends. Its chains count from 0.
type EVM struct {
	config                       Config
	shapes                       shapes
	users, chains, payees, pools zipf
}

// EVMPlan is a transaction, or a bundle whose first chain sends tokens to each of the others, where they are swapped.
type EVMPlan struct {
	User        int
	Chains      []int // the last decides, and is the busiest of those that swap
	Swap        bool  // of a transaction, which otherwise is a transfer
	Payee, Pool int
	Amount      uint64
	// Coins, unless zero, makes it a transfer in a bundle with the coin's chain. It deposits so many, or withdraws them if negative.
	Coins int64
	// Failing is the position in Chains of the leg that must fail, or -1.
	Failing int
	Resend  bool
}

// EVM returns the traffic of the config's EVM chains.
func (g *Generator) EVM() *EVM {
	c, first := g.config, len(g.chains)
	c.Exchange = 0
	return &EVM{
		config: c, shapes: newShapes(c, c.EVM), users: g.users, chains: newZipf(first, first+c.EVM, c.ChainSkew),
		payees: newZipf(0, UsualPayees, c.KeySkew), pools: newZipf(0, EVMPools, c.KeySkew),
	}
}

// Plan returns submission number i.
func (e *EVM) Plan(i uint64) EVMPlan {
	r := newRandom(e.config.Seed, streamEVMPlan, i)
	p := EVMPlan{
		User: e.users.draw(&r), Chains: []int{e.chains.draw(&r) - e.chains.first}, Swap: r.chance(e.config.SwapShare),
		Payee: e.payee(&r), Pool: e.pools.draw(&r), Amount: drawAmount(&r), Failing: -1, Resend: r.chance(e.config.ResendShare),
	}
	switch bundle := r.chance(e.config.BundleShare); {
	case bundle && e.config.CoinShare > 0 && r.chance(e.config.CoinShare):
		p.Coins = int64(drawAmount(&r)) * int64(1-2*r.below(2))
	case bundle && e.config.EVM > 1:
		p.Chains = e.shapes.draw(&r)
		source := r.below(len(p.Chains))
		p.Chains[0], p.Chains[source] = p.Chains[source], p.Chains[0]
		slices.SortFunc(p.Chains[1:], func(a, b int) int { return b - a })
	default:
		return p
	}
	if r.chance(e.config.FailingShare) {
		p.Failing = r.below(len(p.Chains))
	}
	return p
}

// Read returns whose balance of tokens read number i asks for: a sender's or a payee's.
func (e *EVM) Read(i uint64) (chain, user int) {
	r := newRandom(e.config.Seed, streamEVMRead, i)
	if chain = e.chains.draw(&r) - e.chains.first; r.chance(0.5) {
		return chain, e.payee(&r)
	}
	return chain, e.users.draw(&r)
}

func (e *EVM) payee(r *random) int {
	fixed := newRandom(e.config.Seed, streamPayee, uint64(e.payees.draw(r)))
	return fixed.below(e.config.Users)
}
