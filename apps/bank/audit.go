package bank

import (
	"cmp"
	"math/big"

	"harborline.example/harborline/app"
)

// auditBudget is the fuel after which an audit ends its page. The rest is room for the last item.
const auditBudget = app.MaxFuel * 3 / 4

// Page asks for one page of an audit.
type Page struct {
	From  uint64 `json:"from,omitempty" doc:"zero, or the last page's next"`
	Until uint64 `json:"until,omitempty" doc:"if set, the audit ends here, and another may begin with this as its from"`
	Names bool   `json:"names,omitempty" doc:"also list the accounts that the page covers"`
}

// Tally is one page of an audit, or the sum of several. It covers the application's own places and the accounts of
// genesis. QueryAuditAccounts counts any others, and package books finds them.
//
// Over all pages at one slot, Value plus Locked is First, and each of Net is zero.
// Over all chains that trust one another, Locked is zero.
type Tally struct {
	Accounts int           `json:"accounts" doc:"how many were examined"`
	Value    *big.Int      `json:"value" doc:"an integer of any size"`
	Locked   int64         `json:"locked" doc:"sent to other chains, less received from them"`
	First    *uint64       `json:"first,omitempty" doc:"on the first page: the value at genesis, if the chain knows it"`
	Net      []int64       `json:"net,omitempty" doc:"sums that must cancel out, such as the positions in each market"`
	Next     uint64        `json:"next" doc:"zero after the last page"`
	Names    []app.Account `json:"names,omitempty"`
	Unit     Asset         `json:"unit,omitempty" doc:"from audit_accounts: the asset that is the chain's unit, if any"`

	fuel    int
	scratch big.Int
}

// NewTally returns the sum of no pages.
func NewTally() *Tally { return &Tally{Value: new(big.Int)} }

// Count adds the value that was found by reading one key with about this many bytes.
func (t *Tally) Count(value int64, bytes int) {
	t.Value.Add(t.Value, t.scratch.SetInt64(value))
	t.fuel += app.FuelPerAccess + 2*accountBytes + bytes
}

// CountNet adds to one of the sums in Net.
func (t *Tally) CountNet(index int, amount int64) {
	for len(t.Net) <= index {
		t.Net = append(t.Net, 0)
	}
	t.Net[index] += amount
}

// Merge adds the next page.
func (t *Tally) Merge(page *Tally) {
	t.Accounts += page.Accounts
	t.Value.Add(t.Value, page.Value)
	t.Locked += page.Locked
	t.Next, t.First = page.Next, cmp.Or(t.First, page.First)
	for i, amount := range page.Net {
		t.CountNet(i, amount)
	}
}

// audit numbers the places first and the accounts after them.
func (e Extension) audit(view *app.View, page Page) (*Tally, error) {
	tally := NewTally()
	if page.From == 0 {
		tally.Locked = locked(view)
		if first, known := firstValue.Get(view, app.None{}); known {
			tally.First = &first
		}
	}
	var listed []byte
	end := e.Places + rosterSize.Get(view, app.None{})
	if page.Until > 0 {
		end = min(end, page.Until)
	}
	for item := page.From; item < end; item++ {
		if tally.fuel > auditBudget || len(tally.Names) == maxNames {
			tally.Next = item
			break
		}
		if item < e.Places {
			e.AuditPlace(view, item, tally)
			continue
		}
		if index := item - e.Places; len(listed) == 0 {
			listed, _ = roster.Get(view, index/rosterPage)
			tally.Count(0, len(listed))
			listed = listed[int(index%rosterPage)*accountBytes:]
		}
		account := app.Account(listed)
		listed = listed[accountBytes:]
		if e.countAccount(view, account, tally); page.Names {
			tally.Names = append(tally.Names, account)
		}
	}
	return tally, nil
}

func (e Extension) countAccount(view *app.View, account app.Account, into *Tally) {
	into.Accounts++
	into.Count(int64(Balances.Get(view, account)), 0)
	if e.AuditAccount != nil {
		e.AuditAccount(view, account, into)
	}
}

const (
	// MaxAuditAccounts is how many QueryAuditAccounts takes. They fit a query's arguments.
	MaxAuditAccounts = 200
	// maxNames fit an answer.
	maxNames = 3000
)

// AccountList is the arguments of QueryAuditAccounts.
type AccountList struct {
	Asset    Asset         `json:"asset,omitempty" doc:"the bank's own unit if missing"`
	Accounts []app.Account `json:"accounts" doc:"up to 200"`
}

func (e Extension) auditAccounts(view *app.View, list AccountList) (*Tally, error) {
	if _, err := list.Asset.Home(); err != nil && list.Asset != ownUnit {
		return nil, err
	} else if len(list.Accounts) > MaxAuditAccounts {
		return nil, app.ErrTooLarge.Withf("list at most %d accounts at a time", MaxAuditAccounts)
	}
	tally := NewTally()
	tally.Unit = Unit(view)
	for _, account := range list.Accounts {
		if list.Asset == ownUnit || list.Asset == tally.Unit {
			e.countAccount(view, account, tally)
		} else {
			tally.Accounts++
			tally.Count(int64(list.Asset.Balance(view, account)), 0)
		}
	}
	return tally, nil
}
