// Package books checks the books of the chains that have a bank: that an asset's holdings, on all chains, add up to its supply.
//
// A chain cannot list its accounts, so Audit finds them in its history. Count is for a caller that knows them, such as a test.
package books

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"slices"

	"golang.org/x/sync/errgroup"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
)

const (
	parallelChains = 8
	parallelPages  = 8 // of each chain
)

// Chain is one chain at the slot that is audited.
type Chain struct {
	ID   app.ChainID
	Name string
	// Accounts are all that may hold anything. Those of the genesis can be left out.
	Accounts []app.Account
	// Ask runs a query, and returns its JSON or an *app.Error. It is nil for a chain that is not to be examined.
	Ask func(query string, args any) ([]byte, error)
}

// Report is the books of an asset, or of the banks' own unit.
type Report struct {
	Asset  bank.Asset  `json:"asset,omitempty"`
	Slot   uint64      `json:"slot,omitempty"`
	Issuer app.Account `json:"issuer,omitzero"`
	Supply uint64      `json:"supply,omitempty"` // of an asset
	Found  *big.Int    `json:"found"`            // on the chains that were examined
	Chains []Line      `json:"chains"`
	// Faults is empty if the books balance.
	Faults []string `json:"faults"`
	// Unchecked says which comparisons could not be made.
	Unchecked []string `json:"unchecked,omitempty"`
}

// Line is one chain's part of a Report.
type Line struct {
	Chain string `json:"chain"`
	// Found is nil if the chain was not examined, or cannot count what is audited.
	Found    *big.Int `json:"found,omitempty"`
	Accounts int      `json:"accounts"`
	// OwnBooks says that the chain holds the asset without a bank, as an EVM chain does. Found is then its own count of what has come and gone.
	OwnBooks bool `json:"own_books,omitempty"`
	// Expected is how much of an asset its home has there.
	Expected uint64 `json:"expected,omitempty"`
	// Locked is as in bank.Tally, for the banks' own unit. With Found it adds up to First, which older chains do not know.
	Locked int64   `json:"locked,omitempty"`
	First  *uint64 `json:"first,omitempty"`

	here     uint64
	net      []int64
	bankless bool
	apart    bool // it has none of the banks' own unit, since its unit is an asset
}

// Count examines the chains, which must include an asset's home. Without an asset it counts the banks' own unit.
func Count(asset bank.Asset, chains ...Chain) (*Report, error) {
	return count(asset, chains, 1)
}

func count(asset bank.Asset, chains []Chain, parallel int) (*Report, error) {
	r := &Report{Asset: asset, Chains: make([]Line, len(chains))}
	if asset != "" {
		if err := r.expect(chains); err != nil {
			return nil, err
		}
	}
	var group errgroup.Group
	group.SetLimit(parallel)
	for i, c := range chains {
		if r.Chains[i].Chain = c.Name; c.Ask != nil {
			group.Go(func() error { return r.Chains[i].examine(asset, c, min(parallel, parallelPages)) })
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	r.judge()
	return r, nil
}

// expect takes the home's word for where the asset is.
func (r *Report) expect(chains []Chain) error {
	home, err := r.Asset.Home()
	at := slices.IndexFunc(chains, func(c Chain) bool { return c.ID == home && c.Ask != nil })
	if err != nil {
		return err
	} else if at < 0 {
		return app.ErrBadArguments.Withf("the home of %s, chain %d, is not among the chains", r.Asset, home)
	}
	const perQuestion = 1000
	for first := 0; first < len(chains); first += perQuestion {
		question, supply := bank.SupplyQuestion{Asset: r.Asset}, bank.Supply{}
		for _, c := range chains[first:min(first+perQuestion, len(chains))] {
			question.Chains = append(question.Chains, c.ID)
		}
		if err := chains[at].read(bank.QueryAssetSupply, question, &supply); err != nil {
			return err
		} else if len(supply.Abroad) != len(question.Chains) {
			return fmt.Errorf("%s does not answer %s as a bank does", chains[at].Name, bank.QueryAssetSupply)
		}
		for i, amount := range supply.Abroad {
			r.Chains[first+i].Expected = amount
		}
		r.Issuer, r.Supply, r.Chains[at].Expected = supply.Issuer, supply.Supply, supply.Here
	}
	return nil
}

func (c *Chain) read(query string, args, into any) error {
	answer, err := c.Ask(query, args)
	if err == nil {
		err = json.Unmarshal(answer, into)
	}
	if err != nil {
		return fmt.Errorf("asking %s for %s: %w", c.Name, query, err)
	}
	return nil
}

func (c *Chain) tally(query string, args any) (*bank.Tally, error) {
	page := bank.NewTally()
	err := c.read(query, args, page)
	if err == nil && page.Value == nil {
		err = fmt.Errorf("%s does not answer %s as a bank does", c.Name, query)
	}
	return page, err
}

// tallyAccounts halves a list that is too much for one query, since an application decides what an account costs.
func (c *Chain) tallyAccounts(asset bank.Asset, list []app.Account) (*bank.Tally, error) {
	total, err := c.tally(bank.QueryAuditAccounts, bank.AccountList{Asset: asset, Accounts: list})
	if len(list) < 2 || !errors.Is(err, app.ErrOutOfFuel) {
		return total, err
	}
	total = bank.NewTally()
	for half := range slices.Chunk(list, (len(list)+1)/2) {
		page, err := c.tallyAccounts(asset, half)
		if err != nil {
			return nil, err
		}
		total.Merge(page)
	}
	return total, nil
}

// hasBank also returns the asset that is the chain's unit, if any.
func (c *Chain) hasBank() (has bool, unit bank.Asset, _ error) {
	page, err := c.tally(bank.QueryAuditAccounts, bank.AccountList{})
	if errors.Is(err, app.ErrUnknownMethod) {
		return false, "", nil
	}
	return true, page.Unit, err
}

// examineOwnBooks is for a chain without a bank, whose holders no query lists.
func (l *Line) examineOwnBooks(asset bank.Asset, c Chain) error {
	if l.bankless = true; asset == "" {
		return nil
	}
	var supply bank.Supply
	if err := c.read(bank.QueryAssetSupply, bank.SupplyQuestion{Asset: asset}, &supply); errors.Is(err, app.ErrUnknownMethod) {
		return nil
	} else if err != nil {
		return err
	}
	l.OwnBooks, l.Found, l.here = true, new(big.Int).SetUint64(supply.Here), supply.Here
	return nil
}

func (l *Line) examine(asset bank.Asset, c Chain, parallel int) error {
	has, unit, err := c.hasBank()
	if l.apart = asset == "" && unit != ""; err != nil || l.apart {
		return err
	} else if !has {
		return l.examineOwnBooks(asset, c)
	}
	total, left := bank.NewTally(), map[app.Account]bool{}
	for _, account := range c.Accounts {
		left[account] = true
	}
	for more := asset == unit; more; more = total.Next != 0 {
		page, err := c.tally(bank.QueryAudit, bank.Page{From: total.Next, Names: true})
		if err != nil {
			return err
		}
		total.Merge(page)
		for _, account := range page.Names {
			delete(left, account)
		}
	}
	lists := slices.Collect(slices.Chunk(slices.Collect(maps.Keys(left)), bank.MaxAuditAccounts))
	pages := make([]*bank.Tally, len(lists))
	var group errgroup.Group
	group.SetLimit(parallel)
	for i, list := range lists {
		group.Go(func() (err error) {
			pages[i], err = c.tallyAccounts(asset, list)
			return err
		})
	}
	err = group.Wait()
	var supply bank.Supply
	if err == nil && asset != "" {
		err = c.read(bank.QueryAssetSupply, bank.SupplyQuestion{Asset: asset}, &supply)
	}
	if err != nil {
		return err
	}
	for _, page := range pages {
		total.Merge(page)
	}
	l.Found, l.Accounts, l.net, l.here = total.Value, total.Accounts, total.Net, supply.Here
	if asset == "" {
		l.Locked, l.First = total.Locked, total.First
	}
	return nil
}

// SetFirst states the value at genesis of a chain whose Line has no First, and judges the books again. It is for a Report that Count or
// Audit has returned.
func (r *Report) SetFirst(chain string, first uint64) {
	if at := slices.IndexFunc(r.Chains, func(l Line) bool { return l.Chain == chain }); at >= 0 {
		r.Chains[at].First = &first
		r.judge()
	}
}

func (r *Report) judge() {
	r.Found, r.Faults, r.Unchecked = new(big.Int), []string{}, nil
	fault := func(format string, args ...any) { r.Faults = append(r.Faults, fmt.Sprintf(format, args...)) }
	expected, locked, whole, allBanks := new(big.Int), new(big.Int), true, true
	for _, l := range r.Chains {
		want := new(big.Int).SetUint64(l.Expected)
		if expected.Add(expected, want); l.apart {
			continue
		} else if l.Found == nil {
			if whole, allBanks = false, allBanks && l.bankless; l.bankless && l.Expected > 0 {
				fault("%s was sent %d, but has no bank that could count it", l.Chain, l.Expected)
			}
			continue
		}
		r.Found.Add(r.Found, l.Found)
		locked.Add(locked, big.NewInt(l.Locked))
		if r.Asset != "" && (l.Found.Cmp(want) != 0 || l.here != l.Expected) {
			fault("%s should have %d, but it counts %d, and its accounts hold %d", l.Chain, l.Expected, l.here, l.Found)
		}
		if all := new(big.Int).Add(l.Found, big.NewInt(l.Locked)); l.First != nil && all.Cmp(new(big.Int).SetUint64(*l.First)) != 0 {
			fault("%s began with %d, but accounts for %d", l.Chain, *l.First, all)
		} else if l.First == nil && r.Asset == "" {
			r.Unchecked = append(r.Unchecked, "what "+l.Chain+" began with is not known")
		}
		if slices.ContainsFunc(l.net, func(sum int64) bool { return sum != 0 }) {
			fault("the positions on %s do not cancel out", l.Chain)
		}
	}
	if expected.Cmp(new(big.Int).SetUint64(r.Supply)) != 0 {
		fault("the supply is %d, but its home accounts for %d", r.Supply, expected)
	}
	// A chain that was not examined may hold the difference. One without a bank had nothing of its own to send.
	difference := fmt.Sprintf("what the chains have sent, less what they have received, is %d", locked)
	if (locked.Sign() > 0 && whole) || (locked.Sign() < 0 && allBanks) {
		fault("%s", difference)
	} else if locked.Sign() != 0 {
		r.Unchecked = append(r.Unchecked, difference+", and other chains may account for that")
	}
}
