package traffic

import (
	"context"
	"encoding/json"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/apps/payments"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// UsualPayees is how many accounts of a chain are paid. Those are users. A payments chain can have more, which are the bank's
// keyless accounts.
const UsualPayees = 10_000

// parallelBalances is how many payees an audit asks about at once.
const parallelBalances = 3072

// keyless is how many such accounts a chain has.
func (g *Generator) keyless(chain wire.ChainID) int {
	if g.chains[chain-1].App != payments.Name {
		return 0
	}
	return max(g.config.Payees-UsualPayees, 0)
}

// payee draws one of the chain's payees. It notes a keyless one, which the bank's audit does not find.
func (g *Generator) payee(chain int, r *random, keyless *chainAccount) sig.PublicKey {
	ranks := &g.keysOf
	if g.chains[chain].App == payments.Name {
		ranks = &g.payees
	}
	rank := ranks.draw(r)
	if rank >= UsualPayees {
		*keyless = chainAccount{g.chains[chain].ID, bank.KeylessAccount(uint64(rank - UsualPayees))}
		return keyless.account
	}
	fixed := newRandom(g.config.Seed, streamPayee, uint64(chain*UsualPayees+rank))
	return g.keys.public(g.members[chain].near(fixed.below(g.config.Users), &fixed))
}

// listNamedKeyless returns, by chain, the keyless accounts that the run pays or reads. The checks leave out the others, of which
// there can be more than a model could hold.
func (g *Generator) listNamedKeyless() map[wire.ChainID][]app.Account {
	named := map[wire.ChainID][]app.Account{}
	if g.config.Payees <= UsualPayees {
		return named
	}
	seen := map[chainAccount]bool{}
	for i := range g.config.Submissions {
		seen[g.Plan(i).keyless] = true
	}
	for i := range g.config.Reads {
		seen[g.Read(i).Questions[0].keyless] = true
	}
	for a := range seen {
		named[a.chain] = append(named[a.chain], a.account)
	}
	return named
}

// chainAccount is zero if there is none.
type chainAccount struct {
	chain   wire.ChainID
	account app.Account
}

// withNamedKeyless returns a payments application whose genesis also funds those of a chain.
func (g *Generator) withNamedKeyless(chain wire.ChainID) *app.Application {
	return bank.New(payments.Name, g.chains[chain-1].AppVersion, bank.Extension{Genesis: func(ctx *app.Context, first *bank.Genesis) error {
		for _, account := range g.namedKeyless()[chain] {
			if err := bank.Balances.Add(ctx, account, first.Balance-bank.Balances.Get(ctx, account)); err != nil {
				return err
			}
		}
		return nil
	}})
}

// countUnlisted adds the accounts that the bank's audit does not cover.
func (g *Generator) countUnlisted(chain wire.ChainID, ask Ask, total *bank.Tally) error {
	var mu sync.Mutex
	group, failed := errgroup.WithContext(context.Background())
	group.SetLimit(1 + min(g.keyless(chain), parallelBalances))
	for _, account := range slices.Concat(g.tightAccounts(), g.namedKeyless()[chain]) {
		if failed.Err() != nil {
			break
		}
		group.Go(func() error {
			var balance bank.Balance
			answer, err := ask(chain, wire.Question{Query: bank.QueryBalance, Args: encode(bank.Holder{Account: account})})
			if err == nil {
				err = json.Unmarshal(answer, &balance)
			}
			mu.Lock()
			defer mu.Unlock()
			total.Accounts++
			total.Count(int64(balance.Balance), 0)
			return err
		})
	}
	return group.Wait()
}
