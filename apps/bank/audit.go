package bank

import (
	"math/big"

	"harborline.example/harborline/app"
)

// auditBudget is the fuel after which an audit ends its page. The rest is room for the last item.
const auditBudget = app.MaxFuel * 3 / 4

// Page asks for one page of an audit.
type Page struct {
	From  uint64 `json:"from,omitempty" doc:"zero, or the last page's next"`
	Until uint64 `json:"until,omitempty" doc:"if set, the audit ends here, and another may begin with this as its from"`
}

// Tally is one page of an audit, or the sum of several. It covers the application's own places and the accounts of
// genesis. What has been paid to other accounts shows as missing.
//
// Over all pages at one slot, Value plus Locked is what the chain had at genesis, and each of Net is zero.
// Over all chains that trust one another, Locked is zero.
type Tally struct {
	Accounts int      `json:"accounts" doc:"how many were examined"`
	Value    *big.Int `json:"value" doc:"an integer of any size"`
	Locked   int64    `json:"locked" doc:"sent to other chains, less received from them"`
	Net      []int64  `json:"net,omitempty" doc:"sums that must cancel out, such as the positions in each market"`
	Next     uint64   `json:"next" doc:"zero after the last page"`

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
	t.Next = page.Next
	for i, amount := range page.Net {
		t.CountNet(i, amount)
	}
}

// audit numbers the places first and the accounts after them.
func (e Extension) audit(view *app.View, page Page) (*Tally, error) {
	tally := NewTally()
	if page.From == 0 {
		tally.Locked = int64(reserve.Get(view, app.None{})) - reserveBase
	}
	var listed []byte
	end := e.Places + rosterSize.Get(view, app.None{})
	if page.Until > 0 {
		end = min(end, page.Until)
	}
	for item := page.From; item < end; item++ {
		if tally.fuel > auditBudget {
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
		tally.Accounts++
		tally.Count(int64(Balances.Get(view, account)), 0)
		if e.AuditAccount != nil {
			e.AuditAccount(view, account, tally)
		}
	}
	return tally, nil
}
