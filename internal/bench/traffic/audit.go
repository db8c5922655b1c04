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
	"harborline.example/harborline/internal/wire"
)

// auditors is how many chains are audited at once.
const auditors = 128

// ErrNotConserved marks an audit that got all its answers and found them wrong.
var ErrNotConserved = errors.New("value is not conserved")

// Ask answers a query from a chain's final state.
type Ask func(chain wire.ChainID, question wire.Question) ([]byte, error)

// Audit adds up every balance, pot, order and position on every chain, and fails with ErrNotConserved unless each
// chain holds what it began with and was sent, and all that was sent has arrived. All of ask's answers must come
// from one slot, or from a network at rest. It calls ask from several goroutines, but only one for each chain.
// It returns how many accounts it examined.
func (g *Generator) Audit(ask Ask) (int, error) {
	tallies := make([]*bank.Tally, len(g.chains))
	var group errgroup.Group
	group.SetLimit(auditors)
	for i, chain := range g.chains {
		group.Go(func() (err error) {
			if tallies[i], err = tally(chain.ID, ask); err != nil {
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

func tally(chain wire.ChainID, ask Ask) (*bank.Tally, error) {
	total := bank.NewTally()
	for {
		answer, err := ask(chain, wire.Question{Query: bank.QueryAudit, Args: encode(bank.Page{From: total.Next})})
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
	want := big.NewInt(int64(g.accountCount(chain.ID)))
	want.Mul(want, big.NewInt(funds)).Sub(want, big.NewInt(t.Locked))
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
