package traffic

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"golang.org/x/sync/errgroup"

	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/apps/exchange"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// auditors is how many chains are audited at once.
	auditors = 128
	// A page's answer takes a slot, so a chain is audited in stretches side by side: one for each stretchAccounts.
	stretchAccounts = 50_000
	maxStretches    = 8
)

// ErrNotConserved marks an audit that got all its answers and found them wrong.
var ErrNotConserved = errors.New("value is not conserved")

// Ask answers a query from a chain's final state.
type Ask func(chain wire.ChainID, question wire.Question) ([]byte, error)

// Audit adds up every balance, pot, order and position on every chain, and fails with ErrNotConserved unless each
// chain holds what it began with and was sent, and all that was sent has arrived. All of ask's answers must come
// from one slot, or from a network at rest. It calls ask from several goroutines.
// It returns how many accounts it examined.
func (g *Generator) Audit(ask Ask) (int, error) {
	tallies := make([]*bank.Tally, len(g.chains))
	var group errgroup.Group
	group.SetLimit(auditors)
	for i, chain := range g.chains {
		group.Go(func() (err error) {
			if tallies[i], err = g.tally(chain.ID, stretchAccounts, ask); err != nil {
				return fmt.Errorf("audit of %s: %w", chain.Name, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return 0, err
	}
	accounts, locked := 0, int64(0)
	var faults []error
	for i, t := range tallies {
		accounts, locked = accounts+t.Accounts, locked+t.Locked
		faults = append(faults, g.checkTally(g.chains[i], t))
	}
	if locked != 0 {
		faults = append(faults, fmt.Errorf("%w: %d more was locked than was issued", ErrNotConserved, locked))
	}
	return accounts, errors.Join(faults...)
}

func (g *Generator) tally(chain wire.ChainID, stretchAccounts int, ask Ask) (*bank.Tally, error) {
	accounts := g.accountCount(chain)
	stretches := make([]*bank.Tally, min(1+accounts/stretchAccounts, maxStretches))
	var group errgroup.Group
	for i := range stretches {
		// The last has no end, since the application's own places come on top of the accounts.
		page := bank.Page{From: uint64(accounts * i / len(stretches))}
		if i < len(stretches)-1 {
			page.Until = uint64(accounts * (i + 1) / len(stretches))
		}
		group.Go(func() (err error) {
			stretches[i], err = tallyStretch(chain, page, ask)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	total := bank.NewTally()
	for _, stretch := range stretches {
		total.Merge(stretch)
	}
	return total, g.countUnlisted(chain, ask, total)
}

func tallyStretch(chain wire.ChainID, next bank.Page, ask Ask) (*bank.Tally, error) {
	for total := bank.NewTally(); ; next.From = total.Next {
		answer, err := ask(chain, wire.Question{Query: bank.QueryAudit, Args: encode(next)})
		if err != nil {
			return nil, err
		}
		page := bank.NewTally()
		if err := json.Unmarshal(answer, page); err != nil {
			return nil, err
		}
		if total.Merge(page); total.Next == 0 {
			return total, nil
		}
	}
}

func (g *Generator) checkTally(chain Chain, t *bank.Tally) error {
	want := big.NewInt(int64(g.accountCount(chain.ID) + len(g.namedKeyless()[chain.ID])))
	want.Mul(want, big.NewInt(int64(g.funds(chain.ID)))).Sub(want, big.NewInt(t.Locked))
	if chain.App == exchange.Name {
		want.Add(want, big.NewInt(exchange.OperatorFunds))
	}
	if t.Value.Cmp(want) != 0 {
		return fmt.Errorf("%w: %s holds %v and not %v", ErrNotConserved, chain.Name, t.Value, want)
	}
	if i := slices.IndexFunc(t.Net, func(net int64) bool { return net != 0 }); i >= 0 {
		return fmt.Errorf("%w: positions in market %d of %s add up to %d", ErrNotConserved, i, chain.Name, t.Net[i])
	}
	return nil
}
